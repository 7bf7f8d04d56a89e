#include "pack/export_file.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <cstdio>
#include <filesystem>

#include "btree/database_header.h"
#include "pack/page_reader.h"
#include "snapshot/snapshot_loader.h"
#include "sqlite_file/sqlite_locks.h"
#include "util/file_io.h"

namespace coldpage {
namespace {

namespace fs = std::filesystem;

// SQLite would apply a journal or WAL of the replaced file to the new one.
constexpr std::array<const char*, 3> kJournalSuffixes = {"-journal", "-wal", "-shm"};
constexpr mode_t kDefaultFileMode = 0644;
// One request, and the pages that a task holds in memory.
constexpr uint64_t kBatchStoredBytes = 6 * kMiB;
constexpr uint64_t kBatchPageBytes = 16 * kMiB;

// Writes the pages of a snapshot at their offsets. Frames are read in large ranges and past the
// caches, since each is needed once. Holes are left to the file system.
class PageWriter {
 public:
  PageWriter(const std::shared_ptr<Snapshot>& snapshot, TemporaryFile& file,
             const ExportOptions& options)
      : snapshot_(snapshot), file_(file), options_(options), page_size_(snapshot->GetPageSize()) {}

  Status WritePages(Runtime& runtime) {
    if (snapshot_->GetPageCount() == 0) return {};
    if (!file_.Resize(page_size_ * snapshot_->GetPageCount()).ok()) {
      return MakeErrnoError("set file size");
    }
    RETURN_IF_ERROR(snapshot_->LoadBootParts(context_));
    ASSIGN_OR_RETURN(const StoredPages stored, LocateAllPages(snapshot_->GetView()));
    total_page_count_ = stored.frame_pages.size() + stored.other_pages.size();
    const std::vector<std::span<const FramePage>> batches = SplitIntoBatches(stored.frame_pages);
    return RunInParallel(runtime, batches.size() + 1, options_.concurrency, [&](size_t index) {
      return index == 0 ? WriteOtherPages(stored.other_pages) : WriteBatch(batches[index - 1]);
    });
  }

 private:
  // Each batch is whole frames of one object.
  std::vector<std::span<const FramePage>> SplitIntoBatches(std::span<const FramePage> pages) const {
    std::vector<std::span<const FramePage>> batches;
    for (size_t start = 0, end = 1; end <= pages.size(); ++end) {
      if (end == pages.size() || pages[end].object_index != pages[start].object_index ||
          pages[end].frame_offset - pages[start].frame_offset > kBatchStoredBytes ||
          (pages[end].frame_offset != pages[end - 1].frame_offset &&
           (end - start) * page_size_ >= kBatchPageBytes)) {
        batches.push_back(pages.subspan(start, end - start));
        start = end;
      }
    }
    return batches;
  }

  Status WritePage(PageNumber page_number, std::string_view page) const {
    std::string first_page;
    if (page_number == 1 && page.starts_with(kDatabaseMagic)) {
      first_page = page;
      // Without the count of lost ids, an import would let those migrations run again.
      const size_t kept_size = page.substr(kMigrationFieldOffset).starts_with(kMigrationFieldTag)
                                   ? kMigrationFieldSize
                                   : 0;
      std::fill_n(&first_page[kReservedFieldsOffset + kept_size], kReservedFieldsSize - kept_size,
                  '\0');
      page = first_page;
    }
    const uint64_t offset = (page_number - 1) * page_size_;
    if (options_.observe_write) RETURN_IF_ERROR(options_.observe_write(offset, page));
    return file_.Write(offset, page);
  }

  Status WriteOtherPages(std::span<const PageNumber> page_numbers) {
    RETURN_IF_ERROR(VisitPages(*CreatePageSource(snapshot_, context_), page_numbers,
                               [&](PageNumber page_number, std::string_view page) {
                                 return WritePage(page_number, page);
                               }));
    ReportProgress(page_numbers.size());
    return {};
  }

