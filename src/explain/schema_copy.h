#pragma once

#include <string>
#include <vector>

#include "util/sqlite_api.h"
#include "util/status.h"

namespace coldpage {

using TextRows = std::vector<std::vector<std::string>>;

// Runs the first statement of `sql`, and returns its values as text, with NULL empty.
Result<TextRows> QueryTextRows(sqlite3* connection, const std::string& sql);

// Runs `PRAGMA pragma_name(object_name)`. A table can shadow a table-valued pragma function, but
// not this statement.
Result<TextRows> QueryPragmaRows(sqlite3* connection, std::string_view pragma_name,
                                 std::string_view object_name);

// Returns a database in memory with the tables, indexes, views and statistics of `source`, and no
// rows. SQLite plans a statement there as it does on `source`. An object that this process cannot
// create, such as a table with an unknown collation, is omitted.
Result<SqliteHandle> CopySchema(sqlite3* source);

// Returns the lines of EXPLAIN QUERY PLAN for those statements of `sql` that compile.
std::vector<std::string> ExplainQueryPlan(sqlite3* connection, std::string_view sql);

}  // namespace coldpage
