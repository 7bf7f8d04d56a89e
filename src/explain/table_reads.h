#pragma once

#include <set>
#include <string>
#include <vector>

#include "btree/tree.h"

namespace coldpage {

// What a statement read of one table and its indexes. The counts are extrapolated from a sample of
// leaves, because the pages of a large scan are no longer cached.
struct TableReads {
  std::string table_name;
  double page_count = 0;
  double row_count = 0;       // On the leaves that were read of its most read tree.
  double pages_per_leaf = 1;  // Of the table's own tree, with the overflow pages that were read.
  double rows_per_leaf = 1;   // Of the table's own tree.
  bool has_rowid = true;
  // Leaves of the table's own tree. SQL cannot select a leaf of a WITHOUT ROWID table by its
  // position, so such a table has its first leaves here.
  std::vector<TreeLeaf> sample_leaves;
  bool was_sample_read = false;  // Whether `sample_leaves` represents the leaves that were read.
};

// Returns the tables of which at least `min_page_count` pages are in `read_pages`, most read first.
// Reads the interior pages and a few leaves of each tree.
Result<std::vector<TableReads>> ListTableReads(PageSource& pages,
                                               const std::set<PageNumber>& read_pages,
                                               double min_page_count);

}  // namespace coldpage
