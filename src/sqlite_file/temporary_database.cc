#include "sqlite_file/temporary_database.h"

#include <algorithm>
#include <cerrno>
#include <utility>

#include "sqlite_file/sqlite_file_reader.h"
#include "util/exceptions.h"

namespace coldpage {
namespace {

constexpr const char* kTemporaryVfsName = "coldpage-temporary";

struct TemporarySqliteFile {
  sqlite3_file base;
  std::shared_ptr<TemporaryFile> file;
};

// Passes the database to OpenVfsFile. Nothing blocks between its assignment and that call.
thread_local std::shared_ptr<TemporaryFile>* opening_database = nullptr;

TemporaryFile& GetVfsFile(sqlite3_file* file) {
  return *reinterpret_cast<TemporarySqliteFile*>(file)->file;
}

int RunFileOperation(int error_code, const auto& run_operation) {
  errno = 0;
  if (CatchExceptions(run_operation).ok()) return SQLITE_OK;
  return errno == ENOSPC ? SQLITE_FULL : error_code;
}

int ReadVfsFile(sqlite3_file* file, void* buffer, int length, sqlite3_int64 offset) {
  const std::span output(static_cast<char*>(buffer), length);
  const auto size = static_cast<int64_t>(GetVfsFile(file).GetSize());
  const int64_t byte_count = std::clamp<int64_t>(size - offset, 0, length);
  std::ranges::fill(output.subspan(byte_count), '\0');
  const int code = RunFileOperation(
      SQLITE_IOERR_READ, [&] { return GetVfsFile(file).Read(offset, output.first(byte_count)); });
  return code == SQLITE_OK && byte_count < length ? SQLITE_IOERR_SHORT_READ : code;
}

int WriteVfsFile(sqlite3_file* file, const void* buffer, int length, sqlite3_int64 offset) {
  const std::string_view bytes(static_cast<const char*>(buffer), length);
  return RunFileOperation(SQLITE_IOERR_WRITE,
                          [&] { return GetVfsFile(file).Write(offset, bytes); });
}

int TruncateVfsFile(sqlite3_file* file, sqlite3_int64 size) {
  return RunFileOperation(SQLITE_IOERR_TRUNCATE, [&] { return GetVfsFile(file).Resize(size); });
}

int GetVfsFileSize(sqlite3_file* file, sqlite3_int64* size) {
  *size = static_cast<int64_t>(GetVfsFile(file).GetSize());
  return SQLITE_OK;
}

int CloseVfsFile(sqlite3_file* file) {
  std::destroy_at(reinterpret_cast<TemporarySqliteFile*>(file));
  return SQLITE_OK;
}

const sqlite3_io_methods kTemporaryFileMethods = {
    .iVersion = 1,
    .xClose = CloseVfsFile,
    .xRead = ReadVfsFile,
    .xWrite = WriteVfsFile,
    .xTruncate = TruncateVfsFile,
    .xSync = [](sqlite3_file*, int) { return SQLITE_OK; },
    .xFileSize = GetVfsFileSize,
    .xLock = [](sqlite3_file*, int) { return SQLITE_OK; },
    .xUnlock = [](sqlite3_file*, int) { return SQLITE_OK; },
    .xCheckReservedLock = [](sqlite3_file*, int* is_locked) { return *is_locked = 0; },
    .xFileControl = [](sqlite3_file*, int, void*) { return SQLITE_NOTFOUND; },
    .xSectorSize = [](sqlite3_file*) { return 512; },
    .xDeviceCharacteristics = [](sqlite3_file*) { return 0; },
};

int OpenVfsFile(sqlite3_vfs* /*vfs*/, const char* /*name*/, sqlite3_file* file, int flags,
                int* output_flags) {
  file->pMethods = nullptr;
  if (output_flags != nullptr) *output_flags = flags;
  return RunFileOperation(SQLITE_CANTOPEN, [&]() -> Status {
    const auto* database = std::exchange(opening_database, nullptr);
    ASSIGN_OR_RETURN(auto opened, database != nullptr ? *database : CreateTemporaryFile());
    new (file) TemporarySqliteFile{{&kTemporaryFileMethods}, std::move(opened)};
    return {};
  });
}

int RegisterTemporaryVfs() {
  static sqlite3_vfs vfs = *sqlite3_vfs_find("unix");
  vfs.szOsFile = sizeof(TemporarySqliteFile);
  vfs.zName = kTemporaryVfsName;
  vfs.xOpen = OpenVfsFile;
  vfs.xDelete = [](sqlite3_vfs*, const char*, int) { return SQLITE_OK; };
  vfs.xAccess = [](sqlite3_vfs*, const char*, int, int* exists) { return *exists = 0; };
  return sqlite3_vfs_register(&vfs, 0);
}

}  // namespace

Result<std::unique_ptr<PageSource>> OpenTemporaryPages(std::shared_ptr<const TemporaryFile> file) {
  const uint64_t size = file->GetSize();
  return CreateValidatedSource(
      [file = std::move(file)](uint64_t offset, size_t length) -> Result<Bytes> {
        ASSIGN_OR_RETURN(std::string bytes, file->ReadRange(offset, length));
        return Bytes(std::move(bytes));
      },
      size);
}

Result<SqliteHandle> OpenTemporaryConnection(std::shared_ptr<TemporaryFile> file) {
  static const int kRegistrationCode = RegisterTemporaryVfs();
  int code = kRegistrationCode;
  sqlite3* connection = nullptr;
  if (code == SQLITE_OK) {
    opening_database = &file;
    code = sqlite3_open_v2("/coldpage-temporary", &connection,
                           SQLITE_OPEN_READWRITE | SQLITE_OPEN_PRIVATECACHE, kTemporaryVfsName);
    opening_database = nullptr;
  }
  SqliteHandle handle(connection);
  if (code == SQLITE_OK) return handle;
  return MakeError(StatusCode::kIoError, "open a temporary database: {}", sqlite3_errstr(code));
}

}  // namespace coldpage
