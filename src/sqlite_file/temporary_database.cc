#include "sqlite_file/temporary_database.h"

#include <algorithm>
#include <cerrno>
#include <utility>

#include "sqlite_file/sqlite_file_reader.h"
#include "util/exceptions.h"

namespace coldpage {
namespace {

constexpr const char* kTemporaryVfsName = "coldpage-temporary";
constexpr std::string_view kTemporaryDatabasePath = "/coldpage-temporary";

struct TemporarySqliteFile {
  sqlite3_file base;
  std::shared_ptr<TemporaryFile> file;
};

// Passes files to the VFS, whose functions receive no context. No task switch occurs while it is
// set.
thread_local TemporaryDatabaseFiles* existing_files = nullptr;

class ExistingFileScope {
 public:
  explicit ExistingFileScope(TemporaryDatabaseFiles files) : files_(std::move(files)) {
    existing_files = &files_;
  }
  ExistingFileScope(const ExistingFileScope&) = delete;
  ExistingFileScope& operator=(const ExistingFileScope&) = delete;
  ~ExistingFileScope() { existing_files = nullptr; }

 private:
  TemporaryDatabaseFiles files_;
};

// Returns null for a name without an entry. A deleted file has an empty one.
std::shared_ptr<TemporaryFile>* FindExistingFile(const char* name) {
  const std::string_view path = name != nullptr ? name : "";
  if (existing_files == nullptr || !path.starts_with(kTemporaryDatabasePath)) return nullptr;
  const auto found = existing_files->find(path.substr(kTemporaryDatabasePath.size()));
  return found == existing_files->end() ? nullptr : &found->second;
}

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

int OpenVfsFile(sqlite3_vfs* /*vfs*/, const char* name, sqlite3_file* file, int flags,
                int* output_flags) {
  file->pMethods = nullptr;
  if (output_flags != nullptr) *output_flags = flags;
  return RunFileOperation(SQLITE_CANTOPEN, [&]() -> Status {
    const auto* existing = FindExistingFile(name);
    ASSIGN_OR_RETURN(auto opened,
                     existing != nullptr && *existing ? *existing : CreateTemporaryFile());
    new (file) TemporarySqliteFile{{&kTemporaryFileMethods}, std::move(opened)};
    return {};
  });
}

int DeleteVfsFile(sqlite3_vfs* /*vfs*/, const char* name, int /*should_sync*/) {
  if (auto* existing = FindExistingFile(name)) existing->reset();
  return SQLITE_OK;
}

int CheckVfsAccess(sqlite3_vfs* /*vfs*/, const char* name, int flags, int* exists) {
  // A journal that names a super-journal is hot only while that local file exists.
  if (!std::string_view(name).starts_with(kTemporaryDatabasePath)) {
    sqlite3_vfs* const local_vfs = sqlite3_vfs_find("unix");
    return local_vfs->xAccess(local_vfs, name, flags, exists);
  }
  const auto* existing = FindExistingFile(name);
  *exists = existing != nullptr && *existing && (*existing)->GetSize() > 0;
  return SQLITE_OK;
}

int RegisterTemporaryVfs() {
  static sqlite3_vfs vfs = *sqlite3_vfs_find("unix");
  vfs.szOsFile = sizeof(TemporarySqliteFile);
  vfs.zName = kTemporaryVfsName;
  vfs.xOpen = OpenVfsFile;
  vfs.xDelete = DeleteVfsFile;
  vfs.xAccess = CheckVfsAccess;
  return sqlite3_vfs_register(&vfs, 0);
}

Result<SqliteHandle> OpenExistingFiles() {
  static const int kRegistrationCode = RegisterTemporaryVfs();
  int code = kRegistrationCode;
  sqlite3* connection = nullptr;
  if (code == SQLITE_OK) {
    code = sqlite3_open_v2(std::string(kTemporaryDatabasePath).c_str(), &connection,
                           SQLITE_OPEN_READWRITE | SQLITE_OPEN_PRIVATECACHE, kTemporaryVfsName);
  }
  SqliteHandle handle(connection);
  if (code == SQLITE_OK) return handle;
  return MakeError(StatusCode::kIoError, "open a temporary database: {}", sqlite3_errstr(code));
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
  const ExistingFileScope scope({{"", std::move(file)}});
  return OpenExistingFiles();
}

Status RunWithTemporaryFiles(TemporaryDatabaseFiles files,
                             const std::function<Status(sqlite3*)>& run) {
  const ExistingFileScope scope(std::move(files));
  ASSIGN_OR_RETURN(const SqliteHandle connection, OpenExistingFiles());
  return run(connection.get());
}

}  // namespace coldpage
