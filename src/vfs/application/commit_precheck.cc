#include "vfs/application/commit_precheck.h"

#include <map>

#include "db/commit/database_handle.h"
#include "db/engine/settings.h"
#include "sql/tokenizer.h"
#include "util/fork_safety.h"
#include "vfs/running_statement.h"

namespace coldpage {
namespace {

DatabaseHandle& GetDatabaseHandle(TransactionManager& session) {
  return dynamic_cast<DatabaseHandle&>(session.GetDatabase());
}

Status CheckKnownWriteBlock(TransactionManager& session) {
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

// Returns whether a lease was ever written to the store, as by a node, or that is unknown.
bool MayHaveLeaseHolder(Engine& engine) {
  constexpr Duration kRecheckInterval = std::chrono::minutes(1);
  struct Listing {
    bool is_empty = false;
    TimePoint expiry_time = TimePoint::min();
  };
  struct Listings {
    Mutex mutex;
    std::map<const Engine*, Listing> by_engine GUARDED_BY(mutex);
  };
  Listings& listings = GetProcessInstance<Listings>();
  const TimePoint now = engine.GetRuntime().GetTime();
  MutexLock lock(listings.mutex);
  if (const Listing& known = listings.by_engine[&engine]; now < known.expiry_time) {
    return !known.is_empty;
  }
  lock.unlock();
  const Result<StoreResponse> page = engine.GetScheduler().Execute(
      {.method = StoreMethod::kList, .key = std::string(kLeasePrefix), .max_key_count = 1},
      {.context = {.priority = Priority::kControl, .reason = "lease"},
       .timeout = std::chrono::seconds(1)});
  const bool is_empty = page.ok() && page->objects.empty() && page->continuation_token.empty();
  lock.lock();
  listings.by_engine[&engine] = {is_empty,
                                 page.ok() && !is_empty ? kNoDeadline : now + kRecheckInterval};
  return !is_empty;
}

}  // namespace

void CommitPrecheck::BeginWrite() {
  write_block_error_ = CheckKnownWriteBlock(session_);
  // Beside an open cursor, no other call reads the manifest again.
  if (!write_block_error_.ok() && session_.ReadCurrentVersion().ok()) {
    write_block_error_ = CheckKnownWriteBlock(session_);
  }
}

bool CommitPrecheck::CanDiscardCommitResult() const {
  return sqlite3_get_autocommit(host_.GetHandle()) != 0 &&
         std::ranges::any_of(ListBusyStatements(host_.GetHandle()), ReturnsBeforeCommit);
}

bool CommitPrecheck::NeedsReservation() const {
  Engine& engine = session_.GetEngine();
  return !engine.GetContext().lease && MayHaveLeaseHolder(engine);
}

Status CommitPrecheck::ReserveDatabase() {
  Status status = session_.ReserveDatabase();
  if (!status.ok()) session_.EndWrite();
  if (status.code() != StatusCode::kCommitUnknown) return status;
  return MakeError(StatusCode::kUnavailable, "the reservation is unresolved: {}", status.message());
}

Status CommitPrecheck::CheckPageChange() const {
  // Other statements fail at their commit, since a virtual table drops the extended result code.
  return !write_block_error_.ok() && CanDiscardCommitResult() ? write_block_error_ : Status();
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
