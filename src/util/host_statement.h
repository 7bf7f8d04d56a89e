#pragma once

// Statements that a VFS call runs on the host's connection. A callback of the host that ran SQL
// there would re-enter SQLite's pager.

#include "util/sqlite_api.h"

namespace coldpage {

// Calls sqlite3_step. If the main database is in a Coldpage VFS, SQLite calls no profile callback.
int StepHostStatement(sqlite3_stmt* statement);
// Calls sqlite3_reset, which calls the profile callback of an unfinished statement.
void ResetHostStatement(sqlite3_stmt* statement);

// Returns the statement of this thread's innermost call of either function, or null.
sqlite3_stmt* GetHostStatement();

}  // namespace coldpage
