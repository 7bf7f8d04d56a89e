#pragma once

// Checks whether a pushed change means the same row and columns in the database as on the replica.
// For these functions, kIoError means that `connection` holds the error of a SQLite call.

#include "server/query/pushed_change.h"
#include "util/sqlite_api.h"

namespace coldpage {

// Returns kUnsupported with `change.has_unnamed_values` or `change.uses_rowid`, or if the table
// lacks a column of `change.key`. SQLite reads such a quoted name as a string. Disabling that would
// break triggers that rely on it.
Status CheckKeyColumns(sqlite3* connection, const PushedChange& change);

// Returns kUnsupported if `statements[index]` is a DROP COLUMN that moves a column of an earlier
// change. The client assigns that change's values by position to the table's final columns.
Status CheckDroppedColumn(sqlite3* connection, std::span<const BoundStatement> statements,
                          size_t index);

// Returns the index of a later DROP TABLE of `table_name`, if no other schema object and no
// statement in between can read that table. Then its changes from `index` on have no effect.
Result<std::optional<size_t>> FindDiscardingDrop(sqlite3* connection,
                                                 std::span<const BoundStatement> statements,
                                                 size_t index, const std::string& table_name);

}  // namespace coldpage
