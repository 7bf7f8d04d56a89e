#pragma once

// The writer lock of one database, and the right to write its manifest (P3, P6).
//
// Invariants:
//  1. A takeover is prepared only for a manifest whose owner is none, an unleased writer, or an
//     incarnation that has ended. It is conditional on that manifest.
//  2. A queue is replaced only under the writer lock, and only when it has no unresolved write.
//  3. A node writes as an incarnation only after that incarnation's first lease write succeeded.
//  4. The writer lock is not held while waiting for another node, or for a pin.

#include <atomic>

#include "db/commit_queue.h"

namespace coldpage {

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

struct AccessRequest {
  Duration lock_timeout = std::chrono::seconds(30);
  bool is_background = false;
  // Whether every queued change is resolved first, so that the queue's base is the newest state.
  bool is_exclusive = false;
  // Whether the owner also starts a new epoch. Requires `is_exclusive`.
  bool starts_new_epoch = false;
  // Optional. Called with the newest manifest before its owner is disturbed, and under the writer
  // lock before an exclusive access or a takeover is granted.
  std::function<Status(const Manifest&)> check_manifest;
  // Optional. Polled while waiting for other writers or for the owner. True ends the wait with
  // kFenced.
  std::function<bool()> should_restart;
};

struct WriteAccess {
  WriterLock writer_lock;
  std::shared_ptr<CommitQueue> queue;
};

// Thread-safe.
class Ownership {
 public:
  Ownership(EngineContext& engine, std::shared_ptr<VersionReader> reader);

  // Takes the writer lock, and prepares a takeover unless this process is the owner. The manifest
  // must have been read before. Blocks.
  Result<WriteAccess> Acquire(const AccessRequest& request);
  // Returns kBusy after `timeout`.
  Result<WriterLock> LockWriter(Duration timeout, bool is_background,
                                const std::function<bool()>& should_stop = nullptr);
  bool HasWriteTransaction() { return transaction_lock_.IsExhausted(); }
  // Writes `owner = none` if this process is the owner, after a bounded wait for all pins. Blocks.
  Status Release();
  OwnershipPin CreatePin();
  bool IsReleasePending() const { return is_release_pending_; }
  // Blocks until the releases that began earlier have ended. Returns kBusy after `timeout`.
  Status WaitForRelease(Duration timeout) { return LockRelease(timeout).status(); }

  // The queue of the last access, open or not. Can be null.
  std::shared_ptr<CommitQueue> GetQueue() const;
  bool IsOwner(const Manifest& manifest) const;
  // Returns whether the last release was so recent that its requester may still be taking over.
  bool IsYieldingAfterRelease(const Manifest& manifest, bool is_background) const;
  bool HasReleasedSince(TimePoint time) const;

 private:
  Result<WriteAccess> AcquireUnlessStopped(const AccessRequest& request,
                                           const std::function<bool()>& should_stop);
  Result<Owner> GetIdentity(TimePoint deadline) const;
  // Returns null if the current owner has to release the database or be revoked first.
  Result<std::shared_ptr<CommitQueue>> PrepareQueue(const AccessRequest& request,
                                                    const Owner& identity);
  // Returns when the manifest is worth another look.
  Status WaitForOwner(const Manifest& manifest, bool is_repeated, TimePoint deadline,
                      const std::function<bool()>& should_stop);
  Result<FifoSemaphore::Permit> LockRelease(Duration timeout);
  // Returns exclusive access once no pin exists or the wait for pins has timed out. Returns kFenced
  // if this process is not the owner.
  Result<WriteAccess> AcquireForRelease();

  EngineContext& engine_;
  const std::shared_ptr<VersionReader> reader_;
  const uint64_t unleased_writer_id_;
  FifoSemaphore transaction_lock_;
  FifoSemaphore head_lock_;
  // One writer waits for the current owner. The others queue here, and so keep their order.
  FifoSemaphore contender_lock_;
  std::atomic<uint64_t> finished_contention_count_ = 0;
  // Held during a release. New requests queue here, so that they add no pins.
  FifoSemaphore release_lock_;
  std::atomic<bool> is_release_pending_ = false;
  mutable Mutex mutex_;
  const std::unique_ptr<Condition> unpinned_;
  size_t pin_count_ GUARDED_BY(mutex_) = 0;
  std::shared_ptr<CommitQueue> queue_ GUARDED_BY(mutex_);
  uint64_t released_version_ GUARDED_BY(mutex_) = 0;
  TimePoint release_time_ GUARDED_BY(mutex_);
};

}  // namespace coldpage
