#include "sqlite_file/scratch_directory.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <algorithm>
#include <filesystem>
#include <set>
#include <thread>

#include "util/file_io.h"
#include "util/fork_safety.h"
#include "util/mutex.h"
#include "util/signal_mask.h"

namespace coldpage {
namespace {

constexpr std::string_view kScratchNamePrefix = "coldpage-scratch-";

struct ScratchPaths {
  Mutex mutex;
  std::set<std::string> paths GUARDED_BY(mutex);
  bool has_removed_abandoned GUARDED_BY(mutex) = false;
};

FileDescriptor OpenScratchDirectory(const std::string& path) {
  return FileDescriptor(open(path.c_str(), O_RDONLY | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC));
}

void RemoveScratchDirectory(const std::string& path) {
  std::error_code error;
  do {  // At termination, another thread can still create a file.
    std::filesystem::remove_all(path, error);
  } while (error == std::errc::directory_not_empty);
}

// A directory is locked before it gets its first file.
void RemoveAbandonedDirectories(const std::filesystem::path& parent_path) {
  std::error_code error;
  for (std::filesystem::directory_iterator entry(parent_path, error), end; !error && entry != end;
       entry.increment(error)) {
    if (!entry->path().filename().native().starts_with(kScratchNamePrefix)) continue;
    const FileDescriptor directory = OpenScratchDirectory(entry->path());
    struct stat status = {};
    std::error_code ignored;
    if (fstat(directory.get(), &status) == 0 && status.st_uid == geteuid() &&
        !std::filesystem::is_empty(entry->path(), ignored) &&
        flock(directory.get(), LOCK_SH | LOCK_NB) == 0) {
      RemoveScratchDirectory(entry->path());
    }
  }
}

}  // namespace

ScratchDirectory::~ScratchDirectory() {
  if (path_.empty()) return;
  RemoveScratchDirectory(path_);
  auto& scratch = GetProcessInstance<ScratchPaths>();
  const MutexLock lock(scratch.mutex);
  scratch.paths.erase(path_);
}

Result<std::string> ScratchDirectory::Create() {
  std::error_code error;
  const std::filesystem::path parent_path = std::filesystem::temp_directory_path(error);
  if (error) return MakeError(StatusCode::kIoError, "TMPDIR: {}", error.message());
  auto& scratch = GetProcessInstance<ScratchPaths>();
  const MutexLock lock(scratch.mutex);
  if (!std::exchange(scratch.has_removed_abandoned, true)) RemoveAbandonedDirectories(parent_path);
  std::string path = parent_path / fmt::format("{}XXXXXX", kScratchNamePrefix);
  if (mkdtemp(path.data()) == nullptr) return MakeErrnoError(fmt::format("create {}", path));
  path_ = path;
  scratch.paths.insert(path);
  lock_ = OpenScratchDirectory(path);
  if (!lock_.IsOpen()) return MakeErrnoError(fmt::format("open {}", path));
  flock(lock_.get(), LOCK_EX);  // Where that is unsupported, no directory counts as abandoned.
  return path + "/copy.db";
}

void RemoveScratchDirectoriesOnTermination() {
  sigset_t signals;
  sigemptyset(&signals);
  for (const int number : {SIGHUP, SIGINT, SIGTERM}) {
    struct sigaction action = {};
    sigaction(number, nullptr, &action);
    if (action.sa_handler == SIG_DFL) sigaddset(&signals, number);
  }
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  const ScopedWorkerSignalMask worker_mask;
  std::thread([signals] {
    int number = 0;
    sigwait(&signals, &number);
    auto& scratch = GetProcessInstance<ScratchPaths>();
    const MutexLock lock(scratch.mutex);
    std::ranges::for_each(scratch.paths, RemoveScratchDirectory);
    pthread_sigmask(SIG_UNBLOCK, &signals, nullptr);
    raise(number);
  }).detach();
}

}  // namespace coldpage
