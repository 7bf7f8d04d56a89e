#include "execution/fts5_state.h"

namespace coldpage {

int DiscardFts5Structures(sqlite3* connection) {
  // FTS5 discards it when it opens a cursor.
  constexpr const char* kListQueriesSql =
      "SELECT format('SELECT 1 FROM main.\"%w\" WHERE _rowid_ = 0', name) FROM sqlite_schema "
      "WHERE sql GLOB 'CREATE VIRTUAL TABLE *[Ff][Tt][Ss]5*'";
  sqlite3_stmt* statement = nullptr;
  int result_code = sqlite3_prepare_v2(connection, kListQueriesSql, -1, &statement, nullptr);
  const StatementHandle handle(statement);
  if (result_code != SQLITE_OK) return result_code;
  while ((result_code = sqlite3_step(statement)) == SQLITE_ROW) {
    const auto* sql = reinterpret_cast<const char*>(sqlite3_column_text(statement, 0));
    if (sql == nullptr) return SQLITE_NOMEM;
    result_code = sqlite3_exec(connection, sql, nullptr, nullptr, nullptr);
    // The integrity check itself reports an unusable or damaged table.
    if (result_code != SQLITE_OK && result_code != SQLITE_ERROR && result_code != SQLITE_CORRUPT) {
      return result_code;
    }
  }
  return result_code == SQLITE_DONE ? SQLITE_OK : result_code;
}

}  // namespace coldpage
