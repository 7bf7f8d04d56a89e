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
  enum { kName = 2, kIsKey = 5 };
  std::vector<std::vector<std::string>> columns;
  RETURN_IF_ERROR(ReadTextRows(connection, index,
                               FormatSql("PRAGMA main.index_xinfo(%Q)", index.name.c_str()),
                               {kName, kIsKey}, columns));
  std::set<std::string> key_names;
  std::string is_same_row = "1";
  for (const std::vector<std::string>& column : columns) {
    const bool is_key = column[1] == "1";
    const std::string name = is_key || !column[0].empty() ? column[0] : FindRowidName(table.sql);
    if (name.empty()) return {};
    if (is_key) {
      key_names.insert(ConvertToLowerCase(name));
    } else {
      is_same_row += fmt::format(" AND computed.{0} = parent.{0}", QuoteIdentifier(name));
    }
  }
  // The key columns can include a part of the primary key.
  for (const DeclaredColumn& column : ParseDeclaredColumns(table.sql)) {
    if (!column.expression.empty() || !key_names.contains(ConvertToLowerCase(column.name)))
      continue;
    is_same_row += fmt::format(" AND computed.{0} = parent.{0}", QuoteIdentifier(column.name));
  }
  for (const SchemaEntry& child : schema) {
    if (child.type != "table" || child.root_page == 0) continue;
    ASSIGN_OR_RETURN(const auto keys, ListForeignKeys(connection, index, child.name));
    for (const ForeignKey& key : keys) {
      if (ConvertToLowerCase(key.parent_table) != ConvertToLowerCase(table.name)) continue;
      std::set<std::string> parent_names;
      std::string has_old_key = "1";
      std::string has_new_key = "1";
      for (const auto& [parent_name, child_name] : key.columns) {
        parent_names.insert(ConvertToLowerCase(parent_name));
        const std::string term =
            QuoteIdentifier(parent_name) + " = +child." + QuoteIdentifier(child_name);
        has_old_key += " AND parent." + term;
        has_new_key += " AND computed." + term;
      }
      if (parent_names != key_names) continue;
      ASSIGN_OR_RETURN(const std::string access_path,
                       ReadTableAccessPath(connection, schema, index));
      const std::string sql = fmt::format(
          "SELECT 1 FROM main.{0} AS child CROSS JOIN main.{1} AS parent INDEXED BY {2} "
          "CROSS JOIN main.{1} AS computed {3} WHERE {4} AND {5} AND ({6}) IS NOT 1 LIMIT 1",
          QuoteIdentifier(child.name), QuoteIdentifier(table.name), QuoteIdentifier(index.name),
          access_path, has_old_key, is_same_row, has_new_key);
      std::vector<std::vector<std::string>> rows;
      RETURN_IF_ERROR(ReadTextRows(connection, index, sql, {}, rows));
      if (rows.empty()) continue;
      return MakeError(
          StatusCode::kInvalidArgument,
          "SQLite {} cannot rebuild index {:?}: it computes other values for a VIRTUAL "
          "column that table {:?} references, so make that an ordinary column",
          sqlite3_libversion(), index.name, child.name);
    }
  }
  return {};
}

}  // namespace

Result<IndexRebuildResult> RebuildIndexes(sqlite3* connection,
                                          std::span<const IndexMismatch> indexes) {
  IndexRebuildResult result;
  for (const IndexMismatch& index : indexes) {
    const std::string sql = "REINDEX main." + QuoteIdentifier(index.name);
    if (sqlite3_exec(connection, sql.c_str(), nullptr, nullptr, nullptr) == SQLITE_OK) {
      ++result.rebuilt_count;
      continue;
    }
    const Status error = MakeIndexError(connection, "rebuild", index);
    if (error.code() != StatusCode::kInvalidArgument || sqlite3_get_autocommit(connection) != 0) {
      return error;
    }
    if (result.error.ok()) result.error = error;
  }
  return result;
}

Status CheckReferencedKeys(sqlite3* connection, PageSource& pages,
                           std::span<const IndexMismatch> indexes) {
  ASSIGN_OR_RETURN(const DatabaseHeader header, ReadDatabaseHeader(pages));
  ASSIGN_OR_RETURN(const std::vector<SchemaEntry> schema, ReadSchema(pages, header));
  for (const IndexMismatch& index : indexes) {
    if (index.is_partial) continue;
    RETURN_IF_ERROR(CheckParentIndex(connection, schema, index));
  }
  return {};
}

}  // namespace coldpage
