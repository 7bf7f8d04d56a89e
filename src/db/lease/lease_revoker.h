#pragma once

// Decides whether the incarnation that owns a database has ended, and ends it (P6). See
// models/lease.pml.
//
// Invariants:
//  1. A polled lease has ended a revocation delay after a reply that shows it as revoked.
//  2. Any other lease is ended by a write that is conditional on an ETag which was first seen, in a
//     reply, a full lease duration earlier.
//  3. An incarnation has also ended if a lease read that followed a manifest naming it shows kEnded
//     or another incarnation. An end is permanent, so it is remembered.
//  4. All databases of an incarnation share one revocation, and one batch of requests at a time.

#include <deque>
#include <map>
#include <set>

#include "db/lease/lease_store.h"
#include "format/manifest.pb.h"
#include "util/task_group.h"

namespace coldpage {

Owner GetHolder(const LeaseRecord& record);

// Each `owner` must have been read from a manifest or a lease before the call. Thread-safe.
class LeaseRevoker {
 public:
  LeaseRevoker(FetchScheduler& scheduler, TaskGroup& tasks, const StopSignal& shutdown)
      : scheduler_(scheduler), tasks_(tasks), shutdown_(shutdown) {}

  bool HasEnded(uint64_t incarnation) const;
  // Returns nullopt if `owner` has ended. The record of a damaged lease has no URL. Blocks for one
  // read, and for the delay of a revocation that it finds.
  Result<std::optional<LeaseRecord>> ReadOwnerLease(const Owner& owner);

  // These do not block. The result is success if `owner` has ended, and kBusy if it is running.
  // Revokes the lease, unless it is not polled and its holder renews it. A failed write
  // is not repeated, since the caller's reason may no longer hold when the store recovers.
  Future<Status> StartRevocation(const Owner& owner);
  // Appends a release request to the lease, and revokes it unless the holder removes the request.
  // For a lease that is damaged or not polled, it only checks that the holder renews it.
  Future<Status> StartRequest(const Owner& owner, const std::string& database_name);

 private:
  struct RequestBatch {
    Future<Status> result;
    std::set<std::string> database_names;
  };

  void RunRequestBatches(const Owner& owner);
  Status SendRequests(const Owner& owner, const std::set<std::string>& database_names);
  // Returns the lease that is left to be marked as ended, if any.
  Result<std::optional<ObservedLease>> RevokeLease(const Owner& owner);
  Status RevokeUnlessRenewed(const Owner& owner, ObservedLease lease);
  // Returns the new lease, or the one that another process wrote first. Without `record`, the
  // new lease reads as damaged.
  Result<ObservedLease> ReplaceLease(const std::string& node_id, const ObservedLease& lease,
                                     const std::optional<LeaseRecord>& record);
  Result<ObservedLease> MarkEnded(const Owner& owner, const ObservedLease& lease);
  Result<ObservedLease> FindOrReadLease(const Owner& owner);
  // Remembers `lease`, and returns whether it shows that `owner` has ended.
  bool RecordLease(const Owner& owner, const ObservedLease& lease);
  void RecordEnded(const Owner& owner);

  FetchScheduler& scheduler_;
  TaskGroup& tasks_;
  const StopSignal& shutdown_;
  mutable Mutex mutex_;
  std::map<std::string, ObservedLease> known_leases_ GUARDED_BY(mutex_);  // By node id.
  // By incarnation. An entry exists while its task runs.
  std::map<uint64_t, Future<Status>> revocations_ GUARDED_BY(mutex_);
  std::map<uint64_t, std::optional<RequestBatch>> next_batches_ GUARDED_BY(mutex_);
  std::set<uint64_t> ended_incarnations_ GUARDED_BY(mutex_);
  std::deque<uint64_t> ended_order_ GUARDED_BY(mutex_);
};

}  // namespace coldpage
