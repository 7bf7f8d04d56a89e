#include "prefetch/interpreter/remaining_work.h"

#include <algorithm>
#include <climits>
#include <cmath>

#include "prefetch/bytecode/bytecode_patterns.h"
#include "prefetch/interpreter/tree_cursor.h"

namespace coldpage {
namespace {

using enum Opcode;

// A loop whose LIMIT has counted no row can end at any time. If it is taken to last this many times
// as long again, a wrong choice costs at most that multiple of the time already spent.
constexpr double kUnmatchedLimitFactor = 4;

// What the reachable instructions do with one cursor on one tree.
struct CursorUse {
  bool seeks = false;
  bool seeks_on_read = false;  // DeferredSeek.
  bool scans = false;          // From one end to the other.
  int max_column = -1;
};

using CursorUses = std::map<std::pair<int, PageNumber>, CursorUse>;  // By cursor and root page.

// Returns the addresses at which execution paths, callers and suspended coroutines continue.
std::vector<int> ListActiveAddresses(const InterpreterFrame& frame) {
  std::vector<int> addresses;
  bool is_in_call = false;
  for (const Location& location : frame.paths.ListLocations()) {
    addresses.push_back(location.address);
    is_in_call = is_in_call || location.context != 0;
  }
  const std::vector<Instruction>& instructions = frame.routine.instructions;
  for (const auto& [index, location] : frame.return_locations) {
    const auto call_address = static_cast<size_t>(location.address) - 1;
    if (call_address >= instructions.size()) continue;
    if (is_in_call || instructions[call_address].opcode != kGosub) {
      addresses.push_back(location.address);
    }
  }
  return addresses;
}

// Returns a flag for each address.
std::vector<bool> FindReachableInstructions(const InterpreterFrame& frame) {
  const std::vector<Instruction>& instructions = frame.routine.instructions;
  std::vector<bool> is_reachable(instructions.size());
  for (std::vector<int> stack = ListActiveAddresses(frame); !stack.empty();) {
    const int address = stack.back();
    stack.pop_back();
    if (address <= 0 || address >= std::ssize(instructions) || is_reachable[address]) continue;
    is_reachable[address] = true;
    const Instruction& instruction = instructions[address];
    const Opcode opcode = instruction.opcode;
    if (opcode != kGoto && opcode != kHalt && opcode != kEndCoroutine &&
        !frame.has_run_once[address]) {
      stack.push_back(address + 1);
    }
    if (CanJumpToP2(opcode)) stack.push_back(instruction.p2);
    if (opcode == kJump) stack.push_back(instruction.p1);
    if (opcode == kJump || opcode == kInitCoroutine) stack.push_back(instruction.p3);
    // The coroutine that a Yield has resumed can end.
    if (instructions[address - 1].opcode == kYield) stack.push_back(instructions[address - 1].p2);
  }
  return is_reachable;
}

CursorUses ListCursorUses(const Routine& routine, const std::vector<bool>& is_reachable) {
  CursorUses uses;
  // A cursor number can be opened on several indexes in turn, as in the terms of an OR.
  std::vector<PageNumber> root_pages(routine.cursor_count);
  const auto get_use = [&](int cursor) -> CursorUse& { return uses[{cursor, root_pages[cursor]}]; };
  for (size_t address = 0; address < routine.instructions.size(); ++address) {
    const Instruction& instruction = routine.instructions[address];
    const Opcode opcode = instruction.opcode;
    if (opcode == kOpenTree) root_pages[instruction.p1] = GetOpenedRootPage(instruction);
    if (!is_reachable[address]) continue;
    if (opcode == kDecrJumpZero) {
      for (const int cursor : instruction.loop_cursors) get_use(cursor).scans = false;
    }
    if ((instruction.operand_uses & kCursorInP1) == 0) continue;
    if (opcode == kDeferredSeek) get_use(instruction.p3).seeks_on_read = true;
    CursorUse& use = get_use(instruction.p1);
    const bool is_write = opcode >= kNewRowid;
    use.seeks = use.seeks || (opcode >= kSeekLT && opcode <= kLast) || opcode == kCount || is_write;
    use.scans = use.scans || opcode == kCount ||
                ((opcode == kRewind || opcode == kLast) && instruction.loop_end != 0 &&
                 FindLoopEndKey(routine, routine.instructions[instruction.loop_end]).second == 0);
    if (opcode == kColumn) use.max_column = std::max(use.max_column, instruction.p2);
    // A search reads the overflow pages of each index entry that it compares. A seek by rowid has
    // no key column count.
    const bool searches_index = (opcode >= kSeekLT && opcode <= kSeekGT && instruction.count > 0) ||
                                (opcode >= kFound && opcode <= kNoConflict);
    if (opcode == kRowData || is_write || searches_index) use.max_column = INT_MAX;
  }
  return uses;
}

// Returns how many times as many rows as so far the LIMITs allow the loop of `cursor` to visit.
double GetLimitRatio(InterpreterFrame& frame, int cursor, const Instruction* unfilled_limit) {
  double ratio = INFINITY;
  for (const Instruction& instruction : frame.routine.instructions) {
    if (instruction.opcode != kDecrJumpZero || &instruction == unfilled_limit) continue;
    const Register& counter = frame.paths.GetRegisters()[instruction.p1];
    // A LIMIT without loops of its own gets its rows from a subroutine's caller or a coroutine,
    // unless it is the LIMIT 1 of a subquery that looks up one row.
    const bool ends_loop = instruction.loop_cursors.empty()
                               ? counter.has_counted_row && counter.integer > 1
                               : std::ranges::count(instruction.loop_cursors, cursor) != 0;
    if (!ends_loop || !counter.IsInteger() || counter.integer <= 0) continue;
    const LimitProgress limit =
        counter.has_counted_row ? frame.limits[instruction.p1] : LimitProgress();
    const auto missing_count = static_cast<double>(counter.integer);
    ratio = std::min(ratio, limit.certain_row_count > 0 ? missing_count / limit.certain_row_count
                                                        : kUnmatchedLimitFactor);
    // The LIMIT may be filled already, and lookahead ends the loop soon.
    if (limit.uncertain_row_count >= missing_count) ratio = std::min(ratio, 1.0);
  }
  return ratio;
}

// Returns whether a full top-N sorter ends the innermost loop around it at each row that it
// rejects, and the loop of `cursor` is among those around it.
bool IsLoopCutBySorter(InterpreterFrame& frame, int cursor) {
  for (int address = 0; address < std::ssize(frame.routine.instructions); ++address) {
    const Instruction& instruction = frame.routine.instructions[address];
    if (instruction.opcode != kIfNotZero) continue;
    const Register& counter = frame.paths.GetRegisters()[instruction.p1];
    if (counter.IsInteger() && counter.integer == 0 &&
        FindSorterExit(frame.routine, address).leaves_inner_loop_only &&
        std::ranges::count(instruction.loop_cursors, cursor) != 0) {
      return true;
    }
  }
  return false;
}

// Returns the Next and Prev instructions of the running loops, from the innermost one.
std::vector<const Instruction*> ListRunningLoops(const InterpreterFrame& frame) {
  const std::vector<int> addresses = ListActiveAddresses(frame);
  const std::set<int> sorted_addresses(addresses.begin(), addresses.end());
  std::vector<const Instruction*> loops;
  for (int end = 0; end < std::ssize(frame.routine.instructions); ++end) {
    const Instruction& next = frame.routine.instructions[end];
    if ((next.opcode != kNext && next.opcode != kPrev) || !frame.cursors[next.p1]) continue;
    const auto address = sorted_addresses.lower_bound(next.p2);
    if (address != sorted_addresses.end() && *address <= end) loops.push_back(&next);
  }
  std::ranges::stable_sort(loops, std::greater(), [&](const Instruction* next) {
    return frame.cursors[next->p1]->loop_start_step;
  });
  return loops;
}

class WorkEstimator {
 public:
  WorkEstimator(const Program& program, PlanState& state, const Instruction* unfilled_limit)
      : program_(program), state_(state), unfilled_limit_(unfilled_limit) {}

