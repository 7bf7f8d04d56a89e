#pragma once

#include <cstdint>
#include <string_view>

namespace coldpage {

// The opcodes of SQLite's virtual machine. Opcodes that read the same pages share one value.
// clang-format off
enum class Opcode : uint8_t {
  kNoop,
  // Control flow.
  kGoto, kGosub, kReturn, kInitCoroutine, kEndCoroutine, kYield, kHalt, kOnce, kProgram, kParam,
  kEq, kNe, kLt, kLe, kGt, kGe, kElseEq, kPermutation, kCompare, kJump, kIf, kIfNot, kIsNull,
  kNotNull, kMustBeInt, kIfPos, kIfNotZero, kDecrJumpZero, kUnknownBranch, kFkCounter,
  kFkIfZero,
  // Values.
  kInteger, kConstant, kNull, kSoftNull, kBeginSubrtn, kVariable, kMove, kCopy, kConcat, kAdd,
  kSubtract, kMultiply, kDivide, kRemainder, kBitAnd, kBitOr, kShiftLeft, kShiftRight, kAddImm,
  kRealAffinity, kCast, kAnd, kOr, kIsTrue, kNot, kBitNot, kZeroOrNull, kAffinity, kMakeRecord,
  kOffsetLimit, kFunction, kCollSeq, kAggStep, kAggValue, kAggFinal, kUnknownToP2, kUnknownToP3,
  kRowSetAdd, kRowSetRead, kRowSetTest,
  // Cursors.
  kOpenTree, kOpenEphemeral, kOpenDup, kOpenPseudo, kVOpen, kSeekLT, kSeekLE, kSeekGE, kSeekGT,
  kSeekRowid, kFound, kNotFound, kNoConflict, kRewind, kLast, kNext, kPrev, kIdxLE, kIdxGT, kIdxLT,
  kIdxGE, kIfEmpty, kIfNotOpen, kIfNullRow, kNullRow, kColumn, kVColumn, kRowid, kRowData,
  kSorterData, kDeferredSeek, kSequence, kSequenceTest, kResetSorter, kCount, kVFilter, kResultRow,
  // Writes and operations on whole trees.
  kNewRowid, kInsert, kIdxInsert, kDelete, kIdxDelete, kVUpdate, kClear, kReadAllTrees,
};
// clang-format on

// How an opcode uses its operands. Register ranges are not described.
enum OperandUse : uint8_t {
  kReadsP1 = 1,
  kReadsP2 = 2,
  kReadsP3 = 4,
  kWritesP1 = 8,
  kWritesP2 = 16,
  kWritesP3 = 32,
  kTestsInputs = 64,  // A conditional jump on the registers that it reads.
  kCursorInP1 = 128,
};

struct OpcodeInfo {
  Opcode opcode = Opcode::kNoop;
  uint8_t operand_uses = 0;
};

// Opcode numbers differ between SQLite releases, and names do not. A name that is not listed is
// kNoop: most such opcodes have no effect on the pages read, and a register that one of them should
// have written stays unknown.
OpcodeInfo FindOpcode(std::string_view name);

}  // namespace coldpage
