#include "prefetch/bytecode/opcode.h"

#include <unordered_map>

namespace coldpage {
namespace {

using enum Opcode;
using OpcodeTable = std::unordered_map<std::string_view, OpcodeInfo>;

constexpr uint8_t kTestP1 = kReadsP1 | kTestsInputs;
constexpr uint8_t kComparison = kReadsP1 | kReadsP3 | kTestsInputs;
constexpr uint8_t kUnary = kReadsP1 | kWritesP2;
constexpr uint8_t kBinary = kReadsP1 | kReadsP2 | kWritesP3;
constexpr uint8_t kCursorToP2 = kCursorInP1 | kWritesP2;

const OpcodeTable& GetOpcodeTable() {
  // clang-format off
  static const auto* const table = new OpcodeTable{
      {"Init", {kGoto}}, {"Goto", {kGoto}}, {"Gosub", {kGosub}}, {"Return", {kReturn}},
      {"InitCoroutine", {kInitCoroutine}}, {"EndCoroutine", {kEndCoroutine}}, {"Yield", {kYield}},
      {"Halt", {kHalt}}, {"Once", {kOnce}}, {"Program", {kProgram}}, {"Param", {kParam, kWritesP2}},
      {"IsType", {kUnknownBranch}}, {"FkCounter", {kFkCounter}}, {"FkIfZero", {kFkIfZero}},
      // Assumes that the keys of a new unique index are distinct.
      {"SorterCompare", {kGoto}},
      {"Eq", {kEq, kComparison}}, {"Ne", {kNe, kComparison}}, {"Lt", {kLt, kComparison}},
      {"Le", {kLe, kComparison}}, {"Gt", {kGt, kComparison}}, {"Ge", {kGe, kComparison}},
      {"ElseEq", {kElseEq}}, {"Permutation", {kPermutation}}, {"Compare", {kCompare}},
      {"Jump", {kJump}}, {"If", {kIf, kTestP1}}, {"IfNot", {kIfNot, kTestP1}},
      {"IsNull", {kIsNull, kTestP1}}, {"NotNull", {kNotNull, kTestP1}},
      {"MustBeInt", {kMustBeInt}}, {"IfPos", {kIfPos, kTestP1}},
      {"IfNotZero", {kIfNotZero, kTestP1}}, {"DecrJumpZero", {kDecrJumpZero, kTestP1}},

      {"Integer", {kInteger, kWritesP2}}, {"Int64", {kConstant, kWritesP2}},
      {"Real", {kConstant, kWritesP2}}, {"String8", {kConstant, kWritesP2}},
      {"String", {kConstant, kWritesP2}}, {"Blob", {kConstant, kWritesP2}},
      {"Null", {kNull, kWritesP2}}, {"SoftNull", {kSoftNull, kWritesP1}},
      {"BeginSubrtn", {kBeginSubrtn, kWritesP2}}, {"Variable", {kVariable, kWritesP2}},
      {"Move", {kMove, kUnary}}, {"Copy", {kCopy, kUnary}}, {"SCopy", {kCopy, kUnary}},
      {"IntCopy", {kCopy, kUnary}}, {"Concat", {kConcat, kBinary}}, {"Add", {kAdd, kBinary}},
      {"Subtract", {kSubtract, kBinary}}, {"Multiply", {kMultiply, kBinary}},
      {"Divide", {kDivide, kBinary}}, {"Remainder", {kRemainder, kBinary}},
      {"BitAnd", {kBitAnd, kBinary}}, {"BitOr", {kBitOr, kBinary}},
      {"ShiftLeft", {kShiftLeft, kBinary}}, {"ShiftRight", {kShiftRight, kBinary}},
      {"AddImm", {kAddImm}}, {"RealAffinity", {kRealAffinity}}, {"Cast", {kCast}},
      {"And", {kAnd, kBinary}}, {"Or", {kOr, kBinary}}, {"IsTrue", {kIsTrue, kUnary}},
      {"Not", {kNot, kUnary}}, {"BitNot", {kBitNot, kUnary}},
      {"ZeroOrNull", {kZeroOrNull, kReadsP1 | kReadsP3 | kWritesP2}}, {"Affinity", {kAffinity}},
      {"MakeRecord", {kMakeRecord, kWritesP3}},
      {"OffsetLimit", {kOffsetLimit, kReadsP1 | kReadsP3 | kWritesP2}},
      {"Function", {kFunction, kWritesP3}}, {"PureFunc", {kFunction, kWritesP3}},
      {"CollSeq", {kCollSeq}}, {"AggStep", {kAggStep, kReadsP3 | kWritesP3}},
      {"AggStep1", {kAggStep, kReadsP3 | kWritesP3}}, {"AggInverse", {kUnknownToP3, kWritesP3}},
      {"AggValue", {kAggValue, kReadsP1 | kWritesP3}}, {"AggFinal", {kAggFinal}},
      {"ReadCookie", {kUnknownToP2, kWritesP2}}, {"CreateBtree", {kUnknownToP2, kWritesP2}},
      {"Pagecount", {kUnknownToP2, kWritesP2}}, {"GetSubtype", {kUnknownToP2, kWritesP2}},
      {"VInitIn", {kUnknownToP2, kWritesP2}}, {"Offset", {kUnknownToP3, kWritesP3}},
      {"RowSetAdd", {kRowSetAdd, kReadsP1 | kReadsP2 | kWritesP1}},
      {"RowSetRead", {kRowSetRead, kReadsP1 | kWritesP3}}, {"RowSetTest", {kRowSetTest, kReadsP3}},

      {"OpenRead", {kOpenTree, kCursorInP1}}, {"OpenWrite", {kOpenTree, kCursorInP1}},
      {"ReopenIdx", {kOpenTree, kCursorInP1}}, {"OpenEphemeral", {kOpenEphemeral, kCursorInP1}},
      {"OpenAutoindex", {kOpenEphemeral, kCursorInP1}},
      {"SorterOpen", {kOpenEphemeral, kCursorInP1}}, {"OpenDup", {kOpenDup, kCursorInP1}},
      {"OpenPseudo", {kOpenPseudo, kCursorInP1}}, {"VOpen", {kVOpen, kCursorInP1}},
      {"SeekLT", {kSeekLT, kCursorInP1}}, {"SeekLE", {kSeekLE, kCursorInP1}},
      {"SeekGE", {kSeekGE, kCursorInP1}}, {"SeekGT", {kSeekGT, kCursorInP1}},
      {"SeekRowid", {kSeekRowid, kCursorInP1}}, {"NotExists", {kSeekRowid, kCursorInP1}},
      {"Found", {kFound, kCursorInP1}}, {"NotFound", {kNotFound, kCursorInP1}},
      {"NoConflict", {kNoConflict, kCursorInP1}}, {"Rewind", {kRewind, kCursorInP1}},
      {"Sort", {kRewind, kCursorInP1}}, {"SorterSort", {kRewind, kCursorInP1}},
      {"Last", {kLast, kCursorInP1}}, {"Next", {kNext, kCursorInP1}},
      {"SorterNext", {kNext, kCursorInP1}}, {"VNext", {kNext, kCursorInP1}},
      {"Prev", {kPrev, kCursorInP1}}, {"IdxLE", {kIdxLE, kCursorInP1}},
      {"IdxGT", {kIdxGT, kCursorInP1}}, {"IdxLT", {kIdxLT, kCursorInP1}},
      {"IdxGE", {kIdxGE, kCursorInP1}}, {"IfEmpty", {kIfEmpty, kCursorInP1}},
      {"IfNotOpen", {kIfNotOpen, kCursorInP1}}, {"IfNullRow", {kIfNullRow, kCursorInP1}},
      {"NullRow", {kNullRow, kCursorInP1}}, {"Column", {kColumn, kCursorInP1 | kWritesP3}},
      {"VColumn", {kVColumn, kCursorInP1 | kWritesP3}}, {"Rowid", {kRowid, kCursorToP2}},
      {"IdxRowid", {kRowid, kCursorToP2}}, {"RowData", {kRowData, kCursorToP2}},
      {"SorterData", {kSorterData, kCursorToP2}}, {"DeferredSeek", {kDeferredSeek, kCursorInP1}},
      {"Sequence", {kSequence, kCursorToP2}}, {"SequenceTest", {kSequenceTest, kCursorInP1}},
      {"ResetSorter", {kResetSorter, kCursorInP1}}, {"Count", {kCount, kCursorToP2}},
      {"VFilter", {kVFilter, kCursorInP1}}, {"ResultRow", {kResultRow}},

      {"NewRowid", {kNewRowid, kCursorToP2}}, {"Insert", {kInsert, kCursorInP1}},
      {"IdxInsert", {kIdxInsert, kCursorInP1}}, {"SorterInsert", {kIdxInsert, kCursorInP1}},
      {"Delete", {kDelete, kCursorInP1}}, {"IdxDelete", {kIdxDelete, kCursorInP1}},
      {"VUpdate", {kVUpdate}}, {"Clear", {kClear}}, {"Destroy", {kClear}},
      {"Vacuum", {kReadAllTrees}}, {"IntegrityCk", {kReadAllTrees}},
  };
  // clang-format on
  return *table;
}

}  // namespace

OpcodeInfo FindOpcode(std::string_view name) {
  const auto entry = GetOpcodeTable().find(name);
  return entry == GetOpcodeTable().end() ? OpcodeInfo{} : entry->second;
}

}  // namespace coldpage
