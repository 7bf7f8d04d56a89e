#include "prefetch/interpreter.h"

#include <algorithm>

#include "prefetch/bytecode_patterns.h"

namespace coldpage {
namespace {

using enum Opcode;

// Flags in P5 of a comparison.
constexpr int kAffinityMask = 0x47;
constexpr int kJumpIfNullFlag = 0x10;
constexpr int kNullEqualityFlag = 0x80;
constexpr int kPermuteFlag = 0x01;

constexpr size_t kMaxTriggerDepth = 8;
// Several outer joins have exponentially many combinations of null rows.
constexpr int kMaxNestedNullRowCount = 256;
constexpr double kCertainProbability = 1 - 1e-9;
constexpr size_t kRegistersPerStep = 8;
// Lookahead covers filters that are up to this many times more selective than assumed.
constexpr double kLookaheadFactor = 64;
// Of an equality or pattern test on an unknown value. A column with few values has a section.
constexpr double kMatchProbability = 1.0 / 1024;
constexpr double kMaxSearchProbability = 16 * kMatchProbability;  // Of several joined by OR.

Truth TestOrder(Opcode opcode, std::partial_ordering order) {
  if (order == std::partial_ordering::unordered) return Truth::kUnknown;
  if (std::is_eq(order)) return ToTruth(opcode == kEq || opcode == kLe || opcode == kGe);
  if (std::is_lt(order)) return ToTruth(opcode == kNe || opcode == kLt || opcode == kLe);
  return ToTruth(opcode == kNe || opcode == kGt || opcode == kGe);
}

// A counter keeps the fraction of a row that it has counted in `real`.
void Decrement(Register& counter, double row_count) {
  counter.real += row_count;
  const auto whole_count = static_cast<int64_t>(std::min(counter.real + 1e-9, 1e15));
  counter.real -= static_cast<double>(whole_count);
  counter.integer -= std::min(whole_count, counter.integer);
}

}  // namespace

Interpreter::Frame::Frame(const Routine& routine, int parameter_base)
    : routine(routine),
      parameter_base(parameter_base),
      paths(routine),
      cursors(routine.cursor_count),
      has_run_once(routine.instructions.size()) {}

Interpreter::Interpreter(const Program& program, PassContext& pass)
    : program_(program),
      pass_(pass),
      view_(pass.view),
      values_(pass.view.GetValues()),
      frame_(&frames_.emplace_back(program.routines[0], 0)) {}

bool Interpreter::Run(uint64_t max_step_count, size_t max_new_page_count) {
  while (frame_ != nullptr && view_.GetStepCount() < max_step_count &&
         view_.GetNewPageCount() < max_new_page_count && !view_.IsFull()) {
    view_.AddSteps(1);
    if (!tree_reads_.empty()) {
      ContinueTreeReads();
      continue;
    }
    if (frame_->paths.HasWaitingPaths()) frame_->paths.Reschedule();
    const auto address = static_cast<size_t>(GetPath().address++);
    if (address >= frame_->routine.instructions.size()) {
      Halt();
      continue;
    }
    const Instruction& instruction = frame_->routine.instructions[address];
    if (instruction.opcode >= kOpenTree) {
      ExecuteCursor(instruction);
    } else if (instruction.opcode >= kInteger) {
      ExecuteValue(instruction);
    } else {
      ExecuteControl(instruction);
    }
  }
  return frame_ == nullptr;
}

void Interpreter::Halt() {
  if (frame_->paths.EndCurrent()) return;
  frames_.pop_back();
  frame_ = frames_.empty() ? nullptr : &frames_.back();
}

void Interpreter::JumpIf(Truth condition, int target, double share) {
  if (condition == Truth::kTrue) GetPath().address = target;
  if (condition != Truth::kUnknown) return;
  view_.AddSteps(GetPath().registers.size() / kRegistersPerStep);
  frame_->paths.Fork(target, share);
}

void Interpreter::ExecuteControl(const Instruction& instruction) {
  const auto [p1, p2, p3] = std::tuple(instruction.p1, instruction.p2, instruction.p3);
  switch (instruction.opcode) {
    case kNoop:
    case kPermutation:
      return;
    case kGoto:
      return JumpIf(Truth::kTrue, p2);
    case kUnknownBranch:
      return JumpIf(Truth::kUnknown, p2);
    case kFkCounter:
      has_key_violation_ = has_key_violation_ || (p2 > 0 && GetPath().probability > 0);
      return;
    case kFkIfZero:
      return JumpIf(ToTruth(!has_key_violation_), p2);
    case kHalt:
      return Halt();
    case kOnce: {
      auto has_run = frame_->has_run_once[GetPath().address - 1];
      JumpIf(ToTruth(has_run), p2);
      has_run = true;
      return;
    }
    case kElseEq:
      return JumpIf(TestOrder(kEq, last_order_), p2);
    case kCompare:
      return ExecuteVectorComparison(instruction);
    case kJump:
      if (last_order_ == std::partial_ordering::unordered) {
        JumpIf(Truth::kUnknown, p2);
        if (p3 != p1) JumpIf(Truth::kUnknown, p3);
        return JumpIf(Truth::kTrue, p1);
      }
      return JumpIf(Truth::kTrue, std::is_lt(last_order_) ? p1 : std::is_eq(last_order_) ? p2 : p3);
    case kIf:
    case kIfNot: {
      if (GetRegister(p1).IsNull()) return JumpIf(ToTruth(p3 != 0), p2);
      const Truth truth = values_.TestValue(GetRegister(p1));
      const double share =
          IsPatternTest(frame_->routine, GetPath().address - 1) ? kMatchProbability : 0.5;
      return instruction.opcode == kIf ? JumpIf(truth, p2, share)
                                       : JumpIf(Negate(truth), p2, 1 - share);
    }
    case kIsNull:
    case kNotNull: {
      const Register& value = GetRegister(p1);
      const bool is_unknown =
          value.is_nullable || (value.IsUnknown() && !value.is_bounded && value.fields == nullptr);
      const Truth is_null = is_unknown ? Truth::kUnknown : ToTruth(value.IsNull());
      // A key is expected to find its row, as in the seek itself.
      return JumpIf(instruction.opcode == kIsNull ? is_null : Negate(is_null), p2,
                    instruction.guards_seek ? 0 : 0.5);
    }
    case kMustBeInt: {
      Register& value = GetRegister(p1);
      values_.ApplyAffinity(value, 'C');
      return JumpIf(ToTruth(p2 != 0 && value.IsExact() && !value.IsInteger()), p2);
    }
    default:
      if (instruction.opcode >= kIfPos) return ExecuteCounter(instruction);
      return instruction.opcode >= kEq ? ExecuteComparison(instruction) : ExecuteCall(instruction);
  }
}

void Interpreter::ExecuteCall(const Instruction& instruction) {
  ExecutionPath& path = GetPath();
  const Opcode opcode = instruction.opcode;
  if (opcode == kProgram) {
    if (frames_.size() > kMaxTriggerDepth) return;
    const Routine& routine = program_.routines[instruction.count];
    view_.AddSteps((routine.register_count + routine.cursor_count) / kRegistersPerStep);
    frame_ = &frames_.emplace_back(routine, instruction.p1);
    return;
  }
  if (opcode == kParam) {
    if (frames_.size() < 2) return;
    const std::vector<Register>& caller = frames_[frames_.size() - 2].paths.GetCurrent().registers;
    const size_t index = frame_->parameter_base + instruction.p1;
    GetRegister(instruction.p2) =
        index < caller.size() ? caller[index] : Register::CreateUnknown(1);
    return;
  }
  Location& saved = frame_->return_locations[instruction.p1];
  if (opcode == kGosub) {
    GetRegister(instruction.p1) = Register::CreateUnknown(0);
    saved = std::exchange(static_cast<Location&>(path), {instruction.p2, instruction.p2});
  } else if (opcode == kReturn) {
    // Window functions load a return address with Integer. An inline subroutine has none.
    if (const Register& address = GetRegister(instruction.p1); address.IsInteger()) {
      path.address = static_cast<int>(address.integer % INT32_MAX) + 1;
    } else if (saved.address != 0) {
      frame_->paths.LeaveContext(saved);
    }
  } else if (opcode == kInitCoroutine) {
    frame_->paths.DiscardContext(instruction.p3);
    saved = {instruction.p3, instruction.p3};
    JumpIf(ToTruth(instruction.p2 != 0), instruction.p2);
  } else if (opcode == kYield) {
    std::swap(saved, static_cast<Location&>(path));
  } else {
    // EndCoroutine continues at P2 of the caller's Yield.
    const std::vector<Instruction>& instructions = frame_->routine.instructions;
    const auto yield_address = static_cast<size_t>(saved.address) - 1;
    if (yield_address >= instructions.size()) return Halt();
    const Location end{path.address - 1, path.context};
    const Location target{instructions[yield_address].p2, saved.context};
    frame_->paths.LeaveContext(target);
    if (GetPath().context == target.context) saved = end;
  }
}

void Interpreter::ExecuteComparison(const Instruction& instruction) {
  Register left = GetRegister(instruction.p3);
  Register right = GetRegister(instruction.p1);
  if ((left.IsNull() || right.IsNull()) && (instruction.p5 & kNullEqualityFlag) == 0) {
    last_order_ = std::partial_ordering::greater;
    return JumpIf(ToTruth((instruction.p5 & kJumpIfNullFlag) != 0), instruction.p2);
  }
  const bool is_nullable = left.is_nullable || right.is_nullable;
  if (left.HasBytes() || right.HasBytes()) {
    values_.ApplyAffinity(left, static_cast<char>(instruction.p5 & kAffinityMask));
    values_.ApplyAffinity(right, static_cast<char>(instruction.p5 & kAffinityMask));
  }
  last_order_ = values_.CompareKeyColumn(left, right, instruction.key_info, 0);
  const Truth truth = TestOrder(instruction.opcode, last_order_);
  if (is_nullable && truth != Truth::kUnknown) {
    return JumpIf(Truth::kUnknown, instruction.p2, truth == Truth::kTrue ? 1 : 0);
  }
  // Join index prefixes single out one key, so two that agree are expected to be equal. The prefix
  // of a value on an overflow page is empty.
  const double equal_share = left.bytes.empty() || right.bytes.empty() ? kMatchProbability : 1;
  JumpIf(truth, instruction.p2,
         instruction.opcode == kEq   ? equal_share
         : instruction.opcode == kNe ? 1 - equal_share
                                     : 0.5);
}

void Interpreter::ExecuteVectorComparison(const Instruction& instruction) {
  const size_t address = GetPath().address - 1;
  const bool is_permuted = (instruction.p5 & kPermuteFlag) != 0 && address > 0;
  const std::vector<int>& permutation =
      frame_->routine.instructions[is_permuted ? address - 1 : address].integers;
  const int first_register = std::max(instruction.p1, instruction.p2);
  last_order_ = std::partial_ordering::equivalent;
  for (int column = 0; column < instruction.p3 && std::is_eq(last_order_); ++column) {
    const int offset = std::cmp_less(column, permutation.size()) ? permutation[column] : column;
    if (offset >= frame_->routine.register_count - first_register) break;
    last_order_ = values_.CompareKeyColumn(GetRegister(instruction.p1 + offset),
                                           GetRegister(instruction.p2 + offset),
                                           instruction.key_info, column);
  }
}

double Interpreter::GetLoopRowCount(const Instruction& instruction) {
  double row_count = 1;
  for (const int cursor_number : instruction.loop_cursors) {
    const Cursor* cursor = frame_->cursors[cursor_number].get();
    if (cursor != nullptr && !cursor->is_null_row) row_count *= cursor->row_count;
  }
  return row_count;
}

double Interpreter::CountRow(const Instruction& instruction, Register& counter) {
  const double probability = GetPath().probability;
  const double row_count = GetLoopRowCount(instruction);
  // An unexpected path repeats a row that was counted, unless no expected path yields rows.
  if (probability == 0 && counter.has_counted_row) return 0;
  counter.has_counted_row = counter.has_counted_row || probability > 0;
  if (probability >= kCertainProbability) return row_count;
  const double selectivity = view_.GetOptions().assumed_selectivity;
  return row_count > selectivity ? row_count * selectivity : row_count;
}

// The filter may pass fewer rows than assumed, and more rows cost far less than another round.
bool Interpreter::ContinuesPastLimit(const Instruction& instruction, double counted_row_count) {
  const bool is_certain = GetPath().probability >= kCertainProbability;
  Lookahead& lookahead = lookaheads_[&instruction];
  const double row_count = GetLoopRowCount(instruction);
  if (GetRegister(instruction.p1).integer > 0) {
    lookahead.is_search = lookahead.is_search && GetPath().probability <= kMaxSearchProbability;
    if (is_certain) return false;
    lookahead.uncertain_row_count += row_count * kLookaheadFactor;
    lookahead.certain_row_count += counted_row_count;
    return false;
  }
  // A search can find its rows anywhere, or none.
  if (std::exchange(lookahead.is_search, false) && GetPath().probability <= kMaxSearchProbability &&
      !instruction.loop_cursors.empty()) {
    GetCursor(instruction.loop_cursors.front()).PredictRestOfScan();
  }
  double& remaining_count =
      is_certain ? lookahead.certain_row_count : lookahead.uncertain_row_count;
  const bool has_remaining_rows = remaining_count > 0;
  remaining_count = std::max(remaining_count - row_count, 0.0);
  return has_remaining_rows && view_.ExtendLookahead();
}

void Interpreter::ExecuteCounter(const Instruction& instruction) {
  Register& counter = GetRegister(instruction.p1);
  const int target = instruction.p2;
  if (instruction.opcode == kIfPos && instruction.p3 == 0) {
    // Usually the flag that an outer join found a row. It is expected to be set.
    if (counter.IsInteger()) return JumpIf(ToTruth(counter.integer > 0), target);
    const bool skips_null_row =
        GetPath().probability == 0 && ++nested_null_row_count_ > kMaxNestedNullRowCount;
    return JumpIf(skips_null_row ? Truth::kTrue : Truth::kUnknown, target, 1);
  }
  if (instruction.opcode == kIfNotZero) {
    // A row that may not exist must not displace another from a top-N sorter.
    if (GetPath().probability < kCertainProbability) return JumpIf(Truth::kTrue, target);
    JumpIf(ToTruth(!counter.IsInteger() || counter.integer != 0), target);
  }
  if (!counter.IsInteger() || counter.integer <= 0) return;
  double row_count = CountRow(instruction, counter);
  if (instruction.opcode == kIfPos) {
    // OFFSET ends as early as it can, and LIMIT as late as it can.
    const double max_row_count = std::max(2 * GetLoopRowCount(instruction) - 1, 1.0);
    const double skipped_count = std::min(max_row_count, static_cast<double>(counter.integer));
    if (GetPath().probability < kCertainProbability) row_count = 0;
    uncounted_row_count_ += std::max(skipped_count - row_count, 0.0);
    const bool is_ordered = std::ranges::all_of(instruction.loop_cursors, [&](int cursor_number) {
      return GetCursor(cursor_number).IsOrdered();
    });
    Decrement(counter, skipped_count);
    return JumpIf(ToTruth(is_ordered && skipped_count == max_row_count), target);
  }
  const double repaid_count = std::min(row_count, uncounted_row_count_);
  uncounted_row_count_ -= repaid_count;
  const bool can_be_last = counter.integer == 1;
  Decrement(counter, row_count - repaid_count);
  if (instruction.opcode != kDecrJumpZero) return;
  if (ContinuesPastLimit(instruction, row_count)) {
    // The next row that counts ends the LIMIT again.
    counter.integer = 1;
    counter.real = 1 - 1e-6;
  }
  if (counter.integer == 0) frame_->paths.AbsorbPathsBefore(target);
  JumpIf(counter.integer == 0 ? Truth::kTrue
         : can_be_last        ? Truth::kUnknown
                              : Truth::kFalse,
         target, 0);
}

}  // namespace coldpage
