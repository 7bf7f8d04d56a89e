#include "server/sql_session.h"

#include <algorithm>

#include "server/statement_codec.h"
#include "sql/prepare.h"
#include "sqlite_guard/sqlite_guard.h"

namespace coldpage {
namespace {

constexpr size_t kMaxCachedStatementCount = 64;
constexpr size_t kMaxCachedSqlBytes = 16 * kKiB;
constexpr int kProgressInstructionCount = 500;

}  // namespace

SqlSession::SqlSession(Engine& engine, std::string database_name, const SessionOptions& options,
                       MemoryBudget& budget)
    : engine_(engine),
      database_name_(std::move(database_name)),
      connection_options_(options.connection),
      account_(budget, database_name_, options.max_memory_bytes) {}

Result<std::unique_ptr<SqlSession>> SqlSession::Open(Engine& engine,
                                                     const std::string& database_name,
                                                     const SessionOptions& options,
                                                     MemoryBudget& budget) {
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
      [](void* self) { return static_cast<SqlSession*>(self)->HandleProgress() ? 1 : 0; }, this);
  cached_statements_.clear();
  connection_ = std::move(connection);
  handle_ = handle;
  return {};
}

Status SqlSession::BeginRequest(const RequestOptions& options,
                                const ProgressCheck& check_progress) {
  account_scope_.emplace(account_);
  request_ = &options;
  has_stepped_ = false;
  check_progress_ = &check_progress;
  RETURN_IF_ERROR(connection_->BeginRequest(options));
  if (!connection_->IsDatabaseReplaced() || !IsAutocommit() || sandbox_.HasSessionState())
    return {};
  RETURN_IF_ERROR(OpenConnection());
  return connection_->BeginRequest(options);
}

Status SqlSession::EndRequest() {
  check_progress_ = nullptr;
  request_ = nullptr;
  Status status = connection_->EndRequest();
  is_read_only_transaction_ &= !IsAutocommit();
  account_scope_.reset();
  return status;
}

bool SqlSession::HandleProgress() {
  // SQLite also calls the handler after a statement has committed, and would report it as failed.
  const bool has_halted = running_statement_ != nullptr && !sqlite3_stmt_busy(running_statement_);
  if (check_progress_ == nullptr || has_halted) return false;
  if (interruption_.ok()) interruption_ = (*check_progress_)(has_stepped_);
  return !interruption_.ok();
}

ApiError SqlSession::MakeSqliteError(int result_code) {
  const int primary_code = result_code & 0xff;
  const std::string_view code_name = GetSqliteCodeName(primary_code);
  const Status vfs_error = connection_->TakeVfsError();
  // The progress check knows why a statement was stopped. Any other abandonment ends the stream
  // too.
  if (Status status = CheckNotAbandoned(handle_); !status.ok() && !HandleProgress()) {
    interruption_ = std::move(status);
  }
  // The outcome of a commit takes precedence over everything that happened after it.
  if (vfs_error.code() == StatusCode::kCommitUnknown) return ToApiError(vfs_error);
  if ((primary_code == SQLITE_INTERRUPT || primary_code == SQLITE_TOOBIG) && IsInterrupted()) {
    return ToApiError(interruption_);
  }
  if (primary_code == SQLITE_NOMEM) return ToApiError(account_.GetLastError());
  if (!vfs_error.ok()) {
    const bool is_lock_conflict =
        vfs_error.code() == StatusCode::kBusy || vfs_error.code() == StatusCode::kStaleSnapshot;
    return is_lock_conflict ? ApiError{"SQLITE_BUSY", vfs_error.message()} : ToApiError(vfs_error);
  }
  if (std::string reason = sandbox_.TakeDenialReason(); !reason.empty()) {
    return {"SQLITE_AUTH", std::move(reason)};
  }
  return {code_name, sqlite3_errmsg(handle_)};
}

