#include "pack/full_text_import.h"

#include "btree/error_recording_source.h"
#include "btree/page_source_connection.h"
#include "btree/virtual_table_definition.h"
#include "pack/sqlite_file.h"
#include "util/checksum.h"

namespace coldpage {
namespace {

// SQLITE_DBCONFIG_FP_DIGITS, and the first version with it. The system's headers can be older.
constexpr int kRealDigitsOption = 1023;
constexpr int kRealDigitsVersion = 3'052'000;
constexpr int kOldRealDigitCount = 15;
constexpr int kRealDigitCount = 17;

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

// Hashes the text of the indexed columns, up to the first row that this SQLite cannot read.
uint64_t HashIndexedText(sqlite3* connection, const VirtualTableDefinition& table,
                         int real_digit_count) {
  sqlite3_db_config(connection, kRealDigitsOption, real_digit_count, nullptr);
  const std::string sql = "SELECT * FROM " + QuoteIdentifier(table.name);
  sqlite3_stmt* statement = nullptr;
  sqlite3_prepare_v2(connection, sql.c_str(), -1, &statement, nullptr);
  const StatementHandle handle(statement);
  std::vector<int> columns;
  for (int column = 0; column < sqlite3_column_count(statement); ++column) {
    const char* name = sqlite3_column_name(statement, column);
    if (name == nullptr || IsColumnIndexed(table, name)) columns.push_back(column);
  }
  uint64_t hash = 0;
  while (!columns.empty() && sqlite3_step(statement) == SQLITE_ROW) {
    for (const int column : columns) {
      const auto* text = reinterpret_cast<const char*>(sqlite3_column_text(statement, column));
      if (text == nullptr) continue;
      hash = ComputeChecksum(std::string_view(text, sqlite3_column_bytes(statement, column)), hash);
    }
  }
  return hash;
}

// Returns false if the command reports that the index differs from its content.
Result<bool> RunFullTextCommand(sqlite3* connection, const SchemaEntry& table, const char* command,
                                int real_digit_count) {
  sqlite3_db_config(connection, kRealDigitsOption, real_digit_count, nullptr);
  const bool is_fts5 = VirtualTableDefinition(table).IsFts5();
  const std::string sql =
      fmt::format("INSERT INTO {0}({0}{1}) VALUES ('{2}'{3})", QuoteIdentifier(table.name),
                  is_fts5 ? ", rank" : "", command, is_fts5 ? ", 1" : "");
  const int code = sqlite3_exec(connection, sql.c_str(), nullptr, nullptr, nullptr) & 0xff;
  if (code == SQLITE_OK || code == SQLITE_CORRUPT) return code == SQLITE_OK;
  return MakeError(StatusCode::kIoError, "{} of full-text table {:?}: {}", command, table.name,
                   sqlite3_errmsg(connection));
}

// An application can index only some rows of external content, which a rebuild would change.
Status RebuildIfComplete(sqlite3* connection, const SchemaEntry& table,
                         std::vector<std::string>& warnings) {
  ASSIGN_OR_RETURN(const bool is_current,
                   RunFullTextCommand(connection, table, "integrity-check", kRealDigitCount));
  if (is_current) return {};
  bool is_complete = true;
  if (FindContentOption(VirtualTableDefinition(table))) {
    ASSIGN_OR_RETURN(is_complete,
                     RunFullTextCommand(connection, table, "integrity-check", kOldRealDigitCount));
  }
  if (is_complete)
    RETURN_IF_ERROR(RunFullTextCommand(connection, table, "rebuild", kRealDigitCount));
  warnings.push_back(fmt::format(
      "full-text table {:?} has real numbers for which SQLite before 3.52 indexes other tokens; {}",
      table.name,
      is_complete
          ? "it was rebuilt, so such a program must run its 'rebuild' command before it writes"
          : "it also differs from its content table, so index its rows again on a node"));
  return {};
}

}  // namespace

Status RebuildFullTextReals(std::unique_ptr<PageSource>& pages,
                            std::vector<std::string>& warnings) {
  if (pages->GetPageCount() == 0 || sqlite3_libversion_number() < kRealDigitsVersion) return {};
  const auto list_tables = [](PageSource& source) -> Result<std::vector<SchemaEntry>> {
    ASSIGN_OR_RETURN(const DatabaseHeader header, ReadDatabaseHeader(source));
    ASSIGN_OR_RETURN(std::vector<SchemaEntry> tables, ReadSchema(source, header));
    std::erase_if(tables, [](const SchemaEntry& entry) {
      if (!IsVirtualTable(entry)) return true;
      const VirtualTableDefinition table(entry);
      return !table.IsFullText() || FindContentOption(table) == "";
    });
    if (tables.empty()) return tables;
    ASSIGN_OR_RETURN(const SqliteHandle connection, OpenPageSourceConnection(source));
    std::erase_if(tables, [&](const SchemaEntry& entry) {
      const VirtualTableDefinition table(entry);
      return HashIndexedText(connection.get(), table, kOldRealDigitCount) ==
             HashIndexedText(connection.get(), table, kRealDigitCount);
    });
    return tables;
  };
  ASSIGN_OR_RETURN(const auto tables, ReadUnlessMalformed(*pages, list_tables));
  if (tables.empty()) return {};
  const size_t warning_count = warnings.size();
  const auto rebuild_tables = [&](sqlite3* connection) -> Status {
    for (const SchemaEntry& table : tables) {
      RETURN_IF_ERROR(RebuildIfComplete(connection, table, warnings));
    }
    return {};
  };
  ASSIGN_OR_RETURN(auto copy, CreateModifiedCopy(*pages, rebuild_tables));
  if (warnings.size() > warning_count) pages = std::move(copy);
  return {};
}

}  // namespace coldpage
