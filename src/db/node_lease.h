#pragma once

// Acquires and renews this node's lease.
//
// Invariants:
//  1. An incarnation is random, and owns nothing before its first lease write succeeded.
//  2. A new incarnation replaces only a missing or revoked lease, also after a restart.
//  3. A lease counts from the first send of its bytes, less a margin for clock drift.
//  4. An incarnation whose lease was revoked is never valid again.
//  5. Lease reads stop before this node writes its own lease as revoked.

#include <atomic>

#include "db/lease_revoker.h"

namespace coldpage {

// Thread-safe.
class NodeLease {
 public:
  NodeLease(const LeaseOptions& options, std::string build_version, FetchScheduler& scheduler,
            LeaseRevoker& revoker, const StopSignal& shutdown);

  // Starts the renewal task, which ends with `shutdown`. Blocks until the lease is held or an
  // earlier incarnation is found that has to be revoked.
  Status Start(TaskGroup& tasks);

  // Returns whether `incarnation` holds a valid lease now. Takes no lock.
  bool IsValid(uint64_t incarnation) const;
  // Returns zero while no incarnation is registered.
  uint64_t GetIncarnation() const { return incarnation_; }
  Result<uint64_t> WaitForIncarnation(TimePoint deadline);

  void StopLeaseReads() { is_stopped_ = true; }
  // Frees every database of this node. Requires that `shutdown` is set. Blocks.
  Status RevokeOwnLease();

 private:
  void RunRenewals();
  // Registers a new incarnation and renews it until it is revoked.
  Status RunIncarnation();
  // Writes the lease until the outcome is known. Returns kFenced if another write won.
  Status RenewLease(uint64_t incarnation);
  Bytes EncodeRecord(uint64_t incarnation, bool is_revoked) const;
  void SetIncarnation(uint64_t incarnation);

  const LeaseOptions& options_;
  const BuildInfo build_;
  FetchScheduler& scheduler_;
  Runtime& runtime_;
  LeaseRevoker& revoker_;
  const StopSignal& shutdown_;

  std::atomic<uint64_t> incarnation_ = 0;
  std::atomic<TimePoint> expiry_time_ = TimePoint::min();
  std::atomic<bool> is_stopped_ = false;
  Mutex mutex_;  // Only for `incarnation_changed_`.
  const std::unique_ptr<Condition> incarnation_changed_;
  Future<Status> start_result_;
  std::optional<Future<bool>> renewals_finished_;
  // These belong to the renewal task until it has finished.
  std::string etag_;
  TimePoint send_time_;
};

}  // namespace coldpage
