#include "vfs/commit_precheck.h"

#include "db/database_handle.h"
#include "db/settings.h"
#include "sql/tokenizer.h"
#include "vfs/running_statement.h"

namespace coldpage {
namespace {

// A DELETE has an allowance above the size limit.
bool IsReturningWithoutDelete(sqlite3_stmt* statement) {
  if (statement == nullptr) return false;
  SqlTokenizer tokenizer(sqlite3_sql(statement));
  while (const SqlToken token = tokenizer.ReadToken()) {
    if (token.MatchesAny({"DELETE", "RETURNING"})) return token.Matches("RETURNING");
  }
  return false;
}

DatabaseHandle& GetDatabaseHandle(Session& session) {
  return dynamic_cast<DatabaseHandle&>(session.GetDatabase());
}

}  // namespace

void CommitPrecheck::BeginWrite() {
  EndWrite();  // That call fails during the rollback of an interrupted statement.
  const ManifestPointer latest = GetDatabaseHandle(session_).GetReader().GetTracker().GetLatest();
  write_block_error_ = latest ? CheckWritesAreNotBlocked(latest->manifest) : Status();
  const uint64_t max_bytes = latest ? latest->manifest.settings().max_bytes() : 0;
  if (max_bytes == 0 || session_.GetFileSize() == 0 ||
      sqlite3_get_autocommit(host_.GetHandle()) == 0 ||
      !IsReturningWithoutDelete(FindRunningStatement(host_.GetHandle()))) {
    return;
  }
  const uint64_t page_count = std::max(max_bytes, session_.GetFileSize()) / session_.GetPageSize();
  const uint64_t current_page_count = host_.SetMaxPageCount(0).value_or(0);
  if (page_count < current_page_count && host_.SetMaxPageCount(page_count)) {
    original_max_page_count_ = current_page_count;
  }
}

void CommitPrecheck::EndWrite() {
  // Without a running write statement, the end of the pragma would commit recursively.
  if (original_max_page_count_ &&
      !std::ranges::all_of(ListBusyStatements(host_.GetHandle()), sqlite3_stmt_readonly) &&
      host_.SetMaxPageCount(*original_max_page_count_)) {
    original_max_page_count_.reset();
  }
}

Status CommitPrecheck::CheckPageChange() const {
  return sqlite3_get_autocommit(host_.GetHandle()) != 0 ? write_block_error_ : Status();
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
