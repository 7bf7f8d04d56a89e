#pragma once

// Decides whether the incarnation that owns a database has ended.
//
// Invariants:
//  1. A lease is revoked only by a write that is conditional on an ETag which was first seen, in a
//     reply, at least a full lease duration earlier.
//  2. An incarnation has ended if its lease was seen revoked, or if a lease read that followed a
//     manifest naming it shows another incarnation. That is permanent, so it is remembered.
//  3. A node has at most one watch, which all its databases share.

#include <deque>
#include <map>
#include <set>

#include "db/lease_store.h"
#include "db/task_group.h"
#include "format/manifest.pb.h"

namespace coldpage {

// Thread-safe.
class LeaseRevoker {
 public:
  struct Watch {
    Future<Status> result;  // Success if the lease is revoked, kBusy if the node renews it.
    std::optional<LeaseRecord> record;  // As first seen.
  };

  LeaseRevoker(FetchScheduler& scheduler, TaskGroup& tasks, const StopSignal& shutdown)
      : scheduler_(scheduler), tasks_(tasks), shutdown_(shutdown) {}

  bool HasEnded(uint64_t incarnation) const;
  // Returns nullopt if `owner` has ended, or else the watch of its lease. The caller has read
  // `owner` from a manifest before this call. Blocks for one lease read at most.
  Result<std::optional<Watch>> WatchOwner(const Owner& owner);
  // Revokes the lease of `node_id` unless the node renews it. Does not block.
  Watch StartWatch(const std::string& node_id, std::optional<ObservedLease> lease = {});

 private:
  Status RevokeUnlessRenewed(const std::string& node_id, std::optional<ObservedLease> lease);
  // Returns a lease that is revoked or has another ETag than `lease`.
  Result<ObservedLease> WatchETag(const std::string& node_id, const ObservedLease& lease);
  void RecordEnded(uint64_t incarnation);

  FetchScheduler& scheduler_;
  TaskGroup& tasks_;
  const StopSignal& shutdown_;
  mutable Mutex mutex_;
  std::map<std::string, Watch> watches_ GUARDED_BY(mutex_);
  std::set<uint64_t> ended_incarnations_ GUARDED_BY(mutex_);
  std::deque<uint64_t> ended_order_ GUARDED_BY(mutex_);
};

}  // namespace coldpage
