#pragma once

// Counts the rows that statements read and write. docs/guides/usage.md has the definition.

#include <set>
#include <string_view>

#include "execution/statement_actions.h"
#include "server/usage/row_counts.h"
#include "util/sqlite_api.h"

namespace coldpage {

// What SQLite's counters do not report about one prepared statement.
struct RowCountPlan {
  bool reads_returned_rows = false;
  bool reads_changed_rows = false;
  // The row and column indexes of the results that are the count(*) of a whole table.
  std::set<std::pair<uint64_t, int>> table_count_cells;
};

// `actions` are those of `statement`. Can prepare another statement on its connection.
RowCountPlan MakeRowCountPlan(sqlite3_stmt* statement, const StatementActions& actions);

// Counts one execution of a statement. Not thread-safe.
class RowCounter {
 public:
  RowCounter(sqlite3_stmt* statement, const RowCountPlan& plan);

  // SQLite's counters have 32 bits, so call this periodically while the statement runs.
  void CollectSteps();
  void RecordReturnedRow();
  // Call it once, after the statement was reset.
  RowCounts FinishCounts(bool keeps_changes);

 private:
  uint32_t TakeCounter(int counter);

  sqlite3_stmt* const statement_;
  const RowCountPlan& plan_;
  const int64_t earlier_change_count_;
  uint64_t full_scan_step_count_ = 0;
  uint64_t other_step_count_ = 0;
  uint64_t returned_row_count_ = 0;
};

}  // namespace coldpage
