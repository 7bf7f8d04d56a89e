#pragma once

#include <string_view>

#include "fetch/store_clock.h"
#include "util/file_descriptor.h"
#include "util/runtime.h"

namespace coldpage {

// An advisory FIFO lock among one user's connections to a database, in all processes of a machine.
// It only avoids refused commits: the manifest's conditional write decides which commit is saved.
//
// It consists of byte-range locks on a shared memory object, so the kernel releases it when its
// process ends. Each name has a range. The holder locks the first byte, and each waiter the byte
// that stands for its arrival time. The object's content is a hash table of commit times.
// Not thread-safe.
class MachineLock {
 public:
  explicit MachineLock(std::string_view name);
  ~MachineLock() { Release(); }

  // Returns kBusy after `timeout`. Succeeds if it is already held, or the machine has no shared
  // memory objects.
  Status Acquire(Duration timeout);
  void Release();

  // A takeover for reads would replace the transaction of the lock's holder. Returns kBusy if the
  // lock `name` has a holder or waiter. Otherwise HasReadTakeover is true until the result's
  // destruction, or until the process counts as paused.
  static Result<std::shared_ptr<void>> BeginReadTakeover(std::string_view name);
  // These require the lock. The wait returns kBusy if another process has a takeover at `deadline`.
  bool HasReadTakeover() const;
  Status WaitForReadTakeover(TimePoint deadline) const;

  // Until Release, the time does not count against any waiter's `timeout`. Instead, a waiter whose
  // nonzero `timeout` has passed requests the release, which the holder must poll for.
  void MarkHoldOptional() const;
  bool HasReleaseRequest() const;

  // RecordCommit requires the lock. HasCommitSince can also report a commit under another name.
  void RecordCommit() const;
  bool HasCommitSince(TimePoint time) const;

 private:
  // Returns false if another lock conflicts.
  bool SetByteLock(short type, off_t offset, off_t length) const;
  bool IsLockedByOthers(off_t offset, off_t length) const;

  const off_t range_offset_;
  const off_t commit_time_offset_;
  FileDescriptor file_;  // Open while the lock is held.
};

// The same shared memory object has a hash table of each store's last clock calibration, so that a
// new process need not wait for its own while the others commit. Neither function takes a lock.
void SaveSharedCalibration(std::string_view store_location, const StoreClock& clock);
void LoadSharedCalibration(std::string_view store_location, StoreClock& clock);

}  // namespace coldpage
