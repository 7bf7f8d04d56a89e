#pragma once

// The writer lock of one database, and the right to write its manifest (P3, P6).
//
// Invariants:
//  1. A takeover is prepared only for a manifest whose owner is none, an unleased writer, or an
//     incarnation that has ended. It is conditional on that manifest.
//  2. A queue is replaced only under the writer lock, and only when it has no unresolved write.
//  3. A node writes as an incarnation only after that incarnation's first lease write succeeded.
//  4. Transactions wait in one FIFO queue, that of the writer lock. Only the first waits for
//     another owner, and it does not block background work meanwhile.
//  5. Background work takes no database from a running owner that uses it. That is decided from the
//     manifest on which the takeover is conditional, so it holds after any pause.

#include <atomic>

#include "db/commit/commit_queue.h"
#include "db/commit/routing_state.h"

namespace coldpage {

// The states follow each other in a cycle. A lost race, a fenced write or a revocation returns any
// of them to kNotOwner.
enum class OwnershipState { kNotOwner, kAcquiring, kOwner, kReleasing };

// A transaction holds both permits. Background work takes only the second, and briefly, so that it
// never makes a transaction fail as busy.
struct WriterLock {
  void Release() {
    head.reset();
    transaction.reset();
  }

  FifoSemaphore::Permit transaction;
  FifoSemaphore::Permit head;
};

// What to do about a lease holder that owns the database and is running. The last two are for
// background work, and also return kBusy before the manifest's `read_takeover_time`.
enum class LiveOwnerAction {
  kRequestRelease,
  kRouteToNode,      // Returns kFenced if a request can be sent to it, and else requests a release.
  kRequestIfClosed,  // Returns kBusy unless a request with ReleaseCondition::kIfClosed frees it.
  kFail,
};

struct AccessRequest {
  Duration lock_timeout = std::chrono::seconds(30);
  bool is_background = false;
  bool is_restartable = false;  // See ReadOptions.
  // Whether every queued change is resolved first, so that the queue's base is the newest state.
  bool is_exclusive = false;
  // Whether the owner also starts a new epoch. Requires `is_exclusive`.
  bool starts_new_epoch = false;
  LiveOwnerAction live_owner_action = LiveOwnerAction::kRequestRelease;
  // Optional. Called with the newest manifest before its owner is disturbed, and under the writer
  // lock before an exclusive access or a takeover is granted.
  std::function<Status(const Manifest&)> check_manifest;
  // Optional. Called if the verification of the owner takes long, and overlaps the rest of it.
  Task load_pages;
};

struct WriteAccess {
  WriterLock writer_lock;
  std::shared_ptr<CommitQueue> queue;
};

// Makes other writers leave the database to its unleased owner, or to the process that requested
// its release, until the next write of the manifest or a short timeout.
void SetReservation(Manifest& next);

// Returns whether the writer of `manifest` is likely to write again, or to have done so.
bool HasRecentWrite(const EngineContext& engine, const Manifest& manifest);

// Thread-safe.
class Ownership {
 public:
  Ownership(EngineContext& engine, std::shared_ptr<VersionReader> reader);

  // See Database::CalibrateClock. AcquireWriteAccess calls it.
  Status CalibrateClock();
  // Takes the writer lock, and prepares a takeover unless this process is the owner. The manifest
  // must have been read before. Blocks.
  Result<WriteAccess> AcquireWriteAccess(const AccessRequest& request);
  // Returns kBusy after `timeout`.
  Result<WriterLock> LockWriter(Duration timeout, bool is_background);
  bool HasWriteTransaction() { return transaction_lock_.IsExhausted(); }
  // For a transaction, which neither drains nor replaces its queue. Returns the holder of `lock`.
  std::shared_ptr<WriterLock> MakeLockShareable(WriterLock lock);
  // Returns that holder while the transaction has it and its queue can publish, and else null. The
  // caller may queue a change without content, and must not block before it drops the result.
  std::shared_ptr<WriterLock> ShareWriterLock() const;
  // Writes `owner = none` if this process is the owner, after a bounded wait for the running
  // requests. `is_requested` reserves the database for the process that asked for it. Blocks.
  Status Release(bool is_requested, bool has_waiting_writer = false);
  // Makes this process the one for which the release of `epoch` has reserved the database.
  void ClaimReservation(uint64_t epoch) { requested_epoch_ = epoch; }
  // Returns whether a call with `has_waiting_writer` has started or overlapped the running release.
  bool IsReleasingForWriter() const;
  // As a requested Release, during which IsPreempted is true.
  Status PreemptAndRelease();
  // Returns whether an operator's change, which starts a new epoch, has waited for too long. A node
  // then ends each transaction that holds the writer lock. Takes no lock.
  bool IsPreempted() const { return preemption_count_ != 0; }
  RunningRequest RegisterRunningRequest();
  // Returns false if no queue is open. The next queue then admits `request` at its creation.
  bool AdmitRequest(TrackedRequest& request);
  // Applies the outcomes of manifest writes and the loss of the lease, and returns the state.
  OwnershipState UpdateState();