std::optional<ApiError> SqlSession::PrepareFirst(std::string_view& sql,
                                                 PreparedStatement& prepared) {
  if (HandleProgress()) return ToApiError(interruption_);
  const std::string_view original_sql = sql;
  PrepareResult result = PrepareFirstStatement(handle_, sql);
  if (result.result_code != SQLITE_OK) return MakeSqliteError(result.result_code);
  prepared.handle = std::move(result.statement);
  prepared.kind = GetStatementKind(original_sql);
  // Many pragmas take effect while they are prepared.
  prepared.is_cacheable = prepared.kind != StatementKind::kPragma && !result.is_rewritten;
  return std::nullopt;
}

std::optional<ApiError> SqlSession::PrepareSingle(size_t statement_index,
                                                  PreparedStatement& prepared) {
  connection_->SetCurrentStatement(statement_index, false);
  std::string_view sql = request_->statements[statement_index].sql;
  if (auto error = PrepareFirst(sql, prepared)) return error;
  if (!prepared.handle) return ApiError{"SQL_NO_STATEMENT", "the SQL text holds no statement"};
  if (HasStatement(sql)) {
    return ApiError{"SQL_MANY_STATEMENTS", "the SQL text holds more than one statement"};
  }
  return std::nullopt;
}

void SqlSession::CacheStatement(const std::string& sql, PreparedStatement prepared) {
  if (!prepared.is_cacheable || sql.size() > kMaxCachedSqlBytes ||
      sqlite3_stmt_isexplain(prepared.handle.get()) != 0) {
    return;
  }
  if (cached_statements_.size() >= kMaxCachedStatementCount) {
    cached_statements_.erase(std::min_element(
        cached_statements_.begin(), cached_statements_.end(), [](const auto& a, const auto& b) {
          return a.second.last_use_number < b.second.last_use_number;
        }));
  }
  cached_statements_.emplace(sql, std::move(prepared));
}

std::optional<ApiError> SqlSession::Execute(const StatementCall& call, StatementSummary& summary) {
  const BoundStatement& source = request_->statements[call.index];
  const auto cached = cached_statements_.find(source.sql);
  const bool is_cached = cached != cached_statements_.end();
  PreparedStatement uncached;
  if (!is_cached) {
    if (auto error = PrepareSingle(call.index, uncached)) return error;
  } else if (HandleProgress()) {
    return ToApiError(interruption_);
  }
  PreparedStatement& prepared = is_cached ? cached->second : uncached;
  prepared.last_use_number = ++use_count_;

  const Status bound = BindArguments(prepared.handle.get(), source);
  std::optional<ApiError> error = bound.ok() ? RunStatement(call, prepared, &summary)
                                             : ApiError{"ARGS_INVALID", bound.message()};
  sqlite3_clear_bindings(prepared.handle.get());
  if (!is_cached) CacheStatement(source.sql, std::move(uncached));
  return error;
}

std::optional<ApiError> SqlSession::ExecuteSequence(const StatementCall& call) {
  std::string_view sql = request_->statements[call.index].sql;
  StatementCall current_call = call;
  while (!sql.empty()) {
    // The rest of the script is classified once for each transaction that it begins.
    const bool was_autocommit = IsAutocommit();
    connection_->SetCurrentStatement(call.index, false);
    PreparedStatement prepared;
    if (auto error = PrepareFirst(sql, prepared)) return error;
    if (!prepared.handle) continue;
    if (auto error = RunStatement(current_call, prepared, nullptr)) return error;
    if (was_autocommit && !IsAutocommit()) {
      const SqlAnalysis rest = AnalyzeSql(sql, /*stops_at_transaction_end=*/true);
      current_call.precedes_write =
          rest.writes_before_transaction_end || (!rest.ends_transaction && call.precedes_write);
    }
  }
  return std::nullopt;
}

std::optional<ApiError> SqlSession::Describe(size_t statement_index,
                                             std::string& description_json) {
  // Preparing alone does not notice that the connection's copy of the schema is outdated.
  connection_->SetCurrentStatement(statement_index, false);
  const int result =
      sqlite3_exec(handle_, "SELECT 1 FROM main.sqlite_schema LIMIT 0", nullptr, nullptr, nullptr);
  if (result != SQLITE_OK) return MakeSqliteError(result);
  PreparedStatement prepared;
  if (auto error = PrepareSingle(statement_index, prepared)) return error;
  AppendDescription(description_json, prepared.handle.get());
  return std::nullopt;
}

