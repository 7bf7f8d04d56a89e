#pragma once

// Code that is part of libcoldpage.so includes this header and never <sqlite3.h>. It routes every
// sqlite3_* call through `sqlite3_api`, which the extension entry point sets to the host program's
// SQLite and InitializeLinkedSqlite sets to the linked library.

#include <sqlite3ext.h>

#include <memory>
#include <string>

extern const sqlite3_api_routines* sqlite3_api;

namespace coldpage {

// False if the host program's SQLite has no mutexes. Only the host's own thread may then call it.
bool IsSqliteThreadSafe();
// Sets the result of IsSqliteThreadSafe. The first call opens a connection, and later ones do
// nothing, so an auto-extension can call it.
void DetectSqliteThreadSafety();

struct SqliteDeleter {
  void operator()(sqlite3* connection) const { sqlite3_close_v2(connection); }
  void operator()(sqlite3_stmt* statement) const { sqlite3_finalize(statement); }
};

using SqliteHandle = std::unique_ptr<sqlite3, SqliteDeleter>;
using StatementHandle = std::unique_ptr<sqlite3_stmt, SqliteDeleter>;

// Formats as sqlite3_mprintf does: %Q quotes a text, and %w escapes a name inside double quotes.
template <typename... Arguments>
std::string FormatSql(const char* format, Arguments... arguments) {
  const std::unique_ptr<char, void (*)(void*)> sql(sqlite3_mprintf(format, arguments...),
                                                   sqlite3_free);
  if (!sql) throw std::bad_alloc();
  return sql.get();
}

}  // namespace coldpage