  Result<Bytes> FetchBatch(std::span<const FramePage> batch) const {
    ASSIGN_OR_RETURN(const PagePlacement placement,
                     snapshot_->GetView().GetPlacement(batch.back().page_number));
    const FrameLocation last = placement.frame.value_or(FrameLocation());
    const uint64_t offset = batch.front().frame_offset;
    return ReadObjectRange(*snapshot_, last.object_identity,
                           {offset, last.offset + last.length - offset}, context_);
  }

  Status WriteBatch(std::span<const FramePage> batch) {
    ASSIGN_OR_RETURN(const Bytes body, FetchBatch(batch));
    const ContentView& view = snapshot_->GetView();
    std::vector<std::pair<PageNumber, Bytes>> pages;
    const auto decode_frame = [&](const FrameLocation& location,
                                  std::span<const PageNumber> page_numbers) -> Status {
      const size_t offset = std::min(location.offset - batch.front().frame_offset, body.size());
      const Result<Frame> frame =
          DecodeFrame(body.view().substr(offset, location.length), location);
      for (const PageNumber page_number : page_numbers) {
        // The snapshot fetches a damaged frame again.
        ASSIGN_OR_RETURN(Bytes page, frame.ok() ? view.ReadPage(page_number, &*frame)
                                                : snapshot_->ReadPage(page_number, context_));
        pages.emplace_back(page_number, std::move(page));
      }
      return {};
    };
    RETURN_IF_ERROR(VisitFrames(view, batch, decode_frame));
    // The file system serializes the writes to one file, and concurrent writers spin on its lock.
    const MutexLock lock(write_mutex_);
    for (const auto& [page_number, page] : pages) {
      RETURN_IF_ERROR(WritePage(page_number, page.view()));
    }
    ReportProgress(pages.size());
    return {};
  }

  void ReportProgress(size_t page_count) {
    if (!options_.report_progress) return;
    const MutexLock lock(progress_mutex_);
    finished_page_count_ += page_count;
    options_.report_progress(finished_page_count_ * page_size_, total_page_count_ * page_size_);
  }

