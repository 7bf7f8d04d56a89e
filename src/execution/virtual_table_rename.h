#pragma once

#include "execution/statement_actions.h"
#include "util/sqlite_api.h"
#include "util/status.h"

namespace coldpage {

// Returns kInvalidArgument if `statement` would rename a virtual table without its shadow tables,
// as SQLite does for a module without xRename. `actions` are those of `statement`. kIoError means
// that the connection holds the error of a SQLite call.
Status CheckVirtualTableRename(sqlite3_stmt* statement, const StatementActions& actions);

}  // namespace coldpage
