#pragma once

// Runs a program over what is resident, and records in the Prediction the pages that SQLite will
// read when it runs the same program. Its output is a hint, never an answer.

#include <deque>
#include <memory>
#include <set>
#include <vector>

#include "prefetch/bytecode/planner_connection.h"
#include "prefetch/interpreter/interpreter_frame.h"
#include "prefetch/interpreter/virtual_table.h"

namespace coldpage {

// What the statements of one planning pass share.
struct PassContext {
  PlanState& state;
  PlannerConnection& connection;
  VirtualTableSource& virtual_tables;
  Lookahead lookahead{state.prediction, state.policy};
  Register last_insert_rowid = Register::CreateUnknown(1);
};

class Interpreter {
 public:
  // `program` has been through AnalyzeDataFlow. Both arguments outlive the interpreter.
  Interpreter(const Program& program, PassContext& pass);

  // Continues until the pass reaches `max_step_count` or `max_new_page_count`, or its budget ends.
  // Returns true when the program has ended.
  bool Run(uint64_t max_step_count, size_t max_new_page_count);
  // Extrapolates from the last Run. Requires that the program has not ended. `limit` is the LIMIT
  // instruction, if any, whose loop would otherwise end now. With `is_unfilled` it never fills.
  RemainingWork DescribeRemainingWork(const Instruction* limit = nullptr, bool is_unfilled = false);

 private:
  struct RunStatistics {
    uint64_t first_step = 0;
    size_t first_page_index = 0;     // In Prediction::GetAbsentPages.
    double probable_step_count = 0;  // Each step is weighted by the probability of its path.
  };

  // A tree that one instruction reads as a whole.
  struct TreeRead {
    PageNumber root_page = 0;
    bool is_backward = false;
    bool reads_overflow = true;
  };

  // interpreter.cc: control flow.
  void ExecuteStep();
  void ExecuteControl(const Instruction& instruction);
  void ExecuteCall(const Instruction& instruction);
  void ExecuteComparison(const Instruction& instruction);
  void ExecuteVectorComparison(const Instruction& instruction);
  void Halt();
  // Jumps to `target` if `condition` holds. If it is unknown, `share` of the probability jumps.
  void JumpIf(Truth condition, int target, double share = 0.5);

  // interpreter_counters.cc
  void ExecuteCounter(const Instruction& instruction);
  void ExecuteOffset(const Instruction& instruction, Register& counter);
  void ExecuteLimit(const Instruction& instruction, Register& counter);
  void ExecuteSorterLimit(const Instruction& instruction, Register& counter);
  LimitProgress& GetLimitProgress(int counter_register);
  // Jumps to `target` on all paths that wait before it.
  void LeaveLoops(int target);
  // Returns the product of the row counts of the loops around `instruction`.
  double GetLoopRowCount(const Instruction& instruction);
  // Returns whether SQLite is known to reach `instruction` with the current rows of its loops.
  bool IsRowCertain(const Instruction& instruction);
  // Returns whether to follow the loops of a LIMIT that may already be filled. Ends the program if
  // it predicts all pages that the program can reach.
  bool ShouldLookAhead(const Instruction& instruction, const LimitProgress& limit,
                       double missing_row_count);
  // Returns whether to run another iteration of the loop of `next`. Can end the program too.
  bool ShouldAdvance(const Instruction& next, const Cursor& cursor);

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
  // Returns the probability that a seek with an unknown result finds no row.
  double GetNoRowShare() const;
  void StartLoop(const Instruction& instruction, Truth has_row);
  Register ReadColumn(const Instruction& instruction);
  Register ReadRowid(int cursor_number);
  // Returns the cursor after any deferred seek. A cursor that is not open has unknown rows.
  Cursor& GetCursor(int cursor_number);
  void StartTreeReads(const Instruction& instruction);
  void ContinueTreeReads();

  ExecutionPath& GetPath() { return frame_->paths.GetCurrent(); }
  const Register& GetRegister(int index) { return frame_->paths.GetRegisters()[index]; }
  Register& GetMutableRegister(int index) { return frame_->paths.GetMutableRegister(index); }
  Key GetRegisters(int first, int count) {
    return frame_->paths.GetRegisters().subspan(first, count);
  }
  Register ConvertConstant(const SqlValue& value);

  const Program& program_;
  PassContext& pass_;
  PlanState& state_;
  ValueContext& values_;
  std::deque<InterpreterFrame> frames_;
  InterpreterFrame* frame_ =
      nullptr;  // The last of `frames_`, or null after the program has ended.
  std::partial_ordering last_order_ = std::partial_ordering::unordered;
  // Rows that OFFSET skipped although they may not exist. LIMIT lasts that much longer.
  double uncounted_row_count_ = 0;
  std::set<const Instruction*> costed_limits_;  // The LIMITs whose completion cost was estimated.
  const uint64_t first_step_;  // The budget's step count at the start of the program.
  RunStatistics last_run_;
  int nested_null_row_count_ = 0;
  bool has_key_violation_ = false;  // A foreign key violation may be outstanding.
  std::deque<TreeRead> tree_reads_;
  std::optional<TreePath> tree_read_path_;
};

}  // namespace coldpage
