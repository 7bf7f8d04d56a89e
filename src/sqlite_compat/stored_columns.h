#pragma once

// An UPDATE recomputes every STORED column of its row, but updates an index only if the statement
// assigns a column that the index depends on. So SQLite corrupts the index if the row has a value
// that it would not compute again. See journal/stored-columns.md.

#include "btree/computed_index.h"
#include "util/sqlite_api.h"

namespace coldpage {

inline constexpr std::string_view kStoredColumnAdvice =
    "an UPDATE recomputes the STORED columns of its rows, but their indexes only if it assigns an "
    "input; assign one too, as in SET note = 1, net = net for total AS (round(net, 2)), or make "
    "the "
    "STORED column an ordinary column";

// Returns the error for a transaction that has corrupted the index `index_name` in that way.
Status MakeStoredColumnError(std::string_view index_name);

// Returns the message of the connection's last error. If a statement has missed an index entry, it
// adds the advice: that happens before the commit if its transaction has outdated the entry.
std::string DescribeSqliteError(sqlite3* connection);

// Returns a warning for each STORED column that one of `indexes` reads, and that differs from its
// expression in a row. It skips a column that this SQLite cannot compute. Scans their tables.
Result<std::vector<std::string>> ListStoredColumnWarnings(PageSource& pages,
                                                          std::span<const ComputedIndex> indexes);

}  // namespace coldpage
