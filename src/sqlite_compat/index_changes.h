#pragma once

// Checks the indexes of a transaction from the pages that it has changed, without a table scan.

#include <span>
#include <vector>

#include "btree/tree_diff.h"
#include "sqlite_compat/index_check.h"

namespace coldpage {

// A database before or after a transaction.
struct IndexedPages {
  PageSource& pages;
  std::span<const ComputedIndex> indexes;
};

// Returns the indexes of `next` for which it cannot prove that the transaction has added and
// removed exactly the keys of the rows that it has added and removed. Those include each index that
// `base` lacks. It skips the same keys as ListMismatchedIndexes.
//
// It reads the changed pages, and the interior pages above those of a rowid table. It reads all
// interior pages of a WITHOUT ROWID table, of the index of a changed table, and of each tree that
// can own a changed overflow page. It adds the owners to `recent_pages`.
Result<std::vector<ComputedIndex>> ListUnprovenIndexes(const IndexedPages& base,
                                                       const IndexedPages& next,
                                                       std::span<const PageNumber> changed_pages,
                                                       RecentPages& recent_pages,
                                                       const KeyCheckOptions& options);

// Returns the first index of `next` that differs from its table, unless it had the same difference
// in `base`. Scans each index and its table, and for a difference also those of `base`.
Result<std::optional<IndexMismatch>> FindNewMismatch(const IndexedPages& base,
                                                     const IndexedPages& next,
                                                     const KeyCheckOptions& options);

}  // namespace coldpage
