#include "vfs/files/file.h"

#include <optional>

#include "util/host_statement.h"
#include "vfs/files/last_error.h"

namespace coldpage {

struct RunningCommit {
  sqlite3_stmt* host_statement = GetHostStatement();  // Any other one belongs to this commit.
  std::optional<int> deferred_unlock_level;
};

namespace {

constexpr int kSectorSize = 512;
// With SAFE_APPEND, a journal has no record count. A refused commit would finalize that count, and
// a rollback would then miss the pages that were changed afterwards.
constexpr int kDeviceCharacteristics = SQLITE_IOCAP_POWERSAFE_OVERWRITE | SQLITE_IOCAP_SAFE_APPEND;

File*& GetFilePointer(sqlite3_file* handle) { return reinterpret_cast<FileHandle*>(handle)->file; }

RunningCommit*& GetRunningCommit(sqlite3_file* handle) {
  return reinterpret_cast<FileHandle*>(handle)->commit;
}

// Returns whether the caller is a callback of the host, inside a statement of the file's commit.
bool IsReentrantCall(sqlite3_file* handle) {
  const RunningCommit* const commit = GetRunningCommit(handle);
  return commit != nullptr && commit->host_statement != GetHostStatement();
}

// Keeps exceptions out of SQLite, and a forked child away from its parent's locks and threads.
template <typename Method>
int CallMethod(sqlite3_file* handle, const Method& method) noexcept {
  try {
    File*& file = GetFilePointer(handle);
    if (file->IsInherited()) {
      Result<std::unique_ptr<File>> replacement = file->ReopenAfterFork();
      if (!replacement.ok()) return ReportError(SQLITE_IOERR, replacement.status());
      file = replacement->release();
    }
    if (IsReentrantCall(handle)) {
      file->FailTransaction(MakeReentrantCommitError());
      return ReportError(SQLITE_IOERR_WRITE, MakeReentrantCommitError());
    }
    return method(*file);
  } catch (const std::bad_alloc&) {
    // This message is short enough to need no allocation.
    GetFilePointer(handle)->FailTransaction({StatusCode::kOverloaded, "out of memory"});
    return SQLITE_IOERR_NOMEM;
  } catch (const std::exception& exception) {
    GetFilePointer(handle)->FailTransaction({StatusCode::kInternal, exception.what()});
    return ReportError(SQLITE_IOERR, {StatusCode::kInternal, exception.what()});
  }
}

int CloseFile(sqlite3_file* handle) {
  // In a forked child the destructor could wait for threads that do not exist.
  if (!GetFilePointer(handle)->IsInherited()) delete GetFilePointer(handle);
  return SQLITE_OK;
}

int ReadFile(sqlite3_file* handle, void* output, int length, sqlite3_int64 offset) {
  return CallMethod(handle, [&](File& file) {
    return file.Read(offset, {static_cast<char*>(output), static_cast<size_t>(length)});
  });
}

int WriteFile(sqlite3_file* handle, const void* bytes, int length, sqlite3_int64 offset) {
  return CallMethod(handle, [&](File& file) {
    return file.Write(offset, {static_cast<const char*>(bytes), static_cast<size_t>(length)});
  });
}

int TruncateFile(sqlite3_file* handle, sqlite3_int64 size) {
  return CallMethod(handle, [&](File& file) { return file.Truncate(size); });
}

int GetFileSize(sqlite3_file* handle, sqlite3_int64* size) {
  *size = static_cast<sqlite3_int64>(GetFilePointer(handle)->GetSize());
  return SQLITE_OK;
}

int LockFile(sqlite3_file* handle, int level) {
  return CallMethod(handle, [&](File& file) { return file.Lock(level); });
}

int UnlockFile(sqlite3_file* handle, int level) {
  if (GetFilePointer(handle)->IsInherited()) return SQLITE_OK;
  if (IsReentrantCall(handle)) GetRunningCommit(handle)->deferred_unlock_level = level;
  return CallMethod(handle, [&](File& file) { return file.Unlock(level); });
}

// SQLite asks this to decide whether a journal is hot. A private journal never is.
int CheckReservedLock(sqlite3_file* /*handle*/, int* is_reserved) {
  *is_reserved = 1;
  return SQLITE_OK;
}

int ControlFile(sqlite3_file* handle, int opcode, void* argument) {
  const auto control_file = [&](File& file) { return file.Control(opcode, argument); };
  if ((opcode != SQLITE_FCNTL_SYNC && opcode != SQLITE_FCNTL_COMMIT_PHASETWO) ||
      GetRunningCommit(handle) != nullptr) {
    return CallMethod(handle, control_file);
  }
  RunningCommit commit;
  GetRunningCommit(handle) = &commit;
  const int result_code = CallMethod(handle, control_file);
  GetRunningCommit(handle) = nullptr;
  // SQLite does not repeat a failed unlock.
  if (commit.deferred_unlock_level) UnlockFile(handle, *commit.deferred_unlock_level);
  return result_code;
}

// Version 1 has no shared memory and no memory mapping, so SQLite uses neither.
constexpr sqlite3_io_methods kMethods = {
    .iVersion = 1,
    .xClose = CloseFile,
    .xRead = ReadFile,
    .xWrite = WriteFile,
    .xTruncate = TruncateFile,
    .xSync = [](sqlite3_file*, int) { return SQLITE_OK; },
    .xFileSize = GetFileSize,
    .xLock = LockFile,
    .xUnlock = UnlockFile,
    .xCheckReservedLock = CheckReservedLock,
    .xFileControl = ControlFile,
    .xSectorSize = [](sqlite3_file*) { return kSectorSize; },
    .xDeviceCharacteristics = [](sqlite3_file*) { return kDeviceCharacteristics; },
};

}  // namespace

Result<std::unique_ptr<File>> File::ReopenAfterFork() const {
  return Status(StatusCode::kUnsupported,
                "this connection had an open transaction when the process was forked; open a new "
                "connection in the child");
}

Status MakeReentrantCommitError() {
  return {StatusCode::kUnsupported,
          "a callback, such as that of sqlite3_trace_v2, ran SQL inside this commit, which was not "
          "saved; run the callback's SQL on another connection"};
}

void InitializeFileHandle(sqlite3_file* handle, std::unique_ptr<File> file) {
  handle->pMethods = &kMethods;
  GetFilePointer(handle) = file.release();
  GetRunningCommit(handle) = nullptr;
}

File* GetFile(sqlite3_file* handle) {
  // The SQLite guard replaces pMethods with a modified copy.
  const bool is_own_file =
      handle != nullptr && handle->pMethods != nullptr && handle->pMethods->xUnlock == UnlockFile;
  return is_own_file ? GetFilePointer(handle) : nullptr;
}

}  // namespace coldpage
