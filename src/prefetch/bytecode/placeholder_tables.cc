#include "prefetch/bytecode/placeholder_tables.h"

#include "sql/prepare.h"
#include "util/text.h"

namespace coldpage {
namespace {

constexpr size_t kMaxPlaceholderNameCount = 64;  // Each name costs one more prepare.
// A table with few rows becomes the outer loop of a join, as a list of keys or a search does.
constexpr int kPlaceholderRowCount = 10;

using ColumnNames = std::set<std::string>;

int ConnectPlaceholder(sqlite3* connection, void* column_names, int /*argument_count*/,
                       const char* const* /*arguments*/, sqlite3_vtab** table,
                       char** /*error_message*/) {
  sqlite3_str* const text = sqlite3_str_new(connection);
  // The hidden columns receive the arguments of a table-valued function.
  sqlite3_str_appendall(text,
                        "CREATE TABLE x([ 0], [ 1] HIDDEN, [ 2] HIDDEN, [ 3] HIDDEN, [ 4] HIDDEN");
  for (const std::string& name : *static_cast<const ColumnNames*>(column_names)) {
    sqlite3_str_appendf(text, ", \"%w\"", name.c_str());
  }
  sqlite3_str_appendall(text, ")");
  const std::unique_ptr<char, void (*)(void*)> sql(sqlite3_str_finish(text), sqlite3_free);
  const int result_code = sql ? sqlite3_declare_vtab(connection, sql.get()) : SQLITE_NOMEM;
  if (result_code != SQLITE_OK) return result_code;
  sqlite3_vtab_config(connection, SQLITE_VTAB_INNOCUOUS);
  *table = static_cast<sqlite3_vtab*>(sqlite3_malloc(sizeof(sqlite3_vtab)));
  return *table == nullptr ? SQLITE_NOMEM : SQLITE_OK;
}

// Uses every constraint, so that the program has no further test of unknown values.
int ChoosePlaceholderPlan(sqlite3_vtab* /*table*/, sqlite3_index_info* plan) {
  int argument_count = 0;
  for (int index = 0; index < plan->nConstraint; ++index) {
    if (plan->aConstraint[index].usable != 0) {
      plan->aConstraintUsage[index] = {.argvIndex = ++argument_count, .omit = 1};
    }
  }
  plan->estimatedRows = kPlaceholderRowCount;
  plan->estimatedCost = kPlaceholderRowCount;
  return SQLITE_OK;
}

int DisconnectPlaceholder(sqlite3_vtab* table) {
  sqlite3_free(table);
  return SQLITE_OK;
}

const sqlite3_module kPlaceholderModule = {
    .xConnect = ConnectPlaceholder,
    .xBestIndex = ChoosePlaceholderPlan,
    .xDisconnect = DisconnectPlaceholder,
    .xOpen = [](sqlite3_vtab*, sqlite3_vtab_cursor**) { return SQLITE_ERROR; },
    .xUpdate = [](sqlite3_vtab*, int, sqlite3_value**, sqlite3_int64*) { return SQLITE_ERROR; },
};

// Replacing a module discards its table, so SQLite declares the columns again.
bool CreatePlaceholderModule(sqlite3* connection, const std::string& name, ColumnNames& columns) {
  return sqlite3_create_module(connection, name.c_str(), &kPlaceholderModule, &columns) ==
         SQLITE_OK;
}

// Replacing a real module frees state that its SQL functions still use.
bool IsModuleNameUnused(sqlite3* connection, const std::string& name) {
  sqlite3_stmt* handle = nullptr;
  sqlite3_prepare_v2(connection, "PRAGMA module_list", -1, &handle, nullptr);
  const StatementHandle statement(handle);
  // A build without this pragma compiles it to a statement without columns.
  if (sqlite3_column_count(handle) == 0) return false;
  int result_code = SQLITE_ROW;
  while ((result_code = sqlite3_step(handle)) == SQLITE_ROW) {
    const auto* module_name = reinterpret_cast<const char*>(sqlite3_column_text(handle, 0));
    if (module_name == nullptr || sqlite3_stricmp(module_name, name.c_str()) == 0) return false;
  }
  return result_code == SQLITE_DONE;
}

}  // namespace

std::string GetUnqualifiedName(std::string_view name) {
  // SQLite reports a double-quoted name with its quotes and a suggestion.
  if (name.starts_with('"')) return ConvertToLowerCase(name.substr(1, name.rfind('"') - 1));
  return ConvertToLowerCase(name.substr(name.rfind('.') + 1));
}

bool PlaceholderTables::DefineMissingName(sqlite3* connection) {
  if (name_count_ == kMaxPlaceholderNameCount) return false;
  bool is_defined = false;
  if (const auto table_name = FindErrorSubject(connection, {"no such table: "})) {
    last_table_name_ = GetUnqualifiedName(*table_name);
    if (!IsModuleNameUnused(connection, last_table_name_)) return false;
    const auto [entry, is_new] = columns_by_table_.try_emplace(last_table_name_);
    is_defined = is_new && CreatePlaceholderModule(connection, entry->first, entry->second);
  } else if (const auto column_name =
                 FindErrorSubject(connection, {"no such column: ", " has no column named "})) {
    is_defined = DefineColumn(connection, *column_name);
  }
  name_count_ += is_defined ? 1 : 0;
  return is_defined;
}

// A qualifier can be an alias, so every table gets such a column. An unqualified name would then be
// ambiguous.
bool PlaceholderTables::DefineColumn(sqlite3* connection, std::string_view qualified_name) {
  const bool is_qualified = qualified_name.find('.') != std::string_view::npos;
  bool is_defined = false;
  for (auto& [table_name, columns] : columns_by_table_) {
    if ((is_qualified || table_name == last_table_name_) &&
        columns.insert(GetUnqualifiedName(qualified_name)).second) {
      is_defined = CreatePlaceholderModule(connection, table_name, columns);
    }
  }
  return is_defined;
}

}  // namespace coldpage
