#pragma once

#include <functional>
#include <optional>

#include "db/manifest/manifest_store.h"
#include "execution/foreign_key_policy.h"
#include "execution/sql_limits.h"
#include "server/admission/memory_budget.h"
#include "server/api/pipeline.h"
#include "server/api/statement_codec.h"
#include "server/sessions/baton.h"
#include "server/sessions/reader_snapshots.h"
#include "server/sessions/request_context.h"
#include "server/sessions/sandbox.h"
#include "server/sessions/sqlite_account.h"
#include "server/sessions/statement_cache.h"
#include "sql/analysis.h"
#include "vfs/connection.h"

namespace coldpage {

class TransactionManager;

struct SessionOptions {
  ConnectionOptions connection;
  uint64_t max_memory_bytes = 256 * kMiB;       // Of SQLite's allocations for one connection.
  bool enforces_foreign_keys = true;            // The setting with which each stream starts.
  ReaderSnapshots* reader_snapshots = nullptr;  // Optional. Outlives the session.
};

// Called for each row. After an error the statement is aborted, and its changes are rolled back.
using RowConsumer = std::function<Status(sqlite3_stmt*)>;

struct StatementCall {
  size_t index = 0;                     // In RequestOptions::statements.
  bool precedes_write = false;          // This or a later statement of the transaction writes.
  bool client_detects_rollback = true;  // See ClientProfile.
  // If false, the client considers its transaction open after a failed COMMIT.
  bool client_detects_commit_rollback = true;
  bool may_have_lost_counters = false;     // See ClientProfile.
  bool defers_commit = false;              // See Connection::SetDefersNextCommit.
  RowConsumer consume_row;                 // Optional.
  SizeReserver reserve_bytes;              // Optional. For the JSON of the columns.
  bool is_exempt_from_sql_limits = false;  // A limited token may run it, although it is DDL.
  // Optional. It is called once SQLite has prepared the statement, with the rest of its script.
  std::function<void(std::string_view remaining_sql)> record_prepared_sql;
};

struct StatementSummary {
  std::string columns_json;
  int64_t affected_row_count = 0;
  std::optional<int64_t> last_insert_rowid;
  uint32_t step_count = 0;  // Bytecode instructions, modulo 2^32.
};

// The outcome of one SQL statement.
struct StatementResult {
  // With kSaved, it can only be the constraint error of OR FAIL or RAISE(FAIL), or the error of a
  // query whose function committed. With kUnknown, it is kCommitUnknown.
  std::optional<ApiError> error;
  CommitOutcome commit = CommitOutcome::kNotSaved;
  bool ends_transaction = false;         // See StatementActions.
  bool includes_next_statement = false;  // See ForeignKeyPolicy::RunStatement.
  std::string schema_change_sql;    // The statement, if it has or may have changed the main schema.
  int constraint_code = SQLITE_OK;  // The extended result code of a step that failed a constraint.
};

// A sandboxed connection with a cache of prepared statements. Not thread-safe. Between
// BeginRequest and EndRequest it stays on one thread.
class SqlSession {
 public:
  static Result<std::unique_ptr<SqlSession>> Open(Engine& engine, const std::string& database_name,
                                                  const SessionOptions& options,
                                                  MemoryBudget& budget);

  // The progress of `context` is checked periodically while SQL runs. After its first error, the
  // running statement and all later ones fail. Both arguments must be valid until EndRequest.
  Status BeginRequest(const RequestOptions& options, const RequestContext& context);
  // Required after every BeginRequest, also a failed one. See Connection::EndRequest.
  Status EndRequest();

  StatementResult Execute(const StatementCall& call, StatementSummary& summary);
  // Runs the first statement of `sql`, a suffix of the call's text, and removes it from `sql`.
  // Returns nullopt if there is none.
  std::optional<StatementResult> ExecuteNext(const StatementCall& call, std::string_view& sql);
  std::optional<ApiError> Describe(size_t statement_index, std::string& description_json,
                                   const SizeReserver& reserve_bytes = nullptr);
  // Runs the node's own SQL between two statements of a request. `task` returns kIoError if the
  // connection holds the error of a SQLite call.
  std::optional<ApiError> RunInternalTask(const std::function<Status(sqlite3*)>& task);
  // For such a task. See Sandbox.
  Status ResetSchemas();
  // Call it after the failure of the request's context, which already refuses write statements.
  void RefuseCommits() { connection_->RefuseCommits(context_->GetWriteRefusal()); }

