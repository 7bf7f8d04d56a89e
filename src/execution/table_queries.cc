#include "execution/table_queries.h"

#include <map>

#include "sql/tokenizer.h"
#include "util/checksum.h"

namespace coldpage {
namespace {

std::string QuoteTableName(const QualifiedTableName& table) {
  return QuoteIdentifier(table.schema_name) + '.' + QuoteIdentifier(table.table_name);
}

// Returns the declared types by the names in lower case, without generated columns.
Result<std::map<std::string, std::string>> ListColumnTypes(sqlite3* connection,
                                                           const QualifiedTableName& table) {
  std::map<std::string, std::string> types;
  const std::string sql =
      fmt::format("PRAGMA {}.table_info({})", QuoteIdentifier(table.schema_name),
                  QuoteIdentifier(table.table_name));
  RETURN_IF_ERROR(VisitQueryRows(connection, sql, [&](sqlite3_stmt* row) {
    types[ConvertToLowerCase(GetColumnString(row, 1))] = GetColumnString(row, 2);
    return Status();
  }));
  return types;
}

// The result is independent of the rows' order. A join would take quadratic time without an index.
Result<uint64_t> SumRowHashes(sqlite3* connection, const QualifiedTableName& table,
                              const std::vector<std::string>& expressions) {
  const std::string sql =
      fmt::format("SELECT {} FROM {}", fmt::join(expressions, ", "), QuoteTableName(table));
  uint64_t hash_sum = 0;
  RETURN_IF_ERROR(VisitQueryRows(connection, sql, [&](sqlite3_stmt* row) {
    uint64_t row_hash = 0;
    for (int column = 0; column < sqlite3_column_count(row); ++column) {
      row_hash += sqlite3_column_type(row, column);
      row_hash = ComputeChecksum(GetColumnString(row, column), row_hash);
    }
    hash_sum += row_hash;
    return Status();
  }));
  return hash_sum;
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
  ASSIGN_OR_RETURN(const auto copy_types, ListColumnTypes(connection, copy));
  ASSIGN_OR_RETURN(const auto types, ListColumnTypes(connection, table));
  std::vector<std::string> expressions;
  for (const auto& [name, type] : types) {
    if (!copy_types.contains(name)) continue;
    const std::string column = QuoteIdentifier(name);
    // An affinity converts between the forms of one number, such as 1, 1.0 and '01'.
    const std::string number = fmt::format(
        "CASE {0} WHEN CAST({1} AS INTEGER) THEN CAST({1} AS INTEGER) WHEN {1} THEN {1} ELSE {0} "
        "END",
        column, fmt::format("CAST({} AS NUMERIC)", column));
    expressions.push_back(copy_types.at(name) == type ? column : number);
  }
  if (expressions.empty() || (needs_all_columns && expressions.size() != types.size()))
    return false;
  ASSIGN_OR_RETURN(const uint64_t copy_hash, SumRowHashes(connection, copy, expressions));
  ASSIGN_OR_RETURN(const uint64_t table_hash, SumRowHashes(connection, table, expressions));
  return copy_hash == table_hash;
}

}  // namespace coldpage
