// A file is copied without a lock if possible. Otherwise a shared lock keeps a rollback-journal
// file unchanged while the copy is completed, or while it is read in place. A hot journal or a WAL
// then needs recovery, which writes, and a WAL database can be checkpointed despite the lock.
// SQLite recovers those into a private copy.

#include "sqlite_file/sqlite_file.h"

#include <sys/stat.h>

#include <filesystem>
#include <set>

#include "btree/database_header.h"
#include "btree/sqlite_coding.h"
#include "sqlite_file/sqlite_file_reader.h"
#include "sqlite_file/sqlite_locks.h"
#include "sqlite_file/temporary_database.h"
#include "sqlite_file/unlocked_copy.h"
#include "sqlite_file/wal_pages.h"
#include "util/file_io.h"
#include "util/runtime.h"
#include "util/sqlite_api.h"

namespace coldpage {
namespace {

namespace fs = std::filesystem;

constexpr std::chrono::milliseconds kLockTimeout(10'000);
constexpr int kMaxReplacementCount = 3;

Status WaitForSharedLock(const FileDescriptor& file) {
  Runtime& runtime = GetSystemRuntime();
  const TimePoint deadline = runtime.GetTime() + kLockTimeout;
  while (true) {
    Status status = AcquireSharedLock(file);
    if (status.code() != StatusCode::kBusy) return status;
    if (runtime.GetTime() > deadline) {
      return MakeError(StatusCode::kBusy,
                       "{}; retry after its transaction has ended, or close it if it uses "
                       "locking_mode=EXCLUSIVE",
                       status.message());
    }
    runtime.SleepFor(kLockRetryInterval);
  }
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

Status MakeSqliteError(sqlite3* connection, std::string_view operation) {
  const int code = sqlite3_errcode(connection);
  const bool is_malformed = code == SQLITE_NOTADB || code == SQLITE_CORRUPT;
  const StatusCode other_code = code == SQLITE_BUSY ? StatusCode::kBusy : StatusCode::kIoError;
  return MakeError(is_malformed ? StatusCode::kInvalidArgument : other_code, "{}{}: {}",
                   is_malformed ? "truncated, damaged or encrypted: " : "", operation,
                   sqlite3_errmsg(connection));
}

Result<SqliteHandle> OpenReadOnlyConnection(const std::string& path) {
  sqlite3* connection = nullptr;
  const int code = sqlite3_open_v2(path.c_str(), &connection, SQLITE_OPEN_READONLY, "unix");
  SqliteHandle handle(connection);
  if (code != SQLITE_OK) return MakeSqliteError(connection, "open");
  sqlite3_busy_timeout(connection, kLockTimeout.count());
  return handle;
}

Result<TemporaryDatabaseFiles> CopyWithJournals(const std::string& path) {
  TemporaryDatabaseFiles copies;
  std::string buffer(kMiB, '\0');
  // The WAL is copied last, so that it has every frame that a checkpoint wrote meanwhile.
  for (const char* suffix : {"", "-journal", "-wal"}) {
    const Result<FileDescriptor> file = OpenRegularFile(path + suffix);
    if (*suffix != '\0' && file.status().code() == StatusCode::kNotFound) continue;
    RETURN_IF_ERROR(file);
    ASSIGN_OR_RETURN(const auto copy, CreateTemporaryFile());
    for (size_t byte_count = buffer.size(); byte_count == buffer.size();) {
      ASSIGN_OR_RETURN(byte_count, ReadAt(*file, copy->GetSize(), buffer));
      const Status status = copy->Write(copy->GetSize(), {buffer.data(), byte_count});
      if (!status.ok()) return status.AddContext("copy to TMPDIR");
    }
    copies[suffix] = copy;
  }
  return copies;
}

Status RecoverCopy(sqlite3* connection) {
  // Unlike PRAGMA wal_checkpoint, these calls do not parse the schema.
  if (sqlite3_exec(connection, "PRAGMA locking_mode=EXCLUSIVE; PRAGMA schema_version", nullptr,
                   nullptr, nullptr) != SQLITE_OK ||
      sqlite3_wal_checkpoint_v2(connection, "main", SQLITE_CHECKPOINT_TRUNCATE, nullptr, nullptr) !=
          SQLITE_OK) {
    return MakeSqliteError(connection, "apply the journal or WAL");
  }
  return {};
}

// SQLite reads pages past the end of a file as zeros. So each page of its copy that is past the end
// of the file at `path` must come from the WAL. A hot journal adds none, because a commit shortens
// a file only after it has removed the journal.
Status CheckCopyIsComplete(const std::string& path, std::shared_ptr<TemporaryFile> copy_file) {
  struct stat status = {};
  if (stat(path.c_str(), &status) != 0) return MakeErrnoError("stat file");
  ASSIGN_OR_RETURN(const auto copy, OpenTemporaryPages(std::move(copy_file)));
  const uint32_t page_size = copy->GetPageSize();
  const uint64_t file_page_count = status.st_size / page_size;
  if (copy->GetPageCount() <= file_page_count) return {};
  std::set<PageNumber> complete_pages = {static_cast<PageNumber>(kPendingByte / page_size + 1)};
  const Result<FileDescriptor> wal = OpenRegularFile(path + "-wal");
  if (wal.status().code() != StatusCode::kNotFound) RETURN_IF_ERROR(wal);
  std::string frame(kWalFrameHeaderSize + page_size, '\0');
  for (uint64_t offset = kWalHeaderSize; wal.ok(); offset += frame.size()) {
    ASSIGN_OR_RETURN(const size_t byte_count, ReadAt(*wal, offset, frame));
    if (byte_count < frame.size()) break;
    const PageNumber page_number = LoadBigEndian32(frame.data());
    if (page_number <= file_page_count || page_number > copy->GetPageCount()) continue;
    ASSIGN_OR_RETURN(const Bytes page, copy->ReadPage(page_number));
    if (frame.ends_with(page.view())) complete_pages.insert(page_number);
  }
  for (PageNumber page_number = file_page_count + 1; page_number <= copy->GetPageCount();
       ++page_number) {
    if (complete_pages.contains(page_number)) continue;
    return MakeError(StatusCode::kInvalidArgument,
                     "truncated: the file has {} bytes, and lacks page {} of {}", status.st_size,
                     page_number, copy->GetPageCount());
  }
  return {};
}

// Starts a read transaction, and returns its schema cookie.
Result<uint32_t> BeginReadTransaction(sqlite3* connection) {
  uint32_t schema_cookie = 0;
  const auto store_cookie = [](void* output, int, char** values, char**) {
    if (values[0] == nullptr) return 1;
    *static_cast<uint32_t*>(output) = std::strtol(values[0], nullptr, 10);
    return 0;
  };
  const int code = sqlite3_exec(connection, "BEGIN; PRAGMA schema_version", store_cookie,
                                &schema_cookie, nullptr);
  if (code != SQLITE_OK) return MakeSqliteError(connection, "read the database");
  return schema_cookie;
}

// Copies a database inside one read transaction, which does not block the writers of a WAL
// database.
Status BackUpDatabase(const std::string& path, const std::shared_ptr<TemporaryFile>& copy_file) {
  ASSIGN_OR_RETURN(const SqliteHandle source, OpenReadOnlyConnection(path));
  ASSIGN_OR_RETURN(const uint32_t schema_cookie, BeginReadTransaction(source.get()));
  ASSIGN_OR_RETURN(const SqliteHandle copy, OpenTemporaryConnection(copy_file));
  sqlite3_exec(copy.get(), "PRAGMA synchronous=OFF", nullptr, nullptr, nullptr);
  sqlite3_backup* backup = sqlite3_backup_init(copy.get(), "main", source.get(), "main");
  const int code = backup == nullptr ? SQLITE_ERROR : sqlite3_backup_step(backup, -1);
  sqlite3_backup_finish(backup);
  if (code != SQLITE_DONE) return MakeSqliteError(copy.get(), "copy the database to TMPDIR");
  RETURN_IF_ERROR(CheckCopyIsComplete(path, copy_file));
  // SQLite copies neither the schema cookie nor the change counter.
  struct stat wal_status = {};
  if (stat((path + "-wal").c_str(), &wal_status) == 0 ? wal_status.st_size == 0 : errno == ENOENT) {
    // The file has the transaction's header. Another descriptor would release this process's locks.
    sqlite3_file* file = nullptr;
    sqlite3_file_control(source.get(), "main", SQLITE_FCNTL_FILE_POINTER, &file);
    std::string header(kDatabaseHeaderSize, '\0');
    if (file->pMethods->xRead(file, header.data(), kDatabaseHeaderSize, 0) == SQLITE_OK) {
      ClearWalFlags(header);
      return copy_file->Write(0, header);
    }
  }
  std::string field(sizeof(schema_cookie), '\0');
  StoreBigEndian32(field.data(), schema_cookie);
  return copy_file->Write(kSchemaCookieOffset, field);
}

// Returns a value that changes when the database file is written or its WAL restarts.
Result<std::string> GetFileFingerprint(const FileDescriptor& file, const std::string& path) {
  ASSIGN_OR_RETURN(const struct stat status, GetFileStatus(file));
  ASSIGN_OR_RETURN(const std::string wal_header, ReadFilePrefix(path + "-wal", kWalHeaderSize));
  return fmt::format("{} {} {} {} {}", status.st_size, status.st_mtim.tv_sec,
                     status.st_mtim.tv_nsec, access((path + "-shm").c_str(), F_OK), wal_header);
}

Result<std::shared_ptr<TemporaryFile>> CreateRecoveredCopy(const FileDescriptor& file,
                                                           const std::string& path) {
  ASSIGN_OR_RETURN(const std::string fingerprint, GetFileFingerprint(file, path));
  ASSIGN_OR_RETURN(const bool is_in_use, IsWalIndexInUse(path));
  // SQLite would create or rewrite the -wal and -shm files of a database that nobody has open.
  if (!is_in_use) {
    ASSIGN_OR_RETURN(TemporaryDatabaseFiles copies, CopyWithJournals(path));
    std::shared_ptr<TemporaryFile> copy = copies.at("");
    Status status = RunWithTemporaryFiles(std::move(copies), RecoverCopy);
    if (status.ok()) status = CheckCopyIsComplete(path, copy);
    ASSIGN_OR_RETURN(const std::string new_fingerprint, GetFileFingerprint(file, path));
    if (new_fingerprint == fingerprint) {
      RETURN_IF_ERROR(status);
      return copy;
    }
  }
  ASSIGN_OR_RETURN(std::shared_ptr<TemporaryFile> copy, CreateTemporaryFile());
  RETURN_IF_ERROR(BackUpDatabase(path, copy));
  return copy;
}

Result<std::unique_ptr<PageSource>> OpenResolvedPath(const std::string& path,
                                                     const SqliteFileOptions& options) {
  ASSIGN_OR_RETURN(FileDescriptor file, OpenRegularFile(path));
  std::shared_ptr<FileCopy> copy;
  if (!options.can_block_writers) {
    copy = std::make_shared<FileCopy>(options.max_memory_bytes, options.concurrency);
    ASSIGN_OR_RETURN(auto source, CopyWithoutLock(file, path, copy, options.max_wal_bytes));
    if (source) return source;
  }
  RETURN_IF_ERROR(WaitForSharedLock(file));
  ASSIGN_OR_RETURN(const JournalState state, ReadJournalState(file, path));
  if (state != JournalState::kNone) {
    copy.reset();
    ASSIGN_OR_RETURN(auto recovered_file, CreateRecoveredCopy(file, path));
    return OpenTemporaryPages(std::move(recovered_file));
  }
  if (!copy) return CreateFileSource(std::move(file));
  RETURN_IF_ERROR(copy->CopyChangedChunks(file));
  return CreateCopySource(copy);
}

// The journal and the WAL are found by name, so they belong to the file only while it has `path`.
Result<std::unique_ptr<PageSource>> OpenUnreplacedFile(const std::string& path,
                                                       const SqliteFileOptions& options) {
  for (int attempt = 0; attempt < kMaxReplacementCount; ++attempt) {
    // An open file keeps its inode number.
    ASSIGN_OR_RETURN(const FileDescriptor file, OpenRegularFile(path));
    ASSIGN_OR_RETURN(const struct stat file_status, GetFileStatus(file));
    Result<std::unique_ptr<PageSource>> source = OpenResolvedPath(path, options);
    struct stat path_status = {};
    if (stat(path.c_str(), &path_status) == 0 && path_status.st_dev == file_status.st_dev &&
        path_status.st_ino == file_status.st_ino) {
      return source;
    }
  }
  return MakeError(StatusCode::kBusy,
                   "another file replaced it during each of {} reads; run the command again",
                   kMaxReplacementCount);
}

}  // namespace

Result<std::unique_ptr<PageSource>> OpenSqliteFile(const std::string& path,
                                                   const SqliteFileOptions& options) {
  // SQLite keeps the journal and the WAL beside the target of a symbolic link.
  std::error_code error;
  const std::string resolved_path = fs::canonical(path, error);
  Result<std::unique_ptr<PageSource>> source =
      OpenUnreplacedFile(error ? path : resolved_path, options);
  if (!source.ok()) return source.status().AddContext(path);
  return source;
}

Result<std::shared_ptr<TemporaryFile>> CreateSqliteCopy(const std::string& path) {
  std::error_code error;
  const std::string resolved_path = fs::canonical(path, error);
  if (error) return MakeError(StatusCode::kIoError, "{}: {}", path, error.message());
  ASSIGN_OR_RETURN(std::shared_ptr<TemporaryFile> copy, CreateTemporaryFile());
  const Status status = BackUpDatabase(resolved_path, copy);
  if (!status.ok()) return status.AddContext(path);
  return copy;
}

Result<std::unique_ptr<PageSource>> CreateModifiedCopy(
    PageSource& pages, const std::function<Status(sqlite3*)>& modify) {
  ASSIGN_OR_RETURN(const std::shared_ptr<TemporaryFile> file, CreateTemporaryFile());
  for (PageNumber page_number = 1; page_number <= pages.GetPageCount(); ++page_number) {
    ASSIGN_OR_RETURN(const Bytes page, pages.ReadPage(page_number));
    RETURN_IF_ERROR(file->Write(uint64_t{page_number - 1} * page.size(), page.view()));
  }
  ASSIGN_OR_RETURN(const SqliteHandle connection, OpenTemporaryConnection(file));
  const auto run_sql = [&](const char* sql) {
    const int code = sqlite3_exec(connection.get(), sql, nullptr, nullptr, nullptr);
    return code == SQLITE_OK ? Status() : MakeSqliteError(connection.get(), "change the copy");
  };
  RETURN_IF_ERROR(run_sql("PRAGMA synchronous=OFF; PRAGMA secure_delete=ON; BEGIN IMMEDIATE"));
  RETURN_IF_ERROR(modify(connection.get()));
  RETURN_IF_ERROR(run_sql("COMMIT"));
  return OpenTemporaryPages(file);
}

}  // namespace coldpage
