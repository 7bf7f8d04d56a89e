#include "server/sessions/sql_session.h"

#include "execution/constraint_observer.h"
#include "execution/fts5_state.h"
#include "execution/pragma_reply.h"
#include "execution/virtual_table_rename.h"
#include "server/api/statement_codec.h"
#include "sql/prepare.h"
#include "sql/tokenizer.h"
#include "sqlite_compat/stored_columns.h"
#include "sqlite_guard/sqlite_guard.h"
#include "util/exceptions.h"
#include "util/stop_flag.h"
#include "util/text.h"
#include "vfs/checks/pragma_filter.h"
#include "vfs/database_file.h"
#include "vfs/migration_log.h"
#include "vfs/running_statement.h"

namespace coldpage {
namespace {

constexpr int kProgressInstructionCount = 500;
// A shorter request is not counted in ReaderSnapshots, unless its transaction stays open.
constexpr Duration kMinReaderDuration = std::chrono::milliseconds(20);
// A message can quote any value.
constexpr size_t kMaxErrorMessageBytes = 64 * kKiB;
// For each column. No account covers cached JSON, so it must be smaller than SQLite's own copy.
constexpr size_t kMaxCachedColumnBytes = 256;
// Of a stream's memory. A statement can have several page caches and sorters of this size.
constexpr int64_t kMaxCacheSizeDivisor = 16;
// The log of a past version's snapshot, and its index.
constexpr uint64_t kPastLogCopyCount = 2;
// Of SqlSession::transaction_start_sql_, which no account covers.
constexpr size_t kMaxTransactionStartBytes = 4 * kKiB;

// SQLite parses the READONLY of libSQL's BEGIN TRANSACTION READONLY as the transaction's name, and
// reports it nowhere. A reserved word in its place is a syntax error exactly if it is a token, and
// not part of a comment or of a longer name.
bool HasReadOnlyToken(sqlite3* connection, std::string_view begin_sql) {
  constexpr std::string_view kKeyword = "readonly";
  std::string sql = ConvertToLowerCase(begin_sql);
  size_t offset = sql.find(kKeyword);
  if (offset == std::string::npos) return false;
  for (; offset != std::string::npos; offset = sql.find(kKeyword, offset)) {
    sql.replace(offset, kKeyword.size(), "distinct");
  }
  sqlite3_stmt* statement = nullptr;
  const int result = sqlite3_prepare_v2(connection, sql.c_str(), -1, &statement, nullptr);
  sqlite3_finalize(statement);
  return result != SQLITE_OK;
}

// For a pragma that takes effect when it is prepared. The connection closes with the statement.
// Returns null after an error.
StatementHandle PrepareOnNewConnection(std::string_view sql) {
  sqlite3* connection = nullptr;
  const int result_code = sqlite3_open_v2(":memory:", &connection, SQLITE_OPEN_READWRITE, nullptr);
  const SqliteHandle handle(connection);
  return result_code == SQLITE_OK ? PrepareFirstStatement(connection, sql).statement : nullptr;
}

ApiError MakeClosedTransactionError() {
  return {"TRANSACTION_CLOSED",
          "an earlier error rolled the transaction back; send ROLLBACK or BEGIN before the next "
          "write or savepoint"};
}

// Triggers and RETURNING usually read the counters of the statement's own changes.
bool ReadsEarlierCounters(const PreparedStatement& prepared) {
  sqlite3_stmt* const statement = prepared.handle.get();
  const StatementActions& actions = prepared.actions;
  if (sqlite3_stmt_isexplain(statement) != 0) return false;
  if (prepared.is_dml) return actions.reads_counters && sqlite3_column_count(statement) == 0;
  return sqlite3_stmt_readonly(statement) != 0 &&
         (actions.reads_counters || actions.reads_counters_indirectly);
}

ApiError MakeLostCountersError() {
  return {"UNSUPPORTED",
          "the statement did not run, because last_insert_rowid() and changes() are 0 after the "
          "client has closed its stream; use the result of the write, or put the write before this "
          "statement in the same transaction"};
}

}  // namespace

SqlSession::SqlSession(Engine& engine, std::string database_name, const SessionOptions& options,
                       MemoryBudget& budget)
    : engine_(engine),
      database_name_(std::move(database_name)),
      connection_options_(options.connection),
      reader_snapshots_(options.reader_snapshots),
      account_(budget, database_name_, options.max_memory_bytes),
      foreign_keys_(options.enforces_foreign_keys) {}

Result<std::unique_ptr<SqlSession>> SqlSession::Open(Engine& engine,
                                                     const std::string& database_name,
                                                     const SessionOptions& options,
                                                     MemoryBudget& budget) {
  RETURN_IF_ERROR(CheckChangeCountsAreSettable());
  std::unique_ptr<SqlSession> session(new SqlSession(engine, database_name, options, budget));
  const ScopedSqliteAccount account_scope(session->account_);
  RETURN_IF_ERROR(session->OpenConnection());
  return session;
}

Status SqlSession::OpenConnection() {
  ASSIGN_OR_RETURN(auto connection, Connection::Open(engine_, database_name_, connection_options_));
  sqlite3* const handle = connection->GetHandle();
  RETURN_IF_ERROR(sandbox_.Install(handle));
  sqlite3_progress_handler(
      handle, kProgressInstructionCount,
      [](void* self) {
        SqlSession& session = *static_cast<SqlSession*>(self);
        return session.HandleProgress() || !session.statement_error_.ok() ? 1 : 0;
      },
      this);
  statement_cache_ = {};
  table_checker_ = {};
  may_have_outdated_statistics_ = false;
  lineage_id_.reset();
  connection_ = std::move(connection);
  handle_ = handle;
  vfs_session_ = &FindDatabaseFile(handle, "main")->GetSession();
  vfs_session_->SetWriterLockFlag(&holds_writer_lock_);
  return {};
}

Status SqlSession::BeginRequest(const RequestOptions& options, const RequestContext& context) {
  account_scope_.emplace(account_, [this] { FailStatement(account_.GetLastError()); });
  request_ = &options;
  has_stepped_ = false;
  request_start_time_ = engine_.GetRuntime().GetTime();
  context_ = &context;
  // The connection refreshes its schema only outside a transaction, so an empty one begins again.
  const bool has_empty_transaction = HasEmptyTransaction() && IsStreamPortable();
  if (has_empty_transaction) RETURN_IF_ERROR(RunInternalSql("ROLLBACK"));
  const auto begin_request = [&]() -> Status {
    Status status = connection_->BeginRequest(options);
    // A stopped wait for the store does not know its reason.
    if (status.code() == StatusCode::kCancelled) {
      RETURN_IF_ERROR(context.CheckProgress(ProgressMonitor::Phase::kWaiting));
    }
    return status;
  };
  RETURN_IF_ERROR(begin_request());
  RETURN_IF_ERROR(ChargePastVersion());
  DetectOutdatedStatistics();
  if ((connection_->IsDatabaseReplaced() || may_have_outdated_statistics_) && IsStreamPortable()) {
    const PortableStreamState state = GetPortableState();
    RETURN_IF_ERROR(OpenConnection());
    RETURN_IF_ERROR(SetPortableState(state));
    RETURN_IF_ERROR(begin_request());
  }
  if (const auto& version = vfs_session_->GetRequestVersion(); version && IsAutocommit()) {
    if (!lineage_id_) lineage_id_ = version->lineage_id;
    // SQLite cannot change the text encoding of a connection.
    if (lineage_id_ != version->lineage_id ||
        (connection_->IsDatabaseReplaced() &&
         sqlite3_exec(handle_, "SELECT 1 FROM main.sqlite_schema LIMIT 0", nullptr, nullptr,
                      nullptr) == SQLITE_ERROR)) {
      return {StatusCode::kNotFound, "its connection cannot read the replaced database"};
    }
  }
  // The wake, index checks and parsing the schema are the node's work. SQLite would parse it for
  // the first statement that needs it, which also reports any error.
  if (context.HasCpuLimit() && IsAutocommit()) {
    sqlite3_table_column_metadata(handle_, "main", "sqlite_master", nullptr, nullptr, nullptr,
                                  nullptr, nullptr, nullptr);
  }
  context.SetCountsCpuTime(true);
  // This follows the repair of indexes, which continues without its client.
  vfs_session_->SetCancellationCheck([this] {
    // Unlike HandleProgress, this must not wait for a CPU slot.
    CheckProgress(ProgressMonitor::Phase::kWaiting);
    return IsInterrupted();
  });
  was_last_statement_begin_ |= has_empty_transaction;
  return has_empty_transaction ? RunInternalSql("BEGIN") : Status();
}

Status SqlSession::ChargePastVersion() {
  const auto& version = vfs_session_->GetRequestVersion();
  if (GetVersionSelector().empty() || !version) return {};
  const uint64_t byte_count =
      kPastLogCopyCount * version->snapshot->GetView().GetLogSize().byte_count;
  if (byte_count <= past_version_bytes_) return {};
  RETURN_IF_ERROR(account_.Add(byte_count - past_version_bytes_));
  past_version_bytes_ = byte_count;
  return {};
}

void SqlSession::DetectOutdatedStatistics() {
  const auto& version = vfs_session_->GetRequestVersion();
  if (!version) return;
  const Database& database = connection_->GetDatabase();
  const auto previous_state_id = std::exchange(request_state_id_, version->state_id);
  const uint64_t previous_epoch = std::exchange(request_epoch_, database.GetKnownEpoch());
  if (!previous_state_id || previous_state_id == request_state_id_) return;
  // SessionPool handles the commits of this node.
  if (previous_epoch == request_epoch_ && database.CanReadUnderLease()) return;
  may_have_outdated_statistics_ |=
      sqlite3_table_column_metadata(handle_, "main", "sqlite_stat1", nullptr, nullptr, nullptr,
                                    nullptr, nullptr, nullptr) == SQLITE_OK;
}

Status SqlSession::EndRequest() {
  const RequestContext* const context = std::exchange(context_, nullptr);
  request_ = nullptr;
  sandbox_.SetHasSqlLimits(false);
  ValidateStatementCache();  // A request that continues this transaction selects no version.
  Status status = connection_->EndRequest();
  // A stopped wait for another transaction's commit does not know its reason.
  if (status.code() == StatusCode::kUnavailable && StopFlag::IsCurrentSet()) {
    const Status reason =
        IsInterrupted() ? interruption_ : context->CheckProgress(ProgressMonitor::Phase::kWaiting);
    if (!reason.ok()) status = reason;
  }
  has_had_io_error_ |= !status.ok();
  is_read_only_transaction_ &= !IsAutocommit();
  UpdateReader();
  account_scope_.reset();
  statement_error_ = {};
  return status;
}

void SqlSession::FailStatement(const Status& reason) {
  if (statement_error_.ok()) statement_error_ = reason;
  connection_->FailTransaction(reason);
  InstallCommitHook();  // The VFS does not see a commit of temporary tables.
}

void SqlSession::InstallCommitHook() {
  const auto refuse_commit = [](void* self) {
    SqlSession& session = *static_cast<SqlSession*>(self);
    // The progress handler counts instructions, and so misses the time inside one function.
    if (session.running_statement_ != nullptr) {
      session.CheckProgress(ProgressMonitor::Phase::kEndingWrite);
    }
    return session.statement_error_.ok() ? 0 : 1;
  };
  sqlite3_commit_hook(handle_, refuse_commit, this);
}

bool SqlSession::HasStatementFailed() {
  if (statement_error_.ok()) statement_error_ = connection_->GetTransactionError();
  return !statement_error_.ok();
}

void SqlSession::FinishStatement(const StatementCall& call, bool was_autocommit,
                                 StatementResult& result) {
  last_foreign_keys_setting_ = GetForeignKeySetting();
  const bool has_failed = HasStatementFailed();
  statement_error_ = {};
  connection_->ClearEndedTransactionError();
  if (account_scope_->HoldsReserve() && !IsInterrupted()) interruption_ = account_.GetLastError();
  if (has_failed && result.error) {
    statement_cache_.InvalidateStatements();
    if (!IsAutocommit() && !IsInterrupted()) interruption_ = RunInternalSql("ROLLBACK");
    statement_error_ = {};
    is_read_only_transaction_ &= !IsAutocommit();
  }
  // The error of a module's nested statement rolls the transaction back while the module runs.
  if ((has_failed || (result.error && has_had_io_error_)) && CheckNotAbandoned(handle_).ok() &&
      sqlite3_txn_state(handle_, nullptr) != SQLITE_TXN_WRITE && HasModuleStatement(handle_)) {
    has_invalid_virtual_tables_ = true;
    statement_cache_.InvalidateStatements();
  }
  if (!result.error) return;
  has_undetected_rollback_ |= !call.client_detects_rollback && !result.ends_transaction &&
                              !was_autocommit && IsAutocommit();
  if (std::string& message = result.error->message; message.size() > kMaxErrorMessageBytes) {
    message = message.substr(0, kMaxErrorMessageBytes) + "...";
  }
}

void SqlSession::UpdateReader() {
  // A writer reads the newest version.
  const int state = sqlite3_txn_state(handle_, "main");
  const auto& request_version = vfs_session_->GetRequestVersion();
  const DatabaseVersion* version = state == SQLITE_TXN_READ ? &vfs_session_->GetVersion() : nullptr;
  if (state == SQLITE_TXN_NONE && request_version) version = &*request_version;
  if (reader_snapshots_ == nullptr || version == nullptr || !version->snapshot) {
    reader_.reset();
  } else if (!reader_ || reader_->GetSnapshot() != version->snapshot) {
    reader_.emplace(*reader_snapshots_, version->snapshot);
  }
}

void SqlSession::CheckProgress(ProgressMonitor::Phase phase) {
  if (IsInterrupted() || context_ == nullptr) return;
  interruption_ = context_->CheckProgress(phase);
  if (IsInterrupted()) FailStatement(interruption_);
}

bool SqlSession::HandleProgress() {
  // SQLite also calls the handler after a statement has committed, and would report it as failed.
  const bool has_halted = running_statement_ != nullptr && !sqlite3_stmt_busy(running_statement_);
  if (context_ == nullptr || has_halted) return false;
  if (row_counter_) row_counter_->CollectSteps();
  CheckProgress(has_stepped_ ? ProgressMonitor::Phase::kStepping
                             : ProgressMonitor::Phase::kWaiting);
  if (running_statement_ != nullptr && !IsInterrupted() &&
      engine_.GetRuntime().GetTime() - request_start_time_ > kMinReaderDuration) {
    UpdateReader();
    if (IsReaderExpired()) {
      interruption_ = {StatusCode::kOverloaded,
                       "the old versions that the database's readers use exceed the node's memory "
                       "for them; repeat the transaction"};
      FailStatement(interruption_);
    }
  }
  return !interruption_.ok();
}

Status SqlSession::RunInternalSql(const char* sql) {
  const int result_code = sqlite3_exec(handle_, sql, nullptr, nullptr, nullptr);
  return result_code == SQLITE_OK ? Status() : MakeSqliteError(result_code).ToStatus();
}

ApiError SqlSession::MakeSqliteError(int result_code) {
  const int primary_code = result_code & 0xff;
  const std::string_view code_name = GetSqliteCodeName(primary_code);
  const Status vfs_error = connection_->TakeVfsError();
  std::string denial_reason = sandbox_.TakeDenialReason();
  if (primary_code == SQLITE_IOERR || primary_code == SQLITE_FULL) {
    has_had_io_error_ = true;
    statement_cache_.InvalidateStatements();
  }
  // HandleProgress records why a statement was stopped. Any other abandonment also ends the stream.
  if (Status status = CheckNotAbandoned(handle_);
      !status.ok() && !HandleProgress() && !IsInterrupted()) {
    interruption_ = primary_code == SQLITE_NOMEM ? account_.GetLastError() : std::move(status);
  }
  // The outcome of a commit takes precedence over everything that happened after it.
  if (vfs_error.code() == StatusCode::kCommitUnknown) return ToApiError(vfs_error);
  if (IsInterrupted()) return ToApiError(interruption_);
  if (HasStatementFailed()) return ToStatementError(statement_error_);
  if (primary_code == SQLITE_NOMEM) return ToApiError(account_.GetLastError());
  if (!vfs_error.ok()) return ToStatementError(vfs_error);
  if (primary_code == SQLITE_BUSY) {
    return ToStatementError({StatusCode::kBusy, sqlite3_errmsg(handle_)});
  }
  if (!denial_reason.empty()) return {"SQLITE_AUTH", std::move(denial_reason)};
  return {code_name, DescribeSqliteError(handle_)};
}

std::optional<ApiError> SqlSession::PrepareFirst(std::string_view& sql,
                                                 PreparedStatement& prepared) {
  if (HandleProgress()) return ToApiError(interruption_);
  was_last_statement_begin_ = false;  // A pragma takes effect when it is prepared.
  if (has_invalid_virtual_tables_) {
    if (const int code = sandbox_.ResetSchemas(); code != SQLITE_OK) return MakeSqliteError(code);
    has_invalid_virtual_tables_ = false;
  }
  if (const int code = connection_->RefreshSchema(); code != SQLITE_OK) {
    return MakeSqliteError(code);
  }
  const char* const text_start = sql.data();
  sandbox_.TakeActions();
  PrepareResult result = PrepareFirstStatement(handle_, sql);
  prepared.actions = sandbox_.TakeActions();
  // The end of a transaction resets this pragma, but expires no statement that was compiled under
  // it. Such a statement has no statement journal, and so keeps its rows after a violation.
  may_have_deferred_keys_ |= prepared.actions.defers_foreign_keys;
  // SQLite expires statements only if the pragma also runs.
  if (prepared.actions.changes_setting || prepared.actions.defers_foreign_keys) {
    statement_cache_.InvalidateStatements();
  }
  if (result.result_code != SQLITE_OK) {
    ApiError error = MakeSqliteError(result.result_code);
    error.message += FindLibsqlSyntaxHint(sql, error.message);
    return error;
  }
  prepared.handle = std::move(result.statement);
  prepared.row_count_plan = MakeRowCountPlan(prepared.handle.get(), prepared.actions);
  const std::string_view text(text_start, sql.data());
  prepared.begins_read_only_transaction =
      prepared.actions.begins_transaction && HasReadOnlyToken(handle_, text);
  const SqlToken keyword = TokenizeFirstStatement(text).ReadToken();
  prepared.is_dml = !sqlite3_stmt_readonly(prepared.handle.get()) &&
                    keyword.MatchesAny({"INSERT", "REPLACE", "UPDATE", "DELETE", "WITH"});
  // Many pragmas take effect while they are prepared, and the actions of DDL depend on the schema.
  prepared.is_cacheable =
      !result.is_rewritten && !(prepared.is_dml && may_have_deferred_keys_) &&
      (prepared.is_dml || keyword.MatchesAny({"SELECT", "VALUES", "WITH", "BEGIN", "COMMIT", "END",
                                              "ROLLBACK", "SAVEPOINT", "RELEASE"}));
  if (const std::string reply_sql = MakePragmaReplySql(
          prepared.handle.get(), text, kJournalModes[sandbox_.GetJournalModeIndex()].name);
      !reply_sql.empty()) {
    std::string_view remaining_sql = reply_sql;
    result = PrepareFirstStatement(handle_, remaining_sql);
    if (result.result_code != SQLITE_OK) return MakeSqliteError(result.result_code);
    prepared.handle = std::move(result.statement);
  }
  if (HasStatementFailed()) return MakeSqliteError(SQLITE_ERROR);
  return std::nullopt;
}

std::optional<ApiError> SqlSession::PrepareSingle(size_t statement_index,
                                                  PreparedStatement& prepared) {
  std::string_view sql = request_->statements[statement_index].sql;
  if (auto error = PrepareFirst(sql, prepared)) return error;
  if (!prepared.handle) return ApiError{"SQL_NO_STATEMENT", "the SQL text holds no statement"};
  if (HasStatement(sql)) {
    return ApiError{"SQL_MANY_STATEMENTS", "the SQL text holds more than one statement"};
  }
  return std::nullopt;
}

void SqlSession::ValidateStatementCache() {
  const auto& version = vfs_session_->GetRequestVersion();
  if (version) statement_cache_.SelectVersion(*version);
}

StatementResult SqlSession::Execute(const StatementCall& call, StatementSummary& summary) {
  const bool was_autocommit = IsAutocommit();
  StatementResult result = ExecuteSingle(call, summary);
  FinishStatement(call, was_autocommit, result);
  foreign_keys_.EndScript();
  return result;
}

StatementResult SqlSession::ExecuteSingle(const StatementCall& call, StatementSummary& summary) {
  const BoundStatement& source = request_->statements[call.index];
  ValidateStatementCache();
  PreparedStatement* const cached = statement_cache_.FindStatement(source.sql);
  const bool is_cached = cached != nullptr;
  PreparedStatement uncached;
  if (!is_cached) {
    SelectStatement(call, /*is_write=*/false);
    // SQLite applies PRAGMA foreign_keys when it prepares it.
    const ForeignKeySetting setting = foreign_keys_.GetStreamSetting();
    if (auto error = PrepareSingle(call.index, uncached)) {
      if (IsAutocommit()) foreign_keys_.SetStreamSetting(handle_, setting);
      return {std::move(error)};
    }
  } else if (HandleProgress()) {
    return {ToApiError(interruption_)};
  }
  PreparedStatement& prepared = is_cached ? *cached : uncached;

  const Status bound = BindArguments(prepared.handle.get(), source);
  std::string_view remaining_sql;
  StatementResult result = bound.ok() ? RunStatement(call, prepared, &summary, remaining_sql)
                                      : StatementResult{ApiError{"ARGS_INVALID", bound.message()}};
  if (bound.code() == StatusCode::kLimitExceeded) {
    result.error = ToApiError(HandleProgress() ? interruption_ : bound);
  }
  sqlite3_clear_bindings(prepared.handle.get());
  if (prepared.columns_json.size() >
      kMaxCachedColumnBytes * (sqlite3_column_count(prepared.handle.get()) + 1)) {
    std::string().swap(prepared.columns_json);
    prepared.columns_prepare_count = -1;
  }
  if (!is_cached) statement_cache_.AddStatement(source.sql, std::move(uncached));
  return result;
}

std::optional<StatementResult> SqlSession::ExecuteNext(const StatementCall& call,
                                                       std::string_view& sql) {
  SelectStatement(call, /*is_write=*/false);
  // A remainder without a statement must not report an interruption that followed the last commit.
  while (TokenizeFirstStatement(sql).PeekToken()) {
    PreparedStatement prepared;
    const bool was_autocommit = IsAutocommit();
    StatementResult result{PrepareFirst(sql, prepared)};
    if (!result.error && !prepared.handle) continue;
    if (!result.error) result = RunStatement(call, prepared, nullptr, sql);
    FinishStatement(call, was_autocommit, result);
    if (result.error || !HasStatement(sql)) foreign_keys_.EndScript();
    return result;
  }
  return std::nullopt;
}

void SqlSession::AbortTransaction(const StatementCall& call) {
  std::string_view sql = "ROLLBACK";
  const std::optional<StatementResult> result = ExecuteNext(call, sql);
  if (result && result->error && !IsInterrupted()) interruption_ = result->error->ToStatus();
  has_undetected_rollback_ = true;
}

std::optional<ApiError> SqlSession::Describe(size_t statement_index, std::string& description_json,
                                             const SizeReserver& reserve_bytes) {
  const StatementCall call{.index = statement_index};
  SelectStatement(call, /*is_write=*/false);
  const bool was_autocommit = IsAutocommit();
  // A rollback would undo the changes of temporary tables.
  const bool can_restart_transaction = !was_autocommit && !transaction_start_sql_.empty() &&
                                       !HasSnapshot() &&
                                       sqlite3_txn_state(handle_, nullptr) != SQLITE_TXN_WRITE;
  const bool had_deferred_keys = may_have_deferred_keys_;
  sandbox_.SetIgnoresSettings(true);
  StatementResult result{DescribeStatement(statement_index, description_json, reserve_bytes)};
  sandbox_.SetIgnoresSettings(false);
  // An ignored pragma defers no keys, and leaves this connection reusable by another stream.
  may_have_deferred_keys_ = had_deferred_keys;
  // A virtual table reads when it connects. Whether it has connected before depends on the pooled
  // connection, so that snapshot must not become the stream's.
  if (can_restart_transaction && !IsAutocommit() && HasSnapshot() && !IsInterrupted() &&
      !HasStatementFailed()) {
    if (Status status = RestartTransaction(); !status.ok()) interruption_ = std::move(status);
    if (IsInterrupted()) result.error = ToApiError(interruption_);
  }
  FinishStatement(call, was_autocommit, result);
  return std::move(result.error);
}

std::optional<ApiError> SqlSession::RunInternalTask(const std::function<Status(sqlite3*)>& task) {
  const bool was_autocommit = IsAutocommit();
  const Status status = task(handle_);
  StatementResult result;
  if (status.code() == StatusCode::kIoError || HasStatementFailed()) {
    result.error = MakeSqliteError(sqlite3_errcode(handle_));
  } else if (!status.ok()) {
    result.error = ToApiError(status);
  }
  FinishStatement({}, was_autocommit, result);
  return std::move(result.error);
}

Status SqlSession::ResetSchemas() {
  statement_cache_.InvalidateStatements();
  if (sandbox_.ResetSchemas() == SQLITE_OK) return {};
  return {StatusCode::kIoError, sqlite3_errmsg(handle_)};
}

ManifestPointer SqlSession::GetLatestManifest() const {
  return static_cast<DatabaseHandle&>(connection_->GetDatabase())
      .GetReader()
      .GetTracker()
      .GetLatest();
}

Status SqlSession::RestartTransaction() {
  // A rollback resets this pragma.
  bool defers_foreign_keys = false;
  if (may_have_deferred_keys_) {
    std::string_view sql = "PRAGMA defer_foreign_keys";
    const StatementHandle pragma = PrepareFirstStatement(handle_, sql).statement;
    if (!pragma || sqlite3_step(pragma.get()) != SQLITE_ROW) {
      return MakeSqliteError(sqlite3_errcode(handle_)).ToStatus();
    }
    defers_foreign_keys = sqlite3_column_int(pragma.get(), 0) != 0;
  }
  const std::string sql = "ROLLBACK;" + transaction_start_sql_ +
                          (defers_foreign_keys ? "PRAGMA defer_foreign_keys = ON" : "");
  return RunInternalSql(sql.c_str());
}

void SqlSession::UpdateTransactionStartSql(std::string_view sql, bool was_autocommit,
                                           bool has_succeeded) {
  const bool is_complete = was_autocommit || !transaction_start_sql_.empty();
  // After a failed allocation, the member must not omit a statement.
  std::string start_sql = std::exchange(transaction_start_sql_, {});
  if (!is_complete || IsAutocommit() || HasSnapshot()) return;
  if (was_autocommit) start_sql.clear();
  const auto [text, kind] = ConsumeStatement(sql);
  if (has_succeeded && (kind == StatementKind::kBegin || kind == StatementKind::kSavepoint)) {
    if (start_sql.size() + text.size() >= kMaxTransactionStartBytes) return;
    start_sql.append(text).append(";");
  }
  transaction_start_sql_ = std::move(start_sql);
}

std::optional<ApiError> SqlSession::DescribeStatement(size_t statement_index,
                                                      std::string& description_json,
                                                      const SizeReserver& reserve_bytes) {
  PreparedStatement prepared;
  if (auto error = PrepareSingle(statement_index, prepared)) return error;
  if (prepared.actions.changes_setting) {
    prepared.handle = PrepareOnNewConnection(request_->statements[statement_index].sql);
    if (!prepared.handle && !HasStatementFailed())
      return ApiError{"SQLITE_ERROR", "the pragma has an invalid argument"};
  }
  const Status described =
      prepared.handle ? AppendDescription(description_json, prepared.handle.get(), reserve_bytes)
                      : Status();
  if (HasStatementFailed()) return MakeSqliteError(SQLITE_ERROR);
  if (described.ok()) return std::nullopt;
  return ToApiError(HandleProgress() ? interruption_ : described);
}

std::optional<ApiError> SqlSession::CheckWriteIsAllowed() const {
  if (is_read_only_transaction_) {
    return ApiError{"SQLITE_READONLY", "attempt to write in a READONLY transaction"};
  }
  if (!context_->permissions.allows_writes) {
    return ApiError{"SQLITE_READONLY", GetVersionSelector().empty()
                                           ? "attempt to write with a read-only token"
                                           : "attempt to write a past version"};
  }
  if (!context_->GetFailure().ok()) return ToStatementError(context_->GetWriteRefusal());
  if (has_undetected_rollback_) return MakeClosedTransactionError();
  return std::nullopt;
}

StatementResult SqlSession::PreserveMigrationIds(sqlite3_stmt* statement) {
  const ChangeCounts counts = GetChangeCounts(handle_);
  // That commit is harmless to repeat, so it does not count as one of the request.
  const WriterContext writer = std::exchange(vfs_session_->GetWriterContext(), {});
  const int result_code = ProtectMigrationIds(statement);
  vfs_session_->GetWriterContext() = writer;
  SetChangeCounts(handle_, counts);
  const bool is_unknown = connection_->TakeCommitOutcome() == CommitOutcome::kUnknown;
  if (result_code == SQLITE_OK) return {};
  return {MakeSqliteError(result_code),
          is_unknown ? CommitOutcome::kUnknown : CommitOutcome::kNotSaved};
}

// Also called before a statement is prepared: a virtual table reads the database when it connects,
// which starts a deferred transaction.
void SqlSession::SelectStatement(const StatementCall& call, bool is_write) {
  sandbox_.SetHasSqlLimits(GetSqlLimits() != nullptr);
  connection_->SetCurrentStatement(
      call.index, is_write || (call.precedes_write && !IsAutocommit() && !CheckWriteIsAllowed()));
}

StatementResult SqlSession::RunStatement(const StatementCall& call, PreparedStatement& prepared,
                                         StatementSummary* summary,
                                         std::string_view& remaining_sql) {
  if (call.record_prepared_sql) call.record_prepared_sql(remaining_sql);
  sqlite3_stmt* const statement = prepared.handle.get();
  const bool is_explain = sqlite3_stmt_isexplain(statement) != 0;
  const bool is_write = !sqlite3_stmt_readonly(statement) && !is_explain &&
                        (prepared.is_dml || !IsReadOnlyPragma(sqlite3_sql(statement)));
  // Whether the client considers its transaction ended, whatever the result.
  const bool ends_transaction =
      prepared.actions.ends_transaction && !is_explain &&
      (call.client_detects_commit_rollback ||
       TokenizeFirstStatement(sqlite3_sql(statement)).ReadToken().Matches("ROLLBACK"));
  if (ends_transaction || (prepared.actions.begins_transaction && !is_explain)) {
    has_undetected_rollback_ = false;
  }
  // SAVEPOINT would begin a new transaction, and the client's COMMIT would then succeed.
  if (has_undetected_rollback_ && prepared.actions.begins_savepoint && !is_explain) {
    return {MakeClosedTransactionError()};
  }
  if (call.may_have_lost_counters && !has_own_counters_ && ReadsEarlierCounters(prepared)) {
    return {MakeLostCountersError()};
  }
  has_own_counters_ |= prepared.is_dml;
  if (is_write) {
    if (auto refusal = CheckWriteIsAllowed()) return {std::move(refusal)};
    if (GetSqlLimits() != nullptr && !prepared.is_dml && !prepared.actions.begins_transaction &&
        !call.is_exempt_from_sql_limits) {
      return {ApiError{"SQLITE_AUTH",
                       "the token allows no other writes than INSERT, UPDATE and DELETE"}};
    }
  }
  // This precedes the step, since a saved commit cannot be refused.
  if (summary != nullptr) {
    if (const Status status = UpdateColumns(prepared, call.reserve_bytes); !status.ok()) {
      return {ToApiError(status)};
    }
  }
  SelectStatement(call, is_write);
  connection_->SetReadOnly(is_read_only_transaction_);
  if (is_write) {
    const auto& version = vfs_session_->GetRequestVersion();
    has_written_empty_database_ |=
        version ? !version->snapshot || version->snapshot->GetPageCount() == 0
                : vfs_session_->GetFileSize() == 0;
    if (const Status status = CheckVirtualTableRename(statement, prepared.actions); !status.ok()) {
      return {status.code() == StatusCode::kIoError ? MakeSqliteError(sqlite3_errcode(handle_))
                                                    : ApiError{"SQLITE_ERROR", status.message()}};
    }
    if (StatementResult result = PreserveMigrationIds(statement); result.error) return result;
  }

  if (prepared.actions.checks_integrity && !is_explain) {
    const int result_code = DiscardFts5Structures(handle_);
    if (result_code != SQLITE_OK) return {MakeSqliteError(result_code)};
  }
  connection_->SetDefersNextCommit(call.defers_commit);
  const uint32_t earlier_step_count = sqlite3_stmt_status(statement, SQLITE_STMTSTATUS_VM_STEP, 0);
  const bool was_autocommit = IsAutocommit();
  StatementResult result = StepWithForeignKeyPolicy(call, prepared, remaining_sql);
  connection_->SetDefersNextCommit(false);
  has_uncommitted_ddl_ |= is_write && !prepared.is_dml && !prepared.is_cacheable;
  // The schema changes again if a ROLLBACK or an error undoes the DDL.
  if (has_uncommitted_ddl_ && (result.error || !prepared.is_dml)) {
    statement_cache_.InvalidateStatements();
  }
  has_uncommitted_ddl_ &= !IsAutocommit();
  result.ends_transaction = ends_transaction;
  if (is_write && !prepared.is_dml && prepared.actions.changes_schema &&
      (!result.error || result.commit == CommitOutcome::kUnknown)) {
    result.schema_change_sql = sqlite3_sql(statement);
  }
  is_read_only_transaction_ |=
      prepared.begins_read_only_transaction && !result.error && !is_explain;
  is_read_only_transaction_ &= !IsAutocommit();
  was_last_statement_begin_ = prepared.actions.begins_transaction && !result.error && !is_explain;
  UpdateTransactionStartSql(sqlite3_sql(statement), was_autocommit, !result.error);
  if (result.error || summary == nullptr) return result;

  // The step can have recompiled the statement. A write can no longer be refused for its columns.
  const Status encoded = UpdateColumns(prepared, is_write ? SizeReserver() : call.reserve_bytes);
  if (!encoded.ok()) result.error = ToApiError(encoded);
  if (HasStatementFailed()) {
    prepared.columns_prepare_count = -1;
    if (result.commit == CommitOutcome::kNotSaved) result.error = MakeSqliteError(SQLITE_ERROR);
  }
  summary->columns_json = prepared.columns_json;
  summary->step_count =
      sqlite3_stmt_status(statement, SQLITE_STMTSTATUS_VM_STEP, 0) - earlier_step_count;
  if (is_write) summary->last_insert_rowid = sqlite3_last_insert_rowid(handle_);
  if (prepared.is_dml) summary->affected_row_count = sqlite3_changes64(handle_);
  return result;
}

Status SqlSession::UpdateColumns(PreparedStatement& prepared, const SizeReserver& reserve_bytes) {
  const int prepare_count =
      sqlite3_stmt_status(prepared.handle.get(), SQLITE_STMTSTATUS_REPREPARE, 0);
  if (prepared.columns_prepare_count == prepare_count) return {};
  std::string columns_json;
  RETURN_IF_ERROR(AppendColumns(columns_json, prepared.handle.get(), reserve_bytes));
  prepared.columns_json = std::move(columns_json);
  prepared.columns_prepare_count = prepare_count;
  return {};
}

std::optional<ApiError> SqlSession::CheckTableLimits(PreparedStatement& prepared) {
  if (GetSqlLimits() == nullptr) return std::nullopt;
  sqlite3_stmt* const statement = prepared.handle.get();
  Status status = table_checker_.CheckStatement(statement, *GetSqlLimits(), prepared.tables);
  if (status.ok() && prepared.is_dml && !IsAutocommit() &&
      foreign_keys_.ChecksUnenforcedChanges()) {
    status = table_checker_.CheckRelatedTables(statement, *GetSqlLimits(), prepared.tables);
  }
  if (status.ok()) return std::nullopt;
  ApiError error = status.code() == StatusCode::kIoError || HasStatementFailed()
                       ? MakeSqliteError(sqlite3_errcode(handle_))
                       : ApiError{"SQLITE_AUTH", status.message()};
  table_checker_.ReleaseVersion();
  return error;
}

StatementResult SqlSession::StepWithForeignKeyPolicy(const StatementCall& call,
                                                     PreparedStatement& prepared,
                                                     std::string_view& remaining_sql) {
  StatementResult result;
  const size_t remaining_size = remaining_sql.size();
  TrackedRequest* const tracked = request_->writer.request;
  const size_t next_number = tracked ? tracked->position.statement_count + 1 : 0;
  const StatementCallbacks callbacks{
      [&](sqlite3_stmt* statement) {
        if (tracked && remaining_sql.size() != remaining_size) {
          tracked->position.statement_count = next_number;
        }
        // After an error, this is the COMMIT of the changes that OR FAIL or RAISE(FAIL) keeps.
        std::optional<ApiError> constraint_error = std::move(result.error);
        // Another check before the policy's own COMMIT could reset sqlite3_changes.
        const bool needs_check = statement == prepared.handle.get() || IsAutocommit();
        result = {needs_check ? CheckTableLimits(prepared) : std::nullopt};
        if (!result.error) result = StepToEnd(statement, prepared.row_count_plan, call.consume_row);
        if (!result.error) result.error = std::move(constraint_error);
        return !result.error;
      },
      [&] { result.error = MakeSqliteError(sqlite3_errcode(handle_)); },
      [&](std::string message) {
        result.error = ApiError{"SQLITE_CONSTRAINT", std::move(message)};
      },
      [&] { return result.constraint_code; }};
  InstallCommitHook();  // ForeignKeyPolicy can have removed it.
  foreign_keys_.SetRefusesNewOrphans(GetSqlLimits() != nullptr);
  foreign_keys_.RunStatement(prepared.handle.get(), prepared.actions, remaining_sql, callbacks);
  result.includes_next_statement = remaining_sql.size() != remaining_size;
  return result;
}

StatementResult SqlSession::StepToEnd(sqlite3_stmt* statement, const RowCountPlan& row_count_plan,
                                      const RowConsumer& consume_row) {
  sandbox_.LimitCacheSizes(handle_, account_.GetLimitBytes() / kMaxCacheSizeDivisor);
  if (HasStatementFailed()) {
    table_checker_.ReleaseVersion();
    return {MakeSqliteError(SQLITE_ERROR)};
  }
  // An earlier error that SQLite ignored must not become the cause of this statement's error.
  std::ignore = connection_->TakeVfsError();
  std::ignore = sandbox_.TakeDenialReason();
  const bool was_in_write_transaction = IsInWriteTransaction();
  sandbox_.SetStepping(true);
  running_statement_ = statement;
  RowCounter& row_counter = row_counter_.emplace(statement, row_count_plan);
  has_stepped_ = true;
  std::optional<ConstraintObserver> constraint_observer;
  if (TrackedRequest* const tracked = request_->writer.request) {
    constraint_observer.emplace(statement, tracked->position.error_count);
  }
  Status consumed;
  int result = SQLITE_OK;
  while (consumed.ok() && (result = sqlite3_step(statement)) == SQLITE_ROW) {
    row_counter.RecordReturnedRow();
    if (consume_row && !HasStatementFailed()) {
      consumed = CatchExceptions([&] { return consume_row(statement); });
    }
    if (!statement_error_.ok()) consumed = statement_error_;
  }
  // A later request can commit this statement's changes.
  if (result == SQLITE_DONE && IsInWriteTransaction() && !sqlite3_stmt_readonly(statement)) {
    CheckProgress(ProgressMonitor::Phase::kEndingWrite);
  }
  std::optional<ApiError> error;
  int constraint_code = SQLITE_OK;
  if (!consumed.ok()) {
    error = HasStatementFailed() ? MakeSqliteError(SQLITE_ERROR) : ToApiError(consumed);
    // A reset alone would commit the changes of a statement with RETURNING.
    if (!sqlite3_stmt_readonly(statement)) {
      sqlite3_interrupt(handle_);
      sqlite3_step(statement);
    }
  } else if (result != SQLITE_DONE || HasStatementFailed()) {
    const int extended_code = sqlite3_extended_errcode(handle_);
    error = MakeSqliteError(result);
    if (error->code == "SQLITE_CONSTRAINT") constraint_code = extended_code;
  }
  sqlite3_reset(statement);
  table_checker_.ReleaseVersion();
  row_counts_ += row_counter.FinishCounts(/*keeps_changes=*/!error);
  row_counter_.reset();
  running_statement_ = nullptr;
  sandbox_.SetStepping(false);
  if (error) CompleteRollback(was_in_write_transaction);

  const CommitOutcome commit = connection_->TakeCommitOutcome();
  // A query continues after the commit of a function, such as optimize() of FTS4.
  const bool is_query = sqlite3_stmt_readonly(statement) && sqlite3_column_count(statement) != 0;
  // OR FAIL and RAISE(FAIL) report a constraint error and keep earlier changes by definition.
  if (commit == CommitOutcome::kSaved && !is_query && consumed.ok() &&
      (result & 0xff) != SQLITE_CONSTRAINT) {
    error.reset();
  }
  if (commit == CommitOutcome::kUnknown &&
      (!error || error->status_code != StatusCode::kCommitUnknown)) {
    error = ToApiError({StatusCode::kCommitUnknown, "the commit may or may not be saved"});
  }
  return {.error = std::move(error), .commit = commit, .constraint_code = constraint_code};
}

// SQLite leaves two rollbacks incomplete. If an R-tree had a blob open, the read transaction stays
// open in autocommit mode. If the commit of a RELEASE failed, autocommit mode stays off.
void SqlSession::CompleteRollback(bool was_in_write_transaction) {
  const bool is_incomplete = IsAutocommit() ? sqlite3_txn_state(handle_, nullptr) != SQLITE_TXN_NONE
                                            : was_in_write_transaction && !IsInWriteTransaction();
  if (!is_incomplete || IsInterrupted()) return;
  interruption_ = RunInternalSql(IsAutocommit() ? "BEGIN; ROLLBACK" : "ROLLBACK");
}

bool SqlSession::HasEmptyTransaction() const {
  return was_last_statement_begin_ && !IsAutocommit() && !is_read_only_transaction_ &&
         sqlite3_txn_state(handle_, nullptr) == SQLITE_TXN_NONE;
}

ForeignKeySetting SqlSession::GetForeignKeySetting() const {
  return CheckNotAbandoned(handle_).ok() ? foreign_keys_.GetBatonSetting()
                                         : last_foreign_keys_setting_;
}

PortableStreamState SqlSession::GetPortableState() const {
  return {GetChangeCounts(handle_), GetForeignKeySetting(), HasEmptyTransaction(),
          sandbox_.GetJournalModeIndex()};
}

Status SqlSession::SetPortableState(const PortableStreamState& state) {
  SetChangeCounts(handle_, state.counts);
  has_own_counters_ = state.counts.total_change_count != 0;
  foreign_keys_.SetStreamSetting(handle_, state.foreign_keys_setting);
  last_foreign_keys_setting_ = state.foreign_keys_setting;
  sandbox_.SetJournalModeIndex(state.journal_mode_index);
  was_last_statement_begin_ = state.has_empty_transaction;
  transaction_start_sql_ = state.has_empty_transaction ? "BEGIN;" : "";
  if (!state.has_empty_transaction) return {};
  const ScopedSqliteAccount account_scope(account_);
  return RunInternalSql("BEGIN");
}

bool SqlSession::ResetForNextStream() {
  if (!CheckNotAbandoned(handle_).ok()) return false;
  if (IsInterrupted() || has_had_io_error_ || has_written_empty_database_ || !IsStreamPortable())
    return false;
  if (sandbox_.MayHaveChangedFts5Config()) return false;
  // Once SQLite has opened the temporary database, PRAGMA database_list shows it.
  if (sqlite3_db_readonly(handle_, "temp") != -1) return false;
  const ScopedSqliteAccount account_scope(account_);
  if (!IsAutocommit() && !RunInternalSql("ROLLBACK").ok()) return false;
  if (sqlite3_txn_state(handle_, nullptr) != SQLITE_TXN_NONE) return false;
  reader_.reset();
  return true;
}

void SqlSession::ReleasePages() {
  const ScopedSqliteAccount account_scope(account_);
  sqlite3_db_release_memory(handle_);
}

}  // namespace coldpage
