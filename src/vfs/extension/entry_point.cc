#include "format/keys.h"
#include "util/mutex.h"
#include "vfs/application/application_file.h"
#include "vfs/application/local_vfs_hooks.h"
#include "vfs/extension/engine_registry.h"
#include "vfs/files/last_error.h"
#include "vfs/sql_functions.h"
#include "vfs/vfs.h"
// After sqlite3ext.h, which turns the inline function of this header off.
#include "coldpage/coldpage.h"

namespace coldpage {
namespace {

constexpr int kMinSqliteVersion = 3040001;
constexpr Duration kMaxBusyTimeout = std::chrono::milliseconds(INT_MAX);

Result<std::unique_ptr<File>> OpenDatabaseFile(const char* file_name, int& flags) {
  RETURN_IF_ERROR(ValidateDatabaseName(file_name));
  ASSIGN_OR_RETURN(OpenParameters parameters, ParseOpenParameters(file_name));
  ASSIGN_OR_RETURN(parameters.store.url, ResolveStoreUrl(parameters.store.url));
  ASSIGN_OR_RETURN(const Engine* const engine, GetProcessEngine(parameters.store));
  if (!parameters.connection.version_selector.empty()) {
    flags = (flags & ~(SQLITE_OPEN_READWRITE | SQLITE_OPEN_CREATE)) | SQLITE_OPEN_READONLY;
  }
  parameters.connection.creates_database = (flags & SQLITE_OPEN_CREATE) != 0;
  parameters.connection.reads_section_bundle = true;
  parameters.connection.writer_lock_timeout = kMaxBusyTimeout;
  const ApplicationFile::Source source{std::bind_front(GetConnectionEngine, parameters.store),
                                       GetStoreLocation(*engine), file_name, parameters.connection};
  ASSIGN_OR_RETURN(auto file, ApplicationFile::Open(source));
  // ATTACH and VACUUM INTO inherit the main database's VFS, also for a name such as "backup.db".
  if (sqlite3_uri_parameter(file_name, "vfs") == nullptr) file->RefuseCreationByAttach();
  return file;
}

int InitializeConnection(sqlite3* connection, char** /*error_message*/,
                         const sqlite3_api_routines* /*api*/) {
  RegisterVersionFunction(connection);
  RegisterProcessFunctions(connection);
  ApplicationFile::LoadHeader(connection);
  return SQLITE_OK;
}

// Returns an error message, or null.
const char* RegisterWithHost(const sqlite3_api_routines* api) {
  static Mutex mutex;
  const MutexLock lock(mutex);
  if (sqlite3_api == nullptr) {
    if (api->libversion_number() < kMinSqliteVersion)
      return "Coldpage needs SQLite 3.40.1 or later";
    sqlite3_api = api;
    EnableErrorLogging();
    PrepareProcessExit();
    InstallLocalVfsHooks();
    RegisterVfs({.name = "coldpage", .open_database = OpenDatabaseFile});
  }
  if (sqlite3_api != api) return "Coldpage is loaded into another copy of SQLite in this process";
  sqlite3_auto_extension(reinterpret_cast<void (*)()>(&InitializeConnection));
  return nullptr;
}

}  // namespace
}  // namespace coldpage

int sqlite3_coldpage_init(sqlite3* connection, char** error_message,
                          const sqlite3_api_routines* api) {
  if (const char* error = coldpage::RegisterWithHost(api)) {
    *error_message = api->mprintf("%s", error);
    return SQLITE_ERROR;
  }
  coldpage::DetectSqliteThreadSafety();
  return coldpage::InitializeConnection(connection, error_message, api);
}
