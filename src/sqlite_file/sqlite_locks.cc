#include "sqlite_file/sqlite_locks.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <cerrno>
#include <filesystem>

namespace coldpage {
namespace {

constexpr off_t kReservedByte = kPendingByte + 1;
constexpr off_t kFirstSharedByte = kPendingByte + 2;
constexpr off_t kSharedByteCount = 510;
// Every connection to a WAL database holds a read lock on this byte of the -shm file.
constexpr off_t kWalIndexConnectionByte = 128;

// Locks of an open file description also conflict with the connections of this process.
Status SetLock(const FileDescriptor& file, short type, off_t start, off_t length) {
  struct flock lock = {.l_type = type, .l_whence = SEEK_SET, .l_start = start, .l_len = length};
  if (fcntl(file.get(), F_OFD_SETLK, &lock) == 0) return {};
  if (errno != EAGAIN && errno != EACCES) return MakeErrnoError("lock file");
  return {StatusCode::kBusy, "another connection has locked the file"};
}

// Returns whether a lock on the byte conflicts with one of `type`.
Result<bool> IsByteLocked(const FileDescriptor& file, off_t offset, short type = F_WRLCK) {
  struct flock lock = {.l_type = type, .l_whence = SEEK_SET, .l_start = offset, .l_len = 1};
  if (fcntl(file.get(), F_OFD_GETLK, &lock) != 0) return MakeErrnoError("test file lock");
  return lock.l_type != F_UNLCK;
}

}  // namespace

Status AcquireSharedLock(const FileDescriptor& file) {
  // A writer that waits for readers to finish holds the pending byte.
  RETURN_IF_ERROR(SetLock(file, F_RDLCK, kPendingByte, 1));
  Status status = SetLock(file, F_RDLCK, kFirstSharedByte, kSharedByteCount);
  RETURN_IF_ERROR(SetLock(file, F_UNLCK, kPendingByte, 1));
  return status;
}

Status AcquireExclusiveLock(const FileDescriptor& file) {
  return SetLock(file, F_WRLCK, kPendingByte, kFirstSharedByte + kSharedByteCount - kPendingByte);
}

Result<bool> HasReservedLock(const FileDescriptor& file) {
  return IsByteLocked(file, kReservedByte);
}

Result<bool> HasExclusiveLock(const FileDescriptor& file) {
  return IsByteLocked(file, kFirstSharedByte, F_RDLCK);
}

Result<bool> IsWalIndexInUse(const std::string& path) {
  const FileDescriptor file(open((path + "-shm").c_str(), O_RDONLY | O_CLOEXEC));
  if (file.IsOpen()) return IsByteLocked(file, kWalIndexConnectionByte);
  if (errno == ENOENT) return false;
  return MakeErrnoError(fmt::format("open {}-shm", path));
}

Result<bool> IsFileOpenInProcess(const std::string& path) {
  struct stat file_status = {};
  if (stat(path.c_str(), &file_status) != 0 || file_status.st_size == 0) return false;
  if (file_status.st_nlink == 0) return false;  // Such as a memfd, which SQLite cannot open.
  std::error_code error;
  for (std::filesystem::directory_iterator entry("/proc/self/fd", error), end; entry != end;
       entry.increment(error)) {
    struct stat status = {};
    if (stat(entry->path().c_str(), &status) == 0 && status.st_dev == file_status.st_dev &&
        status.st_ino == file_status.st_ino) {
      return true;
    }
  }
  if (error) return MakeError(StatusCode::kIoError, "list /proc/self/fd: {}", error.message());
  return false;
}

}  // namespace coldpage