  // Frames are added from the innermost one.
  void AddFrame(InterpreterFrame& frame);
  RemainingWork Finish(uint64_t elapsed_step_count);

 private:
  void AddWholeTrees(const CursorUses& uses);
  void AddCalls(const Routine& routine, const std::vector<bool>& is_reachable);
  void AddRunningLoop(InterpreterFrame& frame, const Instruction& next, CursorUses& uses);

  const Program& program_;
  PlanState& state_;
  const Instruction* unfilled_limit_;
  RemainingWork work_;
  std::map<PageNumber, ReachableRange> whole_trees_;  // By root page.
  uint64_t loop_step_count_ = 0;  // Since the start of the outermost running loop.
  bool calls_triggers_ = false;
};

void WorkEstimator::AddWholeTrees(const CursorUses& uses) {
  for (const auto& [cursor_and_root, use] : uses) {
    const PageNumber root_page = cursor_and_root.second;
    if (root_page == 0 || !(use.seeks || (use.seeks_on_read && use.max_column >= 0))) continue;
    ReachableRange& range = whole_trees_[root_page];
    range.max_column = std::max(range.max_column, use.max_column);
    if (use.scans) range.scanned_share = 1;
  }
}

void WorkEstimator::AddCalls(const Routine& routine, const std::vector<bool>& is_reachable) {
  const bool has_stored_virtual_table =
      std::ranges::any_of(program_.virtual_table_names,
                          [](const auto& entry) { return !entry.second.starts_with("json_"); });
  for (size_t address = 0; address < routine.instructions.size(); ++address) {
    const Opcode opcode = is_reachable[address] ? routine.instructions[address].opcode : kNoop;
    calls_triggers_ = calls_triggers_ || opcode == kProgram;
    const bool is_virtual = opcode == kVFilter || opcode == kVColumn || opcode == kVUpdate;
    if (opcode >= kClear || (is_virtual && has_stored_virtual_table)) work_.is_complete = false;
  }
}

void WorkEstimator::AddRunningLoop(InterpreterFrame& frame, const Instruction& next,
                                   CursorUses& uses) {
  Cursor& cursor = *frame.cursors[next.p1];
  const bool is_backward = next.opcode == kPrev;
  const auto [first_register, register_count] = FindLoopEndKey(frame.routine, next);
  const Key end_key = frame.paths.GetRegisters().subspan(first_register, register_count);
  const auto visited_count = static_cast<double>(cursor.loop_iteration_count);
  const double max_count = cursor.EstimateRemainingRowCount(is_backward, end_key);
  double count =
      std::min(max_count, visited_count * GetLimitRatio(frame, next.p1, unfilled_limit_));
  // The sorter accepts a row of the k-th run of the inner loop with probability 1 / k.
  if (IsLoopCutBySorter(frame, next.p1)) count = visited_count * std::log1p(count / visited_count);
  const uint64_t step_count = state_.budget.GetStepCount() - cursor.loop_start_step;
  loop_step_count_ = std::max(loop_step_count_, step_count);
  // The steps that remain in the inner loops complete the current iteration.
  const double visited_step_count = static_cast<double>(step_count) + work_.step_count;
  work_.step_count += visited_step_count / visited_count * count;

  auto* tree = dynamic_cast<TreeCursor*>(&cursor);
  if (tree == nullptr) return;
  if (const std::optional<LeafRange> leaves = tree->GetRemainingLeaves(is_backward, end_key)) {
    work_.ranges.push_back({*leaves, uses[{next.p1, tree->GetRootPage()}].max_column,
                            max_count > 0 ? count / max_count : 1});
  }
}

void WorkEstimator::AddFrame(InterpreterFrame& frame) {
  state_.budget.AddSteps(frame.routine.instructions.size());
  const std::vector<bool> is_reachable = FindReachableInstructions(frame);
  CursorUses uses = ListCursorUses(frame.routine, is_reachable);
  AddWholeTrees(uses);
  AddCalls(frame.routine, is_reachable);
  for (const Instruction* next : ListRunningLoops(frame)) {
    if (state_.budget.IsExhausted()) break;
    state_.budget.AddSteps(frame.routine.instructions.size());
    AddRunningLoop(frame, *next, uses);
  }
}

RemainingWork WorkEstimator::Finish(uint64_t elapsed_step_count) {
  for (size_t index = 1; calls_triggers_ && index < program_.routines.size(); ++index) {
    const Routine& trigger = program_.routines[index];
    const std::vector<bool> is_reachable(trigger.instructions.size(), true);
    AddWholeTrees(ListCursorUses(trigger, is_reachable));
    AddCalls(trigger, is_reachable);
  }
  std::erase_if(work_.ranges, [&](const ReachableRange& range) {
    const auto tree = whole_trees_.find(range.GetRootPage());
    if (tree == whole_trees_.end()) return false;
    tree->second.max_column = std::max(tree->second.max_column, range.max_column);
    return true;
  });
  for (auto& [root_page, range] : whole_trees_) {
    range.leaves = GetWholeTreeRange(state_.reader, root_page);
    work_.ranges.push_back(std::move(range));
  }
  for (ReachableRange& range : work_.ranges) {
    range.size = EstimateRangeSize(state_.prediction, range.leaves, range.max_column);
  }
  // Steps outside the running loops, as of a recursive query, show no progress. Such work is
  // as likely to be before its midpoint as after it.
  work_.step_count = std::max(work_.step_count, static_cast<double>(elapsed_step_count) -
                                                    static_cast<double>(loop_step_count_));
  return std::move(work_);
}

}  // namespace

RemainingWork EstimateRemainingWork(const Program& program, std::deque<InterpreterFrame>& frames,
                                    PlanState& state, uint64_t elapsed_step_count,
                                    const Instruction* unfilled_limit) {
  WorkEstimator estimator(program, state, unfilled_limit);
  for (auto frame = frames.rbegin(); frame != frames.rend(); ++frame) estimator.AddFrame(*frame);
  return estimator.Finish(elapsed_step_count);
}

}  // namespace coldpage
