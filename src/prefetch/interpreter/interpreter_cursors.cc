// The opcodes that use cursors.

#include <algorithm>
#include <climits>
#include <cmath>

#include "prefetch/bytecode/bytecode_patterns.h"
#include "prefetch/interpreter/ephemeral_cursor.h"
#include "prefetch/interpreter/interpreter.h"
#include "prefetch/interpreter/tree_cursor.h"

namespace coldpage {
namespace {

using enum Opcode;

// Flags in P5 of OpenRead and Column, and in P2 of Delete.
constexpr int kTypeofArgumentFlag = 0x80;
constexpr int kLastRowidFlag = 0x20;
constexpr int kNoopFlag = 0x40;

bool IsRangeTest(const Instruction& instruction) {
  return instruction.opcode >= kIdxLE && instruction.opcode <= kIdxGE;
}

}  // namespace

Cursor& Interpreter::GetCursor(int cursor_number) {
  std::unique_ptr<Cursor>& cursor = frame_->cursors[cursor_number];
  if (!cursor) cursor = std::make_unique<Cursor>();
  if (cursor->deferred_cursor >= 0) {
    const Register rowid = ReadRowid(std::exchange(cursor->deferred_cursor, -1));
    cursor->Find(Key(&rowid, 1));
  }
  return *cursor;
}

void Interpreter::ExecuteCursor(const Instruction& instruction) {
  const auto [p1, p2, p3] = std::tuple(instruction.p1, instruction.p2, instruction.p3);
  const Opcode opcode = instruction.opcode;
  if (opcode <= kVOpen) return OpenCursor(instruction);
  if (opcode == kResultRow) return;
  if (opcode == kCount || opcode >= kClear) return StartTreeReads(instruction);
  if (opcode >= kNewRowid) return ExecuteWrite(instruction);
  const bool is_open = frame_->cursors[p1] != nullptr;
  if (opcode == kIfNotOpen)
    return JumpIf(ToTruth(!is_open || frame_->cursors[p1]->is_null_row), p2);
  Cursor& cursor = is_open ? *frame_->cursors[p1] : GetCursor(p1);
  if (opcode <= kPrev || opcode == kNullRow) cursor.deferred_cursor = -1;
  if (opcode <= kLast || opcode == kVFilter) cursor.is_null_row = false;
  switch (opcode) {
    case kColumn:
    case kVColumn:
      frame_->paths.SetRegister(p3, ReadColumn(instruction));
      break;
    case kRowid:
      GetMutableRegister(p2) = instruction.is_relevant ? ReadRowid(p1) : Register::CreateUnknown(1);
      break;
    case kNext:
    case kPrev:
      if (cursor.is_null_row || !ShouldAdvance(instruction, cursor)) break;
      if (cursor.Advance(opcode == kPrev) == Truth::kFalse) break;
      ++cursor.loop_iteration_count;
      if (cursor.is_row_uncertain) {
        JumpIf(Truth::kUnknown, GetPath().address - 1, 1 - cursor.uncertain_row_probability);
      }
      return JumpIf(Truth::kTrue, p2);
    case kSeekRowid:
    case kFound:
    case kNotFound:
    case kNoConflict:
      return ExecuteFind(instruction);
    case kDeferredSeek:
      if (!frame_->cursors[p3]) GetCursor(p3);
      if (p3 != p1 && cursor.deferred_cursor < 0) frame_->cursors[p3]->deferred_cursor = p1;
      frame_->cursors[p3]->deferred_columns = &instruction.integers;
      frame_->cursors[p3]->is_null_row = false;
      break;
    case kIfEmpty:
      // The test reads the root page, also if no row reaches the table, and that page can be a leaf
      // that is not embedded. An empty table just makes the rest of the loop cheap.
      if (const auto* tree = dynamic_cast<TreeCursor*>(&cursor)) {
        state_.prediction.PredictPage(tree->GetRootPage(), tree->GetRootPage());
      }
      break;
    case kIfNullRow:
      if (cursor.is_null_row) GetMutableRegister(p3) = Value::CreateNull();
      return JumpIf(ToTruth(cursor.is_null_row), p2);
    case kNullRow:
      cursor.is_null_row = p2 == 0;  // Since SQLite 3.54, P2 can clear the flag.
      break;
    case kRowData:
    case kSorterData:
      GetCursor(p1).PredictColumn(INT_MAX);
      GetMutableRegister(p2) = cursor.ReadRow();
      break;
    case kSequence:
      GetMutableRegister(p2) = Value::CreateInteger(cursor.sequence_number++);
      break;
    case kSequenceTest:
      return JumpIf(ToTruth(cursor.sequence_number++ == 0), p2);
    case kResetSorter:
      return cursor.Clear();
    case kVFilter: {
      // The plan number and the argument count precede the arguments.
      const Key rest = frame_->paths.GetRegisters().subspan(p3 + 2);
      const Key arguments = rest.first(std::min<size_t>(GetRegister(p3 + 1).integer, rest.size()));
      return StartLoop(instruction, cursor.Filter(static_cast<int>(GetRegister(p3).integer),
                                                  instruction.text, arguments));
    }
    default:
      return IsRangeTest(instruction) ? ExecuteRangeTest(instruction) : ExecuteSeek(instruction);
  }
}

void Interpreter::OpenCursor(const Instruction& instruction) {
  std::unique_ptr<Cursor>& cursor = frame_->cursors[instruction.p1];
  state_.budget.AddSteps(4);
  if (instruction.opcode == kOpenTree && GetOpenedRootPage(instruction) != 0) {
    cursor = std::make_unique<TreeCursor>(state_, instruction.p2, instruction.key_info,
                                          instruction.is_relevant);
    cursor->has_equality_seeks = (instruction.p5 & kSeekEqualityFlag) != 0;
  } else if (instruction.opcode == kOpenEphemeral) {
    cursor =
        std::make_unique<EphemeralCursor>(state_, instruction.key_info, !instruction.is_sorter);
  } else if (instruction.opcode == kOpenDup) {
    const auto* original = dynamic_cast<EphemeralCursor*>(frame_->cursors[instruction.p2].get());
    cursor = original != nullptr ? original->Duplicate() : std::make_unique<Cursor>();
  } else if (instruction.opcode == kVOpen) {
    cursor = pass_.virtual_tables.GetTable(pass_, program_, instruction).OpenCursor(program_);
  } else {
    cursor = std::make_unique<Cursor>();
    cursor->record_register = instruction.opcode == kOpenPseudo ? instruction.p2 : 0;
  }
}

// A key is expected to find its row. If that has ended a LIMIT too early, it would do so again in
// every pass, so later passes treat the seek as a filter.
double Interpreter::GetNoRowShare() const {
  return state_.policy.GetHistory().failed_pass_count == 0 ? 0 : kMatchProbability;
}

void Interpreter::StartLoop(const Instruction& instruction, Truth has_row) {
  Cursor& cursor = *frame_->cursors[instruction.p1];
  cursor.loop_start_step = state_.budget.GetStepCount();
  cursor.loop_iteration_count = 1;
  cursor.loop_start_probability = GetPath().probability;
  if (instruction.p2 != 0) JumpIf(Negate(has_row), instruction.p2, GetNoRowShare());
  if (has_row != Truth::kFalse && cursor.is_row_uncertain && instruction.loop_end != 0 &&
      instruction.p2 != 0) {
    JumpIf(Truth::kUnknown, instruction.loop_end, 1 - cursor.uncertain_row_probability);
  }
}

void Interpreter::ExecuteSeek(const Instruction& instruction) {
  const Opcode opcode = instruction.opcode;
  Cursor& cursor = GetCursor(instruction.p1);
  SeekRequest request{.is_backward = opcode == kSeekLT || opcode == kSeekLE || opcode == kLast,
                      .is_inclusive = opcode != kSeekLT && opcode != kSeekGT};
  Register rowid;
  if (opcode < kSeekRowid) {
    request.key = GetRegisters(instruction.p3, std::max(instruction.count, 1));
    const std::vector<Instruction>& instructions = frame_->routine.instructions;
    const Instruction& next =
        instructions[std::min<size_t>(GetPath().address, instructions.size() - 1)];
    // The key registers are unchanged between the seek and a test that follows it directly.
    request.is_equality =
        cursor.has_equality_seeks ||
        (IsRangeTest(next) && next.count == instruction.count && next.p3 == instruction.p3);
    request.is_single_row = request.is_equality && instruction.loop_end == 0;
    // The start and the end of a loop are known only if the columns before their last are exact.
    const int bound_size =
        instruction.loop_end == 0
            ? 0
            : std::max(instruction.count,
                       FindLoopEndKey(frame_->routine, instructions[instruction.loop_end]).second);
    for (size_t column = 0; column < request.key.size() && std::cmp_less(column + 1, bound_size);
         ++column) {
      if (request.key[column].IsExact()) continue;
      const auto value = request.key[column].is_prefix
                             ? cursor.CompletePrefix(request.key.first(column + 1))
                             : std::nullopt;
      if (!value) break;
      GetMutableRegister(instruction.p3 + static_cast<int>(column)) = *value;
    }
    if (instruction.count == 0 || instruction.text.empty()) {
      rowid = request.key[0];
      values_.ApplyAffinity(rowid, 'C');
      if (rowid.IsNull()) return StartLoop(instruction, Truth::kFalse);
      if (rowid.type == ValueType::kReal && std::abs(rowid.real) < 1e18) {
        // SQLite seeks the truncated value, and adjusts the comparison.
        request.is_inclusive = (rowid.real > 0) == request.is_backward;
        rowid = values_.Cast(rowid, 'D');
      }
      request.key = Key(&rowid, 1);
    }
  }
  StartLoop(instruction, cursor.Seek(request));
}

void Interpreter::ExecuteFind(const Instruction& instruction) {
  Cursor& cursor = GetCursor(instruction.p1);
  Register first = GetRegister(instruction.p3);
  if (instruction.opcode == kSeekRowid) {
    values_.ApplyAffinity(first, 'C');
    const bool can_match = first.IsInteger() || !first.IsExact();
    const Truth has_row = can_match ? cursor.Find(Key(&first, 1)) : Truth::kFalse;
    if (instruction.p2 == 0) return;
    const bool can_be_null = first.is_nullable && has_row == Truth::kTrue;
    return JumpIf(can_be_null ? Truth::kUnknown : Negate(has_row), instruction.p2, GetNoRowShare());
  }
  Key key =
      instruction.count > 0 ? GetRegisters(instruction.p3, instruction.count) : first.GetFields();
  if (key.empty()) key = Key(&first, 1);
  if (instruction.opcode == kNoConflict && std::ranges::any_of(key, &Register::IsNull)) {
    return JumpIf(Truth::kTrue, instruction.p2);
  }
  const Truth has_row = cursor.Find(key);
  // A lookup in a WITHOUT ROWID table is expected to find its row, as one by rowid is.
  const bool is_lookup =
      instruction.opcode == kNotFound && dynamic_cast<TreeCursor*>(&cursor) != nullptr;
  JumpIf(instruction.opcode == kFound ? has_row : Negate(has_row), instruction.p2,
         is_lookup ? GetNoRowShare() : 0.5);
}

void Interpreter::ExecuteRangeTest(const Instruction& instruction) {
  const Opcode opcode = instruction.opcode;
  Cursor& cursor = GetCursor(instruction.p1);
  const Key key = GetRegisters(instruction.p3, instruction.count);
  const auto order = cursor.CompareRow(key);
  const bool is_unknown = order == std::partial_ordering::unordered;
  const std::vector<Instruction>& instructions = frame_->routine.instructions;
  const Instruction& next =
      instructions[std::min<size_t>(GetPath().address, instructions.size() - 1)];
  if (next.opcode == kDelete && next.p1 == instruction.p1 && (is_unknown || !cursor.IsOrdered())) {
    // A top-N sorter that cannot tell which row to drop keeps both.
    if (cursor.ExcludesKey(key)) return JumpIf(Truth::kTrue, instruction.p2);
    ++cursor.excess_row_count;
    return JumpIf(Truth::kTrue, GetPath().address + 1);
  }
  if (!cursor.IsOrdered() && instruction.loop_end != 0) {
    // An automatic index with unknown keys: this row can be excluded, and the next ones cannot.
    return JumpIf(ToTruth(!is_unknown && std::is_neq(order)), instruction.loop_end);
  }
  const bool is_past_end = std::is_eq(order)   ? opcode == kIdxLE || opcode == kIdxGE
                           : std::is_lt(order) ? opcode == kIdxLE || opcode == kIdxLT
                                               : opcode == kIdxGE || opcode == kIdxGT;
  JumpIf(is_unknown ? Truth::kUnknown : ToTruth(is_past_end), instruction.p2, 0);
}

Register Interpreter::ReadRowid(int cursor_number) {
  if (!frame_->cursors[cursor_number]) return Register::CreateUnknown(1);
  Cursor* cursor = frame_->cursors[cursor_number].get();
  if (cursor->is_null_row) return Value::CreateNull();
  if (cursor->deferred_cursor >= 0) cursor = frame_->cursors[cursor->deferred_cursor].get();
  return cursor->ReadColumn(kRowidColumn);
}

Register Interpreter::ReadColumn(const Instruction& instruction) {
  int cursor_number = instruction.p1;
  int column = instruction.p2;
  const Cursor& named_cursor = *frame_->cursors[cursor_number];
  if (named_cursor.record_register > 0) {
    const Key fields = GetRegister(named_cursor.record_register).GetFields();
    return std::cmp_less(column, fields.size()) ? fields[column] : Register::CreateUnknown(1);
  }
  if (named_cursor.is_null_row) return Value::CreateNull();
  if (named_cursor.deferred_cursor >= 0) {
    const std::vector<int>& index_columns = *named_cursor.deferred_columns;
    if (std::cmp_less(column, index_columns.size()) && index_columns[column] > 0) {
      cursor_number = named_cursor.deferred_cursor;
      column = index_columns[column] - 1;
    }
  }
  Cursor& cursor = GetCursor(cursor_number);
  if (instruction.opcode == kVColumn || (instruction.p5 & kTypeofArgumentFlag) == 0) {
    cursor.PredictValue(column);
  }
  if (!instruction.is_relevant && instruction.opcode == kColumn) return Register::CreateUnknown(1);
  Register value = cursor.ReadColumn(column);
  if (instruction.opcode == kVColumn) value.virtual_cursor = static_cast<int16_t>(cursor_number);
  return value.is_missing ? ConvertConstant(instruction.constant) : value;
}

void Interpreter::ExecuteWrite(const Instruction& instruction) {
  const auto [p1, p2, p3] = std::tuple(instruction.p1, instruction.p2, instruction.p3);
  const bool is_uncertain = GetPath().probability < 1;
  switch (instruction.opcode) {
    case kNewRowid:
      GetMutableRegister(p2) = GetCursor(p1).CreateRowid();
      break;
    case kInsert:
      GetCursor(p1).Insert(&GetRegister(p3), GetRegister(p2).GetFields(), is_uncertain);
      if ((instruction.p5 & kLastRowidFlag) != 0 && frames_.size() == 1) {
        pass_.last_insert_rowid = GetRegister(p3);
      }
      break;
    case kIdxInsert:
      return GetCursor(p1).Insert(nullptr, GetRegister(p2).GetFields(), is_uncertain);
    case kIdxDelete: {
      const Register rowid = ReadRowid(FindRowCursor(frame_->routine, GetPath().address - 1));
      return GetCursor(p1).DeleteEntry(GetRegisters(p2, instruction.count), rowid, is_uncertain);
    }
    case kDelete:
      if ((p2 & kNoopFlag) == 0) GetCursor(p1).Delete();
      break;
    default:
      if (p2 <= 0) break;
      return pass_.virtual_tables.GetTable(pass_, program_, instruction)
          .PredictUpdate(GetRegisters(p3, p2));
  }
}

void Interpreter::StartTreeReads(const Instruction& instruction) {
  if (instruction.opcode == kCount) {
    GetMutableRegister(instruction.p2) = Register::CreateUnknown(1);
    const auto* cursor = dynamic_cast<TreeCursor*>(&GetCursor(instruction.p1));
    if (cursor != nullptr && instruction.p3 == 0) {
      tree_reads_.push_back({.root_page = cursor->GetRootPage(), .reads_overflow = false});
    }
  } else if (instruction.opcode == kClear) {
    tree_reads_.push_back({.root_page = static_cast<PageNumber>(instruction.p1)});
  } else if (!instruction.integers.empty()) {
    // The integrity check visits the children of a page from right to left.
    for (const int root_page : instruction.integers) {
      tree_reads_.push_back({.root_page = static_cast<PageNumber>(root_page), .is_backward = true});
    }
  } else {
    // VACUUM copies each table, and then its indexes from the newest to the oldest.
    std::map<std::string_view, std::vector<PageNumber>> index_roots;
    const std::vector<SchemaEntry>& schema = pass_.connection.GetSchema();
    for (auto entry = schema.rbegin(); entry != schema.rend(); ++entry) {
      if (entry->type == "index") index_roots[entry->table_name].push_back(entry->root_page);
    }
    for (const SchemaEntry& entry : schema) {
      if (entry.type != "table") continue;
      tree_reads_.push_back({entry.root_page});
      for (const PageNumber root_page : index_roots[entry.name]) tree_reads_.push_back({root_page});
    }
  }
}

void Interpreter::ContinueTreeReads() {
  const TreeRead& read = tree_reads_.front();
  if (!tree_read_path_)
    tree_read_path_.emplace(state_.reader, read.root_page).DescendToEnd(read.is_backward);
  const LeafAddress& leaf = tree_read_path_->GetLeaf();
  state_.prediction.PredictPage(read.root_page, leaf.leaf_page);
  if (read.reads_overflow) state_.prediction.PredictOverflow(leaf, std::nullopt, INT_MAX);
  if (tree_read_path_->Advance(read.is_backward)) return;
  tree_read_path_.reset();
  tree_reads_.pop_front();
}

}  // namespace coldpage
