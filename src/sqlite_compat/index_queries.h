#pragma once

// SQL helpers that the checks and the rebuild of indexes share.

#include "btree/computed_index.h"
#include "util/sqlite_api.h"

namespace coldpage {

// Returns null after an error.
StatementHandle PrepareStatement(sqlite3* connection, const std::string& sql);

// Text is in UTF-8, or with `keeps_encoding` in the database's encoding.
Value GetResultValue(sqlite3_stmt* statement, int column, bool keeps_encoding = false);

// Returns kInvalidArgument if the database's contents caused the connection's last error.
Status MakeIndexError(sqlite3* connection, std::string_view operation, const ComputedIndex& index);

// Returns an empty name if columns have all three.
std::string FindRowidName(std::string_view table_sql);

// Returns the clause that makes a query read the table of `index`, and no secondary index.
Result<std::string> ReadTableAccessPath(sqlite3* connection, std::span<const SchemaEntry> schema,
                                        const ComputedIndex& index);

}  // namespace coldpage
