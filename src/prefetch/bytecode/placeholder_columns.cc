#include "prefetch/bytecode/placeholder_columns.h"

#include "btree/page_source_connection.h"
#include "prefetch/bytecode/placeholder_tables.h"
#include "sql/prepare.h"
#include "sql/tokenizer.h"

namespace coldpage {
namespace {

constexpr int kMaxPlaceholderColumnCount = 8;  // Each repeats the parse of the whole schema.

// Returns the table that an UPDATE or INSERT writes, or null.
const SchemaEntry* FindWrittenTable(std::string_view sql, std::span<const SchemaEntry> schema) {
  SqlTokenizer tokenizer(sql);
  SqlToken token = tokenizer.ReadToken();
  while (token && !token.MatchesAny({"UPDATE", "INTO"})) token = tokenizer.ReadToken();
  if (tokenizer.SkipToken("OR")) tokenizer.ReadToken();
  token = tokenizer.ReadToken();
  if (tokenizer.SkipToken(".")) token = tokenizer.ReadToken();
  const std::string name = token.GetUnquotedText();
  const auto table = std::ranges::find_if(schema, [&](const SchemaEntry& entry) {
    return entry.type == "table" && entry.root_page != 0 &&
           sqlite3_stricmp(entry.name.c_str(), name.c_str()) == 0;
  });
  return token && table != schema.end() ? &*table : nullptr;
}

// Returns the offset of the comma or parenthesis after the last column of a CREATE TABLE.
std::optional<size_t> FindColumnListEnd(std::string_view sql) {
  SqlTokenizer tokenizer(sql);
  int depth = 0;
  while (const SqlToken token = tokenizer.ReadToken()) {
    const bool precedes_constraint =
        token.Matches(",") &&
        tokenizer.PeekToken().MatchesAny({"CONSTRAINT", "PRIMARY", "UNIQUE", "CHECK", "FOREIGN"});
    if (depth == 1 && (precedes_constraint || token.Matches(")"))) {
      return token.text.data() - sql.data();
    }
    depth += token.Matches("(") ? 1 : token.Matches(")") ? -1 : 0;
  }
  return std::nullopt;
}

}  // namespace

bool PlaceholderColumns::AddMissingColumn(sqlite3* connection, std::string_view sql,
                                          std::span<const SchemaEntry> schema) {
  const auto qualified_name =
      FindErrorSubject(connection, {"no such column: ", " has no column named "});
  if (!qualified_name || column_count_ == kMaxPlaceholderColumnCount) return false;
  const SchemaEntry* table = FindWrittenTable(sql, schema);
  if (table == nullptr) return false;
  std::string& table_sql = table_sql_.try_emplace(table->name, table->sql).first->second;
  // A STRICT table needs a type.
  const std::string definition =
      ", " + QuoteIdentifier(GetUnqualifiedName(*qualified_name)) + " ANY";
  const std::optional<size_t> offset = FindColumnListEnd(table_sql);
  if (!offset || table_sql.find(definition) != std::string::npos) return false;
  table_sql.insert(*offset, definition);
  ++column_count_;
  return true;
}

// ALTER TABLE would check every row of a STRICT table, and run the tenant's CHECK expressions.
Status PlaceholderColumns::WriteSchema(WritablePageSource& pages) const {
  if (IsEmpty()) return {};
  ASSIGN_OR_RETURN(const SqliteHandle connection, OpenWritableConnection(pages));
  sqlite3_db_config(connection.get(), SQLITE_DBCONFIG_DEFENSIVE, 0, nullptr);
  std::string script = "PRAGMA journal_mode = MEMORY; PRAGMA writable_schema = ON;";
  for (const auto& [name, sql] : table_sql_) {
    script += FormatSql("UPDATE sqlite_master SET sql = %Q WHERE type = 'table' AND name = %Q;",
                        sql.c_str(), name.c_str());
  }
  if (sqlite3_exec(connection.get(), script.c_str(), nullptr, nullptr, nullptr) == SQLITE_OK) {
    return {};
  }
  return MakeError(StatusCode::kIoError, "cannot add placeholder columns to the schema: {}",
                   sqlite3_errmsg(connection.get()));
}

}  // namespace coldpage
