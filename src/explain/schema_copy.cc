#include "explain/schema_copy.h"

#include "btree/virtual_table_definition.h"
#include "sql/analysis.h"
#include "sql/prepare.h"
#include "sql/tokenizer.h"

namespace coldpage {
namespace {

// Runs on `target` each statement that `query` returns on `source`. Ignores those that fail.
Status RunGeneratedSql(sqlite3* source, const std::string& query, sqlite3* target) {
  ASSIGN_OR_RETURN(const TextRows rows, QueryTextRows(source, query));
  for (const auto& row : rows) std::ignore = QueryTextRows(target, row[0]);
  return {};
}

// A virtual table creates its own shadow tables, and can need its content table to exist.
Status CopyDefinitions(sqlite3* source, sqlite3* target) {
  ASSIGN_OR_RETURN(const TextRows rows, QueryTextRows(source, R"(
      SELECT type, name, rootpage, sql FROM sqlite_schema
      WHERE type != 'trigger' AND sql LIKE 'CREATE %' ORDER BY rootpage = 0, rowid)"));
  std::vector<SchemaEntry> schema;
  for (const auto& row : rows) {
    schema.push_back(
        {.type = row[0], .name = row[1], .root_page = row[2] == "0" ? 0U : 1U, .sql = row[3]});
  }
  // A shadow table follows its owner, and its statement fails if the owner has created it.
  const auto shadow_tables = FindShadowTables(schema);
  std::vector<const SchemaEntry*> entries;
  entries.reserve(schema.size());
  for (const SchemaEntry& entry : schema) entries.push_back(&entry);
  std::ranges::stable_sort(entries, {}, [&](const SchemaEntry* entry) {
    return std::pair(entry->type != "table", shadow_tables.contains(entry->name));
  });
  for (const SchemaEntry* entry : entries) std::ignore = QueryTextRows(target, entry->sql);
  return {};
}

Status CopyStatistics(sqlite3* source, sqlite3* target) {
  // This statement creates the statistics tables, and loads their rows into the planner.
  const std::string load_sql = "ANALYZE sqlite_schema";
  RETURN_IF_ERROR(QueryTextRows(target, load_sql));
  for (const char* query :
       {"SELECT format('INSERT INTO sqlite_stat1 VALUES(%Q, %Q, %Q)', tbl, idx, stat) "
        "FROM sqlite_stat1",
        "SELECT format('INSERT INTO sqlite_stat4 VALUES(%Q, %Q, %Q, %Q, %Q, %s)', "
        "tbl, idx, neq, nlt, ndlt, quote(sample)) FROM sqlite_stat4"}) {
    std::ignore = RunGeneratedSql(source, query, target);  // `source` need not have the table.
  }
  return QueryTextRows(target, load_sql).status();
}

}  // namespace

Result<TextRows> QueryTextRows(sqlite3* connection, const std::string& sql) {
  const StatementHandle statement = PrepareWithPlaceholderFunctions(connection, sql);
  TextRows rows;
  int result_code = SQLITE_ERROR;
  while (statement && (result_code = sqlite3_step(statement.get())) == SQLITE_ROW) {
    std::vector<std::string>& row = rows.emplace_back();
    for (int column = 0; column < sqlite3_column_count(statement.get()); ++column) {
      const auto* text = sqlite3_column_text(statement.get(), column);
      row.emplace_back(text == nullptr ? "" : reinterpret_cast<const char*>(text));
    }
  }
  if (result_code == SQLITE_DONE) return rows;
  return Status(StatusCode::kInvalidArgument, sqlite3_errmsg(connection));
}

Result<TextRows> QueryPragmaRows(sqlite3* connection, std::string_view pragma_name,
                                 std::string_view object_name) {
  return QueryTextRows(connection,
                       fmt::format("PRAGMA {}({})", pragma_name, QuoteIdentifier(object_name)));
}

Result<SqliteHandle> CopySchema(sqlite3* source) {
  sqlite3* target = nullptr;
  const int result_code = sqlite3_open_v2(":memory:", &target, SQLITE_OPEN_READWRITE, nullptr);
  SqliteHandle copy(target);
  if (result_code != SQLITE_OK) return Status(StatusCode::kInternal, sqlite3_errstr(result_code));
  RETURN_IF_ERROR(CopyDefinitions(source, target));
  RETURN_IF_ERROR(CopyStatistics(source, target));
  return copy;
}

std::vector<std::string> ExplainQueryPlan(sqlite3* connection, std::string_view sql) {
  constexpr size_t kDetailColumn = 3;
  std::vector<std::string> lines;
  while (!sql.empty()) {
    const Result<TextRows> rows =
        QueryTextRows(connection, fmt::format("EXPLAIN QUERY PLAN {}", ConsumeStatement(sql).text));
    if (!rows.ok()) continue;
    for (const auto& row : *rows) lines.push_back(row[kDetailColumn]);
  }
  return lines;
}

}  // namespace coldpage
