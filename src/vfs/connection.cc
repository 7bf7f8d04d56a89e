#include "vfs/connection.h"

#include <mutex>

#include "btree/database_header.h"
#include "util/log.h"
#include "vfs/files/last_error.h"
#include "vfs/index_use.h"
#include "vfs/sql_functions.h"
#include "vfs/vfs.h"

namespace coldpage {
namespace {

constexpr const char* kVfsName = "coldpage-connection";
// Between requests, SQLite's page cache holds at most this much. The shared cache has the rest.
constexpr uint64_t kMaxIdlePageCacheBytes = 96 * kKiB;
constexpr Duration kMinWriterIdleTime = std::chrono::minutes(10);

// xOpen receives no context, so these carry it from the calling Connection.
thread_local std::unique_ptr<DatabaseFile>* file_to_open = nullptr;
thread_local DatabaseFile* file_in_request = nullptr;

Result<std::unique_ptr<File>> TakeFileToOpen(const char* file_name, int& /*flags*/) {
  if (file_to_open == nullptr) {
    return MakeError(StatusCode::kPermissionDenied, "this connection cannot open {}", file_name);
  }
  return std::move(*std::exchange(file_to_open, nullptr));
}

std::shared_ptr<TemporarySpace> GetTemporarySpace() {
  return file_in_request != nullptr ? file_in_request->GetTemporarySpace()
                                    : std::make_shared<TemporarySpace>();
}

class SqliteConnection final : public Connection {
 public:
  SqliteConnection(SqliteHandle handle, DatabaseFile& file, ConnectionOptions options)
      : options_(std::move(options)),
        handle_(std::move(handle)),
        file_(file),
        session_(file.GetSession()) {
    file_.GetIndexGuard().EnableRepairs();
  }

  ~SqliteConnection() override {
    if (file_in_request == &file_) file_in_request = nullptr;
    // A statement that outlives this object defers the close, but must not keep the writer lock.
    RollBack();
  }

  sqlite3* GetHandle() override { return handle_.get(); }
  Database& GetDatabase() override { return session_.GetDatabase(); }

  Status BeginRequest(const RequestOptions& options) override {
    file_in_request = &file_;
    GetLastError() = {};
    file_.ClearEndedTransactionError();
    RETURN_IF_ERROR(session_.BeginRequest(options));
    RETURN_IF_ERROR(PrepareIndexes(options));
    if (sqlite3_get_autocommit(handle_.get()) != 0) {
      SetCurrentStatement(0, false);
      RefreshSchema();  // After a failure, the next call reports the cause.
    }
    return {};
  }

  int RefreshSchema() override {
    if (sqlite3_txn_state(handle_.get(), "main") != SQLITE_TXN_NONE) {
      return RefreshSchemaIfChanged(session_.GetVersion());
    }
    const std::optional<DatabaseVersion>& version = session_.GetRequestVersion();
    return version ? RefreshSchemaIfChanged(*version) : SQLITE_OK;
  }

  bool IsDatabaseReplaced() const override {
    return last_version_ && (last_version_->lineage_id != first_version_.lineage_id ||
                             last_version_->encoding != first_version_.encoding);
  }

  void SetCurrentStatement(size_t statement_index, bool takes_writer_lock) override {
    session_.SetStatementIndex(statement_index);
    file_.SetTakesWriterLock(takes_writer_lock);
    file_.ClearEndedTransactionError();
  }

  void SetReadOnly(bool is_read_only) override { file_.SetReadOnly(is_read_only); }

  void RefuseCommits(Status reason) override { session_.RefuseCommits(std::move(reason)); }

  void SetDefersNextCommit(bool is_deferred) override { session_.SetDefersNextCommit(is_deferred); }
  Status WaitForDeferredCommits() override { return session_.WaitForDeferredCommits(); }
  uint64_t GetUnsavedCommitCount() const override { return session_.GetUnsavedCommitCount(); }

  Status EndRequest() override {
    Status status = file_.EndRequest();
    if (!status.ok()) {
      RollBack();
      (void)file_.EndRequest();  // The next request must not inherit that transaction's error.
    }
    if (file_.GetTransferredBytes() > kMaxIdlePageCacheBytes) {
      sqlite3_db_release_memory(handle_.get());
      file_.ResetTransferredBytes();
    }
    file_in_request = nullptr;
    return status;
  }

  Status TakeVfsError() override { return std::exchange(GetLastError(), {}); }
  Status GetTransactionError() const override { return file_.GetTransactionError(); }
  void FailTransaction(Status reason) override { file_.FailTransaction(std::move(reason)); }
  void ClearEndedTransactionError() override { file_.ClearEndedTransactionError(); }
  CommitOutcome TakeCommitOutcome() override { return session_.TakeCommitOutcome(); }
  uint64_t GetVersion() const override { return session_.GetVersionNumber(); }
  uint64_t GetSavedCommitCount() const override { return session_.GetSavedCommitCount(); }

