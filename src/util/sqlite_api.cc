#include "util/sqlite_api.h"

#include <atomic>

const sqlite3_api_routines* sqlite3_api = nullptr;

namespace coldpage {
namespace {

std::atomic<bool> is_sqlite_thread_safe = true;

}  // namespace

bool IsSqliteThreadSafe() { return is_sqlite_thread_safe; }

// sqlite3_threadsafe reports only the build option. SQLITE_CONFIG_SINGLETHREAD overrides FULLMUTEX.
void DetectSqliteThreadSafety() {
  static std::atomic<bool> has_started = false;
  if (has_started.exchange(true)) return;
  sqlite3* connection = nullptr;
  sqlite3_open_v2(":memory:", &connection, SQLITE_OPEN_READWRITE | SQLITE_OPEN_FULLMUTEX, nullptr);
  const SqliteHandle handle(connection);
  is_sqlite_thread_safe =
      sqlite3_threadsafe() != 0 && connection != nullptr && sqlite3_db_mutex(connection) != nullptr;
}

}  // namespace coldpage
