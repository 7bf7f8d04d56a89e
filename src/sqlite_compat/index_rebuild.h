#pragma once

#include "sqlite_compat/index_check.h"

namespace coldpage {

struct IndexRebuildResult {
  size_t rebuilt_count = 0;
  // kInvalidArgument if the rows are the cause, as with two equal keys in a UNIQUE index.
  Status error;
};

// Runs REINDEX for `indexes` in the open transaction of `connection`, whose schema is that of
// `pages`. It changes no table, and refuses to change a VIRTUAL parent key that a row references.
Result<IndexRebuildResult> RebuildIndexes(sqlite3* connection, PageSource& pages,
                                          std::span<const IndexMismatch> indexes);

}  // namespace coldpage
