#include "cli/export_warnings.h"

#include "btree/computed_index.h"
#include "cli/terminal.h"
#include "sqlite_compat/full_text_import.h"
#include "sqlite_compat/index_import.h"
#include "sqlite_compat/stored_columns.h"
#include "sqlite_file/sqlite_file.h"
#include "vfs/checks/fts5_guard.h"

namespace coldpage {
namespace {

Result<std::vector<std::string>> ListExportWarnings(const std::string& path) {
  std::vector<std::string> warnings;
  ASSIGN_OR_RETURN(const auto pages, OpenSqliteFile(path));
  if (pages->GetPageCount() == 0) return warnings;
  ASSIGN_OR_RETURN(const std::vector<ComputedIndex> indexes, ReadComputedIndexes(*pages));
  if (!indexes.empty()) {
    warnings.push_back(fmt::format(
        "index {:?} can depend on the version of SQLite; the application must first run REINDEX",
        indexes.front().name));
  }
  for (const ComputedIndex& index : indexes) {
    if (!index.uses_stored_column) continue;
    warnings.push_back(fmt::format(
        "index {:?} reads a STORED column, which REINDEX does not recompute; if the application "
        "finds rows WHERE column IS NOT (expression), it must not update them as usual: {}",
        index.name, kStoredColumnAdvice));
  }
  ASSIGN_OR_RETURN(const auto tables,
                   ListFullTextTablesWithReals(*pages, GetMaxIndexCpuTime(*pages)));
  for (const SchemaEntry& table : tables) {
    warnings.push_back(
        fmt::format("SQLite before 3.52 can index other tokens for the real numbers of full-text "
                    "table {:?}; such an application must first index its rows again, as with the "
                    "table's 'rebuild' command",
                    table.name));
  }
  ASSIGN_OR_RETURN(const auto table_names, ListIncompatibleFts5Tables(*pages));
  for (const std::string& name : table_names) {
    warnings.push_back(fmt::format(
        "SQLite before 3.44 can corrupt FTS5 table {:?}; for such an application, run the table's "
        "'optimize' command with coldpage sql, and export again",
        name));
  }
  return warnings;
}

}  // namespace

void PrintExportWarnings(const std::string& database_name, const std::string& path) {
  const Result<std::vector<std::string>> warnings = ListExportWarnings(path);
  if (!warnings.ok()) {
    PrintWarning(database_name, "the indexes were not checked: " + warnings.status().message());
    return;
  }
  for (const std::string& warning : *warnings) PrintWarning(database_name, warning);
}

}  // namespace coldpage
