#pragma once

#include "fetch/confirmed_read.h"
#include "util/backoff.h"

namespace coldpage {

struct ConflictPolicy {
  int max_attempt_count;
  std::optional<Backoff> backoff;
  StatusCode error_code = StatusCode::kBusy;  // After the last attempt.
};

// One object that is only written if it is unchanged since a read. An ETag is opaque, and the empty
// one stands for a missing object. Every method blocks.
//
// A write whose reply is lost is retried, and then conflicts with its own first attempt. So
// kPreconditionFailed does not prove that a write has not applied.
class ConditionalObject {
 public:
  // Returns the new body, or nullopt to leave the object unchanged.
  using Edit = std::function<Result<std::optional<Bytes>>(const StoreResponse& stored)>;

  // With `is_intact`, each read is a ReadConfirmedObject.
  ConditionalObject(FetchScheduler& scheduler, std::string key, FetchOptions options,
                    IntegrityCheck is_intact = nullptr)
      : scheduler_(scheduler),
        key_(std::move(key)),
        options_(std::move(options)),
        is_intact_(std::move(is_intact)) {}

  // Without `is_intact`, the result has `is_not_modified` if the object still has `known_etag`.
  Result<StoreResponse> ReadObject(const std::string& known_etag = "") const;
  // Returns the new ETag, or kPreconditionFailed unless the object has `etag`.
  Result<std::string> WriteObject(const std::string& etag, Bytes body) const;
  // As WriteObject, but a conflict is no error.
  Status WriteUnlessChanged(const std::string& etag, Bytes body) const;
  // Reads, edits and writes, again after each conflict. So `edit` can receive its own result.
  Status UpdateObject(const Edit& edit, const ConflictPolicy& policy) const;

 private:
  FetchScheduler& scheduler_;
  const std::string key_;
  const FetchOptions options_;
  const IntegrityCheck is_intact_;
};

}  // namespace coldpage
