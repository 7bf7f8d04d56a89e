#pragma once

// Turns the differing pages of a table into its changed rows.

#include <functional>

#include "btree/table_layout.h"
#include "btree/tree_diff.h"

namespace coldpage {

struct TableRow {
  int64_t rowid = 0;          // Zero in a WITHOUT ROWID table.
  std::vector<Value> values;  // Corresponds to TableLayout::columns.
};

struct ComparedTable {
  const TableLayout& layout;      // Of the next version, and an extension of that of the base.
  PageNumber base_root_page = 0;  // Zero if every row is new.
  PageNumber next_root_page = 0;
  const TreeDifference& pages;  // The result of CompareTrees for those.
};

struct RowChangeVisitor {
  // `before` is null for an insert, and `after` for a delete. Both are valid during the call.
  std::function<Status(const TableRow* before, const TableRow* after)> visit_change;
  // Called with the size of a long record, before it is read.
  std::function<Status(uint64_t byte_count)> reserve_memory;
};

// Visits all deletes, and then the updates and inserts. A row whose rowid or primary key has
// changed is a delete and an insert, so a copy can apply the changes in this order by either key.
// Requires TreeDiff::MarkAllOverflowOwners. Apart from page numbers, it keeps a few megabytes and
// two records in memory.
Status VisitRowChanges(const TreeDiff& diff, const ComparedTable& table,
                       const RowChangeVisitor& visitor);

}  // namespace coldpage
