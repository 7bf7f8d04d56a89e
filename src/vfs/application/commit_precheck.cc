#include "vfs/application/commit_precheck.h"

#include "db/commit/database_handle.h"
#include "db/engine/settings.h"
#include "sql/tokenizer.h"
#include "vfs/running_statement.h"

namespace coldpage {
namespace {

DatabaseHandle& GetDatabaseHandle(Session& session) {
  return dynamic_cast<DatabaseHandle&>(session.GetDatabase());
}

Status CheckKnownWriteBlock(Session& session) {
  const ManifestPointer latest = GetDatabaseHandle(session).GetReader().GetTracker().GetLatest();
  return latest ? CheckWritesAreNotBlocked(latest->manifest) : Status();
}

// A blob is a statement without text. PRAGMA incremental_vacuum returns rows without columns.
bool ReturnsBeforeCommit(sqlite3_stmt* statement) {
  const char* sql = sqlite3_sql(statement);
  return sqlite3_stmt_readonly(statement) == 0 &&
         (sqlite3_column_count(statement) > 0 || sql == nullptr ||
          TokenizeFirstStatement(sql).ReadToken().Matches("PRAGMA"));
}

}  // namespace

void CommitPrecheck::BeginWrite() {
  write_block_error_ = CheckKnownWriteBlock(session_);
  // Beside an open cursor, no other call reads the manifest again.
  if (!write_block_error_.ok() && session_.ReadCurrentVersion().ok()) {
    write_block_error_ = CheckKnownWriteBlock(session_);
  }
}

Status CommitPrecheck::CheckPageChange() const {
  if (write_block_error_.ok() || sqlite3_get_autocommit(host_.GetHandle()) == 0) return {};
  // Other statements fail at their commit, since a virtual table drops the extended result code.
  return std::ranges::any_of(ListBusyStatements(host_.GetHandle()), ReturnsBeforeCommit)
             ? write_block_error_
             : Status();
}

Status CommitPrecheck::CheckCommit(uint64_t base_epoch) {
  RETURN_IF_ERROR(write_block_error_);
  ASSIGN_OR_RETURN(const DatabaseVersion current, session_.ReadCurrentVersion());
  DatabaseHandle& database = GetDatabaseHandle(session_);
  const ManifestPointer latest = database.GetReader().GetTracker().GetLatest();
  if (current.state_id == session_.GetVersion().state_id && latest &&
      (latest->manifest.epoch() == base_epoch ||
       database.GetOwnership().IsOwner(latest->manifest))) {
    return {};
  }
  return MakeError(StatusCode::kFenced, "another writer took database {} over", database.GetName());
}

}  // namespace coldpage
