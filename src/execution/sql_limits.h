#pragma once

#include <map>
#include <optional>
#include <string>

#include "util/sqlite_api.h"
#include "util/status.h"

namespace coldpage {

// Limits the statements of a token to queries, transactions, and changes of rows.
struct SqlLimits {
  // If set, the only tables that a statement may use, in lower case, and whether it may write each.
  std::optional<std::map<std::string, bool>> tables;
};

// Returns kPermissionDenied if `statement` can use a table that `limits` does not allow, also
// through a view, a trigger or a foreign key. kIoError means that the connection holds the error of
// a SQLite call. It reads the schema table if the statement uses any table.
//
// The tables come from the statement's bytecode. SQLite's authorizer omits some, such as the source
// of INSERT ... SELECT *, and cannot tell a view from a common table expression of the same name.
Status CheckTableLimits(sqlite3_stmt* statement, const SqlLimits& limits);

}  // namespace coldpage
