#include "vfs/application/commit_precheck.h"

#include <map>

#include "db/commit/database_handle.h"
#include "db/engine/settings.h"
#include "sql/tokenizer.h"
#include "util/fork_safety.h"
#include "vfs/call_stack.h"
#include "vfs/running_statement.h"

namespace coldpage {
namespace {

// The symbol prefixes of two methods of better-sqlite3 that reset a statement after its first row.
// get() ignores the result of that, and run() reports it.
constexpr std::string_view kBetterSqlite3GetSymbol = "_ZN9Statement6JS_getE";
constexpr std::string_view kBetterSqlite3RunSymbol = "_ZN9Statement6JS_runE";
// The result columns of PRAGMA count_changes.
constexpr std::string_view kChangeCountColumnNames[] = {"rows inserted", "rows updated",
                                                        "rows deleted"};

Status CheckKnownWriteBlock(TransactionManager& session) {
  auto& database = dynamic_cast<DatabaseHandle&>(session.GetDatabase());
  const ManifestPointer latest = database.GetReader().GetTracker().GetLatest();
  return latest ? CheckWritesAreNotBlocked(latest->manifest) : Status();
}

// A blob is a statement without text.
bool IsWritableBlob(sqlite3_stmt* statement) {
  return sqlite3_stmt_readonly(statement) == 0 && sqlite3_sql(statement) == nullptr;
}

// The module sqlite3 is a shared object, or a part of the interpreter.
bool IsPythonOpeningBlob() {
  const std::string_view file_name =
      FindCaller(reinterpret_cast<const void*>(sqlite3_blob_open)).file_name;
  return file_name.starts_with("_sqlite3.") || file_name.starts_with("python") ||
         file_name.starts_with("libpython");
}

bool IsWriteWithResult(sqlite3_stmt* statement) {
  const char* sql = sqlite3_sql(statement);
  return sqlite3_stmt_readonly(statement) == 0 && sqlite3_column_count(statement) > 0 &&
         sql != nullptr &&
         !TokenizeFirstStatement(sql).ReadToken().MatchesAny({"PRAGMA", "EXPLAIN"});
}

bool ReturnsChangeCount(sqlite3_stmt* statement) {
  if (!IsWriteWithResult(statement)) return false;
  const char* const name = sqlite3_column_name(statement, 0);
  return name != nullptr && std::ranges::count(kChangeCountColumnNames, name) != 0;
}

// PRAGMA incremental_vacuum returns rows without columns.
bool ReturnsBeforeCommit(sqlite3_stmt* statement) {
  return IsWritableBlob(statement) || IsWriteWithResult(statement) ||
         (sqlite3_stmt_readonly(statement) == 0 &&
          TokenizeFirstStatement(sqlite3_sql(statement)).ReadToken().Matches("PRAGMA"));
}

bool HasAutocommitStatement(const HostConnection& host, bool (*predicate)(sqlite3_stmt*)) {
  return sqlite3_get_autocommit(host.GetHandle()) != 0 &&
         std::ranges::any_of(ListBusyStatements(host.GetHandle()), predicate);
}

bool MayHaveRtree(TransactionManager& session, PageSource* changes) {
  SchemaCache& cache = session.GetSchemaCache();
  if (changes == nullptr) {
    const Result<SchemaPointer> schema = cache.ReadVersionSchema(session.GetVersion());
    return !schema.ok() || (*schema)->has_rtree;
  }
  const Result<CommitSchemas> schemas = cache.ReadCommitSchemas(session.GetVersion(), *changes);
  return !schemas.ok() || schemas->next->has_rtree;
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

Status CommitPrecheck::CheckWrite() const {
  if (HasAutocommitStatement(host_, IsWritableBlob) && IsPythonOpeningBlob()) {
    return {StatusCode::kUnsupported,
            "outside a transaction, a writable blob commits in its close(), whose error Python "
            "ignores; to read it, pass readonly=True to blobopen(); to write it, execute BEGIN, "
            "open and close the blob, and then COMMIT"};
  }
  if (!HasAutocommitStatement(host_, IsWriteWithResult)) return {};
  if (HasAutocommitStatement(host_, ReturnsChangeCount) &&
      !IsCalledFrom(reinterpret_cast<const void*>(sqlite3_exec))) {
    return {StatusCode::kUnsupported,
            "outside a transaction, a write with PRAGMA count_changes returns its count before it "
            "commits, and drivers can ignore the error of that commit; turn the pragma off and "
            "call changes(), or run the statement between BEGIN and COMMIT"};
  }
  const std::string_view caller = FindCaller(reinterpret_cast<const void*>(sqlite3_step)).symbol;
  if (caller.starts_with(kBetterSqlite3GetSymbol)) {
    return {StatusCode::kUnsupported,
            "outside a transaction, get() of better-sqlite3 returns the row of RETURNING even if "
            "the commit fails; call all(), or run the statement between BEGIN and COMMIT"};
  }
  if (!has_committed_in_reset_ || caller.starts_with(kBetterSqlite3RunSymbol)) return {};
  return {StatusCode::kUnsupported,
          "this connection has left the rows of an earlier RETURNING unread, so that its commit "
          "ran in sqlite3_reset or sqlite3_finalize, whose error drivers can ignore; run each "
          "further statement with RETURNING between BEGIN and COMMIT; only a new connection "
          "accepts them outside a transaction, while it reads all rows of each, which Python's "
          "executemany() does not"};
}

void CommitPrecheck::RecordCommit() {
  if (!HasAutocommitStatement(host_, IsWriteWithResult)) return;
  const auto* const reset = reinterpret_cast<const void*>(sqlite3_reset);
  has_committed_in_reset_ |=
      IsCalledFrom(reinterpret_cast<const void*>(sqlite3_finalize)) ||
      (IsCalledFrom(reset) && !FindCaller(reset).symbol.starts_with(kBetterSqlite3RunSymbol));
}

void CommitPrecheck::BeginWrite() {
  write_block_error_ = CheckKnownWriteBlock(session_);
  // Beside an open cursor, no other call reads the manifest again.
  if (!write_block_error_.ok() && session_.ReadCurrentVersion().ok()) {
    write_block_error_ = CheckKnownWriteBlock(session_);
  }
}

bool CommitPrecheck::CanDiscardCommitResult() const {
  return HasAutocommitStatement(host_, ReturnsBeforeCommit);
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

Status CommitPrecheck::CheckRtreesArePrepared(PageSource* changes) const {
  if (!MayHaveRtree(session_, changes)) return {};
  const std::string_view table_name = FindUnpreparedRtree(host_.GetHandle());
  if (table_name.empty()) return {};
  return MakeError(StatusCode::kUnsupported,
                   "the R-tree of {} would discard its writes, because an authorizer, progress "
                   "handler or interrupt has stopped its query on sqlite_stat1; allow that query, "
                   "and open a new connection",
                   table_name);
}

Status CommitPrecheck::CheckCommitOrder() const {
  if (!host_.HasEarlierLocalWrite() || !host_.HasJournal()) return {};
  return MakeError(
      StatusCode::kUnsupported,
      "the transaction also writes a local file that SQLite would commit first, and keep if the "
      "commit of database {} fails; open the Coldpage database as main or attach it before that "
      "file, or write them in separate transactions; note that BEGIN IMMEDIATE and BEGIN EXCLUSIVE "
      "count as a write to every attached database, as do ANALYZE and REINDEX without a name; run "
      "ANALYZE SCHEMA_NAME for each schema, and REINDEX SCHEMA_NAME.TABLE_NAME for each table",
      session_.GetDatabase().GetName());
}

}  // namespace coldpage
