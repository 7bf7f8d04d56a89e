#pragma once

#include <set>

#include "prefetch/bytecode/planner_connection.h"
#include "prefetch/interpreter/tree_cursor.h"

namespace coldpage {

// Returns zero if the database has no such table, or if it has no B-tree.
PageNumber FindTableRoot(const PlannerConnection& connection, const std::string& table_name);

// Predicts the accesses of a virtual table module to one of its rowid tables. A table that does not
// exist has root page zero, and predicts nothing.
class ShadowTable {
 public:
  ShadowTable(PlanState& state, PageNumber root_page)
      : state_(state), cursor_(state, root_page, {}, true) {}

  bool Exists() const { return cursor_.GetRootPage() != 0; }

  // Predicts a row with its overflow pages. `rowid` can be unknown.
  void PredictRow(const Register& rowid) { ReadColumn(rowid, kRowidColumn); }
  // As PredictRow, and returns a value of the row, or NULL if there is no such row.
  Register ReadColumn(const Register& rowid, int column);
  void PredictRows(int64_t first_rowid, int64_t last_rowid);
  // Predicts the leaves of sorted `rowids`, and returns whether all of them are resident.
  bool PredictLeaves(std::span<const int64_t> rowids);
  // Predicts the leaf of `rowid`. Returns false if only that leaf can have later rows, and it is
  // not known to.
  bool HasRowsAfter(int64_t rowid);
  // Predicts the insertion, replacement or deletion of a row. A NULL `rowid` appends one.
  void PredictWrite(const Register& rowid);
  void PredictDeletion(int64_t first_rowid, int64_t last_rowid);

 private:
  PlanState& state_;
  TreeCursor cursor_;
  std::set<std::pair<int64_t, int64_t>> predicted_ranges_;
};

}  // namespace coldpage
