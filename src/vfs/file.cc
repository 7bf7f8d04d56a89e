#include "vfs/file.h"

#include "vfs/last_error.h"

namespace coldpage {
namespace {

constexpr int kSectorSize = 512;
// With SAFE_APPEND, a journal has no record count. A refused commit would finalize that count, and
// a rollback would then miss the pages that were changed afterwards.
constexpr int kDeviceCharacteristics = SQLITE_IOCAP_POWERSAFE_OVERWRITE | SQLITE_IOCAP_SAFE_APPEND;

File*& GetFilePointer(sqlite3_file* handle) { return reinterpret_cast<FileHandle*>(handle)->file; }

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
  return CallMethod(handle, [&](File& file) { return file.Unlock(level); });
}

// SQLite asks this to decide whether a journal is hot. A private journal never is.
int CheckReservedLock(sqlite3_file* /*handle*/, int* is_reserved) {
  *is_reserved = 1;
  return SQLITE_OK;
}

int ControlFile(sqlite3_file* handle, int opcode, void* argument) {
  return CallMethod(handle, [&](File& file) { return file.Control(opcode, argument); });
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

void InitializeFileHandle(sqlite3_file* handle, std::unique_ptr<File> file) {
  handle->pMethods = &kMethods;
  GetFilePointer(handle) = file.release();
}

File* GetFile(sqlite3_file* handle) {
  // The SQLite guard replaces pMethods with a modified copy.
  const bool is_own_file =
      handle != nullptr && handle->pMethods != nullptr && handle->pMethods->xUnlock == UnlockFile;
  return is_own_file ? GetFilePointer(handle) : nullptr;
}

}  // namespace coldpage
