#pragma once

// Acquires and polls this node's lease (P6). See models/lease.pml and lease_delay.pml.
//
// Invariants:
//  1. An incarnation is random, and owns nothing before its first lease write succeeded.
//  2. A new incarnation replaces only a missing or ended lease, also after a restart.
//  3. Lease reads need a request that found the lease live within the revocation delay, and a write
//     within the lease duration. Both count from the first send, less a margin for clock drift.
//  4. An incarnation whose lease was revoked is never valid again.
//  5. Lease reads stop before this node writes its own lease as ended.
//  6. While the store is slow, the lease declares a longer revocation delay. That applies from the
//     reply to its write until a shorter one is sent, and for a limited time from each write.

#include <atomic>

#include "db/base/engine_options.h"
#include "db/lease/lease_revoker.h"
#include "db/lease/slow_store_detector.h"

namespace coldpage {

// Thread-safe.
class NodeLease {
 public:
  NodeLease(const EngineOptions& options, FetchScheduler& scheduler, LeaseRevoker& revoker,
            const StopSignal& shutdown);

  // Starts the tasks, which end with `shutdown`. Blocks until the lease is held or an earlier
  // incarnation is found that has to be revoked. `start_release` gets the database name of each
  // release request, and must not block.
  Status Start(TaskGroup& tasks, std::function<void(const std::string&)> start_release);

  // Returns whether `incarnation` may serve a lease read now. Takes no lock.
  bool IsValid(uint64_t incarnation) const;
  // Returns whether `incarnation` lacks only a successful poll to be valid. Takes no lock.
  bool IsUnconfirmed(uint64_t incarnation) const;
  // Blocks while IsUnconfirmed, at most until `deadline`. Only a poll ends the wait early.
  void WaitForConfirmation(uint64_t incarnation, TimePoint deadline);
  // Returns whether a poll that was sent at or after `time` has found the lease live.
  bool IsConfirmedSince(TimePoint time) const { return confirmation_time_.load() >= time; }
  // Returns whether an incarnation is registered, and neither its reads nor its writes of the lease
  // have failed for a lease duration. Unlike IsValid, it stays true during a slow poll.
  bool IsHeld() const;
  // Returns whether an incarnation is registered, and they have failed for half of that time.
  bool IsFailing() const;
  bool IsStoreUnreachable() const;  // See Engine::IsStoreUnreachable.
  // Returns whether the store still replies to polls, so that a timeout means latency, not an
  // outage.
  bool IsStoreReplying() const;
  // Returns whether the store replies, and has done so for long enough that the other nodes have
  // noticed the end of a shared outage.
  bool IsStoreStable() const;
  // Returns zero while no incarnation is registered.
  uint64_t GetIncarnation() const { return incarnation_; }
  Result<uint64_t> WaitForIncarnation(TimePoint deadline);
  // Counts the incarnations of this process that another process ended.
  uint64_t GetLossCount() const { return loss_count_; }

  // Starts a renewal, so that a node that can read but not write stops serving.
  void ReportFailedWrite() { needs_renewal_ = true; }
  // Returns the time since the pending renewal started, or nullopt if there is none.
  std::optional<Duration> GetPendingRenewalAge() const;
  // Returns whether a write of the lease that was sent within `max_age` has succeeded. Starts a
  // renewal if none has, or if the last one is old. Does not block.
  bool VerifyRecentRenewal(Duration max_age);
  void ReportSavedWrite() { failed_renewal_count_ = 0; }
  void StopLeaseReads() { is_stopped_ = true; }
  // Frees every database of this node. Requires that `shutdown` is set. Blocks.
  Status EndOwnLease();

 private:
  // Returns whether the lease's reads, or a renewal, have failed for `duration`.
  bool HasFailedFor(Duration duration) const;
  bool IsStoreSlow() const;
  // Returns the time at which the next write of the lease is due.
  TimePoint GetRenewalTime() const REQUIRES(mutex_);
  void RunPolls();
  void SendPoll(int copy_count);
  void RunIncarnations();
  // Registers a new incarnation, and holds it until it is revoked.
  Status RunIncarnation();
  Status EndPredecessor(const ObservedLease& lease);
  // Blocks until a poll finds another ETag, a renewal is due, or the engine shuts down.
  std::optional<ObservedLease> WaitForChange();
  // Starts the releases that `lease` requests. Returns kFenced unless `incarnation` holds it.
  Status AdoptLease(uint64_t incarnation, const ObservedLease& lease);
  // Writes the lease, without requests, until the outcome is known. Returns kFenced if it is lost.
  Status RenewLease(uint64_t incarnation);
  LeaseRecord CreateRecord(uint64_t incarnation) const;
  ObservedLease GetKnownLease() const;
  void SetIncarnation(uint64_t incarnation);

  const LeaseOptions& options_;
  const BuildInfo build_;
  FetchScheduler& scheduler_;
  Runtime& runtime_;
  LeaseRevoker& revoker_;
  const StopSignal& shutdown_;
  std::function<void(const std::string&)> start_release_;

  std::atomic<uint64_t> incarnation_ = 0;
  // The send time of the last request that found the lease live. Written under `mutex_`.
  std::atomic<TimePoint> confirmation_time_ = TimePoint::min();
  std::atomic<TimePoint> expiry_time_ = TimePoint::min();  // By the lease duration.
  // Until then, lease reads can rely on the revocation delay of a slow store.
  std::atomic<TimePoint> extension_end_time_ = TimePoint::min();
  std::atomic<TimePoint> renewal_start_time_ = kNoDeadline;       // Of a pending renewal.
  std::atomic<TimePoint> saved_renewal_time_ = TimePoint::min();  // Its send time.
  std::atomic<TimePoint> store_unreachable_time_ =
      TimePoint::min();  // When a poll last found IsStoreUnreachable.
  std::atomic<bool> needs_renewal_ = false;
  std::atomic<int> failed_renewal_count_ = 0;  // Attempts since any write last succeeded.
  std::atomic<bool> is_stopped_ = false;
  std::atomic<uint64_t> loss_count_ = 0;
  mutable Mutex mutex_;
  const std::unique_ptr<Condition> state_changed_;
  const std::unique_ptr<Condition> poll_succeeded_;
  ObservedLease known_lease_ GUARDED_BY(mutex_);
  std::optional<ObservedLease> changed_lease_ GUARDED_BY(mutex_);
  SlowStoreDetector slow_store_detector_ GUARDED_BY(mutex_);
  Future<Status> start_result_;
  std::optional<Future<bool>> writes_finished_;
  // These belong to RunIncarnations until it has finished.
  TimePoint send_time_;
  Duration write_latency_{0};                 // Of the last attempt.
  TimePoint change_time_ = TimePoint::min();  // When the last write of the lease became known.
};

}  // namespace coldpage
