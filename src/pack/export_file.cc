#include "pack/export_file.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <cstdio>
#include <filesystem>

#include "pack/file_io.h"
#include "pack/page_reader.h"

namespace coldpage {
namespace {

namespace fs = std::filesystem;

// SQLite would apply a journal or WAL of the replaced file to the new one.
constexpr std::array<const char*, 3> kJournalSuffixes = {"-journal", "-wal", "-shm"};
constexpr mode_t kDefaultFileMode = 0644;

// Returns the pages that are not holes, in the order of their bytes in the store.
Result<std::vector<PageNumber>> ListPagesInStorageOrder(const ContentView& view) {
  ASSIGN_OR_RETURN(StoredPages stored, LocateAllPages(view));
  std::vector<PageNumber> page_numbers = std::move(stored.other_pages);
  page_numbers.reserve(page_numbers.size() + stored.frame_pages.size());
  for (const FramePage& page : stored.frame_pages) page_numbers.push_back(page.page_number);
  return page_numbers;
}

Status WritePages(Runtime& runtime, const std::shared_ptr<Snapshot>& snapshot,
                  const FileDescriptor& file, const ExportOptions& options) {
  if (snapshot->GetPageCount() == 0) return {};
  const uint64_t page_size = snapshot->GetPageSize();
  if (ftruncate(file.get(), page_size * snapshot->GetPageCount()) != 0) {
    return MakeErrnoError("set file size");
  }
  ASSIGN_OR_RETURN(const auto page_numbers, ListPagesInStorageOrder(snapshot->GetView()));
  const auto source =
      CreatePageSource(snapshot, {.priority = Priority::kBackground, .reason = "export"});
  std::mutex mutex;
  uint64_t finished_bytes = 0;
  const auto write_batch = [&](std::span<const PageNumber> batch) -> Status {
    RETURN_IF_ERROR(VisitPages(*source, batch, [&](PageNumber page_number, std::string_view page) {
      return WriteAt(file, (page_number - 1) * page_size, page);
    }));
    const std::lock_guard lock(mutex);
    finished_bytes += batch.size() * page_size;
    if (options.report_progress) {
      options.report_progress(finished_bytes, page_numbers.size() * page_size);
    }
    return {};
  };
  return ProcessPageBatches(runtime, page_numbers, page_size, options.concurrency, write_batch);
}

Status CheckPathIsUnused(const std::string& path) {
  for (const char* suffix : {"", "-journal", "-wal"}) {
    if (access((path + suffix).c_str(), F_OK) == 0) {
      return MakeError(StatusCode::kAlreadyExists, "{}{} already exists", path, suffix);
    }
  }
  return {};
}

struct ReplacedFile {
  FileDescriptor lock;  // Not open if there is no such file.
  mode_t mode = kDefaultFileMode;
};

Result<ReplacedFile> LockReplacedFile(const std::string& path) {
  struct stat status = {};
  if (stat(path.c_str(), &status) != 0) return ReplacedFile();
  if (!S_ISREG(status.st_mode)) return Status(StatusCode::kInvalidArgument, "not a regular file");
  FileDescriptor file(open(path.c_str(), O_RDWR | O_CLOEXEC));
  if (!file.IsOpen()) return MakeErrnoError("open file");
  RETURN_IF_ERROR(AcquireExclusiveLock(file));
  return ReplacedFile{std::move(file), status.st_mode & ACCESSPERMS};
}

Status PublishFile(const FileDescriptor& file, const std::string& temporary_path,
                   const std::string& path, bool should_overwrite) {
  if (fsync(file.get()) != 0) return MakeErrnoError("sync file");
  const FileDescriptor directory(open(fs::path(path).parent_path().c_str(), O_RDONLY | O_CLOEXEC));
  if (!directory.IsOpen()) return MakeErrnoError("open directory");
  if (should_overwrite) {
    for (const char* suffix : kJournalSuffixes) {
      if (unlink((path + suffix).c_str()) != 0 && errno != ENOENT) {
        return MakeErrnoError(fmt::format("remove {}{}", path, suffix));
      }
    }
  } else {
    RETURN_IF_ERROR(CheckPathIsUnused(path));
  }
  if (std::rename(temporary_path.c_str(), path.c_str()) != 0) return MakeErrnoError("rename file");
  if (fsync(directory.get()) != 0) return MakeErrnoError("sync directory");
  return {};
}

Status ExportToResolvedPath(Runtime& runtime, const std::shared_ptr<Snapshot>& snapshot,
                            const fs::path& path, const ExportOptions& options) {
  if (!options.should_overwrite) RETURN_IF_ERROR(CheckPathIsUnused(path));
  ASSIGN_OR_RETURN(const ReplacedFile replaced, LockReplacedFile(path));
  const std::string temporary_path =
      path.parent_path() / fmt::format(".coldpage-export-{:016x}", runtime.GenerateRandom());
  const FileDescriptor file(
      open(temporary_path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, replaced.mode));
  if (!file.IsOpen()) return MakeErrnoError("create file");
  Status status = WritePages(runtime, snapshot, file, options);
  if (status.ok()) status = PublishFile(file, temporary_path, path, options.should_overwrite);
  if (!status.ok()) unlink(temporary_path.c_str());
  return status;
}

}  // namespace

Status ExportSnapshot(Runtime& runtime, const std::shared_ptr<Snapshot>& snapshot,
                      const std::string& path, const ExportOptions& options) {
  std::error_code error;
  fs::path resolved_path = fs::absolute(path, error);
  if (!error) resolved_path = fs::weakly_canonical(resolved_path, error);
  const Status status = error ? Status(StatusCode::kInvalidArgument, error.message())
                              : ExportToResolvedPath(runtime, snapshot, resolved_path, options);
  return status.ok() ? status : status.AddContext(fmt::format("export to {}", path));
}

}  // namespace coldpage
