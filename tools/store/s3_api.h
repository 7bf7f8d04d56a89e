#pragma once

#include "tools/store/http_message.h"

namespace coldpage::rig {

// In a shard, holds one replica of each object that was copied to it, named by its ETag.
inline constexpr std::string_view kReplicaBucket = "rig-replicas";
// A gateway adds this header to a GET. If the object equals a replica, the reply has no body, and
// this header with its offset and length.
inline constexpr std::string_view kOmittedBodyHeader = "x-rig-omitted-body";

inline std::string GetReplicaResource(std::string_view etag) {
  return fmt::format("{}/{}", kReplicaBucket, etag);
}

// Deviations from S3 that a fault rule can select.
struct S3Behavior {
  bool ignores_conditions = false;  // Of writes.
  uint64_t max_listed_key_count = 1000;
};

// Returns whether `request` is a PutObject, whose body the caller passes to WriteBlob first.
bool IsObjectUpload(const Request& request);

// Applies an S3 request atomically. `uploaded_blob` is the body of a PutObject.
Response ExecuteS3Request(ObjectStorage& storage, const Request& request,
                          const std::shared_ptr<Blob>& uploaded_blob, const S3Behavior& behavior);

}  // namespace coldpage::rig
