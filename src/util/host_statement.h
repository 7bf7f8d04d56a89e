#pragma once

// Statements that a VFS call runs on the host's connection. A callback of the host that ran SQL
// there would re-enter SQLite's pager.

#include "util/sqlite_api.h"

namespace coldpage {

// Calls sqlite3_step. See IsStartingHostStatement.
int StepHostStatement(sqlite3_stmt* statement);
// Calls sqlite3_reset, which calls the profile callback of an unfinished statement.
void ResetHostStatement(sqlite3_stmt* statement);

// Returns the statement of this thread's innermost call of either function, or null.
sqlite3_stmt* GetHostStatement();
// While this is true, xCurrentTimeInt64 must return zero. SQLite takes a statement's start time
// from the main database's VFS before it marks it busy, and calls no profile callback if that is
// zero.
bool IsStartingHostStatement();
// Returns whether the main database's VFS does that for `statement`, which must not be busy.
bool SuppressesProfileCallback(sqlite3_stmt* statement);

}  // namespace coldpage