  // Returns the rows of the statements since the last call.
  RowCounts TakeRowCounts() { return std::exchange(row_counts_, {}); }

  bool IsAutocommit() const { return sqlite3_get_autocommit(handle_) != 0; }
  bool IsInWriteTransaction() const {
    return sqlite3_txn_state(handle_, "main") == SQLITE_TXN_WRITE;
  }
  // Returns whether an open transaction has not begun to write, but may.
  bool IsInDeferredTransaction() const {
    return !IsAutocommit() && !IsInWriteTransaction() && !is_read_only_transaction_;
  }
  bool HasSnapshot() const { return sqlite3_txn_state(handle_, "main") != SQLITE_TXN_NONE; }
  bool HoldsWriterLock() const { return holds_writer_lock_; }  // Thread-safe.
  uint64_t GetUnsavedCommitCount() const { return connection_->GetUnsavedCommitCount(); }
  bool IsInterrupted() const { return !interruption_.ok(); }
  const std::string& GetDatabaseName() const { return database_name_; }
  const std::string& GetVersionSelector() const { return connection_options_.version_selector; }
  // Includes the version of the current request, if that is published. Null before the first read.
  ManifestPointer GetLatestManifest() const;
  uint64_t GetMemoryBytes() const { return account_.GetUsedBytes(); }
  // See ReaderSnapshots.
  bool IsReaderExpired() const { return reader_ && reader_->IsExpired(); }
  bool IsAnyReaderExpired() const {
    return reader_snapshots_ != nullptr && reader_snapshots_->HasExpiredReader();
  }

  // Rolls the open transaction back, and refuses writes until the client has ended it.
  void AbortTransaction(const StatementCall& call);
  bool HasUndetectedRollback() const { return has_undetected_rollback_; }
  // Call it when the client receives TRANSACTION_CLOSED together with the autocommit state.
  void ClearUndetectedRollback() { has_undetected_rollback_ = false; }
  bool HasSessionState() const { return sandbox_.HasSessionState(); }
  // Returns whether the stream has no state other than GetPortableState.
  bool IsStreamPortable() const {
    return (IsAutocommit() || HasEmptyTransaction()) && !sandbox_.HasSessionState() &&
           !has_undetected_rollback_ && GetVersionSelector().empty();
  }
  PortableStreamState GetPortableState() const;
  // Each stream starts with this call.
  Status SetPortableState(const PortableStreamState& state);
  TimePoint GetOpenTime() const { return open_time_; }
  bool HasPreparedAnalyze() const { return sandbox_.HasPreparedAnalyze(); }
  // Rolls back the transaction. Returns false if the session cannot be reused.
  bool ResetForNextStream();
  // Empties SQLite's page cache. Does not block.
  void ReleasePages();

 private:
  SqlSession(Engine& engine, std::string database_name, const SessionOptions& options,
             MemoryBudget& budget);

