#include "pack/full_text_import.h"

#include "btree/error_recording_source.h"
#include "btree/page_source_connection.h"
#include "btree/virtual_table_definition.h"
#include "pack/index_check.h"
#include "pack/sqlite_file.h"
#include "sql/cpu_limit.h"
#include "util/checksum.h"

namespace coldpage {
namespace {

constexpr int kRealDigitsVersion = 3'052'000;  // The first version with SetRealDigitCount.

bool IsOption(std::span<const SqlToken> tokens, std::string_view name) {
  return tokens.size() == 3 && tokens[0].Matches(name) && tokens[1].Matches("=");
}

// Returns nullopt if `table` stores its own content, and "" if it is contentless.
std::optional<std::string> FindContentOption(const VirtualTableDefinition& table) {
  for (const std::vector<SqlToken>& tokens : table.arguments) {
    if (IsOption(tokens, "content")) return std::string(tokens[2].GetUnquotedText());
  }
  return std::nullopt;
}

bool IsColumnIndexed(const VirtualTableDefinition& table, std::string_view column_name) {
  const auto names_column = [&](const SqlToken& token) {
    return ConvertToLowerCase(token.GetUnquotedText()) == ConvertToLowerCase(column_name);
  };
  return std::ranges::none_of(table.arguments, [&](const std::vector<SqlToken>& tokens) {
    return table.IsFts5()
               ? tokens.size() == 2 && tokens[1].Matches("UNINDEXED") && names_column(tokens[0])
               : IsOption(tokens, "notindexed") && names_column(tokens[2]);
  });
}

// Returns whether the external content of `table` is a view or a table whose SQL rounds numbers
// or names one of `recomputed_tables`.
bool HasRoundedContent(const SchemaEntry& table, std::span<const SchemaEntry> schema,
                       const std::set<std::string>& recomputed_tables) {
  const std::string name =
      ConvertToLowerCase(FindContentOption(VirtualTableDefinition(table)).value_or(""));
  const auto content = std::ranges::find(
      schema, name, [](const SchemaEntry& entry) { return ConvertToLowerCase(entry.name); });
  if (content == schema.end()) return false;
  SqlTokenizer tokenizer(content->sql);
  while (const SqlToken token = tokenizer.ReadToken()) {
    if (recomputed_tables.contains(ConvertToLowerCase(token.GetUnquotedText()))) return true;
    if (token.MatchesAny({"round", "printf", "format"}) && tokenizer.PeekToken().Matches("(")) {
      return true;
    }
  }
  return false;
}

// Returns kUnsupported if the file's contents or the CPU limit caused the connection's last error.
Status MakeFullTextError(sqlite3* connection, const SchemaEntry& table) {
  const int code = sqlite3_errcode(connection) & 0xff;
  const bool is_unsupported = code == SQLITE_ERROR || code == SQLITE_INTERRUPT ||
                              code == SQLITE_CORRUPT || code == SQLITE_CONSTRAINT ||
                              code == SQLITE_MISMATCH || code == SQLITE_TOOBIG;
  return MakeError(is_unsupported ? StatusCode::kUnsupported : StatusCode::kIoError,
                   "cannot check full-text table {:?}: {:?}", table.name,
                   std::string_view(sqlite3_errmsg(connection)));
}

// Hashes the text of the indexed columns. ListSchemaProblems reports a table that does not open.
Result<uint64_t> HashIndexedText(sqlite3* connection, const SchemaEntry& table,
                                 int real_digit_count) {
  SetRealDigitCount(connection, real_digit_count);
  const std::string sql = "SELECT * FROM " + QuoteIdentifier(table.name);
  sqlite3_stmt* statement = nullptr;
  sqlite3_prepare_v2(connection, sql.c_str(), -1, &statement, nullptr);
  const StatementHandle handle(statement);
  const VirtualTableDefinition definition(table);
  std::vector<int> columns;
  for (int column = 0; column < sqlite3_column_count(statement); ++column) {
    const char* name = sqlite3_column_name(statement, column);
    if (name == nullptr || IsColumnIndexed(definition, name)) columns.push_back(column);
  }
  uint64_t hash = 0;
  if (sqlite3_errcode(connection) == SQLITE_INTERRUPT) return MakeFullTextError(connection, table);
  if (columns.empty()) return hash;
  while (sqlite3_step(statement) == SQLITE_ROW) {
    for (const int column : columns) {
      const auto* text = reinterpret_cast<const char*>(sqlite3_column_text(statement, column));
      if (text == nullptr) continue;
      hash = ComputeChecksum(std::string_view(text, sqlite3_column_bytes(statement, column)), hash);
    }
  }
  if (sqlite3_reset(statement) != SQLITE_OK) return MakeFullTextError(connection, table);
  return hash;
}

// Hashes the multiset of indexed tokens. It omits the last digits of long numbers, which versions
// of SQLite round differently even with the same digit count. With `is_rounded`, all numbers are
// equal.
Result<uint64_t> HashTokens(sqlite3* connection, const SchemaEntry& table, bool is_rounded) {
  constexpr size_t kComparedDigitCount = 8;
  const bool is_fts5 = VirtualTableDefinition(table).IsFts5();
  // The savepoint makes FTS4 write its pending tokens.
  const std::string sql = FormatSql(
      is_fts5
          ? "CREATE VIRTUAL TABLE IF NOT EXISTS temp.tokens USING fts5vocab(main, %Q, row)"
          : "CREATE VIRTUAL TABLE IF NOT EXISTS temp.tokens USING fts4aux(main, %Q); SAVEPOINT s",
      table.name.c_str());
  if (sqlite3_exec(connection, sql.c_str(), nullptr, nullptr, nullptr) != SQLITE_OK) {
    return MakeFullTextError(connection, table);
  }
  sqlite3_stmt* statement = nullptr;
  sqlite3_prepare_v2(connection,
                     is_fts5 ? "SELECT term, coalesce(cnt, doc) FROM temp.tokens"
                             : "SELECT term, occurrences FROM temp.tokens",
                     -1, &statement, nullptr);
  const StatementHandle handle(statement);
  uint64_t hash = 0;
  while (statement != nullptr && sqlite3_step(statement) == SQLITE_ROW) {
    const auto* text = reinterpret_cast<const char*>(sqlite3_column_text(statement, 0));
    std::string_view token = text == nullptr ? "" : text;
    if (token.find_first_not_of("0123456789") >= kComparedDigitCount) {
      token = is_rounded ? "0" : token.substr(0, kComparedDigitCount);
    }
    hash += ComputeChecksum(token) * static_cast<uint64_t>(sqlite3_column_int64(statement, 1));
  }
  if (sqlite3_errcode(connection) != SQLITE_DONE) return MakeFullTextError(connection, table);
  return hash;
}

// Returns false if the command reports that the index differs from its content.
Result<bool> RunFullTextCommand(sqlite3* connection, const SchemaEntry& table, const char* command,
                                int real_digit_count) {
  SetRealDigitCount(connection, real_digit_count);
  const bool is_fts5 = VirtualTableDefinition(table).IsFts5();
  const std::string sql =
      fmt::format("INSERT INTO main.{0}({0}{1}) VALUES ('{2}'{3})", QuoteIdentifier(table.name),
                  is_fts5 ? ", rank" : "", command, is_fts5 ? ", 1" : "");
  const int code = sqlite3_exec(connection, sql.c_str(), nullptr, nullptr, nullptr) & 0xff;
  if (code == SQLITE_OK || code == SQLITE_CORRUPT) return code == SQLITE_OK;
  return MakeFullTextError(connection, table);
}

// Returns false if the index needs no rebuild, and kUnsupported if the changes must be discarded.
Result<bool> RebuildIfComplete(sqlite3* connection, const SchemaEntry& table, bool is_rounded) {
  ASSIGN_OR_RETURN(const bool is_current,
                   RunFullTextCommand(connection, table, "integrity-check", kRealDigitCount));
  if (is_current) return false;
  const auto rebuild_index = [&](int real_digit_count) -> Status {
    ASSIGN_OR_RETURN(const bool is_rebuilt,
                     RunFullTextCommand(connection, table, "rebuild", real_digit_count));
    return is_rebuilt ? Status() : MakeFullTextError(connection, table);
  };
  // An application can index only some rows of external content, or other text.
  if (FindContentOption(VirtualTableDefinition(table))) {
    ASSIGN_OR_RETURN(const uint64_t stored_hash, HashTokens(connection, table, is_rounded));
    RETURN_IF_ERROR(rebuild_index(kOldRealDigitCount));
    ASSIGN_OR_RETURN(const uint64_t complete_hash, HashTokens(connection, table, is_rounded));
    // fts4aux lists only the tokens of language 0.
    if (stored_hash != complete_hash ||
        ConvertToLowerCase(table.sql).find("languageid=") != std::string::npos) {
      return MakeError(StatusCode::kUnsupported,
                       "full-text table {:?} differs from its content table", table.name);
    }
  }
  RETURN_IF_ERROR(rebuild_index(kRealDigitCount));
  return true;
}

std::string DescribeUncheckedIndex(std::string_view cause) {
  return fmt::format(
      "{}; SQLite before 3.52 indexes other tokens for real numbers, so if it has any, index its "
      "rows again on a node",
      cause);
}

}  // namespace

bool HasExternalContent(const SchemaEntry& entry) {
  return IsVirtualTable(entry) && FindContentOption(VirtualTableDefinition(entry)).has_value();
}

Status RebuildFullTextReals(std::unique_ptr<PageSource>& pages, Duration max_cpu_time,
                            const std::set<std::string>& recomputed_tables,
                            std::vector<std::string>& warnings) {
  if (pages->GetPageCount() == 0 || sqlite3_libversion_number() < kRealDigitsVersion) return {};
  std::vector<SchemaEntry> schema;
  const auto list_tables = [&](PageSource& source) -> Result<std::vector<SchemaEntry>> {
    ASSIGN_OR_RETURN(const DatabaseHeader header, ReadDatabaseHeader(source));
    ASSIGN_OR_RETURN(schema, ReadSchema(source, header));
    std::vector<SchemaEntry> tables = schema;
    std::erase_if(tables, [](const SchemaEntry& entry) {
      if (!IsVirtualTable(entry)) return true;
      const VirtualTableDefinition table(entry);
      return !table.IsFullText() || FindContentOption(table) == "";
    });
    if (tables.empty()) return tables;
    ASSIGN_OR_RETURN(const SqliteHandle connection, OpenPageSourceConnection(source));
    std::vector<SchemaEntry> affected_tables;
    for (const SchemaEntry& entry : tables) {
      const auto old_hash = HashIndexedText(connection.get(), entry, kOldRealDigitCount);
      const auto hash =
          old_hash.ok() ? HashIndexedText(connection.get(), entry, kRealDigitCount) : old_hash;
      if (hash.status().code() == StatusCode::kUnsupported) {
        warnings.push_back(DescribeUncheckedIndex(hash.status().message()));
      } else if (!hash.ok() || *old_hash != *hash ||
                 HasRoundedContent(entry, schema, recomputed_tables)) {
        affected_tables.push_back(entry);
      }
    }
    return affected_tables;
  };
  Result<std::vector<SchemaEntry>> tables = std::vector<SchemaEntry>();
  RETURN_IF_ERROR(RunWithSqliteCpuLimit(
      max_cpu_time, [&] { tables = ReadUnlessMalformed(*pages, list_tables); }));
  RETURN_IF_ERROR(tables);
  for (const SchemaEntry& table : *tables) {
    Result<bool> is_rebuilt = false;
    auto copy = CreateModifiedCopy(*pages, [&](sqlite3* connection) -> Status {
      RETURN_IF_ERROR(RunWithSqliteCpuLimit(max_cpu_time, [&] {
        is_rebuilt = RebuildIfComplete(connection, table,
                                       HasRoundedContent(table, schema, recomputed_tables));
      }));
      // Bounds the total time of the tables that reach the limit.
      if (sqlite3_errcode(connection) == SQLITE_INTERRUPT) max_cpu_time /= 2;
      return is_rebuilt.status();
    });
    if (is_rebuilt.status().code() == StatusCode::kUnsupported) {
      warnings.push_back(DescribeUncheckedIndex(is_rebuilt.status().message()));
      continue;
    }
    RETURN_IF_ERROR(copy);
    if (!*is_rebuilt) continue;
    pages = *std::move(copy);
    warnings.push_back(fmt::format(
        "full-text table {:?} has real numbers for which SQLite before 3.52 indexes other tokens; "
        "it was rebuilt, so such a program must run its 'rebuild' command before it writes",
        table.name));
  }
  return {};
}

}  // namespace coldpage
