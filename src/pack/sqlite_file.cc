// A file that holds all committed pages by itself is copied between two writes, without a lock. If
// writes never pause for long enough, a shared lock delays them for one pass over the file. A hot
// journal or a WAL needs recovery, which writes, and a WAL database can be checkpointed despite the
// lock. SQLite recovers those into a private copy.

#include "pack/sqlite_file.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <filesystem>

#include "btree/database_header.h"
#include "btree/page.h"
#include "btree/sqlite_coding.h"
#include "pack/file_copy.h"
#include "pack/file_metadata.h"
#include "pack/sqlite_locks.h"
#include "util/file_io.h"
#include "util/runtime.h"
#include "util/sqlite_api.h"

namespace coldpage {
namespace {

namespace fs = std::filesystem;

constexpr size_t kWalHeaderSize = 32;
constexpr size_t kJournalPageCountOffset = 16;
constexpr std::chrono::milliseconds kLockTimeout(10'000);
constexpr std::chrono::milliseconds kLockRetryInterval(1);
// From the end of the first pass over a file that is being written, until it is locked.
constexpr std::chrono::milliseconds kUnlockedCopyTimeout(1000);

using RangeReader = std::function<Result<Bytes>(uint64_t offset, size_t length)>;

class FilePageSource final : public PageSource {
 public:
  FilePageSource(RangeReader read_range, uint32_t page_size, uint32_t page_count)
      : read_range_(std::move(read_range)), page_size_(page_size), page_count_(page_count) {}

  uint32_t GetPageSize() const override { return page_size_; }
  uint32_t GetPageCount() const override { return page_count_; }

  Result<Bytes> ReadPage(PageNumber page_number) override {
    ASSIGN_OR_RETURN(Bytes page, read_range_(uint64_t{page_number - 1} * page_size_, page_size_));
    if (page.size() != page_size_) {
      return MakeError(StatusCode::kIoError, "the file ends before page {}", page_number);
    }
    if (page_number != 1) return page;
    std::string first_page(page.view());
    ClearWalFlags(first_page);
    return Bytes(std::move(first_page));
  }

 private:
  RangeReader read_range_;
  uint32_t page_size_;
  uint32_t page_count_;
};

// A private directory that is removed on destruction. An open file outlives it.
class ScratchDirectory {
 public:
  ScratchDirectory() = default;
  ScratchDirectory(const ScratchDirectory&) = delete;
  ScratchDirectory& operator=(const ScratchDirectory&) = delete;
  ~ScratchDirectory() {
    std::error_code ignored;
    if (!path_.empty()) fs::remove_all(path_, ignored);
  }

  // Returns the path of a database file inside the new directory.
  Result<std::string> Create() {
    std::error_code error;
    std::string path = fs::temp_directory_path(error) / "coldpage-import-XXXXXX";
    if (error) return MakeError(StatusCode::kIoError, "TMPDIR: {}", error.message());
    if (mkdtemp(path.data()) == nullptr) return MakeErrnoError(fmt::format("create {}", path));
    path_ = path;
    return path + "/copy.db";
  }

 private:
  std::string path_;
};

template <typename... Args>
Status MakeInputError(fmt::format_string<Args...> format, Args&&... args) {
  return MakeError(StatusCode::kInvalidArgument, format, std::forward<Args>(args)...);
}

Result<struct stat> GetFileStatus(const FileDescriptor& file) {
  struct stat status = {};
  if (fstat(file.get(), &status) != 0) return MakeErrnoError("stat file");
  return status;
}

Result<FileDescriptor> OpenRegularFile(const std::string& path) {
  // O_NONBLOCK keeps a FIFO from blocking the call.
  FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK));
  if (!file.IsOpen() && errno == ENOENT) return Status(StatusCode::kNotFound, "no such file");
  if (!file.IsOpen()) return MakeErrnoError(fmt::format("open {}", path));
  ASSIGN_OR_RETURN(const struct stat status, GetFileStatus(file));
  if (!S_ISREG(status.st_mode)) return MakeInputError("not a regular file");
  return file;
}

// A missing file reads as empty.
Result<std::string> ReadFilePrefix(const std::string& path, size_t length) {
  const Result<FileDescriptor> file = OpenRegularFile(path);
  if (file.status().code() == StatusCode::kNotFound) return std::string();
  RETURN_IF_ERROR(file);
  return ReadAt(*file, 0, length);
}

Status WaitForSharedLock(const FileDescriptor& file) {
  Runtime& runtime = GetSystemRuntime();
  const TimePoint deadline = runtime.GetTime() + kLockTimeout;
  while (true) {
    Status status = AcquireSharedLock(file);
    if (status.code() != StatusCode::kBusy || runtime.GetTime() > deadline) return status;
    runtime.SleepFor(kLockRetryInterval);
  }
}

Result<DatabaseHeader> ValidateHeader(std::string_view start) {
  if (!kDatabaseMagic.starts_with(start.substr(0, kDatabaseMagic.size()))) {
    return MakeInputError("not a SQLite database, or encrypted: the SQLite header is missing");
  }
  if (start.size() < kDatabaseHeaderSize) {
    return MakeInputError("truncated: the file has {} bytes, less than a header", start.size());
  }
  Result<DatabaseHeader> header = ParseDatabaseHeader(start);
  if (header.ok()) return header;
  return MakeInputError("not a SQLite database, or encrypted: {}", header.status().message());
}

Result<std::unique_ptr<PageSource>> CreateValidatedSource(RangeReader read_range,
                                                          uint64_t file_size) {
  if (file_size == 0) {
    return std::make_unique<FilePageSource>(std::move(read_range), kDefaultPageSize, 0);
  }
  ASSIGN_OR_RETURN(const Bytes start, read_range(0, kDatabaseHeaderSize));
  ASSIGN_OR_RETURN(const DatabaseHeader header, ValidateHeader(start.view()));
  const uint64_t page_count = header.page_count != 0
                                  ? header.page_count
                                  : (file_size + header.page_size - 1) / header.page_size;
  if (page_count >= UINT32_MAX || file_size < page_count * header.page_size) {
    return MakeInputError("truncated: the file has {} bytes, but {} pages of {} bytes are expected",
                          file_size, page_count, header.page_size);
  }
  // Encryption extensions can leave the header readable. They keep a nonce in the reserved bytes.
  ASSIGN_OR_RETURN(const Bytes first_page, read_range(0, header.page_size));
  if (header.usable_size < header.page_size &&
      !BtreePage::Parse(first_page.view(), 1, header.usable_size)) {
    return MakeInputError("encrypted or damaged: page 1 has reserved bytes and no valid schema");
  }
  return std::make_unique<FilePageSource>(std::move(read_range), header.page_size, page_count);
}

Result<std::unique_ptr<PageSource>> CreateFileSource(FileDescriptor file) {
  ASSIGN_OR_RETURN(const struct stat status, GetFileStatus(file));
  return CreateValidatedSource(
      [shared_file = std::make_shared<FileDescriptor>(std::move(file))](
          uint64_t offset, size_t length) -> Result<Bytes> {
        ASSIGN_OR_RETURN(std::string bytes, ReadAt(*shared_file, offset, length));
        return Bytes(std::move(bytes));
      },
      status.st_size);
}

Result<std::unique_ptr<PageSource>> CreateCopySource(const std::shared_ptr<FileCopy>& copy) {
  return CreateValidatedSource(std::bind_front(&FileCopy::ReadRange, copy), copy->GetSize());
}

Status MakeSqliteError(sqlite3* connection, std::string_view operation) {
  const int code = sqlite3_errcode(connection);
  const bool is_malformed = code == SQLITE_NOTADB || code == SQLITE_CORRUPT;
  const StatusCode other_code = code == SQLITE_BUSY ? StatusCode::kBusy : StatusCode::kIoError;
  return MakeError(is_malformed ? StatusCode::kInvalidArgument : other_code, "{}{}: {}",
                   is_malformed ? "truncated, damaged or encrypted: " : "", operation,
                   sqlite3_errmsg(connection));
}

Result<SqliteHandle> OpenConnection(const std::string& path, int flags) {
  sqlite3* connection = nullptr;
  const int code = sqlite3_open_v2(path.c_str(), &connection, flags, "unix");
  SqliteHandle handle(connection);
  if (code != SQLITE_OK) return MakeSqliteError(connection, "open");
  sqlite3_busy_timeout(connection, kLockTimeout.count());
  return handle;
}

Status CopyWithJournals(const std::string& path, const std::string& copy_path) {
  // The WAL is copied last, so that it has every frame that a checkpoint wrote meanwhile.
  for (const char* suffix : {"", "-journal", "-wal"}) {
    std::error_code error;
    fs::copy_file(path + suffix, copy_path + suffix, error);
    if (!error) fs::permissions(copy_path + suffix, fs::perms::owner_all, error);
    if (error && error != std::errc::no_such_file_or_directory) {
      return MakeError(StatusCode::kIoError, "copy to {}{} (TMPDIR selects the directory): {}",
                       copy_path, suffix, error.message());
    }
  }
  return {};
}

Status RecoverCopy(const std::string& copy_path) {
  ASSIGN_OR_RETURN(const SqliteHandle connection, OpenConnection(copy_path, SQLITE_OPEN_READWRITE));
  // Unlike PRAGMA wal_checkpoint, these calls do not parse the schema.
  if (sqlite3_exec(connection.get(), "PRAGMA schema_version", nullptr, nullptr, nullptr) !=
          SQLITE_OK ||
      sqlite3_wal_checkpoint_v2(connection.get(), "main", SQLITE_CHECKPOINT_TRUNCATE, nullptr,
                                nullptr) != SQLITE_OK) {
    return MakeSqliteError(connection.get(), "apply the journal or WAL");
  }
  return {};
}

// Starts a read transaction, and returns its schema cookie.
Result<uint32_t> BeginReadTransaction(sqlite3* connection) {
  uint32_t schema_cookie = 0;
  const auto store_cookie = [](void* output, int, char** values, char**) {
    *static_cast<uint32_t*>(output) = std::strtol(values[0], nullptr, 10);
    return 0;
  };
  const int code = sqlite3_exec(connection, "BEGIN; PRAGMA schema_version", store_cookie,
                                &schema_cookie, nullptr);
  if (code != SQLITE_OK) return MakeSqliteError(connection, "read the WAL database");
  return schema_cookie;
}

// Copies a WAL database inside one read transaction, which does not block its writers. Returns the
// schema cookie, which SQLite does not copy.
Result<uint32_t> BackUpDatabase(const std::string& path, const std::string& copy_path) {
  ASSIGN_OR_RETURN(const SqliteHandle source, OpenConnection(path, SQLITE_OPEN_READONLY));
  ASSIGN_OR_RETURN(const uint32_t schema_cookie, BeginReadTransaction(source.get()));
  ASSIGN_OR_RETURN(const SqliteHandle copy,
                   OpenConnection(copy_path, SQLITE_OPEN_READWRITE | SQLITE_OPEN_CREATE));
  sqlite3_exec(copy.get(), "PRAGMA synchronous=OFF", nullptr, nullptr, nullptr);
  sqlite3_backup* backup = sqlite3_backup_init(copy.get(), "main", source.get(), "main");
  const int code = backup == nullptr ? SQLITE_ERROR : sqlite3_backup_step(backup, -1);
  sqlite3_backup_finish(backup);
  if (code != SQLITE_DONE) return MakeSqliteError(copy.get(), "copy the WAL database");
  return schema_cookie;
}

// Returns a value that changes when the database file is written or its WAL restarts.
Result<std::string> GetFileFingerprint(const FileDescriptor& file, const std::string& path) {
  ASSIGN_OR_RETURN(const struct stat status, GetFileStatus(file));
  ASSIGN_OR_RETURN(const std::string wal_header, ReadFilePrefix(path + "-wal", kWalHeaderSize));
  return fmt::format("{} {} {} {} {}", status.st_size, status.st_mtim.tv_sec,
                     status.st_mtim.tv_nsec, access((path + "-shm").c_str(), F_OK), wal_header);
}

Result<FileDescriptor> CreateRecoveredCopy(const FileDescriptor& file, const std::string& path) {
  ASSIGN_OR_RETURN(const std::string fingerprint, GetFileFingerprint(file, path));
  ASSIGN_OR_RETURN(const bool is_in_use, IsWalIndexInUse(path));
  // SQLite would create or rewrite the -wal and -shm files of a database that nobody has open.
  if (!is_in_use) {
    ScratchDirectory directory;
    ASSIGN_OR_RETURN(const std::string copy_path, directory.Create());
    RETURN_IF_ERROR(CopyWithJournals(path, copy_path));
    ASSIGN_OR_RETURN(const std::string new_fingerprint, GetFileFingerprint(file, path));
    if (new_fingerprint == fingerprint) {
      RETURN_IF_ERROR(RecoverCopy(copy_path));
      return OpenRegularFile(copy_path);
    }
  }
  ScratchDirectory directory;
  ASSIGN_OR_RETURN(const std::string copy_path, directory.Create());
  ASSIGN_OR_RETURN(const uint32_t schema_cookie, BackUpDatabase(path, copy_path));
  FileDescriptor copy(open(copy_path.c_str(), O_RDWR | O_CLOEXEC));
  if (!copy.IsOpen()) return MakeErrnoError(fmt::format("open {}", copy_path));
  std::string field(sizeof(schema_cookie), '\0');
  StoreBigEndian32(field.data(), schema_cookie);
  RETURN_IF_ERROR(WriteAt(copy, kSchemaCookieOffset, field));
  return copy;
}

// SQLite discards the WAL and the journal of an empty file, although they prove that it had pages.
Status CheckEmptyFileIsComplete(const std::string& path) {
  ASSIGN_OR_RETURN(const std::string wal_start, ReadFilePrefix(path + "-wal", 1));
  ASSIGN_OR_RETURN(const std::string journal_start,
                   ReadFilePrefix(path + "-journal", kJournalPageCountOffset + 4));
  // The journal of a database's first transaction states an original size of zero pages.
  const bool had_pages =
      journal_start.find_first_not_of('\0', kJournalPageCountOffset) != std::string::npos;
  if (wal_start.empty() && !had_pages) return {};
  return MakeInputError("truncated: the file is empty, but its {} file is not",
                        wal_start.empty() ? "-journal" : "-wal");
}

enum class JournalState {
  kNone,           // The file has every committed page, and a shared lock keeps it unchanged.
  kEmptyWal,       // The file has every committed page, but a checkpoint can write it at any time.
  kNeedsRecovery,  // A hot journal, or a WAL with content.
};

Result<JournalState> ReadJournalState(const FileDescriptor& file, const std::string& path) {
  using enum JournalState;
  ASSIGN_OR_RETURN(const std::string start, ReadAt(file, 0, kDatabaseHeaderSize));
  if (start.empty()) {
    RETURN_IF_ERROR(CheckEmptyFileIsComplete(path));
    return kNone;
  }
  ASSIGN_OR_RETURN(const std::string journal_start, ReadFilePrefix(path + "-journal", 1));
  ASSIGN_OR_RETURN(const bool has_writer, HasReservedLock(file));
  if (!journal_start.empty() && journal_start.front() != 0 && !has_writer) return kNeedsRecovery;
  ASSIGN_OR_RETURN(const DatabaseHeader header, ValidateHeader(start));
  ASSIGN_OR_RETURN(const std::string wal_start, ReadFilePrefix(path + "-wal", 1));
  if (!wal_start.empty()) return kNeedsRecovery;
  return header.is_wal ? kEmptyWal : kNone;
}

// Returns whether `copy` is a committed version: the file did not change during an interval in
// which it had no exclusive lock and needed no recovery. A recent file's times can repeat, so two
// passes must also read the same bytes.
Result<bool> CopyWithoutLock(const FileDescriptor& file, const std::string& path, FileCopy& copy) {
  Runtime& runtime = GetSystemRuntime();
  std::optional<uint64_t> previous_hash;
  for (TimePoint deadline = kNoDeadline; runtime.GetTime() < deadline;
       deadline = std::min(deadline, runtime.GetTime() + kUnlockedCopyTimeout)) {
    const FileMetadata metadata = ReadFileMetadata(path, {""});
    const Result<JournalState> state = ReadJournalState(file, path);
    ASSIGN_OR_RETURN(const bool is_locked, HasExclusiveLock(file));
    if (is_locked) {
      runtime.SleepFor(kLockRetryInterval);
      continue;
    }
    bool is_confirmed = metadata.detects_next_write;
    const bool is_complete = state.ok() && *state != JournalState::kNeedsRecovery;
    if (is_complete) {
      ASSIGN_OR_RETURN(const bool has_changed, copy.CopyChangedChunks(file));
      is_confirmed |= std::exchange(previous_hash, metadata.hash) == metadata.hash && !has_changed;
    }
    if (ReadFileMetadata(path, {""}).hash != metadata.hash) continue;
    if (is_confirmed || !is_complete) return is_complete;
  }
  return false;
}

Result<std::unique_ptr<PageSource>> OpenResolvedPath(const std::string& path,
                                                     const SqliteFileOptions& options) {
  ASSIGN_OR_RETURN(FileDescriptor file, OpenRegularFile(path));
  ASSIGN_OR_RETURN(const struct stat status, GetFileStatus(file));
  std::shared_ptr<FileCopy> copy;
  if (!options.can_block_writers || std::cmp_less_equal(status.st_size, options.max_memory_bytes)) {
    copy = std::make_shared<FileCopy>(options.max_memory_bytes, options.concurrency);
    ASSIGN_OR_RETURN(const bool is_copied, CopyWithoutLock(file, path, *copy));
    if (is_copied) return CreateCopySource(copy);
  }
  RETURN_IF_ERROR(WaitForSharedLock(file));
  ASSIGN_OR_RETURN(const JournalState state, ReadJournalState(file, path));
  if (state != JournalState::kNone) {
    copy.reset();
    ASSIGN_OR_RETURN(FileDescriptor recovered_file, CreateRecoveredCopy(file, path));
    return CreateFileSource(std::move(recovered_file));
  }
  if (!copy) return CreateFileSource(std::move(file));
  RETURN_IF_ERROR(copy->CopyChangedChunks(file));
  return CreateCopySource(copy);
}

}  // namespace

