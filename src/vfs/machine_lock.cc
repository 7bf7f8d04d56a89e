#include "vfs/machine_lock.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include "util/checksum.h"

namespace coldpage {
namespace {

// Tickets are milliseconds. When they wrap, the waiters of that moment are served out of order.
constexpr int kTicketBitCount = 27;
constexpr off_t kTicketCount = (off_t{1} << kTicketBitCount) - 1;
constexpr off_t kCommitTimeCount = 16384;
constexpr Duration kLockPollInterval = std::chrono::milliseconds(2);
// After this time without a holder, the earlier waiters count as paused.
constexpr Duration kPausedWaiterTimeout = std::chrono::milliseconds(100);

FileDescriptor OpenLockObject() {
  return FileDescriptor(
      shm_open(fmt::format("/coldpage-writers-{}", geteuid()).c_str(), O_RDWR | O_CREAT, 0600));
}

}  // namespace

MachineLock::MachineLock(std::string_view name)
    : range_offset_(static_cast<off_t>(ComputeChecksum(name) >> 1) & ~kTicketCount),
      commit_time_offset_((range_offset_ >> kTicketBitCount) % kCommitTimeCount *
                          off_t{sizeof(TimePoint)}) {}

bool MachineLock::SetByteLock(short type, off_t offset, off_t length) const {
  const struct flock range {
    .l_type = type, .l_whence = SEEK_SET, .l_start = range_offset_ + offset, .l_len = length
  };
  return fcntl(file_.get(), F_OFD_SETLK, &range) == 0 || (errno != EAGAIN && errno != EACCES);
}

bool MachineLock::IsLockedByOthers(off_t offset, off_t length) const {
  struct flock range {
    .l_type = F_WRLCK, .l_whence = SEEK_SET, .l_start = range_offset_ + offset, .l_len = length
  };
  return fcntl(file_.get(), F_OFD_GETLK, &range) == 0 && range.l_type != F_UNLCK;
}

Status MachineLock::Acquire(Duration timeout) {
  if (file_.IsOpen()) return {};
  file_ = OpenLockObject();
  if (!file_.IsOpen()) return {};
  Runtime& runtime = GetSystemRuntime();
  const TimePoint start_time = runtime.GetTime();
  const off_t ticket =
      1 + static_cast<off_t>(ToMilliseconds(start_time.time_since_epoch())) % kTicketCount;
  SetByteLock(F_RDLCK, ticket, 1);
  for (TimePoint held_time = start_time;; runtime.SleepFor(kLockPollInterval)) {
    const TimePoint now = runtime.GetTime();
    const bool is_last_attempt = now - start_time >= timeout;
    if (IsLockedByOthers(0, 1)) {
      held_time = now;
    } else if ((is_last_attempt || now - held_time >= kPausedWaiterTimeout ||
                !IsLockedByOthers(0, ticket)) &&
               SetByteLock(F_WRLCK, 0, 1)) {
      return {};
    }
    if (is_last_attempt) break;
  }
  Release();
  return MakeError(StatusCode::kBusy,
                   "waited for {:.0f} ms, but another connection still has a write transaction",
                   ToMilliseconds(timeout));
}

void MachineLock::Release() {
  if (!file_.IsOpen()) return;
  // Closing would not release the locks while a forked child has a copy of the descriptor.
  SetByteLock(F_UNLCK, 0, kTicketCount + 1);
  file_ = FileDescriptor();
}

void MachineLock::RecordCommit() const {
  const TimePoint now = GetSystemRuntime().GetTime();
  std::ignore = pwrite(file_.get(), &now, sizeof(now), commit_time_offset_);
}

bool MachineLock::HasCommitSince(TimePoint time) const {
  TimePoint commit_time;
  return pread(OpenLockObject().get(), &commit_time, sizeof(commit_time), commit_time_offset_) ==
             sizeof(commit_time) &&
         commit_time >= time;
}

}  // namespace coldpage