std::optional<ApiError> SqlSession::RunStatement(const StatementCall& call,
                                                 PreparedStatement& prepared,
                                                 StatementSummary* summary) {
  sqlite3_stmt* const statement = prepared.handle.get();
  const bool is_write = !sqlite3_stmt_readonly(statement) && !sqlite3_stmt_isexplain(statement);
  const bool allows_writes = request_->allows_writes && !is_read_only_transaction_;
  if (is_write && !allows_writes) {
    return ApiError{"SQLITE_READONLY", is_read_only_transaction_
                                           ? "attempt to write in a READONLY transaction"
                                           : "attempt to write with a read-only token"};
  }
  const bool will_write = is_write || (call.precedes_write && !IsAutocommit());
  connection_->SetCurrentStatement(call.index, will_write && allows_writes);
  connection_->SetReadOnly(is_read_only_transaction_);

  const int64_t earlier_change_count = sqlite3_total_changes64(handle_);
  sandbox_.SetVacuumRunning(prepared.kind == StatementKind::kVacuum);
  std::optional<ApiError> error = StepToEnd(statement, call.consume_row);
  sandbox_.SetVacuumRunning(false);
  is_read_only_transaction_ |= !error && prepared.kind == StatementKind::kBeginReadOnly;
  is_read_only_transaction_ &= !IsAutocommit();
  if (error || summary == nullptr) return error;

  const int prepare_count = sqlite3_stmt_status(statement, SQLITE_STMTSTATUS_REPREPARE, 0);
  if (std::exchange(prepared.columns_prepare_count, prepare_count) != prepare_count) {
    prepared.columns_json.clear();
    AppendColumns(prepared.columns_json, statement);
  }
  summary->columns_json = prepared.columns_json;
  if (is_write) summary->last_insert_rowid = sqlite3_last_insert_rowid(handle_);
  if (sqlite3_total_changes64(handle_) != earlier_change_count) {
    summary->affected_row_count = sqlite3_changes64(handle_);
  }
  return std::nullopt;
}

std::optional<ApiError> SqlSession::StepToEnd(sqlite3_stmt* statement,
                                              const RowConsumer& consume_row) {
  const uint64_t earlier_commit_count = GetSavedCommitCount();
  running_statement_ = statement;
  has_stepped_ = true;
  Status consumed;
  int result = SQLITE_OK;
  while (consumed.ok() && (result = sqlite3_step(statement)) == SQLITE_ROW) {
    if (consume_row) consumed = consume_row(statement);
  }
  std::optional<ApiError> error;
  if (!consumed.ok()) {
    error = ToApiError(consumed);
    // A reset alone would commit the changes of a statement with RETURNING.
    if (!sqlite3_stmt_readonly(statement)) {
      sqlite3_interrupt(handle_);
      sqlite3_step(statement);
    }
  } else if (result != SQLITE_DONE) {
    error = MakeSqliteError(result);
    // OR FAIL and RAISE(FAIL) report a constraint error and keep earlier changes by definition.
    const bool is_saved = GetSavedCommitCount() != earlier_commit_count;
    if (is_saved && (result & 0xff) != SQLITE_CONSTRAINT) error.reset();
  }
  sqlite3_reset(statement);
  running_statement_ = nullptr;
  return error;
}

bool SqlSession::ResetForNextStream() {
  if (IsInterrupted() || sandbox_.HasSessionState() || !IsAutocommit()) return false;
  if (!CheckNotAbandoned(handle_).ok()) return false;
  sandbox_.ResetCounters();
  if (account_.GetUsedBytes() <= MemoryAccount::kAllowanceBytes) return true;
  const ScopedSqliteAccount account_scope(account_);
  sqlite3_db_release_memory(handle_);
  return account_.GetUsedBytes() <= MemoryAccount::kAllowanceBytes;
}

}  // namespace coldpage