  const SqlLimits* GetSqlLimits() const { return context_->permissions.sql_limits.get(); }
  bool HasEmptyTransaction() const;
  // An abandoned connection cannot report it, so that has the value of its last statement's start.
  ForeignKeySetting GetForeignKeySetting() const;
  // Replaces `connection_`, which stays as it is after an error.
  Status OpenConnection();
  // The snapshot of a past version is not shared, and so counts against the stream.
  Status ChargePastVersion();
  // Sets `may_have_outdated_statistics_` if another process may have run ANALYZE since the last
  // call. SQLite reads statistics only with the schema, which ANALYZE need not change.
  void DetectOutdatedStatistics();
  // Prepares the first statement of `sql`, which must end in a NUL byte, and removes it from `sql`.
  std::optional<ApiError> PrepareFirst(std::string_view& sql, PreparedStatement& prepared);
  std::optional<ApiError> PrepareSingle(size_t statement_index, PreparedStatement& prepared);
  void ValidateStatementCache();
  std::optional<ApiError> CheckWriteIsAllowed() const;
  void SelectStatement(const StatementCall& call, bool is_write);
  // Calls ProtectMigrationIds, and hides its writes from the stream.
  StatementResult PreserveMigrationIds(sqlite3_stmt* statement);
  StatementResult RunStatement(const StatementCall& call, PreparedStatement& prepared,
                               StatementSummary* summary, std::string_view& remaining_sql);
  StatementResult StepWithForeignKeyPolicy(const StatementCall& call, PreparedStatement& prepared,
                                           std::string_view& remaining_sql);
  // Call it directly before StepToEnd, since ForeignKeyPolicy can change which actions run.
  std::optional<ApiError> CheckTableLimits(PreparedStatement& prepared);
  StatementResult StepToEnd(sqlite3_stmt* statement, const RowCountPlan& row_count_plan,
                            const RowConsumer& consume_row);
  // Encodes the columns of `prepared`, unless they are current.
  static Status UpdateColumns(PreparedStatement& prepared, const SizeReserver& reserve_bytes);
  std::optional<ApiError> DescribeStatement(size_t statement_index, std::string& description_json,
                                            const SizeReserver& reserve_bytes);
  StatementResult ExecuteSingle(const StatementCall& call, StatementSummary& summary);
  // Makes the current statement fail, and its transaction unable to commit, whatever SQLite
  // returns. It can be called inside any call of SQLite.
  void FailStatement(const Status& reason);
  // Includes the failures of the VFS.
  bool HasStatementFailed();
  // Ends each statement of the client, also one that was not prepared.
  void FinishStatement(const StatementCall& call, bool was_autocommit, StatementResult& result);
  // Call it after the step of each statement `sql`.
  void UpdateTransactionStartSql(std::string_view sql, bool was_autocommit, bool has_succeeded);
  // Ends the snapshot of a transaction without changes, and runs `transaction_start_sql_` again.
  Status RestartTransaction();
  // Call it after a statement has failed.
  void CompleteRollback(bool was_in_write_transaction);
  // Runs SQL that is not the client's.
  Status RunInternalSql(const char* sql);
  ApiError MakeSqliteError(int result_code);
  // Makes `reader_` that of the version that the session keeps alive.
  void UpdateReader();
  void CheckProgress(ProgressMonitor::Phase phase);
  // Installs the hook that refuses the commit of a failed statement, or of one above its limit.
  void InstallCommitHook();
  // Returns whether SQLite should interrupt the running statement.
  bool HandleProgress();

  Engine& engine_;
  const TimePoint open_time_ = engine_.GetRuntime().GetTime();
  const std::string database_name_;
  const ConnectionOptions connection_options_;
  ReaderSnapshots* const reader_snapshots_;
  std::optional<ReaderSnapshots::Reader> reader_;
  std::atomic<bool> holds_writer_lock_ = false;
  MemoryAccount account_;
  uint64_t past_version_bytes_ = 0;  // In `account_`.
  Sandbox sandbox_;
  ForeignKeyPolicy foreign_keys_;
  ForeignKeySetting last_foreign_keys_setting_ = ForeignKeySetting::kDefault;
  std::unique_ptr<Connection> connection_;
  sqlite3* handle_ = nullptr;
  TransactionManager* vfs_session_ = nullptr;  // Owned by `connection_`.
  StatementCache statement_cache_;
  TableLimitChecker table_checker_;
  bool may_have_deferred_keys_ = false;
  bool has_uncommitted_ddl_ = false;
  bool is_read_only_transaction_ = false;
  bool was_last_statement_begin_ = false;
  // In a transaction without a snapshot, its BEGIN and savepoint statements. Empty if unknown.
  std::string transaction_start_sql_;
  // SQLite has rolled back a transaction that the client still considers open.
  bool has_undetected_rollback_ = false;
  // After a failed commit, the VFS changes the schema cookie that this connection sees.
  bool has_had_io_error_ = false;
  // While it is set, no statement is cached, and PrepareFirst disconnects the virtual tables first.
  bool has_invalid_virtual_tables_ = false;
  // SQLite then keeps the page size, auto_vacuum and the encoding, also after a rollback.
  bool has_written_empty_database_ = false;
  bool has_own_counters_ = false;  // The stream has run DML, which sets the change counters.
  bool may_have_outdated_statistics_ = false;
  std::optional<uint64_t> lineage_id_;  // Of the first version that `connection_` selected.
  // Of the last request that selected a version.
  std::optional<uint64_t> request_state_id_;
  uint64_t request_epoch_ = 0;

  // The state of the current request.
  std::optional<ScopedSqliteAccount> account_scope_;
  const RequestOptions* request_ = nullptr;
  const RequestContext* context_ = nullptr;
  sqlite3_stmt* running_statement_ = nullptr;
  std::optional<RowCounter> row_counter_;  // Of `running_statement_`.
  RowCounts row_counts_;
  bool has_stepped_ = false;
  TimePoint request_start_time_;
  Status interruption_;
  Status statement_error_;  // See FailStatement.
};

}  // namespace coldpage
