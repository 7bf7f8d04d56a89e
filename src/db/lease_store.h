#pragma once

// Reads and conditional writes of the lease objects. A lease is never deleted, and every write
// holds a new nonce, so its ETag never repeats.

#include "db/engine.h"

namespace coldpage {

inline constexpr Duration kMaxLeaseDuration = std::chrono::hours(1);

struct ObservedLease {
  std::string etag;                   // Empty if the object does not exist.
  std::optional<LeaseRecord> record;  // Empty if the object is missing or damaged.
  Bytes body;
  TimePoint reply_time;
};

Bytes EncodeLeaseRecord(const LeaseRecord& record, uint64_t nonce);

Result<std::vector<ListedObject>> ListLeases(FetchScheduler& scheduler,
                                             const FetchOptions& options);
Result<ObservedLease> ReadLease(FetchScheduler& scheduler, const std::string& node_id);

// Makes one attempt to replace the lease with ETag `etag`, or to create it if `etag` is empty.
// Returns the new ETag.
Result<std::string> WriteLease(FetchScheduler& scheduler, const std::string& node_id,
                               const std::string& etag, Bytes body);

}  // namespace coldpage
