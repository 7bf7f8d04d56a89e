#include "server/sessions/row_counter.h"

#include <algorithm>

#include "sql/prepare.h"
#include "sql/tokenizer.h"

namespace coldpage {
namespace {

// SQLite adds each cursor step to the counter that the instruction's P5 selects. That is zero
// unless the loop is a full scan or builds an automatic index. sqlite3.h has no name for it.
constexpr int kRangeStepCounter = 0;
// More than a table can hold. SQLite can recompile a statement after its plan was made, and another
// value can then be in the cell of a count.
constexpr int64_t kMaxTableRowCount = int64_t{1} << 40;

// The instruction Count steps no cursor. In a program without loops and conditions, this follows
// its result through the registers to a result column.
std::set<std::pair<uint64_t, int>> FindTableCountCells(sqlite3* connection, std::string_view sql) {
  const std::string explain_sql = "EXPLAIN " + std::string(sql);
  std::string_view remaining_sql = explain_sql;
  const StatementHandle program = PrepareFirstStatement(connection, remaining_sql).statement;
  std::set<std::pair<uint64_t, int>> cells;
  std::set<int> count_registers;
  uint64_t row_index = 0;
  int prologue_address = 0;  // The instructions from there on run first, and jump to address 1.
  while (program && sqlite3_step(program.get()) == SQLITE_ROW) {
    const auto* const name = reinterpret_cast<const char*>(sqlite3_column_text(program.get(), 1));
    const SqlToken opcode{.text = name != nullptr ? name : ""};
    const int address = sqlite3_column_int(program.get(), 0);
    const int p1 = sqlite3_column_int(program.get(), 2);
    const int p2 = sqlite3_column_int(program.get(), 3);
    if (opcode.Matches("Init")) {
      prologue_address = p2;
    } else if (opcode.MatchesAny({"DecrJumpZero", "Goto"})) {
      if (p2 != (address < prologue_address ? address + 1 : 1)) return {};
    } else if (opcode.Matches("Count")) {
      count_registers.insert(p2);
    } else if (opcode.MatchesAny({"Copy", "SCopy"})) {
      for (int offset = sqlite3_column_int(program.get(), 4); offset >= 0; --offset) {
        count_registers.erase(p2 + offset);
        if (count_registers.erase(p1 + offset) != 0) count_registers.insert(p2 + offset);
      }
    } else if (opcode.Matches("ResultRow")) {
      for (int column = 0; column < p2; ++column) {
        if (count_registers.erase(p1 + column) != 0) cells.emplace(row_index, column);
      }
      ++row_index;
    } else if (opcode.MatchesAny({"Integer", "Null", "String8", "Variable"})) {
      count_registers.erase(p2);
    } else if (!opcode.MatchesAny({"BeginSubrtn", "Close", "Explain", "Halt", "Noop", "Once",
                                   "OpenRead", "Return", "Transaction"})) {
      return {};
    }
  }
  return cells;
}

}  // namespace

RowCountPlan MakeRowCountPlan(sqlite3_stmt* statement, const StatementActions& actions) {
  if (statement == nullptr || sqlite3_stmt_isexplain(statement) != 0) return {};
  const SqlTokenizer tokenizer = TokenizeFirstStatement(sqlite3_sql(statement));
  RowCountPlan plan{.reads_returned_rows = actions.reads_table && sqlite3_stmt_readonly(statement),
                    .reads_changed_rows = tokenizer.PeekToken().MatchesAny({"UPDATE", "DELETE"})};
  if (plan.reads_returned_rows && actions.calls_count && actions.reads_table_without_columns) {
    plan.table_count_cells =
        FindTableCountCells(sqlite3_db_handle(statement), tokenizer.GetRemainingText());
  }
  return plan;
}

RowCounter::RowCounter(sqlite3_stmt* statement, const RowCountPlan& plan)
    : statement_(statement),
      plan_(plan),
      earlier_change_count_(sqlite3_total_changes64(sqlite3_db_handle(statement))) {}

uint32_t RowCounter::TakeCounter(int counter) {
  return sqlite3_stmt_status(statement_, counter, 1);
}

void RowCounter::CollectSteps() {
  full_scan_step_count_ += TakeCounter(SQLITE_STMTSTATUS_FULLSCAN_STEP);
  other_step_count_ += TakeCounter(SQLITE_STMTSTATUS_AUTOINDEX);
  other_step_count_ += TakeCounter(kRangeStepCounter);
}

void RowCounter::RecordReturnedRow() {
  const auto& cells = plan_.table_count_cells;
  for (auto cell = cells.lower_bound({returned_row_count_, 0});
       cell != cells.end() && cell->first == returned_row_count_; ++cell) {
    const int64_t row_count = sqlite3_column_int64(statement_, cell->second);
    if (0 < row_count && row_count < kMaxTableRowCount) other_step_count_ += row_count;
  }
  ++returned_row_count_;
}

RowCounts RowCounter::FinishCounts(bool keeps_changes) {
  CollectSteps();
  RowCounts counts{.read_count = full_scan_step_count_ + other_step_count_};
  // A full scan and a sort reach their first row without a step.
  if (full_scan_step_count_ != 0) ++counts.read_count;
  if (TakeCounter(SQLITE_STMTSTATUS_SORT) != 0 && other_step_count_ != 0) ++counts.read_count;
  // Lookups by a unique key and virtual tables have no counter.
  uint64_t min_read_count = plan_.reads_returned_rows ? returned_row_count_ : 0;
  if (keeps_changes) {
    sqlite3* const connection = sqlite3_db_handle(statement_);
    // The stream's total can wrap, since a baton sets it.
    counts.written_count =
        static_cast<uint64_t>(sqlite3_total_changes64(connection)) - earlier_change_count_;
    if (plan_.reads_changed_rows) min_read_count = sqlite3_changes64(connection);
  }
  counts.read_count = std::max(counts.read_count, min_read_count);
  return counts;
}

}  // namespace coldpage
