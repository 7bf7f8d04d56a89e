#include "pack/full_text_import.h"

#include "btree/error_recording_source.h"
#include "btree/page_source_connection.h"
#include "btree/virtual_table_definition.h"
#include "pack/sqlite_file.h"

namespace coldpage {
namespace {

// SQLITE_DBCONFIG_FP_DIGITS, and the first version with it. The system's headers can be older.
constexpr int kRealDigitsOption = 1023;
constexpr int kRealDigitsVersion = 3'052'000;
constexpr int kOldRealDigitCount = 15;
constexpr int kRealDigitCount = 17;

bool HasExternalContent(const SchemaEntry& entry) {
  if (!IsVirtualTable(entry)) return false;
  const VirtualTableDefinition table(entry);
  return table.IsFullText() && std::ranges::any_of(table.arguments, [](const auto& tokens) {
           return tokens.size() == 3 && tokens[0].Matches("content") && tokens[1].Matches("=") &&
                  !tokens[2].GetUnquotedText().empty();
         });
}

// Returns false also if this SQLite cannot read the table.
bool HasLongReal(sqlite3* connection, const std::string& table_name) {
  const auto prepare_query = [&](const std::string& condition) {
    const std::string sql =
        fmt::format("SELECT * FROM {} WHERE {}", QuoteIdentifier(table_name), condition);
    sqlite3_stmt* statement = nullptr;
    sqlite3_prepare_v2(connection, sql.c_str(), -1, &statement, nullptr);
    return StatementHandle(statement);
  };
  std::string condition = "0";
  const StatementHandle columns = prepare_query(condition);
  for (int index = 0; index < sqlite3_column_count(columns.get()); ++index) {
    condition +=
        fmt::format(" OR typeof({0}) = 'real' AND CAST({0} AS TEXT) <> printf('%!.15g', {0})",
                    FormatSql("\"%w\"", sqlite3_column_name(columns.get(), index)));
  }
  const StatementHandle rows = prepare_query(condition);
  return rows && sqlite3_step(rows.get()) == SQLITE_ROW;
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

// An application can index only some rows, which a rebuild would change.
Status RebuildIfComplete(sqlite3* connection, const SchemaEntry& table,
                         std::vector<std::string>& warnings) {
  ASSIGN_OR_RETURN(const bool is_current,
                   RunFullTextCommand(connection, table, "integrity-check", kRealDigitCount));
  if (is_current) return {};
  ASSIGN_OR_RETURN(const bool is_complete,
                   RunFullTextCommand(connection, table, "integrity-check", kOldRealDigitCount));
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
    std::erase_if(tables, std::not_fn(HasExternalContent));
    if (tables.empty()) return tables;
    ASSIGN_OR_RETURN(const SqliteHandle connection, OpenPageSourceConnection(source));
    std::erase_if(tables, [&](const SchemaEntry& table) {
      return !HasLongReal(connection.get(), table.name);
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
