#include "cli/script.h"

#include "sql/prepare.h"
#include "vfs/migration_log.h"

namespace coldpage {
namespace {

constexpr int kBusyTimeoutMilliseconds = 1000;

}  // namespace

Status GetConnectionError(Connection& connection) {
  sqlite3* handle = connection.GetHandle();
  Status cause = connection.TakeVfsError();
  switch (sqlite3_errcode(handle) & 0xff) {
    case SQLITE_IOERR:
    case SQLITE_BUSY:
    case SQLITE_FULL:
    case SQLITE_CANTOPEN:
      return cause.ok() ? Status(StatusCode::kIoError, sqlite3_errmsg(handle)) : cause;
    case SQLITE_CORRUPT:
      return {StatusCode::kCorrupt, sqlite3_errmsg(handle)};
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
  const std::string terminated_sql(sql);
  bool has_statement = false;
  for (std::string_view remaining_sql = terminated_sql; !remaining_sql.empty();) {
    connection.SetCurrentStatement(0, options.takes_writer_lock);
    const PrepareResult result = PrepareFirstStatement(connection.GetHandle(), remaining_sql);
    if (result.result_code != SQLITE_OK) return GetConnectionError(connection);
    sqlite3_stmt* const prepared = result.statement.get();
    if (prepared == nullptr) continue;
    has_statement = true;
    if (ProtectMigrationIds(prepared) != SQLITE_OK) return GetConnectionError(connection);
    int result_code = SQLITE_OK;
    while ((result_code = sqlite3_step(prepared)) == SQLITE_ROW) {
      if (visit_row) visit_row(prepared);
    }
    if (result_code != SQLITE_DONE) return GetConnectionError(connection);
    if (options.finish_statement) options.finish_statement();
  }
  if (has_statement) return {};
  return {StatusCode::kInvalidArgument, "the SQL is empty or holds only comments"};
}

Status RunRequest(Connection& connection, const std::string& sql, RequestOptions options,
                  const std::function<Status()>& run) {
  sqlite3* handle = connection.GetHandle();
  // Lets SQLite retry a write whose version was replaced while it waited for ownership.
  sqlite3_busy_timeout(handle, kBusyTimeoutMilliseconds);
  const BoundStatement statement{.sql = sql};
  options.statements = {&statement, 1};
  Status status = connection.BeginRequest(options);
  if (status.ok()) status = run();
  if (sqlite3_get_autocommit(handle) == 0) {
    sqlite3_exec(handle, "ROLLBACK", nullptr, nullptr, nullptr);
    if (status.ok()) {
      status = {StatusCode::kInvalidArgument, "the SQL ended without COMMIT; it was rolled back"};
    }
  }
  const Status end_status = connection.EndRequest();
  return status.ok() ? end_status : status;
}

}  // namespace coldpage
