#pragma once

// Compares computed indexes with what this process's SQLite computes, and rebuilds them.

#include "btree/computed_index.h"
#include "util/sqlite_api.h"

namespace coldpage {

// Returns the SQLite version number that every computed index is known to agree with, or zero. The
// field is valid for one change counter, so a commit by a build that ignores it resets it to zero.
uint32_t ParseIndexVersion(std::string_view header);
// Returns the bytes at kIndexVersionFieldOffset that state `version_number` for `header`.
std::string FormatIndexVersionField(std::string_view header, uint32_t version_number);

// Returns the members of `indexes` that differ from their tables or cannot be computed. It skips
// those that need a function that this SQLite lacks. Scans each index and its table.
Result<std::vector<ComputedIndex>> ListMismatchedIndexes(PageSource& pages,
                                                         std::span<const ComputedIndex> indexes);

struct IndexRebuildResult {
  size_t rebuilt_count = 0;
  // kInvalidArgument if the rows are the cause, as with two equal keys in a UNIQUE index.
  Status error;
};

// Rebuilds `indexes` and recomputes their STORED columns, in the open transaction of `connection`,
// whose schema is that of `pages`. It disables the connection's triggers and CHECK constraints.
Result<IndexRebuildResult> RebuildIndexes(sqlite3* connection, PageSource& pages,
                                          std::span<const ComputedIndex> indexes);

}  // namespace coldpage
