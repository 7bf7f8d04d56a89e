#include "tests/compatibility/sql_runner.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <ostream>

namespace coldpage {
namespace {

constexpr size_t kMaxPrintedValueBytes = 24;

struct ValueBinder {
  int operator()(std::monostate /*null*/) const { return sqlite3_bind_null(statement, index); }
  int operator()(int64_t value) const { return sqlite3_bind_int64(statement, index, value); }
  int operator()(double value) const { return sqlite3_bind_double(statement, index, value); }
  int operator()(const std::string& text) const {
    return sqlite3_bind_text(statement, index, text.data(), text.size(), SQLITE_TRANSIENT);
  }
  int operator()(const Blob& blob) const {
    return sqlite3_bind_blob(statement, index, blob.bytes.data(), blob.bytes.size(),
                             SQLITE_TRANSIENT);
  }

  sqlite3_stmt* statement;
  int index;
};

std::string_view GetColumnBytes(sqlite3_stmt* statement, int column) {
  const void* bytes = sqlite3_column_type(statement, column) == SQLITE_BLOB
                          ? sqlite3_column_blob(statement, column)
                          : sqlite3_column_text(statement, column);
  if (bytes == nullptr) return "";
  return {static_cast<const char*>(bytes),
          static_cast<size_t>(sqlite3_column_bytes(statement, column))};
}

std::string FormatHash(std::string_view bytes) {
  return fmt::format("{}#{:x}", bytes.size(), std::hash<std::string_view>()(bytes));
}

}  // namespace

StatementHandle PrepareAndBind(sqlite3* connection, const BoundStatement& statement) {
  sqlite3_stmt* prepared = nullptr;
  sqlite3_prepare_v2(connection, statement.sql.c_str(), -1, &prepared, nullptr);
  int index = 0;
  for (const SqlValue& argument : statement.arguments) {
    if (++index > sqlite3_bind_parameter_count(prepared)) break;
    std::visit(ValueBinder{prepared, index}, argument);
  }
  return StatementHandle(prepared);
}

std::string FormatRow(sqlite3_stmt* statement) {
  std::string row;
  for (int column = 0; column < sqlite3_column_count(statement); ++column) {
    const int type = sqlite3_column_type(statement, column);
    const std::string_view bytes = GetColumnBytes(statement, column);
    const bool is_printed = type != SQLITE_BLOB && bytes.size() <= kMaxPrintedValueBytes;
    row += fmt::format("{}:{} ", type, is_printed ? std::string(bytes) : FormatHash(bytes));
  }
  return row;
}

std::ostream& operator<<(std::ostream& stream, const ComparableResult& result) {
  return stream << "code " << result.result_code << ": " << result.text.substr(0, 2000);
}

ComparableResult RunStatement(sqlite3* connection, const BoundStatement& statement) {
  const StatementHandle prepared = PrepareAndBind(connection, statement);
  std::vector<std::string> rows;
  int result_code = sqlite3_errcode(connection);
  while (prepared && (result_code = sqlite3_step(prepared.get())) == SQLITE_ROW) {
    rows.push_back(FormatRow(prepared.get()));
  }
  result_code &= 0xff;
  if (result_code != SQLITE_DONE) return {result_code, sqlite3_errmsg(connection)};
  std::ranges::sort(rows);
  return {SQLITE_OK, fmt::to_string(fmt::join(rows, "\n"))};
}

Result<std::string> RunRequest(Engine& engine, const std::string& database_name,
                               const BoundStatement& statement, const ConnectionOptions& options) {
  ASSIGN_OR_RETURN(const auto connection, Connection::Open(engine, database_name, options));
  RETURN_IF_ERROR(connection->BeginRequest({.statements = {&statement, 1}}));
  connection->SetCurrentStatement(0, false);
  ComparableResult result = RunStatement(connection->GetHandle(), statement);
  const Status cause = connection->TakeVfsError();
  RETURN_IF_ERROR(connection->EndRequest());
  if (result.result_code == SQLITE_OK) return std::move(result.text);
  return cause.ok() ? Status(StatusCode::kInvalidArgument, result.text) : cause;
}

std::vector<std::string> ListValues(sqlite3* connection, const std::string& sql) {
  const StatementHandle prepared = PrepareAndBind(connection, {sql});
  std::vector<std::string> values;
  while (prepared && sqlite3_step(prepared.get()) == SQLITE_ROW) {
    values.emplace_back(GetColumnBytes(prepared.get(), 0));
  }
  return values;
}

std::string DumpDatabase(sqlite3* connection) {
  std::string dump = RunStatement(connection, {"SELECT * FROM sqlite_schema"}).text + '\n';
  for (const char* name : {"page_count", "page_size", "freelist_count", "encoding", "auto_vacuum",
                           "user_version", "application_id"}) {
    const std::string sql = fmt::format("PRAGMA {}", name);
    dump += fmt::format("{} {}\n", name, RunStatement(connection, {sql}).text);
  }
  for (const std::string& table :
       ListValues(connection, "SELECT name FROM sqlite_schema WHERE type = 'table'")) {
    const ComparableResult rows = RunStatement(connection, {"SELECT * FROM " + table});
    dump += fmt::format("{} {} {}\n", table, rows.result_code, FormatHash(rows.text));
  }
  return dump;
}

}  // namespace coldpage
