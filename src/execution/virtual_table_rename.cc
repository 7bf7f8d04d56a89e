#include "execution/virtual_table_rename.h"

#include "sql/prepare.h"
#include "sql/tokenizer.h"

namespace coldpage {
namespace {

// Returns whether a row of `sql` has `text` in the column with index `column`.
Result<bool> HasResultText(sqlite3* connection, const std::string& sql, int column,
                           std::string_view text) {
  std::string_view remaining_sql = sql;
  const StatementHandle query = PrepareFirstStatement(connection, remaining_sql).statement;
  int result_code = SQLITE_ERROR;
  while (query && (result_code = sqlite3_step(query.get())) == SQLITE_ROW) {
    const auto* value = reinterpret_cast<const char*>(sqlite3_column_text(query.get(), column));
    if (value != nullptr && value == text) return true;
  }
  if (result_code == SQLITE_DONE) return false;
  return Status(StatusCode::kIoError, sqlite3_errmsg(connection));
}

// Unlike a query of the schema, a prepare does not start a deferred transaction.
bool IsVirtualTableName(sqlite3* connection, const char* schema_name, const char* table_name) {
  const std::string sql = FormatSql(R"(CREATE INDEX "%w".i ON "%w"(c))", schema_name, table_name);
  std::string_view remaining_sql = sql;
  return PrepareFirstStatement(connection, remaining_sql).result_code == SQLITE_ERROR &&
         std::string_view(sqlite3_errmsg(connection)) == "virtual tables may not be indexed";
}

}  // namespace

Status CheckVirtualTableRename(sqlite3_stmt* statement, const StatementActions& actions) {
  if (actions.altered_schema_name.empty() || sqlite3_stmt_isexplain(statement) != 0) return {};
  sqlite3* const connection = sqlite3_db_handle(statement);
  const char* const schema_name = actions.altered_schema_name.c_str();
  const char* const table_name = actions.altered_table_name.c_str();
  // RENAME TO is the only form of ALTER TABLE that a virtual table allows.
  if (!IsVirtualTableName(connection, schema_name, table_name)) return {};
  const std::string explain_sql =
      fmt::format("EXPLAIN {}", TokenizeFirstStatement(sqlite3_sql(statement)).GetRemainingText());
  ASSIGN_OR_RETURN(const bool calls_module, HasResultText(connection, explain_sql, 1, "VRename"));
  if (calls_module) return {};
  // The name of another virtual table can have the same prefix.
  const std::string types_sql = FormatSql(
      "WITH tables AS (SELECT name, type FROM pragma_table_list WHERE schema = %Q AND "
      "instr(name, '%q_') = 1) SELECT type FROM tables AS candidate WHERE NOT EXISTS (SELECT 1 "
      "FROM tables WHERE type = 'virtual' AND instr(candidate.name, name || '_') = 1)",
      schema_name, table_name);
  ASSIGN_OR_RETURN(const bool has_shadow_table, HasResultText(connection, types_sql, 0, "shadow"));
  if (!has_shadow_table) return {};
  return MakeError(StatusCode::kInvalidArgument,
                   "the module of virtual table {:?} cannot rename its shadow tables; create a "
                   "table with the new name, copy the rows, and drop this one",
                   actions.altered_table_name);
}

}  // namespace coldpage
