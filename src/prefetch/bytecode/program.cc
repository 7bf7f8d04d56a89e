#include "prefetch/bytecode/program.h"

#include <algorithm>
#include <bit>

#include "prefetch/bytecode/bytecode_patterns.h"
#include "sql/tokenizer.h"
#include "util/text.h"

namespace coldpage {
namespace {

using enum Opcode;

// How far before a call the instructions that compute its arguments are searched.
constexpr int kMaxArgumentInstructionCount = 256;
constexpr size_t kMaxSharedRegisterCount = 1024;  // Each change of the execution path copies them.
// For each instruction, on average: the distance from a counter back to its reset.
constexpr size_t kMaxLoopSearchStepCount = 512;
constexpr size_t kMaxLoopDepth = 128;
constexpr int kUpdateFlag = 0x04;  // In P5 of Insert.

// Splits "k(2,-B,NOCASE)" or "[3,1]" at its commas, without the brackets.
std::vector<std::string_view> SplitList(std::string_view text) {
  std::vector<std::string_view> items;
  for (size_t start = text.find_first_of("(["); start < text.size() - 1 && !text.empty();) {
    const size_t end = std::min(text.find(',', start + 1), text.size() - 1);
    items.push_back(text.substr(start + 1, end - start - 1));
    start = end;
  }
  return items;
}

KeyInfo ParseKeyInfo(std::string_view text) {
  KeyInfo key_info;
  const std::vector<std::string_view> items = SplitList(text);
  for (size_t index = 1; index < items.size(); ++index) {
    std::string_view name = items[index];
    KeyColumn& column = key_info.emplace_back();
    column.is_descending = name.starts_with('-');
    name.remove_prefix(column.is_descending ? 1 : 0);
    column.sorts_null_high = name.starts_with("N.");
    name.remove_prefix(column.sorts_null_high ? 2 : 0);
    if (!name.empty() && name != "B") column.collation = ParseCollation(name);
  }
  return key_info;
}

// The first blob literal of each size and each prefix before a zero byte.
using BlobLiterals = std::map<std::pair<size_t, std::string>, std::string>;

BlobLiterals ListBlobLiterals(std::string_view sql) {
  BlobLiterals literals;
  SqlTokenizer tokenizer(sql);
  while (const SqlToken token = tokenizer.ReadToken()) {
    if (token.kind != SqlTokenKind::kBlob) continue;
    const std::string bytes = token.DecodeBlob();
    literals.try_emplace({bytes.size(), bytes.substr(0, bytes.find('\0'))}, bytes);
  }
  return literals;
}

SqlValue ParseConstant(const ExplainRow& row, const BlobLiterals& blobs) {
  const std::string text = row.p4.value_or("");
  if (row.opcode_name == "Blob") {
    const auto literal = blobs.find({row.p1, text});
    return Blob{literal == blobs.end() ? text.substr(0, row.p1) : literal->second};
  }
  if (row.opcode_name.starts_with("String")) return text;
  if (!row.p4 && (row.opcode_name == "Int64" || row.opcode_name == "Real")) {
    // Since SQLite 3.54, P1 has the low 32 bits and P3 the high ones.
    const uint64_t bits =
        uint64_t{static_cast<uint32_t>(row.p3)} << 32 | static_cast<uint32_t>(row.p1);
    if (row.opcode_name == "Real") return std::bit_cast<double>(bits);
    return std::bit_cast<int64_t>(bits);
  }
  if (!row.p4 || text == "NULL") return {};
  if (const auto integer = ParseNumber<int64_t>(text); integer && row.opcode_name != "Real") {
    return *integer;
  }
  if (const auto real = ParseNumber<double>(text)) return *real;
  return text;
}

Instruction DecodeInstruction(const ExplainRow& row, const BlobLiterals& blobs) {
  Instruction instruction{FindOpcode(row.opcode_name), row.p1, row.p2, row.p3, row.p5};
  const Opcode opcode = instruction.opcode;
  std::string& text = instruction.text = row.p4.value_or("");
  instruction.count = ParseNumber<int>(text).value_or(0);
  if (opcode == kConstant || opcode == kColumn) {
    instruction.constant = ParseConstant(row, blobs);
  } else if (opcode >= kEq && opcode <= kGe && !text.empty()) {
    instruction.key_info = {{ParseCollation(text.substr(0, text.rfind('-')))}};
  } else if (opcode == kPermutation || opcode == kDeferredSeek || opcode == kReadAllTrees) {
    for (const std::string_view item : SplitList(text)) {
      instruction.integers.push_back(std::max(ParseNumber<int>(item).value_or(0), 0));
    }
  } else if (opcode == kFunction || (opcode >= kAggStep && opcode <= kAggFinal)) {
    const std::vector<std::string_view> items = SplitList(text);
    instruction.count = items.empty() ? 0 : ParseNumber<int>(items[0]).value_or(0);
    if (opcode == kAggStep) instruction.count = row.p5;
    text = text.substr(0, text.find('('));
  } else if (text.starts_with("k(")) {
    instruction.key_info = ParseKeyInfo(text);
  } else if (opcode == kIdxDelete) {
    // Older releases have the length of the key in P3, and newer ones in P5.
    instruction.count = text.empty() || row.p5 == 0 ? row.p3 : row.p5;
  }
  instruction.is_sorter = row.opcode_name == "SorterOpen";
  if (opcode == kMove) instruction.p3 -= 1;  // Like Copy, whose P3 is the count less one.
  return instruction;
}

// EXPLAIN does not show the argument count of a variadic function. P1 has a bit for each constant
// argument, and the others are computed in order just before the call.
int InferArgumentCount(const std::vector<Instruction>& instructions, int address) {
  const Instruction& call = instructions[address];
  if (call.p2 == 0) return 0;
  const auto constant_mask = static_cast<uint32_t>(call.p1);
  int count = std::max<int>(std::bit_width(constant_mask), 1);
  int last_index = -1;
  int missing_index = -1;
  for (int earlier = address - 1; earlier >= std::max(0, address - kMaxArgumentInstructionCount);
       --earlier) {
    const Instruction& instruction = instructions[earlier];
    if (instruction.GetOutputRegister() == 0) continue;
    const int index = instruction.GetOutputRegister() - call.p2 +
                      (instruction.opcode == kCopy ? instruction.p3 : 0);
    if (last_index < 0) missing_index = last_index = index;
    if (last_index < count) break;
    if (index == missing_index) missing_index = instruction.GetOutputRegister() - call.p2 - 1;
    while (missing_index >= 0 && missing_index < 32 && (constant_mask >> missing_index & 1) != 0) {
      --missing_index;
    }
    if (missing_index < 0) return last_index + 1;
  }
  return count;
}

// Returns one more than the highest register that `instruction` uses.
int64_t GetRegisterLimit(const Instruction& instruction) {
  const int64_t p1 = instruction.p1, p2 = instruction.p2, p3 = instruction.p3;
  const int uses = instruction.operand_uses;
  int64_t limit = std::max({(uses & (kReadsP1 | kWritesP1)) != 0 ? p1 : 0,
                            (uses & (kReadsP2 | kWritesP2)) != 0 ? p2 : 0,
                            (uses & (kReadsP3 | kWritesP3)) != 0 ? p3 : 0});
  // clang-format off
  switch (instruction.opcode) {
    case kGosub: case kReturn: case kInitCoroutine: case kEndCoroutine: case kYield:
    case kMustBeInt: case kAddImm: case kRealAffinity: case kCast: case kCollSeq: case kAggFinal:
    case kRowSetTest:
      return std::max(limit, p1) + 1;
    case kNull: case kBeginSubrtn: case kInsert: case kOpenPseudo: case kIdxInsert:
      return std::max(p2, p3) + 1;
    case kMove: case kCopy: case kCompare:
      return std::max(p1, p2) + p3 + 1;
    case kAffinity: case kMakeRecord: case kResultRow:
      return std::max(limit + 1, p1 + p2);
    case kFunction: case kAggStep: case kIdxDelete:
      return std::max(limit, p2 + instruction.count) + 1;
    case kVUpdate:
      return p3 + p2;
    case kIfNullRow: case kVFilter:
      return p3 + 2;
    default:
      const bool has_key = instruction.opcode >= kSeekLT && instruction.opcode <= kIdxGE;
      return std::max(limit, has_key ? p3 + instruction.count : 0) + 1;
  }
  // clang-format on
}

bool IsCounter(const Instruction& instruction) {
  return instruction.opcode == kDecrJumpZero || instruction.opcode == kIfNotZero ||
         (instruction.opcode == kIfPos && instruction.p3 > 0);
}

// Returns false if that would take quadratic time.
bool ResolveLoops(Routine& routine) {
  std::vector<Instruction>& instructions = routine.instructions;
  size_t step_count = 0;
  std::vector<int> loop_ends(routine.cursor_count);
  std::vector<int> enclosing_loops;  // Addresses of Next and Prev, outermost first.
  for (int address = static_cast<int>(instructions.size()) - 1; address >= 0; --address) {
    Instruction& instruction = instructions[address];
    const Opcode opcode = instruction.opcode;
    std::erase_if(enclosing_loops, [&](int end) { return instructions[end].p2 > address; });
    if (opcode == kNext || opcode == kPrev) {
      loop_ends[instruction.p1] = address;
      if (instruction.p2 <= address) enclosing_loops.push_back(address);
      if (enclosing_loops.size() > kMaxLoopDepth) return false;
    }
    if ((instruction.operand_uses & kCursorInP1) != 0) {
      instruction.loop_end = loop_ends[instruction.p1];
    }
    if (!IsCounter(instruction) && opcode != kAggStep) continue;
    const int counter = opcode == kAggStep ? instruction.p3 : instruction.p1;
    int reset_address = address - 1;
    for (; reset_address > 0; --reset_address) {
      const Instruction& earlier = instructions[reset_address];
      if (earlier.opcode != kAggStep && earlier.GetOutputRegister() == counter) break;
      if (earlier.opcode == kNull && earlier.p2 <= counter && counter <= earlier.p3) break;
    }
    step_count += address - reset_address;
    if (step_count > kMaxLoopSearchStepCount * instructions.size()) return false;
    for (const int end : enclosing_loops) {
      if (instructions[end].p2 > reset_address) {
        instruction.loop_cursors.push_back(instructions[end].p1);
      }
    }
  }
  return true;
}

// Returns false if an operand is out of range.
bool ResolveOperands(Routine& routine) {
  int64_t register_count = 1;
  int64_t cursor_count = 0;
  for (int address = 0; address < static_cast<int>(routine.instructions.size()); ++address) {
    Instruction& instruction = routine.instructions[address];
    const Opcode opcode = instruction.opcode;
    if (opcode == kFunction && instruction.count < 0) {
      instruction.count = InferArgumentCount(routine.instructions, address);
    }
    register_count = std::max(register_count, GetRegisterLimit(instruction));
    if ((instruction.operand_uses & kCursorInP1) != 0) {
      if (instruction.p1 < 0) return false;
      const int other = opcode == kDeferredSeek ? instruction.p3
                        : opcode == kOpenDup    ? instruction.p2
                                                : 0;
      cursor_count = std::max<int64_t>(cursor_count, int64_t{1} + std::max(instruction.p1, other));
    }
    if (IsCounter(instruction) || (opcode >= kRowSetAdd && opcode <= kRowSetTest)) {
      routine.shared_registers.push_back(instruction.p1);
    }
  }
  if (std::max(register_count, cursor_count) > kMaxRegisterCount) return false;
  routine.register_count = static_cast<int>(register_count);
  routine.cursor_count = static_cast<int>(cursor_count);
  if (routine.shared_registers.size() > kMaxSharedRegisterCount || !ResolveLoops(routine))
    return false;
  ResolveSeekGuards(routine);
  SkipConflictErrors(routine);
  return true;
}

// A call of a trigger or foreign key action, described by the write before it: the tree, the
// opcode, whether it is an update, and the number of calls since then.
using CallSite = std::tuple<int, Opcode, bool, int>;

void AppendCalls(Routine& routine, std::vector<std::pair<Instruction*, CallSite>>& calls) {
  std::vector<int> root_pages(routine.cursor_count);
  CallSite site;
  for (Instruction& instruction : routine.instructions) {
    const Opcode opcode = instruction.opcode;
    if (opcode == kOpenTree) root_pages[instruction.p1] = instruction.p2;
    // Only the Delete of a table row has a P4.
    const bool is_write = opcode == kInsert || opcode == kIdxInsert ||
                          (opcode == kDelete && !instruction.text.empty());
    if (is_write && root_pages[instruction.p1] != 0) {
      site = {root_pages[instruction.p1], opcode, (instruction.p5 & kUpdateFlag) != 0, 0};
    }
    if (opcode != kProgram) continue;
    calls.emplace_back(&instruction, site);
    ++std::get<3>(site);
  }
}

// EXPLAIN lists each trigger once, in the order of the first calls, and does not say which one a
// call refers to. If there are more calls than triggers, those at equal sites share one.
void ResolveTriggers(Program& program) {
  const int trigger_count = static_cast<int>(program.routines.size()) - 1;
  std::vector<std::pair<Instruction*, CallSite>> calls;
  for (Routine& routine : program.routines) AppendCalls(routine, calls);
  ptrdiff_t repeat_count = std::ssize(calls) - trigger_count;
  std::map<CallSite, int> triggers_by_site;
  int last_trigger = 0;
  for (const auto& [call, site] : calls) {
    int& trigger = triggers_by_site[site];
    const bool follows_write = std::get<0>(site) != 0;
    if (trigger != 0 && follows_write && repeat_count > 0) {
      --repeat_count;
    } else if (last_trigger < trigger_count) {
      trigger = ++last_trigger;
    }
    call->count = trigger;
    if (trigger == 0) call->opcode = kNoop;
  }
}

}  // namespace

int Instruction::GetOutputRegister() const {
  if ((operand_uses & kWritesP1) != 0) return p1;
  if ((operand_uses & kWritesP2) != 0) return p2;
  return (operand_uses & kWritesP3) != 0 ? p3 : 0;
}

Program DecodeProgram(const std::vector<std::vector<ExplainRow>>& rows, std::string_view sql) {
  Program program;
  const BlobLiterals blobs = ListBlobLiterals(sql);
  for (const std::vector<ExplainRow>& routine_rows : rows) {
    Routine& routine = program.routines.emplace_back();
    routine.instructions.reserve(routine_rows.size());
    for (const ExplainRow& row : routine_rows) {
      routine.instructions.push_back(DecodeInstruction(row, blobs));
    }
    if (!ResolveOperands(routine)) return {};
  }
  ResolveTriggers(program);
  return program;
}

}  // namespace coldpage
