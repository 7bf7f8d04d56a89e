#include "sqlite_compat/stored_columns.h"

#include "btree/page_source_connection.h"
#include "sql/tokenizer.h"
#include "sqlite_compat/index_queries.h"

namespace coldpage {
namespace {

// Returns the STORED columns that `index` reads, also through generated columns.
std::set<std::string> ListIndexedStoredColumns(sqlite3* connection,
                                               std::span<const SchemaEntry> schema,
                                               const ComputedIndex& index) {
  enum { kName = 2 };
  // The index of a constraint has no SQL, and the pragma omits expressions.
  const StatementHandle keys =
      PrepareStatement(connection, FormatSql("PRAGMA index_info(%Q)", index.name.c_str()));
  std::vector<std::string> names;
  while (keys && sqlite3_step(keys.get()) == SQLITE_ROW) {
    names.push_back(QuoteIdentifier(GetResultValue(keys.get(), kName).bytes));
  }
  auto [inputs, condition] = ParseIndexExpressions(schema[index.entry_index].sql);
  inputs.push_back(condition);
  inputs.insert(inputs.end(), names.begin(), names.end());
  return ListStoredDependencies(schema[index.table_entry_index].sql, std::move(inputs));
}

bool HasStaleValue(sqlite3* connection, std::span<const SchemaEntry> schema,
                   const ComputedIndex& index, const DeclaredColumn& column) {
  const Result<std::string> access_path = ReadTableAccessPath(connection, schema, index);
  if (!access_path.ok()) return false;
  // The unary plus makes the comparison apply the column's affinity to the expression.
  const StatementHandle rows = PrepareStatement(
      connection, fmt::format("SELECT 1 FROM {} {} WHERE {} COLLATE BINARY IS NOT +({})",
                              QuoteIdentifier(schema[index.table_entry_index].name), *access_path,
                              QuoteIdentifier(column.name), column.expression));
  return rows && sqlite3_step(rows.get()) == SQLITE_ROW;
}

}  // namespace

Status MakeStoredColumnError(std::string_view index_name) {
  return MakeError(
      StatusCode::kUnsupported,
      "the transaction was not saved, because index {:?} would differ from its table: {}",
      index_name, kStoredColumnAdvice);
}

std::string DescribeSqliteError(sqlite3* connection) {
  const std::string_view message = sqlite3_errmsg(connection);
  if (sqlite3_extended_errcode(connection) != SQLITE_CORRUPT_INDEX) return std::string(message);
  return fmt::format(
      "{}: an index lacks the entry of a row. If this transaction has updated that row: {}. "
      "Otherwise run REINDEX",
      message, kStoredColumnAdvice);
}

Result<std::vector<std::string>> ListStoredColumnWarnings(PageSource& pages,
                                                          std::span<const ComputedIndex> indexes) {
  std::vector<std::string> warnings;
  if (std::ranges::none_of(indexes, &ComputedIndex::uses_stored_column)) return warnings;
  ASSIGN_OR_RETURN(const DatabaseHeader header, ReadDatabaseHeader(pages));
  ASSIGN_OR_RETURN(const std::vector<SchemaEntry> schema, ReadSchema(pages, header));
  ASSIGN_OR_RETURN(const SqliteHandle connection, OpenPageSourceConnection(pages));
  std::set<std::pair<size_t, std::string>> checked_columns;
  for (const ComputedIndex& index : indexes) {
    if (!index.uses_stored_column) continue;
    const SchemaEntry& table = schema[index.table_entry_index];
    const std::set<std::string> names = ListIndexedStoredColumns(connection.get(), schema, index);
    for (const DeclaredColumn& column : ParseDeclaredColumns(table.sql)) {
      if (!names.contains(column.name) ||
          !checked_columns.emplace(index.table_entry_index, column.name).second ||
          !HasStaleValue(connection.get(), schema, index, column)) {
        continue;
      }
      warnings.push_back(fmt::format(
          "kept the values of STORED column {:?} of table {:?}, although SQLite {} computes "
          "others; "
          "a transaction that leaves index {:?} outdated is refused: {}",
          column.name, table.name, sqlite3_libversion(), index.name, kStoredColumnAdvice));
    }
  }
  return warnings;
}

}  // namespace coldpage
