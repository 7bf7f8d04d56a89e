#pragma once

// Reads and conditional writes of the lease objects. A lease is never deleted, and every write
// holds a new nonce, so its ETag never repeats.

#include "db/base/engine_options.h"

namespace coldpage {

struct ObservedLease {
  bool IsHeldBy(uint64_t incarnation) const {
    return record && record->state == LeaseState::kLive && record->incarnation == incarnation;
  }

  std::string etag;                   // Empty if the object does not exist.
  std::optional<LeaseRecord> record;  // Empty if the object is missing or damaged.
  Bytes body;
  TimePoint reply_time;
};

// `prefix` is kLeasePrefix, or another one with an object for each node.
Result<std::vector<ListedObject>> ListNodeObjects(FetchScheduler& scheduler,
                                                  std::string_view prefix,
                                                  const FetchOptions& options);
// As ListNodeObjects for kLeasePrefix, but no damaged reply omits a lease.
Result<std::vector<ListedObject>> ListLeases(FetchScheduler& scheduler, Priority priority);
Result<ObservedLease> ReadLease(FetchScheduler& scheduler, const std::string& node_id);
// Reads `known`, which must have a record, again. Does not block, and neither may `callback`, which
// is not called after an error.
void PollLease(FetchScheduler& scheduler, const ObservedLease& known, int copy_count,
               std::function<void(const ObservedLease&)> callback);

// Makes one attempt to replace the lease with ETag `etag`, or to create it if `etag` is empty.
// Returns the new ETag. `is_store_slow` selects a longer timeout.
Result<std::string> WriteLease(FetchScheduler& scheduler, const std::string& node_id,
                               const std::string& etag, Bytes body, bool is_store_slow = false);

}  // namespace coldpage
