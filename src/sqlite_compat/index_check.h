#pragma once

// Compares computed indexes with what this process's SQLite computes, and rebuilds them.

#include <optional>

#include "btree/computed_index.h"
#include "sqlite_file/page_changes.h"
#include "util/sqlite_api.h"

namespace coldpage {

// Sets how many digits `connection` gives a real number as text. No effect before SQLite 3.52.
inline constexpr int kOldRealDigitCount = 15;
inline constexpr int kRealDigitCount = 17;
void SetRealDigitCount(sqlite3* connection, int digit_count);

// Returns the ComputeIndexVersion that every computed index is known to agree with, or zero. The
// field is valid for one change counter, so a commit by a build that ignores it resets it to zero.
uint32_t ParseIndexVersion(std::string_view header);
// Returns the bytes at kIndexVersionFieldOffset that state `version_number` for `header`.
std::string FormatIndexVersionField(std::string_view header, uint32_t version_number);

struct IndexMismatch : ComputedIndex {
  // Its entries differ from the table's rows, or cannot be computed.
  bool has_other_keys = false;
  // One of `stored_column_names` differs from its expression. Only a later UPDATE makes the index
  // wrong.
  bool has_stale_column = false;
  // A rebuild needs a function or collation that the application has defined or replaced.
  bool needs_application = false;
  // The STORED columns that it reads. No other column causes a row to be recomputed.
  std::set<std::string> stored_column_names;
};

// Returns the members of `indexes` that differ from their tables. It skips the keys and conditions
// that need a function or collation that this SQLite lacks, and calls the built-in functions that
// `host` has replaced there. `host` can be null. Scans each index and its table.
Result<std::vector<IndexMismatch>> ListMismatchedIndexes(PageSource& pages,
                                                         std::span<const ComputedIndex> indexes,
                                                         sqlite3* host = nullptr);

// Returns whether `changes` adds to and removes from its `indexes` exactly the keys of the rows
// that it adds and removes, and has no stale STORED value beside them. The result is false if such
// an index or its table has another definition in `base`. It skips the same keys as
// ListMismatchedIndexes, but scans only interior and changed pages.
Result<bool> HasConsistentIndexChanges(PageSource& base, PageChanges& changes,
                                       std::span<const ComputedIndex> indexes, sqlite3* host);

// Returns the first index that is not computed, and differs from its table or has keys out of order
// in a page. It skips those that cannot be checked. Scans each index and its table.
Result<std::optional<IndexMismatch>> FindMismatchedOrdinaryIndex(PageSource& pages);

// Describes an index with `needs_application`, and the remedy.
std::string DescribeApplicationIndex(const IndexMismatch& index);

struct IndexRebuildResult {
  size_t rebuilt_count = 0;
  // kInvalidArgument if the rows are the cause, as with two equal keys in a UNIQUE index.
  Status error;
};

// Rebuilds `indexes`, and recomputes their stale columns with the full-text indexes of those, in
// the open transaction of `connection`, whose schema is that of `pages`. It disables the
// connection's triggers and CHECK constraints.
Result<IndexRebuildResult> RebuildIndexes(sqlite3* connection, PageSource& pages,
                                          std::span<const IndexMismatch> indexes);

// Fails if a rebuild of `indexes` would change a VIRTUAL parent key that a child row references.
Status CheckReferencedKeys(sqlite3* connection, PageSource& pages,
                           std::span<const IndexMismatch> indexes);

}  // namespace coldpage
