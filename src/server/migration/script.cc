#include "server/migration/script.h"

#include "execution/foreign_key_policy.h"
#include "execution/virtual_table_rename.h"
#include "server/migration/script_validation.h"
#include "sql/analysis.h"
#include "sql/prepare.h"
#include "sqlite_compat/stored_columns.h"
#include "vfs/migration_log.h"

namespace coldpage {
namespace {

constexpr int kBusyTimeoutMilliseconds = 1000;

// `statement_sql` is the suffix of `sql` whose first statement failed. `error_offset` is relative
// to it, or -1.
Status AddLineNumber(const Status& error, std::string_view sql, std::string_view statement_sql,
                     int error_offset = -1) {
  if (sql.find_first_of("\r\n") > sql.find_last_not_of("\r\n")) return error;
  const ptrdiff_t offset = statement_sql.data() - sql.data() + error_offset;
  const std::string_view text = ConsumeStatement(statement_sql).text;
  const size_t line_number =
      GetLineNumber(sql, std::clamp(offset, text.begin() - sql.begin(), text.end() - sql.begin()));
  return error.AddContext(fmt::format("line {}", line_number));
}

// For the error of a running statement. RAISE, functions and virtual tables choose their own text.
bool CanErrorQuoteRow(sqlite3* handle) {
  switch (sqlite3_extended_errcode(handle)) {
    case SQLITE_CONSTRAINT_CHECK:
    case SQLITE_CONSTRAINT_FOREIGNKEY:
    case SQLITE_CONSTRAINT_NOTNULL:
    case SQLITE_CONSTRAINT_PRIMARYKEY:
    case SQLITE_CONSTRAINT_UNIQUE:
      return false;
    case SQLITE_ERROR:
      return !std::string_view(sqlite3_errmsg(handle)).starts_with("Cannot add a ");
    default:
      return true;
  }
}

// Runs a script. It replaces the connection's authorizer while it exists.
class ScriptRunner {
 public:
  ScriptRunner(Connection& connection, const ScriptOptions& options)
      : connection_(connection),
        handle_(connection.GetHandle()),
        options_(options),
        foreign_keys_(/*is_on_by_default=*/true, options.is_transaction_implicit) {
    sqlite3_set_authorizer(handle_, AuthorizeAction, this);
    foreign_keys_.SetStreamSetting(handle_, ForeignKeySetting::kDefault);
    if (options.disables_foreign_key_actions) foreign_keys_.DisableActions();
  }
  ScriptRunner(const ScriptRunner&) = delete;
  ScriptRunner& operator=(const ScriptRunner&) = delete;
  ~ScriptRunner() { sqlite3_set_authorizer(handle_, nullptr, nullptr); }

  Status RunSql(const std::string& sql, const RowVisitor& visit_row) {
    const StatementCallbacks callbacks = MakeCallbacks(visit_row);
    bool has_statement = false;
    bool is_in_write_transaction = false;
    for (std::string_view remaining_sql = sql; !remaining_sql.empty();) {
      const bool is_autocommit = sqlite3_get_autocommit(handle_) != 0;
      is_in_write_transaction &= !is_autocommit;
      // A transaction that reads first, as a virtual table does, could not wait for another writer.
      connection_.SetCurrentStatement(0, options_.takes_writer_lock || is_in_write_transaction);
      if (connection_.RefreshSchema() != SQLITE_OK) return GetConnectionError(connection_);
      actions_ = {};
      const std::string_view statement_sql = remaining_sql;
      const PrepareResult result = PrepareFirstStatement(handle_, remaining_sql);
      if (result.result_code != SQLITE_OK) {
        const Status error = GetConnectionError(connection_);
        return AddLineNumber({error.code(), error.message() + std::string(FindLibsqlSyntaxHint(
                                                                  statement_sql, error.message()))},
                             sql, statement_sql, sqlite3_error_offset(handle_));
      }
      if (!result.statement) continue;
      has_statement = true;
      Status status = RunStatement(result.statement.get(), remaining_sql, callbacks);
      if (status.ok() && options_.finish_statement) {
        status = options_.finish_statement(sql.size() - remaining_sql.size());
      }
      if (!status.ok()) return AddLineNumber(status, sql, statement_sql);
      if (is_autocommit && sqlite3_get_autocommit(handle_) == 0) {
        is_in_write_transaction = AnalyzeSql(remaining_sql, /*stops_at_transaction_end=*/true)
                                      .writes_before_transaction_end;
      }
    }
    if (options_.is_transaction_implicit && !foreign_keys_.CheckCommit(callbacks)) return error_;
    if (has_statement) return {};
    return {StatusCode::kInvalidArgument, "the SQL is empty or holds only comments"};
  }

 private:
  static int AuthorizeAction(void* self, int action, const char* first, const char* second,
                             const char* schema_name, const char* trigger_name) {
    ScriptRunner& runner = *static_cast<ScriptRunner*>(self);
    runner.actions_.RecordAction(action, first, second, trigger_name);
    if (Sandbox* const sandbox = runner.options_.sandbox) {
      return sandbox->Authorize(action, first, second, schema_name, trigger_name);
    }
    if (DiscardsDeferredViolations(runner.handle_, action, first, second)) return SQLITE_IGNORE;
    return SQLITE_OK;
  }

