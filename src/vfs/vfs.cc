#include "vfs/vfs.h"

#include <cstring>

#include "format/keys.h"
#include "util/host_statement.h"
#include "vfs/files/last_error.h"
#include "vfs/files/private_file.h"

namespace coldpage {
namespace {

// SQLite shares a cache without calling xOpen, and so ignores URI parameters such as `store`, if
// the result of xFullPathname equals the name of an open file. To prevent that, xFullPathname sets
// this bit in the first byte, and xOpen clears it in the pager's copy.
constexpr unsigned char kUnopenedNameBit = 0x80;

struct Vfs {
  sqlite3_vfs base;
  sqlite3_vfs* default_vfs;
  VfsOptions* options;
};

// `vfs` can be a copy of `base`, in a VFS that derives from this one.
Vfs& GetVfs(sqlite3_vfs* vfs) { return *static_cast<Vfs*>(vfs->pAppData); }

// ATTACH and VACUUM INTO use the VFS of the main database also for paths.
bool IsLocalPath(const Vfs& vfs, const char* name) {
  return !vfs.options->get_temporary_space && std::strchr(name, '/') != nullptr;
}

bool BelongsToDefaultVfs(const Vfs& vfs, const char* name, int flags) {
  if (name == nullptr) return !vfs.options->get_temporary_space && !HasMasterKey();
  // With an explicit vfs parameter, a path is an invalid database name and not a local file.
  const bool names_vfs =
      (flags & SQLITE_OPEN_MAIN_DB) != 0 && sqlite3_uri_parameter(name, "vfs") != nullptr;
  return IsLocalPath(vfs, name) && !names_vfs;
}

Result<std::unique_ptr<File>> CreateFile(const VfsOptions& options, const char* name, int& flags) {
  if (name == nullptr) {
    return std::make_unique<PrivateFile>(options.get_temporary_space
                                             ? options.get_temporary_space()
                                             : std::make_shared<TemporarySpace>());
  }
  if ((flags & SQLITE_OPEN_MAIN_JOURNAL) != 0) {
    File* const database_file = GetFile(sqlite3_database_file_object(name));
    if (database_file == nullptr) {
      return Status(
          StatusCode::kUnsupported,
          "a Coldpage database cannot be written through another VFS; open it with vfs=coldpage");
    }
    return static_cast<DatabaseFile*>(database_file)->CreateJournal();
  }
  if ((flags & SQLITE_OPEN_SUPER_JOURNAL) != 0) {
    return MakeError(
        StatusCode::kUnsupported,
        "{}. To write two local files in one transaction, open one of them as the main database",
        MakeMultipleFileError().message());
  }
  if ((flags & SQLITE_OPEN_MAIN_DB) == 0) {
    return MakeError(StatusCode::kUnsupported, "{}: a Coldpage database has no WAL file", name);
  }
  if ((*name & kUnopenedNameBit) != 0)
    *const_cast<char*>(name) = static_cast<char>(*name ^ kUnopenedNameBit);
  // With these, SQLite never calls xLock, so no transaction would have a version.
  for (const char* parameter : {"nolock", "immutable"}) {
    if (sqlite3_uri_boolean(name, parameter, 0) != 0) {
      return MakeError(StatusCode::kInvalidArgument, "URI parameter {} is not supported",
                       parameter);
    }
  }
  ASSIGN_OR_RETURN(std::unique_ptr<File> file, options.open_database(name, flags));
  return file;
}

int OpenFile(sqlite3_vfs* base, const char* name, sqlite3_file* handle, int flags,
             int* output_flags) noexcept {
  const Vfs& vfs = GetVfs(base);
  if (BelongsToDefaultVfs(vfs, name, flags)) {
    return vfs.default_vfs->xOpen(vfs.default_vfs, name, handle, flags, output_flags);
  }
  handle->pMethods = nullptr;
  try {
    Result<std::unique_ptr<File>> file = CreateFile(*vfs.options, name, flags);
    if (!file.ok()) return ReportError(SQLITE_CANTOPEN, file.status());
    InitializeFileHandle(handle, *std::move(file));
  } catch (const std::exception& exception) {
    return ReportError(SQLITE_CANTOPEN, {StatusCode::kInternal, exception.what()});
  }
  if (output_flags != nullptr) *output_flags = flags;
  return SQLITE_OK;
}

int DeleteFile(sqlite3_vfs* base, const char* name, int should_sync) {
  const Vfs& vfs = GetVfs(base);
  if (!IsLocalPath(vfs, name)) return SQLITE_OK;
  return vfs.default_vfs->xDelete(vfs.default_vfs, name, should_sync);
}

// SQLite asks whether a journal or a WAL file was left behind.
int CheckAccess(sqlite3_vfs* base, const char* name, int flags, int* is_accessible) {
  const Vfs& vfs = GetVfs(base);
  *is_accessible = 0;
  if (!IsLocalPath(vfs, name)) return SQLITE_OK;
  return vfs.default_vfs->xAccess(vfs.default_vfs, name, flags, is_accessible);
}

int GetFullPath(sqlite3_vfs* base, const char* name, int capacity, char* output) {
  const Vfs& vfs = GetVfs(base);
  if (IsLocalPath(vfs, name)) {
    return vfs.default_vfs->xFullPathname(vfs.default_vfs, name, capacity, output);
  }
  if ((*name & kUnopenedNameBit) != 0)
    return ReportError(SQLITE_CANTOPEN, ValidateDatabaseName(name));
  sqlite3_snprintf(capacity, output, "%s", name);
  if (*output != '\0') *output = static_cast<char>(*output | kUnopenedNameBit);
  return SQLITE_OK;
}

// Calls `Member` of the default VFS.
template <auto Member, typename... Arguments>
auto Forward(sqlite3_vfs* base, Arguments... arguments) {
  sqlite3_vfs* default_vfs = GetVfs(base).default_vfs;
  return (default_vfs->*Member)(default_vfs, arguments...);
}

int GetCurrentTime(sqlite3_vfs* vfs, sqlite3_int64* time) {
  *time = 0;
  return IsStartingHostStatement() ? SQLITE_OK
                                   : Forward<&sqlite3_vfs::xCurrentTimeInt64>(vfs, time);
}

}  // namespace

void RegisterVfs(VfsOptions options) {
  sqlite3_vfs* default_vfs = sqlite3_vfs_find(nullptr);
  const sqlite3_vfs base = {
      .iVersion = 2,
      .szOsFile = std::max<int>(sizeof(FileHandle), default_vfs->szOsFile),
      .mxPathname = default_vfs->mxPathname,
      .zName = options.name,
      .xOpen = OpenFile,
      .xDelete = DeleteFile,
      .xAccess = CheckAccess,
      .xFullPathname = GetFullPath,
      .xDlOpen = Forward<&sqlite3_vfs::xDlOpen, const char*>,
      .xDlError = Forward<&sqlite3_vfs::xDlError, int, char*>,
      .xDlSym = Forward<&sqlite3_vfs::xDlSym, void*, const char*>,
      .xDlClose = Forward<&sqlite3_vfs::xDlClose, void*>,
      .xRandomness = Forward<&sqlite3_vfs::xRandomness, int, char*>,
      .xSleep = Forward<&sqlite3_vfs::xSleep, int>,
      .xCurrentTime = Forward<&sqlite3_vfs::xCurrentTime, double*>,
      .xGetLastError = Forward<&sqlite3_vfs::xGetLastError, int, char*>,
      .xCurrentTimeInt64 = GetCurrentTime,
  };
  auto* vfs = new Vfs{base, default_vfs, new VfsOptions(std::move(options))};
  vfs->base.pAppData = vfs;
  sqlite3_vfs_register(&vfs->base, /*makeDflt=*/0);
}

}  // namespace coldpage
