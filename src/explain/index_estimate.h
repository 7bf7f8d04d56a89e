#pragma once

#include "explain/access_patterns.h"
#include "explain/table_reads.h"

namespace coldpage {

// How a plan uses an index that does not exist yet.
struct IndexUse {
  IndexTerms terms;
  std::vector<ColumnConstraint> new_constraints;  // The present plan does not seek by these.
  std::vector<ColumnConstraint> old_constraints;  // Both plans seek by these.
  bool is_covering = false;
  bool stops_at_limit = false;  // It replaces a sort that precedes a LIMIT.
  uint64_t result_row_count = 0;
};

struct IndexEstimate {
  double page_count = 0;   // That the statement would read of the index and the table.
  double entry_bytes = 0;  // The mean size of an index entry.
};

// Evaluates the constraints of `use` on the sample leaves of `reads`. `source` is a connection to
// the database with its rows.
Result<IndexEstimate> EstimateIndexUse(sqlite3* source, uint32_t page_size, const TableReads& reads,
                                       const std::vector<TableColumn>& columns,
                                       const IndexUse& use);

}  // namespace coldpage