  void RecordRunError() {
    error_ = GetConnectionError(connection_);
    if (options_.omits_values_from_errors && error_.code() == StatusCode::kInvalidArgument &&
        CanErrorQuoteRow(handle_)) {
      error_ = {error_.code(),
                "the message can quote a row, and is not stored; run the command on this database "
                "to see it"};
    }
  }

  StatementCallbacks MakeCallbacks(const RowVisitor& visit_row) {
    const auto step_statement = [this, &visit_row](sqlite3_stmt* statement) {
      int result_code = SQLITE_OK;
      connection_.ClearEndedTransactionError();
      while ((result_code = sqlite3_step(statement)) == SQLITE_ROW &&
             connection_.GetTransactionError().ok()) {
        if (visit_row) visit_row(statement);
      }
      if (result_code != SQLITE_DONE || !connection_.GetTransactionError().ok()) {
        RecordRunError();
      }
      return error_.ok();
    };
    return {step_statement, [this] { RecordRunError(); },
            [this](std::string message) {
              error_ = {StatusCode::kInvalidArgument, std::move(message)};
            }};
  }

  Status RunStatement(sqlite3_stmt* statement, std::string_view& remaining_sql,
                      const StatementCallbacks& callbacks) {
    // Nested statements change `actions_`.
    const StatementActions actions = std::exchange(actions_, {});
    if (options_.is_transaction_implicit &&
        (actions.begins_transaction || actions.ends_transaction)) {
      return {StatusCode::kInvalidArgument,
              "the SQL runs as one transaction, and cannot have BEGIN or COMMIT"};
    }
    if (const Status status = CheckVirtualTableRename(statement, actions); !status.ok()) {
      return status.code() == StatusCode::kIoError ? GetConnectionError(connection_) : status;
    }
    if (ProtectMigrationIds(statement) != SQLITE_OK) return GetConnectionError(connection_);
    // The policy reads before DROP TABLE writes, and SQLite cannot retry a write after a read.
    if (actions.drops_table) connection_.SetCurrentStatement(0, /*takes_writer_lock=*/true);
    connection_.SetDefersNextCommit(options_.defers_commits);
    foreign_keys_.RunStatement(statement, actions, remaining_sql, callbacks);
    connection_.SetDefersNextCommit(false);
    return error_;
  }

  Connection& connection_;
  sqlite3* const handle_;
  const ScriptOptions& options_;
  ForeignKeyPolicy foreign_keys_;
  StatementActions actions_;
  Status error_;
};

}  // namespace

Status GetConnectionError(Connection& connection) {
  sqlite3* handle = connection.GetHandle();
  Status cause = connection.TakeVfsError();
  RETURN_IF_ERROR(connection.GetTransactionError());
  switch (sqlite3_errcode(handle) & 0xff) {
    case SQLITE_IOERR:
    case SQLITE_BUSY:
    case SQLITE_FULL:
    case SQLITE_CANTOPEN:
      return cause.ok() ? Status(StatusCode::kIoError, sqlite3_errmsg(handle)) : cause;
    case SQLITE_CORRUPT:
      return {StatusCode::kCorrupt, DescribeSqliteError(handle)};
    case SQLITE_TOOBIG:
      return {StatusCode::kLimitExceeded, sqlite3_errmsg(handle)};
    default:
      return {StatusCode::kInvalidArgument, sqlite3_errmsg(handle)};
  }
}

Status RunStatements(Connection& connection, std::string_view sql, const RowVisitor& visit_row,
                     const ScriptOptions& options) {
  if (sql.find('\0') != std::string_view::npos) {
    return {StatusCode::kInvalidArgument, "the SQL has a NUL character; it must be UTF-8 text"};
  }
  return ScriptRunner(connection, options).RunSql(std::string(sql), visit_row);
}

Status RunRequest(Connection& connection, const std::string& sql, RequestOptions options,
                  const std::function<Status()>& run) {
  const BoundStatement statement{.sql = sql};
  options.statements = {&statement, 1};
  return RunRequest(connection, options, run);
}

Status RunRequest(Connection& connection, const RequestOptions& options,
                  const std::function<Status()>& run) {
  sqlite3* handle = connection.GetHandle();
  // Lets SQLite retry a write whose version was replaced while it waited for ownership.
  sqlite3_busy_timeout(handle, kBusyTimeoutMilliseconds);
  Status status = connection.BeginRequest(options);
  if (status.ok()) status = run();
  if (sqlite3_get_autocommit(handle) == 0) {
    sqlite3_exec(handle, "ROLLBACK", nullptr, nullptr, nullptr);
    if (status.ok()) {
      status = {StatusCode::kInvalidArgument, "the SQL ended without COMMIT; it was rolled back"};
    }
  }
  // After this error, `status` can derive from a commit that was not saved.
  RETURN_IF_ERROR(connection.EndRequest());
  return status;
}

}  // namespace coldpage
