#include "vfs/application/machine_lock.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <set>

#include "util/checksum.h"
#include "util/checksummed_payload.h"
#include "util/fork_safety.h"

namespace coldpage {
namespace {

// Tickets are milliseconds. When they wrap, the waiters of that moment are served out of order.
constexpr int kTicketBitCount = 27;
constexpr off_t kTicketCount = (off_t{1} << kTicketBitCount) - 1;
// These bytes follow the tickets. They could be the next name's tickets, which only costs time.
constexpr off_t kOptionalHoldOffset = kTicketCount + 2;
constexpr off_t kReleaseRequestOffset = kTicketCount + 3;
// A takeover for reads locks the byte of its process ID, and one for each ticket until its timeout.
constexpr off_t kTakeoverProcessOffset = kTicketCount + 4;
constexpr off_t kProcessIdCount = (off_t{1} << 22) + 1;
constexpr off_t kTakeoverTicketOffset = kTakeoverProcessOffset + kProcessIdCount;
// After this time, its process counts as paused. Drivers have a default busy timeout of 5 s.
constexpr std::chrono::milliseconds kReadTakeoverTimeout = std::chrono::seconds(4);
// After this time, the holder that ignores a release request counts as paused.
constexpr Duration kReleaseRequestTimeout = std::chrono::milliseconds(500);
constexpr off_t kCommitTimeCount = 16384;
// These slots follow the commit times. Other builds read them, so a new layout needs a new seed.
constexpr uint64_t kCalibrationSlotCount = 1024;
constexpr uint64_t kCalibrationSeed = 1;
constexpr size_t kCalibrationSlotSize = sizeof(uint64_t) + sizeof(StoreClock::Calibration);
static_assert(kCalibrationSlotSize == 64 && std::is_trivially_copyable_v<StoreClock::Calibration>);
constexpr Duration kLockPollInterval = std::chrono::milliseconds(2);
// After this time without a holder, the earlier waiters count as paused.
constexpr Duration kPausedWaiterTimeout = std::chrono::milliseconds(100);

FileDescriptor OpenLockObject() {
  return FileDescriptor(
      shm_open(fmt::format("/coldpage-writers-{}", geteuid()).c_str(), O_RDWR | O_CREAT, 0600));
}

// A forked child's copy of a descriptor would keep its locks after the parent is killed.
struct LockDescriptors {
  std::mutex mutex;  // Locked only inside a ForkGuard, so no thread holds it during a fork.
  std::set<FileDescriptor*> files;
};

LockDescriptors& GetLockDescriptors() {
  static auto* const descriptors = new LockDescriptors;
  return *descriptors;
}

void CloseInheritedDescriptors() {
  for (FileDescriptor* file : std::exchange(GetLockDescriptors().files, {}))
    *file = FileDescriptor();
}

[[maybe_unused]] const int kForkHandlerResult =
    pthread_atfork(nullptr, nullptr, CloseInheritedDescriptors);

void OpenLockDescriptor(FileDescriptor& file) {
  const ForkGuard fork_guard;
  LockDescriptors& descriptors = GetLockDescriptors();
  const std::lock_guard lock(descriptors.mutex);
  FileDescriptor opened_file = OpenLockObject();
  if (opened_file.IsOpen()) descriptors.files.insert(&file);
  file = std::move(opened_file);
}

void CloseLockDescriptor(FileDescriptor& file) {
  const ForkGuard fork_guard;
  const std::lock_guard lock(GetLockDescriptors().mutex);
  GetLockDescriptors().files.erase(&file);
  file = FileDescriptor();
}

off_t GetCalibrationOffset(uint64_t store_hash) {
  return static_cast<off_t>(kCommitTimeCount * sizeof(TimePoint) +
                            store_hash % kCalibrationSlotCount * kCalibrationSlotSize);
}

off_t GetTicket(TimePoint time) {
  return 1 + static_cast<off_t>(ToMilliseconds(time.time_since_epoch())) % kTicketCount;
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
  OpenLockDescriptor(file_);
  if (!file_.IsOpen()) return {};
  Runtime& runtime = GetSystemRuntime();
  const TimePoint start_time = runtime.GetTime();
  const off_t ticket = GetTicket(start_time);
  SetByteLock(F_RDLCK, ticket, 1);
  Duration optional_hold_time{};
  for (TimePoint held_time = start_time, now = start_time;; runtime.SleepFor(kLockPollInterval)) {
    const TimePoint previous_time = std::exchange(now, runtime.GetTime());
    if (timeout > Duration() && now - start_time - kReleaseRequestTimeout < timeout &&
        IsLockedByOthers(kOptionalHoldOffset, 1)) {
      if (now - start_time >= timeout) SetByteLock(F_RDLCK, kReleaseRequestOffset, 1);
      optional_hold_time += now - previous_time;
      held_time = now;
    } else if (IsLockedByOthers(0, 1)) {
      // The timeout ends no wait for an earlier waiter, which may be paused.
      if (now - start_time - optional_hold_time >= timeout) break;
      held_time = now;
    } else if ((now - held_time >= kPausedWaiterTimeout || !IsLockedByOthers(0, ticket)) &&
               SetByteLock(F_WRLCK, 0, 1)) {
      return {};
    }
  }
  Release();
  return MakeError(StatusCode::kBusy,
                   "waited for {:.0f} ms, but another connection still has a write transaction",
                   ToMilliseconds(timeout));
}

void MachineLock::Release() {
  if (!file_.IsOpen()) return;
  // Closing would not release the locks while a spawned child has a copy of the descriptor.
  SetByteLock(F_UNLCK, 0, 0);  // A length of 0 has no end.
  CloseLockDescriptor(file_);
}

Result<std::shared_ptr<void>> MachineLock::BeginReadTakeover(std::string_view name) {
  auto lock = std::make_unique<MachineLock>(name);
  OpenLockDescriptor(lock->file_);
  // Both a takeover and a writer lock their bytes before they test the other's.
  lock->SetByteLock(F_RDLCK, kTakeoverProcessOffset + getpid(), 1);
  lock->SetByteLock(F_RDLCK, kTakeoverTicketOffset + GetTicket(GetSystemRuntime().GetTime()),
                    kReadTakeoverTimeout.count());
  if (lock->IsLockedByOthers(0, kTicketCount + 1)) {
    return Status(StatusCode::kBusy, "a local connection has a write transaction");
  }
  return std::shared_ptr<void>(lock.release(), [](MachineLock* released_lock) {
    // A transaction that began earlier must read the manifest again before it writes.
    released_lock->RecordCommit();
    delete released_lock;
  });
}

bool MachineLock::HasReadTakeover() const {
  return IsLockedByOthers(kTakeoverTicketOffset + GetTicket(GetSystemRuntime().GetTime()), 1);
}

Status MachineLock::WaitForReadTakeover(TimePoint deadline) const {
  Runtime& runtime = GetSystemRuntime();
  while (HasReadTakeover() && runtime.GetTime() < deadline) runtime.SleepFor(kLockPollInterval);
  // The commits of this process are queued after its own takeover, which thus replaces none.
  const off_t process_id = getpid();
  if (!HasReadTakeover() || !(IsLockedByOthers(kTakeoverProcessOffset, process_id) ||
                              IsLockedByOthers(kTakeoverProcessOffset + process_id + 1,
                                               kProcessIdCount - process_id - 1))) {
    return {};
  }
  return {StatusCode::kBusy,
          "another local process with lease=on is taking the database over for a read; retry, or "
          "raise the busy timeout"};
}

void MachineLock::MarkHoldOptional() const { SetByteLock(F_RDLCK, kOptionalHoldOffset, 1); }

bool MachineLock::HasReleaseRequest() const { return IsLockedByOthers(kReleaseRequestOffset, 1); }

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

void SaveSharedCalibration(std::string_view store_location, const StoreClock& clock) {
  const std::optional<StoreClock::Calibration> calibration = clock.GetCalibration();
  if (!calibration) return;
  const uint64_t store_hash = ComputeChecksum(store_location, kCalibrationSeed);
  const std::string slot = PrependChecksum(
      {reinterpret_cast<const char*>(&*calibration), sizeof(*calibration)}, store_hash);
  std::ignore =
      pwrite(OpenLockObject().get(), slot.data(), slot.size(), GetCalibrationOffset(store_hash));
}

void LoadSharedCalibration(std::string_view store_location, StoreClock& clock) {
  const uint64_t store_hash = ComputeChecksum(store_location, kCalibrationSeed);
  std::string slot(kCalibrationSlotSize, '\0');
  // The checksum rejects a failed read, a torn write and the slot of another store.
  std::ignore =
      pread(OpenLockObject().get(), slot.data(), slot.size(), GetCalibrationOffset(store_hash));
  if (!OpenChecksummedPayload(slot, store_hash).ok()) return;
  StoreClock::Calibration calibration;
  slot.copy(reinterpret_cast<char*>(&calibration), sizeof(calibration), sizeof(uint64_t));
  clock.AdoptCalibration(calibration);
}

}  // namespace coldpage
