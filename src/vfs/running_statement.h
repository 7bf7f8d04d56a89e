#pragma once

// Finds out, from inside a VFS call, what a connection is executing.

#include <string_view>
#include <vector>

#include "prefetch/prefetcher.h"
#include "util/sqlite_api.h"

namespace coldpage {

// Returns all statements that have begun and not ended. Open blobs and SQLite's schema queries are
// among them, and have no text.
std::vector<sqlite3_stmt*> ListBusyStatements(sqlite3* connection);
// Returns whether one of them starts with `keyword`.
bool HasBusyStatement(sqlite3* connection, std::string_view keyword);
bool IsReadOnlyBlob(sqlite3_stmt* statement);

// Returns the statement that is inside sqlite3_step, or null during a prepare or a backup.
sqlite3_stmt* FindRunningStatement(sqlite3* connection);

// Returns whether the running statement is the query on sqlite_stat1 of a connecting R-tree. With
// an auxiliary column, as in every geopoly table, SQLite ignores the error of that query. The table
// then lacks its prepared statements, so its writes succeed and have no effect.
bool IsReadingRtreeStatistics(sqlite3* connection);

// Returns the quoted name of the shadow table _rowid of a table whose last connect has ended in
// that state, or an empty string.
std::string_view FindUnpreparedRtree(sqlite3* connection);

// Returns whether a virtual table module holds a prepared statement.
bool HasModuleStatement(sqlite3* connection);

// Returns the application's statement that most probably causes the current read, or null. While it
// runs, a virtual table module can be stepping statements of its own.
sqlite3_stmt* FindStatementToPlan(sqlite3* connection);

// Returns the SQL text of `statement` with its bound values. SQLite reveals them only as text with
// 15 significant digits, so they are hints. Values that cannot be recovered are left out.
BoundStatement GetBoundStatement(sqlite3_stmt* statement);

}  // namespace coldpage
