#include "util/linked_sqlite.h"

#include <fmt/core.h>
#include <sqlite3.h>

#include <cstdlib>

#include "util/status.h"

extern const sqlite3_api_routines* sqlite3_api;

namespace coldpage {
namespace {

int CaptureApiRoutines(sqlite3* /*connection*/, char** /*error*/, const sqlite3_api_routines* api) {
  sqlite3_api = api;
  return SQLITE_OK;
}

}  // namespace

void InitializeLinkedSqlite() {
  // Lookaside would add 48 kB to each connection, and a node keeps thousands of idle ones.
  sqlite3_config(SQLITE_CONFIG_LOOKASIDE, 0, 0);
  // Otherwise each connection allocates 20 pages at once.
  sqlite3_config(SQLITE_CONFIG_PAGECACHE, nullptr, 0, 0);
  // SQLite reveals its table of API routines only to extensions.
  const auto entry_point = reinterpret_cast<void (*)()>(&CaptureApiRoutines);
  sqlite3_auto_extension(entry_point);
  sqlite3* connection = nullptr;
  COLDPAGE_CHECK(sqlite3_open(":memory:", &connection) == SQLITE_OK);
  sqlite3_close(connection);
  sqlite3_cancel_auto_extension(entry_point);
}

void RequireBundledSqliteVersion() {
  if (sqlite3_libversion_number() >= SQLITE_VERSION_NUMBER) return;
  fmt::print(stderr,
             "error: this program needs SQLite {} or later, but loaded SQLite {}. Keep "
             "../lib/coldpage/libsqlite3.so.0 beside its directory, and preload no other SQLite.\n",
             SQLITE_VERSION, sqlite3_libversion());
  std::_Exit(EXIT_FAILURE);
}

}  // namespace coldpage