 private:
  enum class IndexRepair { kNone, kOverlay, kCommit };

  struct SchemaVersion {
    uint64_t state_id = 0;
    uint64_t lineage_id = 0;
    std::optional<SchemaId> schema_id;
    TextEncoding encoding = TextEncoding::kUtf8;
  };

  // A failed check or repair fails only the statements that IndexGuard refuses.
  Status PrepareIndexes(const RequestOptions& request) {
    if (!options_.version_selector.empty()) return {};
    IndexGuard& guard = file_.GetIndexGuard();
    if (!session_.GetRequestVersion()) {
      // This transaction cannot write over its overlay. After the repair, its next attempt can.
      if (guard.GetOverlay() == nullptr || guard.HasReplacedFunction() || !ExpectsWrite(request)) {
        return {};
      }
      session_.EndWrite();
      guard.SetRepairError(RepairIndexes(request));
      return {};
    }
    RETURN_IF_ERROR(session_.BeginRead());
    const Result<IndexRepair> repair = ChooseIndexRepair(request);
    if (repair.ok() && *repair == IndexRepair::kOverlay) {
      guard.SetRepairError(
          guard.CreateOverlay(session_, file_.GetTemporarySpace(), request.check_index_progress));
      GetLastError() = {};
    }
    session_.EndTransaction();
    if (!repair.ok() || *repair != IndexRepair::kCommit) return {};
    guard.SetRepairError(RepairIndexes(request));
    RETURN_IF_ERROR(session_.BeginRequest(request));
    if (!guard.HasRepairError() || ExpectsWrite(request)) return {};
    // A read also works if commits are refused. If the overlay fails too, the first error stays.
    RETURN_IF_ERROR(session_.BeginRead());
    if (guard.CreateOverlay(session_, file_.GetTemporarySpace(), request.check_index_progress)
            .ok()) {
      guard.SetRepairError({});
    }
    GetLastError() = {};
    session_.EndTransaction();
    return {};
  }

  // Returns kNone unless the request can use unverified computed indexes. A commit rebuilds them,
  // or records that they are correct. Requires a transaction in `session_`.
  Result<IndexRepair> ChooseIndexRepair(const RequestOptions& request) {
    const DatabaseVersion& version = session_.GetVersion();
    IndexGuard& guard = file_.GetIndexGuard();
    ASSIGN_OR_RETURN(const auto* indexes, guard.FindUnverifiedIndexes(session_));
    if (indexes == nullptr ||
        (sqlite3_get_autocommit(handle_.get()) != 0 &&
         !CanUseIndexes(*CreatePageSource(version.snapshot, {}), request.statements, *indexes))) {
      return IndexRepair::kNone;
    }
    const bool expects_write = ExpectsWrite(request);
    // No commit repairs such an index, so a transaction that can write must not read an overlay.
    if (guard.HasReplacedFunction() &&
        (expects_write ||
         CanWriteInLaterRequest(request, sqlite3_get_autocommit(handle_.get()) == 0))) {
      guard.DiscardOverlay();
      return IndexRepair::kNone;
    }
    ASSIGN_OR_RETURN(const auto repairs, guard.ListRepairs(session_, request.check_index_progress));
    Engine& engine = session_.GetEngine();
    const bool is_node = engine.GetStats().has_valid_lease;
    if (!repairs.empty()) {
      // A command can be reading a backup.
      const bool can_commit = expects_write || (is_node && !guard.HasReplacedFunction());
      return can_commit ? IndexRepair::kCommit : IndexRepair::kOverlay;
    }
    // Such a commit only saves later checks, so it must not fence an active writer.
    const bool records_version =
        is_node && guard.IsVerified() &&
        (!guard.HasIndexVersion() ||
         engine.GetRuntime().GetWallTime() - version.time > kMinWriterIdleTime);
    return records_version ? IndexRepair::kCommit : IndexRepair::kNone;
  }

