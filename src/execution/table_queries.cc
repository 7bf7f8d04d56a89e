#include "execution/table_queries.h"

#include <set>

#include "sql/tokenizer.h"

namespace coldpage {
namespace {

std::string QuoteTableName(const QualifiedTableName& table) {
  return QuoteIdentifier(table.schema_name) + '.' + QuoteIdentifier(table.table_name);
}

// Returns names in lower case, without those of generated columns.
Result<std::set<std::string>> ListColumnNames(sqlite3* connection,
                                              const QualifiedTableName& table) {
  std::set<std::string> names;
  const std::string sql =
      fmt::format("PRAGMA {}.table_info({})", QuoteIdentifier(table.schema_name),
                  QuoteIdentifier(table.table_name));
  RETURN_IF_ERROR(VisitQueryRows(connection, sql, [&](sqlite3_stmt* row) {
    names.insert(ConvertToLowerCase(GetColumnString(row, 1)));
    return Status();
  }));
  return names;
}

}  // namespace

std::string GetColumnString(sqlite3_stmt* row, int column) {
  const auto* text = reinterpret_cast<const char*>(sqlite3_column_text(row, column));
  return text == nullptr ? std::string() : std::string(text, sqlite3_column_bytes(row, column));
}

Status VisitQueryRows(sqlite3* connection, const std::string& sql,
                      const std::function<Status(sqlite3_stmt*)>& visit_row) {
  sqlite3_stmt* statement = nullptr;
  int result_code = sqlite3_prepare_v2(connection, sql.c_str(), -1, &statement, nullptr);
  const StatementHandle handle(statement);
  while (handle && (result_code = sqlite3_step(statement)) == SQLITE_ROW) {
    const Status status = visit_row(statement);
    // A column whose text cannot be allocated reads as NULL.
    if (sqlite3_errcode(connection) == SQLITE_NOMEM) break;
    RETURN_IF_ERROR(status);
  }
  if (result_code == SQLITE_DONE) return {};
  return {StatusCode::kIoError, sqlite3_errmsg(connection)};
}

Result<std::vector<std::string>> QueryFirstColumn(sqlite3* connection, const std::string& sql) {
  std::vector<std::string> values;
  RETURN_IF_ERROR(VisitQueryRows(connection, sql, [&](sqlite3_stmt* row) {
    values.push_back(GetColumnString(row, 0));
    return Status();
  }));
  return values;
}

bool HasTable(sqlite3* connection, const QualifiedTableName& table) {
  return sqlite3_table_column_metadata(connection, table.schema_name.c_str(),
                                       table.table_name.c_str(), nullptr, nullptr, nullptr, nullptr,
                                       nullptr, nullptr) == SQLITE_OK;
}

Result<std::vector<std::string>> ListTableNames(sqlite3* connection, std::string_view schema_name) {
  return QueryFirstColumn(
      connection, fmt::format("SELECT name FROM {}.sqlite_schema WHERE type = 'table' AND rootpage",
                              QuoteIdentifier(schema_name)));
}

Result<bool> HasRows(sqlite3* connection, const QualifiedTableName& table) {
  if (!HasTable(connection, table)) return false;
  const std::string sql = fmt::format("SELECT 1 FROM {} LIMIT 1", QuoteTableName(table));
  ASSIGN_OR_RETURN(const auto values, QueryFirstColumn(connection, sql));
  return !values.empty();
}

Result<bool> IsCopyOfTable(sqlite3* connection, const QualifiedTableName& copy,
                           const QualifiedTableName& table, bool needs_all_columns) {
  ASSIGN_OR_RETURN(const auto copied_names, ListColumnNames(connection, copy));
  ASSIGN_OR_RETURN(const auto names, ListColumnNames(connection, table));
  std::vector<std::string> conditions;
  for (const std::string& name : names) {
    if (!copied_names.contains(name)) continue;
    // A unary plus removes its operand's affinity.
    conditions.push_back(
        fmt::format("copy.{0} IS +original.{0} COLLATE BINARY", QuoteIdentifier(name)));
  }
  if (conditions.empty() || (needs_all_columns && conditions.size() != names.size())) return false;
  const std::string sql = fmt::format(
      "SELECT 1 WHERE (SELECT count(*) FROM {0}) = (SELECT count(*) FROM {1}) AND NOT EXISTS "
      "(SELECT 1 FROM {1} AS original WHERE NOT EXISTS (SELECT 1 FROM {0} AS copy WHERE {2}))",
      QuoteTableName(copy), QuoteTableName(table), fmt::join(conditions, " AND "));
  ASSIGN_OR_RETURN(const auto values, QueryFirstColumn(connection, sql));
  return !values.empty();
}

}  // namespace coldpage