Result<std::unique_ptr<PageSource>> OpenSqliteFile(const std::string& path,
                                                   const SqliteFileOptions& options) {
  // SQLite keeps the journal and the WAL beside the target of a symbolic link.
  std::error_code error;
  const std::string resolved_path = fs::canonical(path, error);
  Result<std::unique_ptr<PageSource>> source =
      OpenResolvedPath(error ? path : resolved_path, options);
  if (!source.ok()) return source.status().AddContext(path);
  return source;
}

Result<std::unique_ptr<PageSource>> CreateModifiedCopy(
    PageSource& pages, const std::function<Status(sqlite3*)>& modify) {
  ScratchDirectory directory;
  ASSIGN_OR_RETURN(const std::string path, directory.Create());
  FileDescriptor file(open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, S_IRUSR | S_IWUSR));
  if (!file.IsOpen()) return MakeErrnoError(fmt::format("create {}", path));
  for (PageNumber page_number = 1; page_number <= pages.GetPageCount(); ++page_number) {
    ASSIGN_OR_RETURN(const Bytes page, pages.ReadPage(page_number));
    RETURN_IF_ERROR(WriteAt(file, uint64_t{page_number - 1} * page.size(), page.view()));
  }
  ASSIGN_OR_RETURN(const SqliteHandle connection, OpenConnection(path, SQLITE_OPEN_READWRITE));
  const auto run_sql = [&](const char* sql) {
    const int code = sqlite3_exec(connection.get(), sql, nullptr, nullptr, nullptr);
    return code == SQLITE_OK ? Status() : MakeSqliteError(connection.get(), "change the copy");
  };
  RETURN_IF_ERROR(run_sql("PRAGMA synchronous=OFF; PRAGMA secure_delete=ON; BEGIN IMMEDIATE"));
  RETURN_IF_ERROR(modify(connection.get()));
  RETURN_IF_ERROR(run_sql("COMMIT"));
  return CreateFileSource(std::move(file));
}

}  // namespace coldpage
