// The data flow of the instructions that use cursors.

#include "prefetch/analysis/data_flow_graph.h"
#include "prefetch/pages/tree_statistics.h"

namespace coldpage {
namespace {

using enum Opcode;

// A uniqueness or foreign key check either ends the statement or continues at the same instruction,
// so its outcome adds no page. SkipConflictErrors has replaced the Halt of a conflict with a Goto.
bool IsConstraintCheck(const Routine& routine, int address) {
  const int target = routine.instructions[address].p2;
  if (target != address + 2 || target > std::ssize(routine.instructions)) return false;
  const Instruction& next = routine.instructions[address + 1];
  return next.opcode == kHalt || next.opcode == kFkCounter ||
         (next.opcode == kGoto && next.p2 == target);
}

}  // namespace

void DataFlowGraph::VisitSeek(const Instruction& instruction, CursorState& cursor,
                              const NodeList& key) {
  const bool is_write = instruction.opcode >= kInsert;
  const bool is_tree = cursor.root_page != 0;
  const bool is_fetched = is_tree
                              ? !reader_.IsTreeEmbedded(cursor.root_page)
                              : instruction.opcode == kVFilter || instruction.opcode == kVUpdate;
  if (is_fetched) RecordPageRead();
  if (!is_write && sought_positions_.size() < kMaxJoinedCursorCount) {
    sought_positions_.push_back(cursor.position);
  }
  const bool is_small = is_tree && is_fetched && IsTreeSmall(reader_, cursor.root_page);
  for (size_t column = 0; column < key.size(); ++column) {
    if (is_fetched) sinks_.push_back({key[column], is_small ? kSmallKeyMark : kKeyMark});
    if (is_tree && !is_fetched) sinks_.push_back({key[column], kEmbeddedSeekMark});
    if (is_write) continue;
    AddInput(cursor.position, key[column]);
    if (cursor.is_index || !is_tree) {
      const int index = static_cast<int>(column);
      AddInput(cursor.position,
               is_tree ? AddColumnNode(cursor, index) : GetEphemeralColumn(cursor, index));
    }
  }
  if (instruction.opcode >= kFound && instruction.opcode <= kNoConflict &&
      !IsConstraintCheck(program_.routines[routine_index_], address_)) {
    conditions_.push_back(cursor.position);
  }
}

// An entry is found by its rowid, in the index's own section, if the table has no section for a
// column that locates it. Those are the columns whose sections in the index are essential.
void DataFlowGraph::VisitEntryDeletion(const Instruction& instruction, CursorState& cursor) {
  const NodeList key = ReadRange(instruction.p2, instruction.count);
  VisitSeek(instruction, cursor, key);
  if (key.empty() || cursor.root_page == 0 || reader_.IsTreeEmbedded(cursor.root_page)) return;
  const JoinIndexReader& join_index = reader_.GetJoinIndex();
  for (int position = 0; position < std::ssize(key); ++position) {
    const auto section = join_index.FindSectionInfo(cursor.root_page, position);
    if (!section || !section->is_essential) return;
    const Node& value = nodes_[key[position]];
    const bool is_rowid = value.instruction != nullptr && value.instruction->opcode == kRowid;
    if (!is_rowid && !join_index.FindSectionInfo(value.column.first, value.column.second))
      return sinks_.push_back({AddColumnNode(cursor, kRowidColumn), kConditionMark});
  }
}

void DataFlowGraph::VisitRead(Instruction& instruction, CursorState& cursor) {
  const bool is_column = instruction.opcode == kColumn || instruction.opcode == kVColumn;
  const int column = is_column ? instruction.p2 : kRowidColumn;
  Node node{.inputs = {cursor.position}, .instruction = &instruction};
  if (cursor.record_register > 0) {
    const NodeList fields = GetFields(cursor.record_register);
    node.inputs = {std::cmp_less(column, fields.size()) && is_column
                       ? fields[column]
                       : registers_[cursor.record_register].node};
  } else if (cursor.root_page == 0) {
    node.inputs = {GetEphemeralColumn(cursor, column)};
    if (instruction.opcode == kVColumn) RecordPageRead();
  } else if (is_column || cursor.is_index || instruction.loop_end != 0) {
    // The rowid of a table row that a seek found is the key of that seek.
    node.column = {cursor.root_page, column};
  }
  node.fields = nodes_[node.inputs[0]].fields;
  // Marks reach the fields of a record directly, and not through its node.
  if (!node.fields.empty()) instruction.is_relevant = true;
  if (is_column && cursor.root_page != 0 && !reader_.IsTreeEmbedded(cursor.root_page) &&
      (cursor.is_deferred || column >= cursor.first_overflow_column)) {
    RecordPageRead();
  }
  Write(instruction.GetOutputRegister(), AddNode(std::move(node)));
}

void DataFlowGraph::VisitEphemeralInsert(const Instruction& instruction, CursorState& cursor) {
  const NodeList fields = GetFields(instruction.p2);
  if (instruction.opcode == kInsert)
    AddInput(GetEphemeralColumn(cursor, kRowidColumn), Read(instruction.p3));
  for (size_t column = 0; column < fields.size() && !IsExhausted(); ++column) {
    const int node = GetEphemeralColumn(cursor, static_cast<int>(column));
    AddInput(node, fields[column]);
    NodeList inner_fields = nodes_[fields[column]].fields;
    for (int& field : inner_fields) field = AddNode({{field, cursor.position}});
    if (node != 0) nodes_[node].fields = std::move(inner_fields);
    if (column < cursor.key_column_count) AddInput(cursor.position, fields[column]);
  }
  Read(instruction.p2);
}

void DataFlowGraph::VisitKeyedSeek(const Instruction& instruction, CursorState& cursor) {
  const Opcode opcode = instruction.opcode;
  const bool is_record = opcode >= kFound && opcode <= kNoConflict && instruction.count == 0;
  VisitSeek(instruction, cursor,
            is_record ? GetFields(instruction.p3)
                      : ReadRange(instruction.p3, std::max(instruction.count, 1)));
  // The key of a top-N sorter decides for which rows the result columns are read.
  if (opcode >= kIdxLE && cursor.root_page == 0) sinks_.push_back({cursor.position, kRelevantMark});
  if (opcode <= kSeekGT && cursor.is_index && !scanned_trees_.empty())
    filtering_positions_.push_back(cursor.position);
  if (opcode > kSeekGT || instruction.loop_end == 0 || cursor.root_page == 0) return;
  const bool fixes_leading_column = instruction.count > 1 || cursor.has_equality_seeks;
  if (!fixes_leading_column || HasLargeKeyGroups(reader_, cursor.root_page))
    scanned_trees_.insert(cursor.root_page);
}

void DataFlowGraph::VisitCursor(Instruction& instruction) {
  const auto [p1, p2, p3] = std::tuple(instruction.p1, instruction.p2, instruction.p3);
  const Opcode opcode = instruction.opcode;
  if (opcode == kOpenDup) cursors_[p1].alias = p2;
  CursorState& cursor = cursors_[cursors_[p1].alias >= 0 ? cursors_[p1].alias : p1];
  if (opcode == kOpenTree) {
    cursor.root_page = p3 == 0 ? p2 : 0;
    cursor.is_index = !instruction.key_info.empty();
    cursor.has_equality_seeks = (instruction.p5 & kSeekEqualityFlag) != 0;
    if (cursor.root_page != 0)
      cursor.first_overflow_column = FindOverflowColumn(reader_, cursor.root_page);
  } else if (opcode == kOpenEphemeral) {
    cursor.key_column_count = instruction.key_info.size();
  } else if (opcode == kOpenPseudo) {
    cursor.record_register = p2;
  } else if (opcode == kColumn || opcode == kVColumn || opcode == kRowid) {
    VisitRead(instruction, cursor);
  } else if (opcode == kRowData || opcode == kSorterData) {
    Node row{cursor.columns};
    if (!row.inputs.empty()) row.fields.assign(row.inputs.begin() + 1, row.inputs.end());
    Write(p2, AddNode(std::move(row)));
  } else if (opcode == kDeferredSeek) {
    cursors_[p3].is_deferred = true;
    if (scanned_trees_.contains(cursor.root_page)) scanned_trees_.insert(cursors_[p3].root_page);
    VisitSeek(instruction, cursors_[p3], {AddColumnNode(cursor, kRowidColumn)});
  } else if ((opcode == kInsert || opcode == kIdxInsert) && cursor.root_page == 0) {
    VisitEphemeralInsert(instruction, cursor);
  } else if (opcode == kIdxDelete) {
    VisitEntryDeletion(instruction, cursor);
  } else if (opcode == kInsert || opcode == kIdxInsert) {
    VisitSeek(instruction, cursor, opcode == kInsert ? NodeList{Read(p3)} : GetFields(p2));
    // Later statements can read the written row.
    for (const int field : GetFields(p2)) written_values_.push_back(field);
    Read(p2);
  } else if (opcode == kVFilter) {
    // The instruction before it loads the argument count.
    VisitSeek(instruction, cursor, ReadRange(p3 + 2, (&instruction - 1)->p1));
  } else if (opcode == kRewind || opcode == kLast) {
    VisitSeek(instruction, cursor, {});
    scanned_trees_.insert(cursor.root_page);
  } else if ((opcode >= kSeekLT && opcode <= kNoConflict) ||
             (opcode >= kIdxLE && opcode <= kIdxGE)) {
    VisitKeyedSeek(instruction, cursor);
  } else if (const int output = instruction.GetOutputRegister(); output != 0) {
    Write(output, 0);
  }
}

}  // namespace coldpage
