#include "vfs/application_file.h"

#include <unordered_map>

#include "util/log.h"
#include "util/mutex.h"
#include "vfs/last_error.h"

namespace coldpage {
namespace {

// Adds `change` to the number of open files of `database`, and returns the new number.
int ChangeOpenFileCount(const Database& database, int change) {
  struct Counts {
    Mutex mutex;
    std::unordered_map<const Database*, int> by_database GUARDED_BY(mutex);
  };
  static auto* const counts = new Counts;  // Files can be closed while the process exits.
  const MutexLock lock(counts->mutex);
  const int count = counts->by_database[&database] += change;
  if (count == 0) counts->by_database.erase(&database);
  return count;
}

}  // namespace

Result<std::unique_ptr<ApplicationFile>> ApplicationFile::Open(Engine& engine,
                                                               const std::string& database_name,
                                                               const ConnectionOptions& options) {
  ASSIGN_OR_RETURN(std::shared_ptr<Database> database, engine.OpenDatabase(database_name));
  auto file = std::make_unique<ApplicationFile>(engine, std::move(database), options);
  ASSIGN_OR_RETURN(file->opening_version_, file->GetSession().ReadCurrentVersion());
  return file;
}

void ApplicationFile::LoadSchema(sqlite3* connection) {
  auto* file = dynamic_cast<ApplicationFile*>(FindSchemaFile(connection, "main"));
  if (file == nullptr || !file->opening_version_) return;
  // No row reaches the application, and each statement checks the schema against its own version.
  file->GetSession().BeginRequestAt(*file->opening_version_);
  sqlite3_stmt* statement = nullptr;
  sqlite3_prepare_v2(connection, "SELECT 1 FROM sqlite_schema", -1, &statement, nullptr);
  sqlite3_finalize(statement);
  (void)file->EndRequest();
  // Clears an error, which would fail the open. The first statement reports it again.
  sqlite3_exec(connection, "", nullptr, nullptr, nullptr);
}

ApplicationFile::ApplicationFile(Engine& engine, std::shared_ptr<Database> database,
                                 const ConnectionOptions& options)
    : DatabaseFile(engine, std::move(database), options) {
  ChangeOpenFileCount(GetSession().GetDatabase(), 1);
}

ApplicationFile::~ApplicationFile() {
  GetSession().EndTransaction();
  // A flush would wait for the write transaction of another connection.
  if (ChangeOpenFileCount(GetSession().GetDatabase(), -1) > 0) return;
  if (GetSession().GetSavedCommitCount() == 0) return;
  // The process may end with _exit, and leave the next reader a long log.
  if (const Status status = GetSession().GetDatabase().FinishBackgroundWork(); !status.ok()) {
    GetLogger().info("background work at close: {}", status.ToString());
  }
  GetSession().GetEngine().RunDueCleanups(/*is_background=*/false);
}

int ApplicationFile::Lock(int level) {
  if (refuses_attach_ && IsAttached()) {
    return ReportError(SQLITE_CANTOPEN,
                       MakeError(StatusCode::kNoSuchDatabase,
                                 "database {0} does not exist; write './{0}' for a local file, or "
                                 "'file:{0}?vfs=coldpage' to create it in the store",
                                 GetSession().GetDatabase().GetName()));
  }
  opening_version_.reset();
  return DatabaseFile::Lock(level);
}

}  // namespace coldpage
