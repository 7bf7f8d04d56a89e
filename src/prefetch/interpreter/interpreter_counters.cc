// The opcodes that count rows for LIMIT, OFFSET and EXISTS. Only certain rows decrement a LIMIT, so
// it never ends before SQLite's does unless Lookahead decides that further rows cost too much.

#include <algorithm>

#include "prefetch/bytecode/bytecode_patterns.h"
#include "prefetch/interpreter/interpreter.h"

namespace coldpage {
namespace {

// Several outer joins have exponentially many combinations of null rows.
constexpr int kMaxNestedNullRowCount = 256;

// A counter keeps the fraction of a row that it has counted in `real`.
void Decrement(Register& counter, double row_count) {
  counter.real += row_count;
  const auto whole_count = static_cast<int64_t>(std::min(counter.real + 1e-9, 1e15));
  counter.real -= static_cast<double>(whole_count);
  counter.integer -= std::min(whole_count, counter.integer);
}

}  // namespace

double Interpreter::GetLoopRowCount(const Instruction& instruction) {
  double row_count = 1;
  for (const int cursor_number : instruction.loop_cursors) {
    Cursor* cursor = frame_->cursors[cursor_number].get();
    if (cursor != nullptr && !cursor->is_null_row) row_count *= cursor->CountRows();
  }
  return row_count;
}

bool Interpreter::IsRowCertain(const Instruction& instruction) {
  return frame_->paths.IsCurrentCertain() &&
         std::ranges::all_of(instruction.loop_cursors, [&](int cursor_number) {
           const Cursor* cursor = frame_->cursors[cursor_number].get();
           return cursor == nullptr || cursor->is_null_row || cursor->row_count >= 1;
         });
}

void Interpreter::ExecuteCounter(const Instruction& instruction) {
  Register& counter = GetMutableRegister(instruction.p1);
  const int target = instruction.p2;
  const bool is_counting = counter.IsInteger() && counter.integer > 0;
  if (instruction.opcode == Opcode::kIfPos && instruction.p3 == 0) {
    // The abort flag of a GROUP BY.
    if (is_counting && frame_->paths.IsRegisterShared(instruction.p1)) return LeaveLoops(target);
    // Usually the flag that an outer join found a row. It is expected to be set.
    if (counter.IsInteger()) return JumpIf(ToTruth(counter.integer > 0), target);
    const bool skips_null_row =
        GetPath().probability == 0 && ++nested_null_row_count_ > kMaxNestedNullRowCount;
    return JumpIf(skips_null_row ? Truth::kTrue : Truth::kUnknown, target, 1);
  }
  if (instruction.opcode == Opcode::kIfNotZero) {
    ExecuteSorterLimit(instruction, counter);
  } else if (is_counting && instruction.opcode == Opcode::kIfPos) {
    ExecuteOffset(instruction, counter);
  } else if (is_counting) {
    ExecuteLimit(instruction, counter);
  }
}

// OFFSET ends as early as it can, and LIMIT as late as it can.
void Interpreter::ExecuteOffset(const Instruction& instruction, Register& counter) {
  const double row_count = GetLoopRowCount(instruction);
  const double max_row_count = std::max(2 * row_count - 1, 1.0);
  const double skipped_count = std::min(max_row_count, static_cast<double>(counter.integer));
  uncounted_row_count_ +=
      std::max(skipped_count - (IsRowCertain(instruction) ? row_count : 0), 0.0);
  const bool is_ordered = std::ranges::all_of(instruction.loop_cursors, [&](int cursor_number) {
    return GetCursor(cursor_number).IsOrdered();
  });
  Decrement(counter, skipped_count);
  // The one row of a seek with an unknown key also stands for those after the offset.
  JumpIf(ToTruth(is_ordered && row_count >= 1 && skipped_count == max_row_count), instruction.p2);
}

void Interpreter::ExecuteLimit(const Instruction& instruction, Register& counter) {
  LimitProgress& limit = GetLimitProgress(instruction.p1);
  const double row_count = GetLoopRowCount(instruction);
  const bool is_grouped = FindAbortFlag(frame_->routine, instruction) != 0;
  const bool can_be_last = counter.integer == 1;
  if (IsRowCertain(instruction)) {
    const double repaid_count = std::min(row_count, uncounted_row_count_);
    uncounted_row_count_ -= repaid_count;
    limit.certain_row_count += row_count;
    Decrement(counter, row_count - repaid_count);
  } else {
    // A GROUP BY outputs its rows in a subroutine. Each row of an absent leaf can start a group.
    double candidate_count = row_count;
    for (size_t index = 0; is_grouped && index < frame_->cursors.size(); ++index) {
      Cursor* cursor = frame_->cursors[index].get();
      state_.budget.AddSteps(1);
      if (cursor != nullptr) candidate_count = std::max(candidate_count, cursor->CountRows());
    }
    limit.AddUncertainRows(candidate_count, GetPath().probability);
  }
  if (counter.integer > 0 && limit.uncertain_row_count > 0 &&
      !ShouldLookAhead(instruction, limit,
                       static_cast<double>(counter.integer) + uncounted_row_count_)) {
    counter.integer = 0;
  }
  if (counter.integer == 0) return LeaveLoops(instruction.p2);
  // The result of a subquery can be that of this row. An abort flag would end all paths.
  if (can_be_last && !is_grouped) {
    JumpIf(Truth::kUnknown, instruction.p2, 0);
  }
}

void Interpreter::ExecuteSorterLimit(const Instruction& instruction, Register& counter) {
  if (!counter.IsInteger() || counter.integer < 0) return JumpIf(Truth::kTrue, instruction.p2);
  LimitProgress& limit = GetLimitProgress(instruction.p1);
  const double row_count = GetLoopRowCount(instruction);
  if (IsRowCertain(instruction)) {
    JumpIf(ToTruth(counter.integer != 0), instruction.p2);
    limit.certain_row_count += std::min(row_count, static_cast<double>(counter.integer));
    return Decrement(counter, row_count);
  }
  const SorterExit exit = FindSorterExit(frame_->routine, GetPath().address - 1);
  // A row that may not exist must not displace another.
  JumpIf(Truth::kTrue, instruction.p2);
  if (exit.address == 0) return;
  limit.AddUncertainRows(row_count, GetPath().probability);
  auto missing_row_count = static_cast<double>(std::max<int64_t>(counter.integer, 1));
  if (exit.leaves_inner_loop_only) {
    // Each run of the inner loop can replace all rows of the sorter.
    missing_row_count += limit.certain_row_count;
    const uint64_t iteration_count =
        GetCursor(instruction.loop_cursors.back()).loop_iteration_count;
    limit.uncertain_row_count =
        std::min(limit.uncertain_row_count, static_cast<double>(iteration_count));
  }
  if (!ShouldLookAhead(instruction, limit, missing_row_count)) LeaveLoops(exit.address);
}

LimitProgress& Interpreter::GetLimitProgress(int counter_register) {
  LimitProgress& limit = frame_->limits[counter_register];
  if (!std::exchange(GetMutableRegister(counter_register).has_counted_row, true)) limit = {};
  return limit;
}

void Interpreter::LeaveLoops(int target) {
  if (frame_ == nullptr) return;
  frame_->paths.AbsorbPathsBefore(target);
  JumpIf(Truth::kTrue, target);
}

// Semi-joins, min() and max() leave a loop at its first match without a counter. Behind an unknown
// filter, that shows as a probability that falls with each iteration.
bool Interpreter::ShouldAdvance(const Instruction& next, const Cursor& cursor) {
  if (GetPath().probability >= cursor.loop_start_probability / 2 || cursor.is_row_uncertain)
    return true;
  return ShouldLookAhead(
      next,
      {.uncertain_row_count = static_cast<double>(cursor.loop_iteration_count), .is_search = false},
      1);
}

bool Interpreter::ShouldLookAhead(const Instruction& instruction, const LimitProgress& limit,
                                  double missing_row_count) {
  Lookahead& lookahead = pass_.lookahead;
  if (lookahead.ShouldContinue(limit, missing_row_count)) return true;
  if (!costed_limits_.insert(&instruction).second) return false;
  const LoopDecision decision = lookahead.CompleteLoop(
      limit, missing_row_count, DescribeRemainingWork(&instruction, limit.certain_row_count == 0));
  if (decision == LoopDecision::kEndProgram) frame_ = nullptr;
  return decision == LoopDecision::kContinue;
}

}  // namespace coldpage