  // The queue of the last access, open or not. Can be null.
  std::shared_ptr<CommitQueue> GetQueue() const;
  bool IsOwner(const Manifest& manifest) const;
  bool HasOtherLeasedOwner(const Manifest& manifest) const;
  KnownOwner GetKnownOwner() const;
  void InvalidateOwner(uint64_t manifest_version) { outdated_version_ = manifest_version; }
  // Calls LeaseOptions::locate_owner. Without it, blocks to read the lease.
  OwnerLocation LocateOwner(const Owner& owner);

 private:
  void SetState(OwnershipState state, std::string_view reason) REQUIRES(mutex_);
  // IsPreempted is true while the result exists.
  std::shared_ptr<void> StartPreemption();
  Result<WriterLock> LockWriterOrPreempt(const AccessRequest& request);
  // As LockWriter. A restartable request that overlaps a release waits for its end without the
  // lock, and gets kFenced. One that was queued before the takeover can precede the release.
  Result<WriterLock> LockWriterUnlessReleased(const AccessRequest& request);
  // Has no effect unless the state is kNotOwner.
  void StartAcquiring(const Manifest& manifest);
  // Returns whether SetReservation applies to a process that is not the owner.
  bool IsReserved(const Manifest& manifest) const;
  Result<Owner> GetIdentity(TimePoint deadline) const;
  // Returns null if the current owner has to release the database or be revoked first.
  Result<std::shared_ptr<CommitQueue>> PrepareQueue(const AccessRequest& request,
                                                    const Owner& identity);
  // Returns when the manifest is worth another look.
  Status WaitForOwner(const AccessRequest& request, const Manifest& manifest, bool is_repeated,
                      TimePoint start_time);
  Duration GetTakeoverTimeout(const AccessRequest& request) const;
  // Returns exclusive access once no request is running, or the wait for that has timed out.
  // Returns kFenced if this process is not the owner.
  Result<WriteAccess> AcquireForRelease();

  EngineContext& engine_;
  const std::shared_ptr<VersionReader> reader_;
  const uint64_t unleased_writer_id_;
  FifoSemaphore transaction_lock_;
  FifoSemaphore head_lock_;
  std::atomic<size_t> preemption_count_ = 0;
  std::atomic<uint64_t> release_count_ = 0;
  std::atomic<uint64_t> outdated_version_ = 0;
  mutable Mutex mutex_;
  const std::unique_ptr<Condition> state_changed_;
  OwnershipState state_ GUARDED_BY(mutex_) = OwnershipState::kNotOwner;
  bool is_transition_routine_ GUARDED_BY(mutex_) = false;  // No other lease holder is involved.
  bool is_releasing_for_writer_ GUARDED_BY(mutex_) = false;
  TimePoint release_start_time_ GUARDED_BY(mutex_);
  TimePoint running_request_deadline_ GUARDED_BY(mutex_);  // Of the running release.
  size_t running_request_count_ GUARDED_BY(mutex_) = 0;
  RequestRegistrations unadmitted_requests_ GUARDED_BY(mutex_);
  std::weak_ptr<WriterLock> shareable_lock_ GUARDED_BY(mutex_);
  std::shared_ptr<CommitQueue> queue_ GUARDED_BY(mutex_);
  // Equals `queue_`, except in kAcquiring before the takeover is prepared.
  const CommitQueue* state_queue_ GUARDED_BY(mutex_) = nullptr;
  std::atomic<uint64_t> requested_epoch_ = 0;  // Whose owner this process last asked to release.
};

}  // namespace coldpage
