#include "prefetch/interpreter/interpreter.h"

#include <algorithm>

#include "prefetch/bytecode/bytecode_patterns.h"
#include "prefetch/interpreter/remaining_work.h"
#include "util/stop_flag.h"

namespace coldpage {
namespace {

using enum Opcode;

// Flags in P5 of a comparison.
constexpr int kAffinityMask = 0x47;
constexpr int kJumpIfNullFlag = 0x10;
constexpr int kNullEqualityFlag = 0x80;
constexpr int kPermuteFlag = 0x01;

constexpr size_t kMaxTriggerDepth = 8;
// Seeks often return to the same pages, so a small sample overestimates the rest. A choice that is
// repeated after each interval can wait for a larger one, at a cost of the inverse of this factor.
constexpr double kMaxPeriodicExtrapolationFactor = 10;
constexpr double kMaxFinalExtrapolationFactor = 1e5;
constexpr size_t kRegistersPerStep = 8;

Truth TestOrder(Opcode opcode, std::partial_ordering order) {
  if (order == std::partial_ordering::unordered) return Truth::kUnknown;
  if (std::is_eq(order)) return ToTruth(opcode == kEq || opcode == kLe || opcode == kGe);
  if (std::is_lt(order)) return ToTruth(opcode == kNe || opcode == kLt || opcode == kLe);
  return ToTruth(opcode == kNe || opcode == kGt || opcode == kGe);
}

}  // namespace

Interpreter::Interpreter(const Program& program, PassContext& pass)
    : program_(program),
      pass_(pass),
      state_(pass.state),
      values_(pass.state.values),
      frame_(&frames_.emplace_back(program.routines[0], 0)),
      first_step_(state_.budget.GetStepCount()) {}

bool Interpreter::Run(uint64_t max_step_count, size_t max_new_page_count) {
  last_run_ = {state_.budget.GetStepCount(), state_.prediction.GetAbsentPages().size()};
  const StopFlag* const stop_flag = StopFlag::FindCurrent();
  while (frame_ != nullptr && state_.budget.GetStepCount() < max_step_count &&
         state_.prediction.GetNewPageCount() < max_new_page_count && !state_.budget.IsFull()) {
    const uint64_t first_step = state_.budget.GetStepCount();
    const double probability = GetPath().probability;
    ExecuteStep();
    last_run_.probable_step_count +=
        probability * static_cast<double>(state_.budget.GetStepCount() - first_step);
    if (stop_flag != nullptr && stop_flag->IsSet()) frame_ = nullptr;
  }
  state_.prediction.SetReadProbability(1);
  return frame_ == nullptr;
}

void Interpreter::ExecuteStep() {
  state_.budget.AddSteps(1);
  if (!tree_reads_.empty()) return ContinueTreeReads();
  if (frame_->paths.HasWaitingPaths()) {
    frame_->paths.Reschedule();
    state_.budget.AddSteps(frame_->paths.TakeCopiedRegisterCount());
  }
  const auto address = static_cast<size_t>(GetPath().address++);
  if (address >= frame_->routine.instructions.size()) return Halt();
  const Instruction& instruction = frame_->routine.instructions[address];
  if (instruction.opcode >= kOpenTree) {
    state_.prediction.SetReadProbability(GetPath().probability);
    ExecuteCursor(instruction);
  } else if (instruction.opcode >= kInteger) {
    ExecuteValue(instruction);
  } else {
    ExecuteControl(instruction);
  }
}

RemainingWork Interpreter::DescribeRemainingWork(const Instruction* limit, bool is_unfilled) {
  const uint64_t step_count = state_.budget.GetStepCount();
  RemainingWork work = EstimateRemainingWork(program_, frames_, state_, step_count - first_step_,
                                             is_unfilled ? limit : nullptr);
  if (!tree_reads_.empty()) work.is_complete = false;
  const double max_factor = limit == nullptr && !state_.budget.IsFull()
                                ? kMaxPeriodicExtrapolationFactor
                                : kMaxFinalExtrapolationFactor;
  const uint64_t sample_step_count = step_count - last_run_.first_step;
  work.sample = {state_.prediction.GetAbsentPages().subspan(last_run_.first_page_index),
                 sample_step_count,
                 last_run_.probable_step_count / static_cast<double>(sample_step_count + 1),
                 max_factor * static_cast<double>(step_count - first_step_)};
  return work;
}

void Interpreter::Halt() {
  if (frame_->paths.EndCurrent()) return;
  frames_.pop_back();
  frame_ = frames_.empty() ? nullptr : &frames_.back();
}

void Interpreter::JumpIf(Truth condition, int target, double share) {
  if (condition == Truth::kTrue) GetPath().address = target;
  if (condition != Truth::kUnknown) return;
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
      Register& value = GetMutableRegister(p1);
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
    state_.budget.AddSteps((routine.register_count + routine.cursor_count) / kRegistersPerStep);
    frame_ = &frames_.emplace_back(routine, instruction.p1);
    return;
  }
  if (opcode == kParam) {
    if (frames_.size() < 2) return;
    const Key caller = frames_[frames_.size() - 2].paths.GetRegisters();
    const size_t index = frame_->parameter_base + instruction.p1;
    GetMutableRegister(instruction.p2) =
        index < caller.size() ? caller[index] : Register::CreateUnknown(1);
    return;
  }
  Location& saved = frame_->return_locations[instruction.p1];
  if (opcode == kGosub) {
    GetMutableRegister(instruction.p1) = Register::CreateUnknown(0);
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
  if ((instruction.p5 & kNullEqualityFlag) != 0 && left.HasSameOrigin(right)) {
    last_order_ = std::partial_ordering::equivalent;
    return JumpIf(TestOrder(instruction.opcode, last_order_), instruction.p2);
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

}  // namespace coldpage
