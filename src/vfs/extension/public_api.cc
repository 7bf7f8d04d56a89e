#include <functional>

#include "db/lifecycle/deletion.h"
#include "db/transfer/temporary_transfer.h"
#include "format/keys.h"
#include "sqlite_file/sqlite_file.h"
#include "sqlite_file/sqlite_locks.h"
#include "util/sqlite_api.h"
#include "util/thread_instance.h"
#include "version/build_version.h"
#include "vfs/extension/engine_registry.h"
#include "vfs/files/last_error.h"
#include "vfs/fts5_export.h"
// After sqlite3ext.h, which turns the inline function of this header off.
#include "coldpage/coldpage.h"

namespace coldpage {
namespace {

std::string ToString(const char* text) { return text == nullptr ? "" : text; }

int GetResultCode(StatusCode code) {
  switch (code) {
    case StatusCode::kInvalidArgument:
      return SQLITE_ERROR;
    case StatusCode::kNotFound:
    case StatusCode::kNoSuchDatabase:
      return SQLITE_CANTOPEN;
    case StatusCode::kAlreadyExists:
      return SQLITE_CONSTRAINT;
    case StatusCode::kPermissionDenied:
      return SQLITE_PERM;
    case StatusCode::kBusy:
      return SQLITE_BUSY;
    case StatusCode::kCorrupt:
      return SQLITE_CORRUPT;
    case StatusCode::kCommitUnknown:
      return SQLITE_IOERR_FSYNC;
    default:
      return SQLITE_IOERR;
  }
}

// Runs one public function. No exception leaves it.
int CallApi(const std::function<Result<int>()>& run) noexcept {
  if (sqlite3_api == nullptr) {
    GetLastError() = {StatusCode::kInvalidArgument, "coldpage_initialize was not called"};
    return SQLITE_MISUSE;
  }
  GetLastError() = {};
  try {
    const Result<int> result_code = run();
    if (result_code.ok()) return *result_code;
    GetLastError() = result_code.status();
  } catch (const std::exception& exception) {
    GetLastError() = {StatusCode::kInternal, exception.what()};
  }
  return GetResultCode(GetLastError().code());
}

int CallWithEngine(const char* store_url, const std::function<Status(Engine&)>& run) {
  return CallApi([&]() -> Result<int> {
    ASSIGN_OR_RETURN(Engine* const engine, GetProcessEngine({.url = ToString(store_url)}));
    RETURN_IF_ERROR(run(*engine));
    return SQLITE_OK;
  });
}

TransferOptions MakeTransferOptions(int flags) {
  return {.should_overwrite = (flags & COLDPAGE_OVERWRITE) != 0,
          .accepts_differences = (flags & COLDPAGE_ACCEPT_DIFFERENCES) != 0};
}

// `texts` is null, or ends with a null pointer.
std::vector<std::string> CopyTextArray(const char* const* texts) {
  std::vector<std::string> copy;
  while (texts != nullptr && *texts != nullptr) copy.emplace_back(*texts++);
  return copy;
}

Result<int> OpenConnection(const std::string& store_url, const std::string& database_name,
                           int flags, sqlite3** connection) {
  RETURN_IF_ERROR(ValidateDatabaseName(database_name));
  std::string uri = fmt::format("file:{}?vfs=coldpage", database_name);
  if (!store_url.empty()) uri += "&store=";
  for (const unsigned char byte : store_url) uri += fmt::format("%{:02X}", byte);
  const int result_code =
      sqlite3_open_v2(uri.c_str(), connection, flags | SQLITE_OPEN_URI, nullptr);
  if (result_code != SQLITE_OK) sqlite3_close(std::exchange(*connection, nullptr));
  return result_code;
}

}  // namespace

// C linkage gives these the names that coldpage.h declares.
extern "C" {

COLDPAGE_API int coldpage_open(const char* store_url, const char* database_name, int flags,
                               sqlite3** connection) {
  *connection = nullptr;
  return CallApi([&] {
    return OpenConnection(ToString(store_url), ToString(database_name), flags, connection);
  });
}

COLDPAGE_API int coldpage_create(const char* store_url, const char* database_name) {
  return CallWithEngine(
      store_url, [&](Engine& engine) { return CreateDatabase(engine, ToString(database_name)); });
}

COLDPAGE_API int coldpage_delete(const char* store_url, const char* database_name) {
  return coldpage_delete_v2(store_url, database_name, 0);
}

COLDPAGE_API int coldpage_delete_v2(const char* store_url, const char* database_name, int flags) {
  return CallWithEngine(store_url, [&](Engine& engine) -> Status {
    const std::string name = ToString(database_name);
    const bool is_forced = (flags & COLDPAGE_FORCE) != 0;
    if ((flags & COLDPAGE_PURGE) == 0)
      return DeleteDatabase(engine, name, {.is_forced = is_forced});
    ASSIGN_OR_RETURN(const PurgeReport report, PurgeDatabase(engine, name, is_forced));
    return CheckIsConfirmed(report);
  });
}

COLDPAGE_API int coldpage_undelete(const char* store_url, const char* database_name, int flags) {
  return CallWithEngine(store_url, [&](Engine& engine) {
    const UndeleteOptions options{.is_forced = (flags & COLDPAGE_FORCE) != 0};
    return UndeleteDatabase(engine, ToString(database_name), options).status();
  });
}

COLDPAGE_API int coldpage_import(const char* store_url, const char* file_path,
                                 const char* database_name, int flags) {
  return coldpage_import_v2(store_url, file_path, database_name, flags, nullptr, nullptr);
}

COLDPAGE_API int coldpage_import_v2(const char* store_url, const char* file_path,
                                    const char* database_name, int flags,
                                    const char* const* rebuild_full_text,
                                    const char* const* keep_full_text) {
  return CallWithEngine(store_url, [&](Engine& engine) -> Status {
    TransferOptions options = MakeTransferOptions(flags);
    options.full_text = {CopyTextArray(rebuild_full_text), CopyTextArray(keep_full_text)};
    const std::string path = ToString(file_path);
    ASSIGN_OR_RETURN(const bool is_open, IsFileOpenInProcess(path));
    std::shared_ptr<TemporaryFile> copy;
    if (is_open) {
      ASSIGN_OR_RETURN(copy, CreateSqliteCopy(path));
    }
    return ImportDatabase(engine, copy, path, ToString(database_name), options);
  });
}

COLDPAGE_API int coldpage_export(const char* store_url, const char* database_name,
                                 const char* file_path, int flags) {
  return CallWithEngine(store_url, [&](Engine& engine) -> Status {
    ASSIGN_OR_RETURN(const bool is_open, IsFileOpenInProcess(ToString(file_path)));
    if (is_open && (flags & COLDPAGE_OVERWRITE) != 0) {
      return MakeError(StatusCode::kBusy, "this process has {} open; close it before the export",
                       file_path);
    }
    TransferOptions options = MakeTransferOptions(flags);
    options.modify_file = Fts5ExportOptimizer();
    return ExportDatabase(engine, ToString(database_name), ToString(file_path), options);
  });
}

COLDPAGE_API int coldpage_fork(const char* store_url, const char* source_name,
                               const char* database_name, int flags) {
  return CallWithEngine(store_url, [&](Engine& engine) {
    return ForkDatabase(engine, ToString(source_name), ToString(database_name),
                        MakeTransferOptions(flags));
  });
}

COLDPAGE_API const char* coldpage_get_last_error() {
  struct LastErrorText {
    std::string text;
  };
  std::string& text = GetThreadInstance<LastErrorText>().text;
  if (GetLastError().ok()) return nullptr;
  text = GetLastError().ToString();
  return text.c_str();
}

COLDPAGE_API const char* coldpage_get_library_version() { return coldpage::GetBuildVersion(); }

}  // extern "C"
}  // namespace coldpage
