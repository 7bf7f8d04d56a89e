#include "prefetch/bytecode/bytecode_patterns.h"

#include <algorithm>

#include "util/sqlite_api.h"

namespace coldpage {
namespace {

using enum Opcode;

constexpr int kMaxExpressionLength = 64;  // Instructions.
constexpr int kPrimaryCodeMask = 0xff;
constexpr int kRootIsRegisterFlag = 0x10;  // In P5 of OpenRead and OpenWrite.

}  // namespace

int FindExpressionEnd(const Routine& routine, int address) {
  const int max_end = std::min<int>(address + kMaxExpressionLength, routine.instructions.size());
  int end = address + 1;
  for (; address < end; ++address) {
    const Instruction& instruction = routine.instructions[address];
    const Opcode opcode = instruction.opcode;
    if (opcode == kGoto || (opcode >= kEq && opcode <= kGe) ||
        (opcode >= kIf && opcode <= kNotNull)) {
      if (instruction.p2 <= address || instruction.p2 > max_end) return 0;
      end = std::max(end, instruction.p2);
    } else if ((opcode < kInteger || opcode > kCollSeq) && opcode != kColumn && opcode != kRowid) {
      return 0;
    }
  }
  return end;
}

// EXISTS sets its result to 1, and then leaves its loops through an implicit LIMIT 1.
bool IsExistsResult(const Routine& routine, int address) {
  const std::vector<Instruction>& instructions = routine.instructions;
  return instructions[address].opcode == kInteger && instructions[address].p1 == 1 &&
         address + 1 < std::ssize(instructions) &&
         instructions[address + 1].opcode == kDecrJumpZero;
}

int FindSkipFlag(const Routine& routine, int address) {
  const Instruction& step = routine.instructions[address];
  if (address == 0 || step.opcode != kAggStep || (step.text != "min" && step.text != "max"))
    return 0;
  const Instruction& previous = routine.instructions[address - 1];
  return previous.opcode == kCollSeq ? previous.p1 : 0;
}

bool IsPatternTest(const Routine& routine, int address) {
  if (address == 0) return false;
  const Instruction& call = routine.instructions[address - 1];
  return call.opcode == kFunction && (call.text == "like" || call.text == "glob");
}

bool CanJumpToP2(Opcode opcode) {
  // clang-format off
  switch (opcode) {
    case kNoop: case kReturn: case kEndCoroutine: case kHalt: case kParam: case kPermutation:
    case kCompare: case kFkCounter:
      return false;
    case kRowSetRead: case kRowSetTest: case kSequenceTest: case kVFilter:
      return true;
    default:
      return opcode < kInteger || (opcode >= kSeekLT && opcode <= kIfNullRow);
  }
  // clang-format on
}

PageNumber GetOpenedRootPage(const Instruction& open) {
  return open.p3 == 0 && (open.p5 & kRootIsRegisterFlag) == 0 ? open.p2 : 0;
}

// An iteration starts with the end test: one instruction for an index, and two for a rowid.
std::pair<int, int> FindLoopEndKey(const Routine& routine, const Instruction& next) {
  if (next.p2 < 0 || next.p2 + 1 >= std::ssize(routine.instructions)) return {};
  const Instruction& first = routine.instructions[next.p2];
  const Instruction& second = routine.instructions[next.p2 + 1];
  if (first.p1 != next.p1) return {};
  if (first.opcode >= kIdxLE && first.opcode <= kIdxGE) return {first.p3, first.count};
  const bool is_rowid_test = first.opcode == kRowid && second.opcode >= kLt &&
                             second.opcode <= kGe && second.p3 == first.p2 &&
                             second.p2 > next.loop_end;
  return is_rowid_test ? std::pair(second.p1, 1) : std::pair(0, 0);
}

int FindAbortFlag(const Routine& routine, const Instruction& limit) {
  if (limit.p2 < 0 || limit.p2 + 1 >= std::ssize(routine.instructions)) return 0;
  const Instruction& target = routine.instructions[limit.p2];
  const bool sets_flag = target.opcode == kInteger && target.p1 == 1 && &target < &limit &&
                         routine.instructions[limit.p2 + 1].opcode == kReturn;
  return sets_flag ? target.p2 : 0;
}

// SQLite's pushOntoSorter emits "IfNot, Move" before the IfNotZero if a prefix of the key is
// sorted, and "Last, IdxLE" after it. That IdxLE skips either the insertion or the rest of a loop.
SorterExit FindSorterExit(const Routine& routine, int address) {
  const std::vector<Instruction>& instructions = routine.instructions;
  if (address < 2 || address + 2 >= std::ssize(instructions)) return {};
  const Instruction& counter = instructions[address];
  const Instruction& end_test = instructions[address - 2];
  if (end_test.opcode == kIfNot && end_test.p1 == counter.p1) return {end_test.p2};
  const Instruction& key_test = instructions[address + 2];
  if (key_test.opcode != kIdxLE || key_test.p2 <= address ||
      key_test.p2 > std::ssize(instructions)) {
    return {};
  }
  const Opcode skipped = instructions[key_test.p2 - 1].opcode;
  const bool leaves_loop = (skipped == kNext || skipped == kPrev) && !counter.loop_cursors.empty();
  return leaves_loop ? SorterExit{key_test.p2, true} : SorterExit{};
}

// The key of a unique index omits the rowid, but its columns are read from the row just before.
int FindRowCursor(const Routine& routine, int address) {
  for (int earlier = address - 1; earlier >= std::max(0, address - kMaxExpressionLength);
       --earlier) {
    if (routine.instructions[earlier].opcode == kColumn) return routine.instructions[earlier].p1;
  }
  return routine.instructions[address].p1;
}

// The interpreter still sees deleted rows, as after REPLACE or an earlier DELETE, so a conflict
// that it finds may not exist.
void SkipConflictErrors(Routine& routine) {
  for (size_t address = 1; address < routine.instructions.size(); ++address) {
    Instruction& halt = routine.instructions[address];
    const Instruction& test = routine.instructions[address - 1];
    if (halt.opcode == kHalt && (halt.p1 & kPrimaryCodeMask) == SQLITE_CONSTRAINT &&
        (test.opcode == kNoConflict || test.opcode == kSeekRowid || test.opcode == kEq)) {
      halt.opcode = kGoto;
      halt.p2 = test.p2;
    }
  }
}

// SQLite tests a key for NULL, applies its affinity, and seeks it.
void ResolveSeekGuards(Routine& routine) {
  const Instruction* seek = nullptr;
  for (auto instruction = routine.instructions.rbegin(); instruction != routine.instructions.rend();
       ++instruction) {
    if (instruction->opcode == kIsNull && seek != nullptr) {
      instruction->guards_seek = instruction->p2 == seek->p2 && instruction->p1 >= seek->p3 &&
                                 instruction->p1 - seek->p3 < seek->count;
    } else if (instruction->opcode != kAffinity) {
      const bool is_seek = instruction->opcode >= kSeekLT && instruction->opcode <= kSeekGT;
      seek = is_seek ? &*instruction : nullptr;
    }
  }
}

}  // namespace coldpage