  const std::shared_ptr<Snapshot>& snapshot_;
  TemporaryFile& file_;
  const ExportOptions& options_;
  const uint64_t page_size_;
  const FetchContext context_{.priority = Priority::kBackground, .reason = "export"};
  uint64_t total_page_count_ = 0;
  Mutex write_mutex_;
  Mutex progress_mutex_;
  uint64_t finished_page_count_ GUARDED_BY(progress_mutex_) = 0;
};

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
  uid_t user_id = 0;
  gid_t group_id = 0;
};

Result<ReplacedFile> LockReplacedFile(const std::string& path) {
  struct stat status = {};
  if (stat(path.c_str(), &status) != 0) return ReplacedFile();
  if (!S_ISREG(status.st_mode)) return Status(StatusCode::kInvalidArgument, "not a regular file");
  FileDescriptor file(open(path.c_str(), O_RDWR | O_CLOEXEC));
  if (!file.IsOpen()) return MakeErrnoError("open file");
  RETURN_IF_ERROR(AcquireExclusiveLock(file));
  return ReplacedFile{std::move(file), status.st_mode & ACCESSPERMS, status.st_uid, status.st_gid};
}

Status CopyOwnerAndMode(const ReplacedFile& replaced, const FileDescriptor& file) {
  if (!replaced.lock.IsOpen()) return {};
  // An owner who is not in the file's group keeps access without it.
  std::ignore = fchown(file.get(), -1, replaced.group_id);
  if (fchown(file.get(), replaced.user_id, -1) != 0) {
    return MakeError(
        StatusCode::kPermissionDenied,
        "cannot keep the file's owner, user {}; export as that user, or remove the file first",
        replaced.user_id);
  }
  return fchmod(file.get(), replaced.mode) == 0 ? Status() : MakeErrnoError("set file mode");
}

// Replaces the file at `path`, and removes its journals. After a failure, it has them again.
Status ReplaceFile(const std::string& temporary_path, const std::string& path) {
  Status status;
  for (const char* suffix : kJournalSuffixes) {
    if (std::rename((path + suffix).c_str(), (temporary_path + suffix).c_str()) != 0 &&
        errno != ENOENT) {
      status = MakeErrnoError(fmt::format("rename {}{}", path, suffix));
      break;
    }
  }
  if (status.ok() && std::rename(temporary_path.c_str(), path.c_str()) != 0) {
    status = MakeErrnoError("rename file");
  }
  for (const char* suffix : kJournalSuffixes) {
    const std::string journal_path = temporary_path + suffix;
    if (status.ok()) {
      unlink(journal_path.c_str());
    } else if (access(journal_path.c_str(), F_OK) == 0 &&
               std::rename(journal_path.c_str(), (path + suffix).c_str()) != 0) {
      status = MakeError(status.code(), "{}; rename {} to {}{} before opening the file",
                         status.message(), journal_path, path, suffix);
    }
  }
  return status;
}

Status PublishFile(const std::string& temporary_path, const std::string& path,
                   bool should_overwrite) {
  const FileDescriptor directory(open(fs::path(path).parent_path().c_str(), O_RDONLY | O_CLOEXEC));
  if (!directory.IsOpen()) return MakeErrnoError("open directory");
  if (!should_overwrite) RETURN_IF_ERROR(CheckPathIsUnused(path));
  RETURN_IF_ERROR(ReplaceFile(temporary_path, path));
  if (fsync(directory.get()) != 0) return MakeErrnoError("sync directory");
  return {};
}

// Gives an unnamed file a name.
Status LinkFile(const FileDescriptor& file, const std::string& path) {
  const std::string descriptor_path = fmt::format("/proc/self/fd/{}", file.get());
  if (linkat(AT_FDCWD, descriptor_path.c_str(), AT_FDCWD, path.c_str(), AT_SYMLINK_FOLLOW) != 0) {
    return MakeErrnoError("link file");
  }
  return {};
}

Status ExportToResolvedPath(Runtime& runtime, const std::shared_ptr<Snapshot>& snapshot,
                            const fs::path& path, const ExportOptions& options) {
  if (!options.should_overwrite) RETURN_IF_ERROR(CheckPathIsUnused(path));
  ASSIGN_OR_RETURN(const ReplacedFile replaced, LockReplacedFile(path));
  const std::string temporary_path =
      path.parent_path() / fmt::format(".coldpage-export-{:016x}", runtime.GenerateRandom());
  // An unnamed file disappears if the process is killed. Network file systems have none.
  FileDescriptor descriptor(
      open(path.parent_path().c_str(), O_RDWR | O_TMPFILE | O_CLOEXEC, replaced.mode));
  const bool is_unnamed = descriptor.IsOpen();
  if (!is_unnamed) {
    descriptor = FileDescriptor(
        open(temporary_path.c_str(), O_RDWR | O_CREAT | O_EXCL | O_CLOEXEC, replaced.mode));
  }
  if (!descriptor.IsOpen()) return MakeErrnoError("create file");
  TemporaryFile output(std::move(descriptor), /*is_encrypted=*/false);
  const FileDescriptor& file = output.GetDescriptor();

  Status status = ExportSnapshot(runtime, snapshot, output, options);
  if (status.ok()) status = CopyOwnerAndMode(replaced, file);
  if (status.ok() && fsync(file.get()) != 0) status = MakeErrnoError("sync file");
  if (status.ok() && is_unnamed) status = LinkFile(file, temporary_path);
  if (status.ok()) status = PublishFile(temporary_path, path, options.should_overwrite);
  if (!status.ok()) unlink(temporary_path.c_str());
  return status;
}

}  // namespace

Status ExportSnapshot(Runtime& runtime, const std::shared_ptr<Snapshot>& snapshot,
                      TemporaryFile& file, const ExportOptions& options) {
  RETURN_IF_ERROR(PageWriter(snapshot, file, options).WritePages(runtime));
  return options.modify_file ? options.modify_file(file, snapshot->GetPageSize()) : Status();
}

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
