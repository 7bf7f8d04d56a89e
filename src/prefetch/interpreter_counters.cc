// The opcodes that count rows for LIMIT, OFFSET and EXISTS. Only certain rows decrement a LIMIT, so
// it never ends before SQLite's does unless Lookahead decides that further rows cost too much.

#include <algorithm>

#include "prefetch/interpreter.h"

namespace coldpage {
namespace {

// Several outer joins have exponentially many combinations of null rows.
constexpr int kMaxNestedNullRowCount = 256;
constexpr double kCertainProbability = 1 - 1e-9;
constexpr double kMaxSearchProbability = 16 * kMatchProbability;  // Of several joined by OR.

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
    const Cursor* cursor = frame_->cursors[cursor_number].get();
    if (cursor != nullptr && !cursor->is_null_row) row_count *= cursor->row_count;
  }
  return row_count;
}

bool Interpreter::IsRowCertain(const Instruction& instruction) {
  return GetPath().probability >= kCertainProbability &&
         std::ranges::all_of(instruction.loop_cursors, [&](int cursor_number) {
           const Cursor* cursor = frame_->cursors[cursor_number].get();
           return cursor == nullptr || cursor->is_null_row || cursor->row_count >= 1;
         });
}

void Interpreter::ExecuteCounter(const Instruction& instruction) {
  Register& counter = GetMutableRegister(instruction.p1);
  const int target = instruction.p2;
  if (instruction.opcode == Opcode::kIfPos && instruction.p3 == 0) {
    // Usually the flag that an outer join found a row. It is expected to be set.
    if (counter.IsInteger()) return JumpIf(ToTruth(counter.integer > 0), target);
    const bool skips_null_row =
        GetPath().probability == 0 && ++nested_null_row_count_ > kMaxNestedNullRowCount;
    return JumpIf(skips_null_row ? Truth::kTrue : Truth::kUnknown, target, 1);
  }
  const bool is_counting = counter.IsInteger() && counter.integer > 0;
  if (instruction.opcode == Opcode::kIfNotZero) {
    // A row that may not exist must not displace another from a top-N sorter.
    if (!IsRowCertain(instruction)) return JumpIf(Truth::kTrue, target);
    JumpIf(ToTruth(!counter.IsInteger() || counter.integer != 0), target);
    if (is_counting) Decrement(counter, GetLoopRowCount(instruction));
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
  JumpIf(ToTruth(is_ordered && skipped_count == max_row_count), instruction.p2);
}

void Interpreter::ExecuteLimit(const Instruction& instruction, Register& counter) {
  LimitProgress& limit = frame_->limits[instruction.p1];
  if (!std::exchange(counter.has_counted_row, true)) limit = {};
  const double probability = GetPath().probability;
  const double row_count = GetLoopRowCount(instruction);
  const bool can_be_last = counter.integer == 1;
  if (IsRowCertain(instruction)) {
    const double repaid_count = std::min(row_count, uncounted_row_count_);
    uncounted_row_count_ -= repaid_count;
    limit.certain_row_count += row_count;
    Decrement(counter, row_count - repaid_count);
  } else if (row_count > 0 && (probability > 0 || !limit.has_probable_row)) {
    // An unexpected path repeats a row that was counted, unless no expected path yields rows.
    limit.uncertain_row_count += std::max(row_count, 1.0);
  }
  limit.has_probable_row = limit.has_probable_row || probability > 0;
  limit.is_search = limit.is_search && probability <= kMaxSearchProbability;
  if (counter.integer > 0 && limit.uncertain_row_count > 0 &&
      !ShouldLookAhead(instruction, limit)) {
    counter.integer = 0;
  }
  if (frame_ == nullptr) return;
  if (counter.integer > 0)
    return JumpIf(can_be_last ? Truth::kUnknown : Truth::kFalse, instruction.p2, 0);
  frame_->paths.AbsorbPathsBefore(instruction.p2);
  JumpIf(Truth::kTrue, instruction.p2);
}

bool Interpreter::ShouldLookAhead(const Instruction& instruction, const LimitProgress& limit) {
  Lookahead& lookahead = pass_.lookahead;
  const double missing_row_count =
      static_cast<double>(GetRegister(instruction.p1).integer) + uncounted_row_count_;
  if (lookahead.ShouldContinue(limit, missing_row_count)) return true;
  if (!costed_limits_.insert(&instruction).second) return false;
  // No row may pass the filter, and only the whole rest of the loop covers that case.
  const Duration max_cost = lookahead.GetMaxCompletionCost(limit, missing_row_count);
  PlanCosts costs = EstimateCosts(&instruction);
  if (costs.EstimateExactCost() < std::min(max_cost, costs.EstimateWholeCost())) {
    lookahead.ReserveCost(max_cost);
    return true;
  }
  view_.EndFirstBatch();
  if (costs.SpeculateAllRanges(max_cost)) {
    frame_ = nullptr;
  } else {
    costs.SpeculateTableScans(max_cost);
  }
  return false;
}

}  // namespace coldpage
