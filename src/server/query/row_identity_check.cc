#include "server/query/row_identity_check.h"

#include "execution/table_queries.h"
#include "server/query/push_effects.h"
#include "sql/tokenizer.h"

namespace coldpage {
namespace {

// Returns whether an object other than the table and its indexes has `table_name` in its SQL.
Result<bool> IsTableReferenced(sqlite3* connection, const std::string& table_name) {
  const std::string query = FormatSql(
      "SELECT sql FROM main.sqlite_schema WHERE type IN ('trigger', 'view') OR "
      "(type = 'table' AND lower(name) <> %Q)",
      table_name.c_str());
  ASSIGN_OR_RETURN(const auto definitions, QueryFirstColumn(connection, query));
  for (const std::string& sql : definitions) {
    SqlTokenizer tokenizer(sql);
    while (const SqlToken token = tokenizer.ReadToken()) {
      if (ConvertToLowerCase(token.GetUnquotedText()) == table_name) return true;
    }
  }
  return false;
}

}  // namespace

Status CheckKeyColumns(sqlite3* connection, const PushedChange& change) {
  if (change.has_unnamed_values) {
    return MakeError(StatusCode::kUnsupported,
                     "the push has values for table {:?} without their columns, because the "
                     "replica has since dropped a column, or dropped or renamed the table; nothing "
                     "is saved; {}",
                     change.table_name, kCopyRowsRemedy);
  }
  if (change.uses_rowid) {
    return MakeError(StatusCode::kUnsupported,
                     "the push cannot identify a row of table {:?}: it has no primary key, or the "
                     "replica has dropped it, and the replica's rowid can be another row's; "
                     "if the push has no schema change, rewrite that change with the client's "
                     "option transform (only skip the rows of a foreign key action, which the "
                     "database runs), or {}",
                     change.table_name, kCopyRowsRemedy);
  }
  for (const auto& [name, value] : change.key) {
    if (sqlite3_table_column_metadata(connection, "main", change.table_name.c_str(), name.c_str(),
                                      nullptr, nullptr, nullptr, nullptr, nullptr) == SQLITE_OK ||
        !HasTable(connection, {"main", change.table_name})) {
      continue;
    }
    return MakeError(StatusCode::kUnsupported,
                     "the push cannot identify a row of table {0:?}: the database has no key "
                     "column {1:?}; nothing is saved; if either side has renamed that column, "
                     "rename it to {1:?} with a remote client and call push() again; otherwise {2}",
                     change.table_name, name, kCopyRowsRemedy);
  }
  return {};
}

Status CheckDroppedColumn(sqlite3* connection, std::span<const BoundStatement> statements,
                          size_t index) {
  SqlTokenizer tokenizer = TokenizeFirstStatement(statements[index].sql);
  if (!tokenizer.SkipToken("ALTER") || !tokenizer.SkipToken("TABLE")) return {};
  const std::string table_name = ReadWrittenName(tokenizer);
  if (!tokenizer.SkipToken("DROP")) return {};
  tokenizer.SkipToken("COLUMN");
  const std::string column_name = tokenizer.ReadToken().GetUnquotedText();
  const std::string query = FormatSql(
      "SELECT lower(name) FROM pragma_table_xinfo(%Q, 'main') WHERE cid >= "
      "(SELECT cid FROM pragma_table_xinfo(%Q, 'main') WHERE name = %Q COLLATE NOCASE)",
      table_name.c_str(), table_name.c_str(), column_name.c_str());
  ASSIGN_OR_RETURN(const auto moved_columns, QueryFirstColumn(connection, query));
  if (moved_columns.size() <= 1) return {};
  const auto has_moved_column = [&](const PushedChange::ColumnValues& columns) {
    return std::ranges::any_of(moved_columns,
                               [&](const std::string& name) { return columns.contains(name); });
  };
  // The client takes an INTEGER PRIMARY KEY, which has no index, from the rowid.
  ASSIGN_OR_RETURN(const std::string rowid_column, FindRowidColumn(connection, table_name));
  for (const BoundStatement& statement : statements.first(index)) {
    const std::optional<PushedChange> change = ParsePushedChange(statement);
    if (!change || change->table_name != table_name) continue;
    const bool has_moved_key = rowid_column.empty() && has_moved_column(change->key);
    if (!has_moved_key && !has_moved_column(change->values)) continue;
    return MakeError(StatusCode::kUnsupported,
                     "the push changes rows of table {:?} and then drops its column {:?}, so the "
                     "client can send their values for other columns; nothing is saved; {}",
                     table_name, column_name, kCopyRowsRemedy);
  }
  return {};
}

Result<std::optional<size_t>> FindDiscardingDrop(sqlite3* connection,
                                                 std::span<const BoundStatement> statements,
                                                 size_t index, const std::string& table_name) {
  ASSIGN_OR_RETURN(const bool is_referenced, IsTableReferenced(connection, table_name));
  for (; !is_referenced && index < statements.size(); ++index) {
    if (ParsePushedChange(statements[index])) continue;
    SqlTokenizer tokenizer = TokenizeFirstStatement(statements[index].sql);
    if (!tokenizer.SkipToken("DROP")) break;
    if (!tokenizer.SkipToken("TABLE")) continue;
    if (tokenizer.SkipToken("IF")) tokenizer.SkipToken("EXISTS");
    if (ReadWrittenName(tokenizer) == table_name) return std::optional(index);
  }
  return std::optional<size_t>();
}

}  // namespace coldpage
