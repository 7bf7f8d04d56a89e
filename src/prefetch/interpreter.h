#pragma once

// Runs a program over what is resident, and records in the PageView the pages that SQLite will read
// when it runs the same program. Its output is a hint, never an answer.

#include <deque>
#include <memory>
#include <set>
#include <vector>

#include "prefetch/cursor.h"
#include "prefetch/execution_paths.h"
#include "prefetch/planner_connection.h"
#include "prefetch/tree_path.h"

namespace coldpage {

class VirtualTables;

// What the statements of one planning pass share.
struct PassContext {
  PageView& view;
  PlannerConnection& connection;
  VirtualTables& virtual_tables;
  Register last_insert_rowid = Register::CreateUnknown(1);
};

class Interpreter {
 public:
  // `program` has been through AnalyzeDataFlow. Both arguments outlive the interpreter.
  Interpreter(const Program& program, PassContext& pass);

  // Continues until the view reaches `max_step_count` or `max_new_page_count`, or is full.
  // Returns true when the program has ended.
  bool Run(uint64_t max_step_count, size_t max_new_page_count);

 private:
  struct RowSet {
    std::set<int64_t> rowids;
    std::optional<Register> unknown_rowid;
  };

  // The state of the main program, or of one call of a trigger.
  struct Frame {
    Frame(const Routine& routine, int parameter_base);

    const Routine& routine;
    int parameter_base;  // The caller's register that Param counts from.
    ExecutionPaths paths;
    std::vector<std::unique_ptr<Cursor>> cursors;
    std::map<int, Location> return_locations;      // By register.
    std::map<int, std::vector<Register>> records;  // The output of each MakeRecord, by address.
    std::map<int, RowSet> row_sets;                // By register.
    std::vector<bool> has_run_once;                // By address.
  };

  // A tree that one instruction reads as a whole.
  struct TreeRead {
    PageNumber root_page = 0;
    bool is_backward = false;
    bool reads_overflow = true;
  };

  // The rows that may still be followed past the estimated end of a LIMIT.
  struct Lookahead {
    double uncertain_row_count = 0;
    double certain_row_count = 0;  // These replace the uncertain rows that the LIMIT counted.
    bool is_search = true;         // Each row so far is unlikely to pass its filter.
  };

  // interpreter.cc: control flow.
  void ExecuteControl(const Instruction& instruction);
  void ExecuteCall(const Instruction& instruction);
  void ExecuteComparison(const Instruction& instruction);
  void ExecuteVectorComparison(const Instruction& instruction);
  void ExecuteCounter(const Instruction& instruction);
  void Halt();
  // Jumps to `target` if `condition` holds. If it is unknown, `share` of the probability jumps.
  void JumpIf(Truth condition, int target, double share = 0.5);
  // Returns the product of the row counts of the loops around `instruction`.
  double GetLoopRowCount(const Instruction& instruction);
  // Returns how many rows the current one counts as against `counter`.
  double CountRow(const Instruction& instruction, Register& counter);
  // Returns whether to follow a loop beyond the row that is estimated to be the last of its LIMIT.
  // The current row has counted as `counted_row_count` rows.
  bool ContinuesPastLimit(const Instruction& instruction, double counted_row_count);

  // interpreter_values.cc
  void ExecuteValue(const Instruction& instruction);
  void ExecuteFunction(const Instruction& instruction);
  void ExecuteAggregate(const Instruction& instruction);
  void ExecuteRowSet(const Instruction& instruction);
  void MakeRecord(const Instruction& instruction);

  // interpreter_cursors.cc
  void ExecuteCursor(const Instruction& instruction);
  void OpenCursor(const Instruction& instruction);
  void ExecuteSeek(const Instruction& instruction);
  void ExecuteFind(const Instruction& instruction);
  void ExecuteRangeTest(const Instruction& instruction);
  void ExecuteWrite(const Instruction& instruction);
  void StartLoop(const Instruction& instruction, Truth has_row);
  Register ReadColumn(const Instruction& instruction);
  Register ReadRowid(int cursor_number);
  // Returns the cursor after any deferred seek. A cursor that is not open has unknown rows.
  Cursor& GetCursor(int cursor_number);
  void StartTreeReads(const Instruction& instruction);
  void ContinueTreeReads();

  ExecutionPath& GetPath() { return frame_->paths.GetCurrent(); }
  Register& GetRegister(int index) { return GetPath().registers[index]; }
  Key GetRegisters(int first, int count) { return Key(GetPath().registers).subspan(first, count); }
  Register ConvertConstant(const SqlValue& value);

  const Program& program_;
  PassContext& pass_;
  PageView& view_;
  ValueContext& values_;
  std::deque<Frame> frames_;
  Frame* frame_ = nullptr;  // The last of `frames_`, or null after the program has ended.
  std::partial_ordering last_order_ = std::partial_ordering::unordered;
  // Rows that OFFSET skipped although they may not exist. LIMIT lasts that much longer.
  double uncounted_row_count_ = 0;
  std::map<const Instruction*, Lookahead> lookaheads_;  // By LIMIT counter.
  int nested_null_row_count_ = 0;
  bool has_key_violation_ = false;  // A foreign key violation may be outstanding.
  std::deque<TreeRead> tree_reads_;
  std::optional<TreePath> tree_read_path_;
};

}  // namespace coldpage