  // Uses a connection of its own, which the request's permissions and counters do not apply to.
  Status RepairIndexes(const RequestOptions& request) {
    file_.GetIndexGuard().DiscardOverlay();
    ASSIGN_OR_RETURN(const auto connection,
                     Open(session_.GetEngine(), GetDatabase().GetName(), options_));
    sqlite3* handle = connection->GetHandle();
    DatabaseFile& file = *FindDatabaseFile(handle, "main");
    file.GetIndexGuard() = file_.GetIndexGuard();
    file.SetTakesWriterLock(true);
    Status status = sqlite3_exec(handle, "BEGIN IMMEDIATE", nullptr, nullptr, nullptr) == SQLITE_OK
                        ? file.GetIndexGuard().RepairIndexes(file.GetSession(), handle,
                                                             request.check_index_progress)
                        : MakeError(StatusCode::kUnavailable, "{} ({})", sqlite3_errmsg(handle),
                                    GetLastError().ToString());
    GetLastError() = {};
    if (!status.ok()) {
      GetLogger().warn("repair the indexes of {}: {}", GetDatabase().GetName(), status.ToString());
    }
    return status;
  }

  // SQLite verifies its schema when a statement runs. It rejects some statements before that, such
  // as an INSERT with a value for a column that another connection added.
  int RefreshSchemaIfChanged(const DatabaseVersion& version) {
    if (version.snapshot) SelectSchemaVersion(version);
    if (!needs_refresh_) return SQLITE_OK;
    // An unknown name also makes SQLite verify its schema. Unlike a read, that does not start a
    // deferred transaction, which could then not wait for the writer lock.
    const int result_code = sqlite3_exec(handle_.get(), "SELECT unknown_column FROM sqlite_schema",
                                         nullptr, nullptr, nullptr);
    // A malformed schema is not loaded, so it cannot be outdated. PRAGMA writable_schema must run.
    needs_refresh_ = result_code != SQLITE_ERROR && result_code != SQLITE_CORRUPT;
    return needs_refresh_ ? result_code : SQLITE_OK;
  }

  void SelectSchemaVersion(const DatabaseVersion& version) {
    if (last_version_ && last_version_->state_id == version.state_id) return;
    const Result<DatabaseHeader> header =
        ParseDatabaseHeader(version.snapshot->FindResidentPage(1).view());
    const SchemaVersion current{version.state_id, version.lineage_id, FindSchemaId(version),
                                header.ok() ? header->encoding : TextEncoding::kUtf8};
    const std::optional<SchemaVersion> previous = std::exchange(last_version_, current);
    if (!previous) first_version_ = current;
    // PRAGMA page_size reports the default until SQLite has read the header.
    needs_refresh_ |= previous ? !current.schema_id || previous->schema_id != current.schema_id
                               : header.ok() && header->page_size != kDefaultPageSize;
  }

  void RollBack() {
    sqlite3* handle = handle_.get();
    if (sqlite3_get_autocommit(handle) != 0) return;
    sqlite3_exec(handle, "ROLLBACK", nullptr, nullptr, nullptr);
  }

  const ConnectionOptions options_;
  SqliteHandle handle_;
  DatabaseFile& file_;  // Owned by `handle_`.
  TransactionManager& session_;
  std::optional<SchemaVersion> last_version_;  // Of the last call of RefreshSchema.
  SchemaVersion first_version_;
  bool needs_refresh_ = false;
};

}  // namespace

Result<std::unique_ptr<Connection>> Connection::Open(Engine& engine,
                                                     const std::string& database_name,
                                                     const ConnectionOptions& options) {
  static std::once_flag once;
  std::call_once(once, [] { RegisterVfs({kVfsName, TakeFileToOpen, GetTemporarySpace}); });

  ASSIGN_OR_RETURN(std::shared_ptr<Database> database, engine.OpenDatabase(database_name));
  auto file = std::make_unique<DatabaseFile>(engine, std::move(database), options);
  DatabaseFile& opened_file = *file;
  const int flags = SQLITE_OPEN_NOMUTEX | SQLITE_OPEN_PRIVATECACHE |
                    (options.version_selector.empty() ? SQLITE_OPEN_READWRITE | SQLITE_OPEN_CREATE
                                                      : SQLITE_OPEN_READONLY);
  sqlite3* raw_handle = nullptr;
  file_to_open = &file;
  int result_code = sqlite3_open_v2(database_name.c_str(), &raw_handle, flags, kVfsName);
  file_to_open = nullptr;
  SqliteHandle handle(raw_handle);
  if (result_code == SQLITE_OK) {
    // Deleted rows must not remain in the free space of stored and exported pages.
    result_code = sqlite3_exec(raw_handle, "PRAGMA secure_delete=ON", nullptr, nullptr, nullptr);
  }
  if (result_code != SQLITE_OK) {
    return MakeError(StatusCode::kInternal, "open database {}: {}", database_name,
                     sqlite3_errstr(result_code));
  }
  RegisterVersionFunction(handle.get());
  return std::make_unique<SqliteConnection>(std::move(handle), opened_file, options);
}

}  // namespace coldpage
