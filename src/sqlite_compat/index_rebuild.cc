#include "sqlite_compat/index_rebuild.h"

#include <set>

#include "sql/tokenizer.h"
#include "sqlite_compat/index_queries.h"

namespace coldpage {
namespace {

// Appends the text of `columns` in each row of `sql` to `rows`.
Status ReadTextRows(sqlite3* connection, const ComputedIndex& index, const std::string& sql,
                    std::initializer_list<int> columns,
                    std::vector<std::vector<std::string>>& rows) {
  sqlite3_stmt* statement = nullptr;
  int code = sqlite3_prepare_v2(connection, sql.c_str(), -1, &statement, nullptr);
  const StatementHandle handle(statement);
  while (statement != nullptr && (code = sqlite3_step(statement)) == SQLITE_ROW) {
    std::vector<std::string>& row = rows.emplace_back();
    for (const int column : columns) {
      const auto* text = reinterpret_cast<const char*>(sqlite3_column_text(statement, column));
      row.emplace_back(text == nullptr ? "" : text);
    }
  }
  return code == SQLITE_DONE ? Status() : MakeIndexError(connection, "rebuild", index);
}

struct ForeignKey {
  struct Column {
    std::string parent_name;  // Empty for an implicit reference to the primary key.
    std::string child_name;
  };

  std::string parent_table;
  std::vector<Column> columns;
};

Result<std::vector<ForeignKey>> ListForeignKeys(sqlite3* connection, const ComputedIndex& index,
                                                const std::string& child_table) {
  enum { kSequence = 1, kParentTable = 2, kChildColumn = 3, kParentColumn = 4 };
  std::vector<std::vector<std::string>> rows;
  RETURN_IF_ERROR(ReadTextRows(connection, index,
                               FormatSql("PRAGMA main.foreign_key_list(%Q)", child_table.c_str()),
                               {kSequence, kParentTable, kParentColumn, kChildColumn}, rows));
  std::vector<ForeignKey> keys;
  for (const std::vector<std::string>& row : rows) {
    if (row[0] == "0") keys.push_back({row[1], {}});
    keys.back().columns.push_back({row[2], row[3]});
  }
  return keys;
}

// Fails if `index` finds a parent for a child key, and this SQLite computes another key for that
// row.
Status CheckParentIndex(sqlite3* connection, std::span<const SchemaEntry> schema,
                        const ComputedIndex& index) {
  const SchemaEntry& table = schema[index.table_entry_index];
  // Only a complete UNIQUE index can have a parent key. That of a constraint has no SQL.
  SqlTokenizer tokenizer(schema[index.entry_index].sql);
  if (index.is_partial || (tokenizer.SkipToken("CREATE") && !tokenizer.SkipToken("UNIQUE")))
    return {};
  enum { kName = 2, kIsKey = 5 };
  std::vector<std::vector<std::string>> columns;
  RETURN_IF_ERROR(ReadTextRows(connection, index,
                               FormatSql("PRAGMA main.index_xinfo(%Q)", index.name.c_str()),
                               {kName, kIsKey}, columns));
  std::set<std::string> key_names;
  std::vector<std::string> row_id_names;
  for (const std::vector<std::string>& column : columns) {
    const bool is_key = column[1] == "1";
    const std::string name = is_key || !column[0].empty() ? column[0] : FindRowidName(table.sql);
    if (name.empty()) return {};
    if (is_key) {
      key_names.insert(ConvertToLowerCase(name));
    } else {
      row_id_names.push_back("parent." + QuoteIdentifier(name));
    }
  }
  // The key columns can include a part of the primary key.
  for (const DeclaredColumn& column : ParseDeclaredColumns(table.sql)) {
    if (!column.expression.empty() || !key_names.contains(ConvertToLowerCase(column.name)))
      continue;
    row_id_names.push_back("parent." + QuoteIdentifier(column.name));
  }
  for (const SchemaEntry& child : schema) {
    if (child.type != "table" || child.root_page == 0) continue;
    ASSIGN_OR_RETURN(const auto keys, ListForeignKeys(connection, index, child.name));
    for (const ForeignKey& key : keys) {
      if (ConvertToLowerCase(key.parent_table) != ConvertToLowerCase(table.name)) continue;
      std::set<std::string> parent_names;
      std::string has_old_key = "1";
      std::vector<std::string> old_values = row_id_names;
      std::vector<std::string> new_values = row_id_names;
      for (const auto& [parent_name, child_name] : key.columns) {
        parent_names.insert(ConvertToLowerCase(parent_name));
        // The function removes the child's affinity and collation, so that the parent's apply.
        old_values.push_back(fmt::format("ifnull(child.{}, NULL)", QuoteIdentifier(child_name)));
        new_values.push_back("parent." + QuoteIdentifier(parent_name));
        has_old_key += fmt::format(" AND {} = {}", new_values.back(), old_values.back());
      }
      if (parent_names != key_names) continue;
      ASSIGN_OR_RETURN(const std::string access_path,
                       ReadTableAccessPath(connection, schema, index));
      // IN reads the table once. With outdated statistics, a join could scan it for each child.
      // Without its LIMIT, IN would use the index despite `access_path`.
      const std::string sql = fmt::format(
          "SELECT 1 FROM main.{0} AS child CROSS JOIN main.{1} AS parent INDEXED BY {2} WHERE {4} "
          "AND (({5}) IN (SELECT {6} FROM main.{1} AS parent {3} LIMIT -1)) IS NOT 1 LIMIT 1",
          QuoteIdentifier(child.name), QuoteIdentifier(table.name), QuoteIdentifier(index.name),
          access_path, has_old_key, fmt::join(old_values, ", "), fmt::join(new_values, ", "));
      std::vector<std::vector<std::string>> rows;
      RETURN_IF_ERROR(ReadTextRows(connection, index, sql, {}, rows));
      if (rows.empty()) continue;
      return MakeError(
          StatusCode::kInvalidArgument,
          "SQLite {} cannot rebuild index {:?}: it computes other values for a VIRTUAL "
          "column that table {:?} references, so make that an ordinary column, or run REINDEX to "
          "accept other parent rows",
          sqlite3_libversion(), index.name, child.name);
    }
  }
  return {};
}

Status RebuildIndex(sqlite3* connection, std::span<const SchemaEntry> schema,
                    const ComputedIndex& index) {
  RETURN_IF_ERROR(CheckParentIndex(connection, schema, index));
  const std::string sql = "REINDEX main." + QuoteIdentifier(index.name);
  const int code = sqlite3_exec(connection, sql.c_str(), nullptr, nullptr, nullptr);
  return code == SQLITE_OK ? Status() : MakeIndexError(connection, "rebuild", index);
}

}  // namespace

Result<IndexRebuildResult> RebuildIndexes(sqlite3* connection, PageSource& pages,
                                          std::span<const IndexMismatch> indexes) {
  ASSIGN_OR_RETURN(const DatabaseHeader header, ReadDatabaseHeader(pages));
  ASSIGN_OR_RETURN(const std::vector<SchemaEntry> schema, ReadSchema(pages, header));
  IndexRebuildResult result;
  for (const IndexMismatch& index : indexes) {
    const Status error = RebuildIndex(connection, schema, index);
    if (error.ok()) {
      ++result.rebuilt_count;
      continue;
    }
    if (error.code() != StatusCode::kInvalidArgument || sqlite3_get_autocommit(connection) != 0) {
      return error;
    }
    if (result.error.ok()) result.error = error;
  }
  return result;
}

}  // namespace coldpage
