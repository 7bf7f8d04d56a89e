#pragma once

// Converts between a prepared SQLite statement and Hrana's values.

#include "server/api/pipeline.h"
#include "util/sqlite_api.h"

namespace coldpage {

// Requires exactly one argument for each parameter. The arguments must outlive the bindings.
Status BindArguments(sqlite3_stmt* statement, const BoundStatement& source);

// Returns a column of the current row as UTF-8 text or as a blob.
Result<std::string_view> ReadColumnBytes(sqlite3_stmt* row, int column, bool is_text);

// Returns an error unless the output may grow to the given size.
using SizeReserver = std::function<Status(size_t)>;
// Appends a JSON array of Hrana's Col structures. `reserve_size` is optional.
Status AppendColumns(std::string& output, sqlite3_stmt* statement,
                     const SizeReserver& reserve_size);
// Appends Hrana's DescribeResult.
Status AppendDescription(std::string& output, sqlite3_stmt* statement,
                         const SizeReserver& reserve_size);
// Appends the current row as a JSON array of values, and calls `reserve_size` before each long one.
// After an error, part of the row is appended. A text that is not valid UTF-8 gives kUnsupported.
Status AppendRow(std::string& output, sqlite3_stmt* statement, const SizeReserver& reserve_size);

// Returns the name of the primary result code, such as "SQLITE_CONSTRAINT".
std::string_view GetSqliteCodeName(int result_code);

}  // namespace coldpage
