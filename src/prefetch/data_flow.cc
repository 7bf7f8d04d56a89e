// Builds a graph from each value to those that it is computed from, by reading the instructions in
// address order, and marks what the seeks and the conditions can reach.

#include "prefetch/data_flow.h"

#include <algorithm>

#include "prefetch/bytecode_patterns.h"

namespace coldpage {
namespace {

using enum Opcode;

constexpr size_t kMaxNodeCount = 200'000;
constexpr size_t kMaxTrackedColumnCount = 2048;
constexpr size_t kMaxJoinedCursorCount = 64;
// One instruction can read thousands of registers. The analysis ends after this many values.
constexpr size_t kMaxVisitedValuesPerInstruction = 64;
constexpr size_t kMaxVisitedValueCount = 1'000'000;

enum Mark : uint8_t { kEmbeddedSeekMark = 1, kRelevantMark = 2, kConditionMark = 4, kKeyMark = 8 };

// A set of the trees in which a program looks up single rows, with a bit for all other effects.
using EffectMask = uint64_t;
constexpr EffectMask kOtherEffect = 1;
constexpr size_t kMaxLookupTreeCount = 63;

struct Sink {
  int node = 0;
  uint8_t mark = 0;
  EffectMask effects = kOtherEffect;
};

struct Node {
  std::vector<int> inputs;
  Instruction* instruction = nullptr;
  TreeColumn column;           // Root page zero for a computed value.
  bool is_row_choice = false;  // Its inputs only select a row, and are not part of a key.
  uint8_t marks = 0;
  EffectMask effects = 0;
  std::vector<int> fields;  // Of a record, which can itself be a field of a sorter's row.
};

struct RegisterState {
  int node = 0;  // Node 0 stands for constants.
  bool is_read = true;
};

struct CursorState {
  PageNumber root_page = 0;  // Zero for an ephemeral or virtual table.
  bool is_index = false;
  int position = 0;          // The node for what decides the current row.
  bool is_deferred = false;  // Its leaves are read at its first Column.
  int alias = -1;            // The cursor that OpenDup copied.
  int record_register = 0;
  size_t key_column_count = 0;
  std::vector<int> columns;  // Of an ephemeral table. The first is the rowid.
};

class DataFlowGraph {
 public:
  DataFlowGraph(Program& program, PageView& view) : program_(program), view_(view), nodes_(1) {
    size_t instruction_count = 0;
    for (const Routine& routine : program.routines)
      instruction_count += routine.instructions.size();
    max_visited_count_ =
        std::min(kMaxVisitedValuesPerInstruction * instruction_count, kMaxVisitedValueCount);
  }

  void Analyze(std::map<TreeColumn, ColumnUse>& uses);

 private:
  void VisitRoutine(size_t routine_index);
  void VisitValue(Instruction& instruction);
  void AddConditions(const Instruction& jump, const std::vector<int>& inputs);
  void VisitCursor(Instruction& instruction);
  void VisitSeek(const Instruction& instruction, CursorState& cursor, const std::vector<int>& key);
  void VisitEntryDeletion(const Instruction& instruction, CursorState& cursor);
  void VisitRead(Instruction& instruction, CursorState& cursor);
  EffectMask GetSeekEffect(const Instruction& instruction, const CursorState& cursor);
  void MarkReachable(const Sink& start);
  void AddUse(const Node& node, ColumnUse& use) const;

  bool IsExhausted() const { return visited_count_ > max_visited_count_; }
  int AddNode(Node node) {
    visited_count_ += 1 + node.inputs.size() + node.fields.size();
    if (nodes_.size() >= kMaxNodeCount || IsExhausted()) return 0;
    nodes_.push_back(std::move(node));
    return static_cast<int>(nodes_.size()) - 1;
  }
  void AddInput(int node, int input) {
    if (node != 0 && input != 0) nodes_[node].inputs.push_back(input);
  }
  int AddColumnNode(const CursorState& cursor, int column) {
    return AddNode({.inputs = {cursor.position}, .column = {cursor.root_page, column}});
  }
  int GetEphemeralColumn(CursorState& cursor, int column) {
    const size_t index = std::min<size_t>(column + 1, kMaxTrackedColumnCount);
    while (cursor.columns.size() <= index) cursor.columns.push_back(AddNode({{cursor.position}}));
    return cursor.columns[index];
  }
  void RecordPageRead() {
    guarding_condition_count_ = conditions_.size();
    last_read_address_ = std::max(last_read_address_, address_);
  }
  int Read(int index) {
    ++visited_count_;
    registers_[index].is_read = true;
    return registers_[index].node;
  }
  std::vector<int> GetFields(int index) const { return nodes_[registers_[index].node].fields; }
  // Omits registers that do not exist. P1 of Program is negative for an INSERT, which has no old
  // row, and ResolveTriggers, a heuristic, can pair it with a trigger that reads one.
  std::vector<int> ReadRange(int first, int count) {
    std::vector<int> nodes;
    const int end = std::min<int>(first + count, registers_.size());
    for (int index = std::max(first, 0); index < end; ++index) {
      nodes.push_back(Read(index));
    }
    return nodes;
  }
  // A value that nothing has read yet belongs to another branch of a CASE, so it stays an input.
  void Write(int index, int node) {
    RegisterState& state = registers_[index];
    const int other_branch = state.is_read ? 0 : state.node;
    const int conditions = address_ < expression_end_ ? expression_conditions_ : 0;
    if (other_branch != 0 || conditions != 0) {
      node = AddNode({.inputs = {node, other_branch, conditions}, .fields = nodes_[node].fields});
    }
    state = {.node = node, .is_read = false};
  }

  Program& program_;
  PageView& view_;
  std::vector<Node> nodes_;
  std::vector<RegisterState> registers_;
  std::vector<CursorState> cursors_;
  size_t visited_count_ = 0;
  size_t max_visited_count_ = 0;
  size_t routine_index_ = 0;
  int address_ = 0;
  int last_read_address_ = 0;
  // The instructions before this address are branches of a CASE or coalesce() with these tests.
  int expression_end_ = 0;
  int expression_conditions_ = 0;
  // The nodes of the callers' registers, by trigger and offset.
  std::map<std::pair<size_t, int>, int> parameters_;
  std::vector<Sink> sinks_;
  std::vector<PageNumber> lookup_roots_;  // Corresponds to the bits after kOtherEffect.
  std::vector<int> conditions_;
  std::vector<int> written_values_;
  std::vector<int> sought_positions_;    // Since the start of the last subquery.
  size_t guarding_condition_count_ = 0;  // The conditions that precede some page read.
  bool has_limit_ = false;
  bool has_calls_ = false;  // Address order is then not the order of execution.
  std::set<PageNumber> scanned_trees_;
};

// A test that only chooses between values matters only if those values do.
void DataFlowGraph::AddConditions(const Instruction& jump, const std::vector<int>& inputs) {
  const int end = jump.opcode <= kNotNull && jump.opcode != kCompare
                      ? FindExpressionEnd(program_.routines[routine_index_], address_)
                      : 0;
  if (end == 0) {
    conditions_.insert(conditions_.end(), inputs.begin(), inputs.end());
    return;
  }
  Node conditions{.inputs = inputs, .is_row_choice = true};
  if (address_ < expression_end_) conditions.inputs.push_back(expression_conditions_);
  expression_conditions_ = AddNode(std::move(conditions));
  expression_end_ = std::max(expression_end_, end);
}

void DataFlowGraph::VisitValue(Instruction& instruction) {
  const auto [p1, p2, p3] = std::tuple(instruction.p1, instruction.p2, instruction.p3);
  const Opcode opcode = instruction.opcode;
  std::vector<int> inputs;
  if (opcode == kCopy || opcode == kMove) {
    for (int offset = 0; offset <= p3; ++offset) Write(p2 + offset, Read(p1 + offset));
    return;
  }
  if (opcode == kNotNull) {
    // coalesce() tests a register and overwrites it, so the test does not count as a read.
    return AddConditions(instruction, {registers_[p1].node});
  }
  if (opcode == kFunction || opcode == kAggStep) inputs = ReadRange(p2, instruction.count);
  if (opcode == kMakeRecord || opcode == kResultRow) inputs = ReadRange(p1, p2);
  if (opcode == kParam) inputs = {parameters_[{routine_index_, p1}]};
  // The results of EXISTS and of an aggregate depend on which rows the loops around them find.
  if (opcode == kAggStep) {
    for (const int cursor : instruction.loop_cursors) inputs.push_back(cursors_[cursor].position);
  }
  if (IsExistsResult(program_.routines[routine_index_], address_)) inputs = sought_positions_;
  if (opcode == kBeginSubrtn) sought_positions_.clear();
  if (opcode == kCompare) {
    inputs = ReadRange(p1, p3);
    for (const int node : ReadRange(p2, p3)) inputs.push_back(node);
  }
  for (const auto& [use, index] : {std::pair(kReadsP1, p1), {kReadsP2, p2}, {kReadsP3, p3}}) {
    if ((instruction.operand_uses & use) != 0) inputs.push_back(Read(index));
  }
  if (opcode >= kEq && opcode <= kGe && (&instruction - 1)->opcode == kRowid) {
    // The end of a rowid range. The separators bound the rowid, so it needs no section.
    (&instruction - 1)->is_relevant = true;
    sinks_.push_back({inputs[0], kConditionMark});
  }
  // The subroutines of a GROUP BY follow the last read, which the first pass has found.
  has_calls_ = has_calls_ || opcode == kYield || (opcode == kGosub && p2 <= last_read_address_);
  if (opcode == kDecrJumpZero || opcode == kIfNotZero) {
    has_limit_ = has_limit_ || opcode == kDecrJumpZero;
    sinks_.push_back({inputs[0], kConditionMark});
  }
  if (((instruction.operand_uses & kTestsInputs) != 0 && !instruction.guards_seek) ||
      opcode == kCompare || opcode == kRowSetTest) {
    AddConditions(instruction, inputs);
  }
  if (const int output = instruction.GetOutputRegister(); output != 0) {
    Node node{inputs, &instruction};
    if (opcode == kMakeRecord) node.fields = inputs;
    const bool is_constant = opcode != kFunction && opcode != kMakeRecord &&
                             std::ranges::count(inputs, 0) == std::ssize(inputs);
    Write(output, is_constant ? 0 : AddNode(std::move(node)));
  }
}

EffectMask DataFlowGraph::GetSeekEffect(const Instruction& instruction, const CursorState& cursor) {
  const Opcode opcode = instruction.opcode;
  const bool is_lookup = opcode == kSeekRowid || opcode == kDeferredSeek ||
                         (opcode <= kIdxGE && instruction.loop_end == 0);
  const size_t index = std::ranges::find(lookup_roots_, cursor.root_page) - lookup_roots_.begin();
  if (!is_lookup || index == kMaxLookupTreeCount) return kOtherEffect;
  if (index == lookup_roots_.size()) lookup_roots_.push_back(cursor.root_page);
  return kOtherEffect << (index + 1);
}

void DataFlowGraph::VisitSeek(const Instruction& instruction, CursorState& cursor,
                              const std::vector<int>& key) {
  const bool is_write = instruction.opcode >= kInsert;
  const bool is_tree = cursor.root_page != 0;
  const bool is_fetched = is_tree
                              ? !view_.IsTreeEmbedded(cursor.root_page)
                              : instruction.opcode == kVFilter || instruction.opcode == kVUpdate;
  if (is_fetched) RecordPageRead();
  if (!is_write && sought_positions_.size() < kMaxJoinedCursorCount) {
    sought_positions_.push_back(cursor.position);
  }
  for (size_t column = 0; column < key.size(); ++column) {
    if (is_fetched) sinks_.push_back({key[column], kKeyMark, GetSeekEffect(instruction, cursor)});
    if (is_tree && !is_fetched) sinks_.push_back({key[column], kEmbeddedSeekMark, 0});
    if (is_write) continue;
    AddInput(cursor.position, key[column]);
    if (cursor.is_index || !is_tree) {
      const int index = static_cast<int>(column);
      AddInput(cursor.position,
               is_tree ? AddColumnNode(cursor, index) : GetEphemeralColumn(cursor, index));
    }
  }
  if (instruction.opcode >= kFound && instruction.opcode <= kNoConflict) {
    conditions_.push_back(cursor.position);
  }
}

// An entry whose leading column has no section is found by its rowid, in the index's own section.
void DataFlowGraph::VisitEntryDeletion(const Instruction& instruction, CursorState& cursor) {
  const std::vector<int> key = ReadRange(instruction.p2, instruction.count);
  VisitSeek(instruction, cursor, key);
  if (key.empty() || cursor.root_page == 0 || view_.IsTreeEmbedded(cursor.root_page)) return;
  const auto [root_page, column] = nodes_[key[0]].column;
  if (!view_.GetJoinIndex().FindSectionInfo(root_page, column)) {
    sinks_.push_back({AddColumnNode(cursor, kRowidColumn), kConditionMark});
  }
}

void DataFlowGraph::VisitRead(Instruction& instruction, CursorState& cursor) {
  const bool is_column = instruction.opcode == kColumn || instruction.opcode == kVColumn;
  const int column = is_column ? instruction.p2 : kRowidColumn;
  Node node{.inputs = {cursor.position}, .instruction = &instruction};
  if (cursor.record_register > 0) {
    const std::vector<int> fields = GetFields(cursor.record_register);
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
  if (is_column && cursor.root_page != 0 && cursor.is_deferred &&
      !view_.IsTreeEmbedded(cursor.root_page)) {
    RecordPageRead();
  }
  Write(instruction.GetOutputRegister(), AddNode(std::move(node)));
}

void DataFlowGraph::VisitCursor(Instruction& instruction) {
  const auto [p1, p2, p3] = std::tuple(instruction.p1, instruction.p2, instruction.p3);
  const Opcode opcode = instruction.opcode;
  if (opcode == kOpenDup) cursors_[p1].alias = p2;
  CursorState& cursor = cursors_[cursors_[p1].alias >= 0 ? cursors_[p1].alias : p1];
  if (opcode == kOpenTree) {
    cursor.root_page = p3 == 0 ? p2 : 0;
    cursor.is_index = !instruction.key_info.empty();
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
    VisitSeek(instruction, cursors_[p3], {AddColumnNode(cursor, kRowidColumn)});
  } else if ((opcode == kInsert || opcode == kIdxInsert) && cursor.root_page == 0) {
    const std::vector<int> fields = GetFields(p2);
    if (opcode == kInsert) AddInput(GetEphemeralColumn(cursor, kRowidColumn), Read(p3));
    for (size_t column = 0; column < fields.size() && !IsExhausted(); ++column) {
      const int node = GetEphemeralColumn(cursor, static_cast<int>(column));
      AddInput(node, fields[column]);
      std::vector<int> inner_fields = nodes_[fields[column]].fields;
      for (int& field : inner_fields) field = AddNode({{field, cursor.position}});
      if (node != 0) nodes_[node].fields = std::move(inner_fields);
      if (column < cursor.key_column_count) AddInput(cursor.position, fields[column]);
    }
    Read(p2);
  } else if (opcode == kIdxDelete) {
    VisitEntryDeletion(instruction, cursor);
  } else if (opcode == kInsert || opcode == kIdxInsert) {
    VisitSeek(instruction, cursor, opcode == kInsert ? std::vector{Read(p3)} : GetFields(p2));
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
    const bool is_record = opcode >= kFound && opcode <= kNoConflict && instruction.count == 0;
    VisitSeek(instruction, cursor,
              is_record ? GetFields(p3) : ReadRange(p3, std::max(instruction.count, 1)));
    // The key of a top-N sorter decides for which rows the result columns are read.
    if (opcode >= kIdxLE && cursor.root_page == 0)
      sinks_.push_back({cursor.position, kRelevantMark});
  } else if (const int output = instruction.GetOutputRegister(); output != 0) {
    Write(output, 0);
  }
}

void DataFlowGraph::VisitRoutine(size_t routine_index) {
  Routine& routine = program_.routines[routine_index];
  routine_index_ = routine_index;
  last_read_address_ = 0;
  registers_.assign(routine.register_count, {});
  cursors_.assign(routine.cursor_count, {});
  for (CursorState& cursor : cursors_) cursor.position = AddNode({.is_row_choice = true});
  // The second pass sees the values that flow backward: constants, coroutines and subroutines.
  for (int pass = 0; pass < 2; ++pass) {
    const size_t first_condition = conditions_.size();
    const size_t guarding_count = guarding_condition_count_;
    expression_end_ = 0;
    for (address_ = 0; address_ < std::ssize(routine.instructions) && !IsExhausted(); ++address_) {
      Instruction& instruction = routine.instructions[address_];
      if ((instruction.operand_uses & kCursorInP1) != 0) {
        VisitCursor(instruction);
      } else if (instruction.opcode == kVUpdate) {
        CursorState table;
        VisitSeek(instruction, table, ReadRange(instruction.p3, std::min(instruction.p2, 2)));
        for (const int node : ReadRange(instruction.p3, instruction.p2)) {
          sinks_.push_back({node, kRelevantMark});
        }
      } else if (instruction.opcode == kProgram) {
        RecordPageRead();
        visited_count_ += program_.routines[instruction.count].instructions.size();
        for (const Instruction& callee : program_.routines[instruction.count].instructions) {
          if (callee.opcode != kParam) continue;
          int& parameter = parameters_[{instruction.count, callee.p1}];
          if (parameter == 0) parameter = AddNode({});
          for (const int node : ReadRange(instruction.p1 + callee.p1, 1)) AddInput(parameter, node);
        }
      } else {
        VisitValue(instruction);
      }
    }
    for (RegisterState& state : registers_) state.is_read = true;
    if (pass == 0) {
      conditions_.resize(first_condition);
      guarding_condition_count_ = guarding_count;
    }
  }
}

void DataFlowGraph::MarkReachable(const Sink& start) {
  std::vector<Sink> stack = {start};
  while (!stack.empty()) {
    const auto [index, mark, effects] = stack.back();
    stack.pop_back();
    Node& node = nodes_[index];
    if ((node.marks & mark) != 0 && (node.effects & effects) == effects) continue;
    node.marks |= mark;
    node.effects |= effects;
    const bool weakens_key = node.is_row_choice && mark == kKeyMark;
    for (const int input : node.inputs) {
      stack.push_back({input, weakens_key ? uint8_t{kConditionMark} : mark, effects});
    }
  }
}

void DataFlowGraph::AddUse(const Node& node, ColumnUse& use) const {
  use.role = std::max(use.role, node.marks >= kKeyMark        ? ColumnRole::kSeekKey
                                : node.marks >= kRelevantMark ? ColumnRole::kCondition
                                                              : ColumnRole::kEmbeddedSeek);
  use.has_other_effects = use.has_other_effects || (node.effects & kOtherEffect) != 0;
  for (size_t index = 0; index < lookup_roots_.size(); ++index) {
    if ((node.effects >> (index + 1) & 1) != 0) use.lookup_roots.insert(lookup_roots_[index]);
  }
}

void DataFlowGraph::Analyze(std::map<TreeColumn, ColumnUse>& uses) {
  for (size_t index = 0; index < program_.routines.size() && !IsExhausted(); ++index)
    VisitRoutine(index);
  for (const Sink& sink : sinks_) MarkReachable(sink);
  for (size_t index = 0; index < conditions_.size(); ++index) {
    if (has_limit_ || has_calls_ || index < guarding_condition_count_) {
      MarkReachable({conditions_[index], has_limit_ ? kConditionMark : kRelevantMark});
    }
  }
  for (const int node : written_values_) {
    if (nodes_[node].instruction != nullptr) nodes_[node].instruction->is_relevant = true;
  }
  std::set<PageNumber> relevant_trees;
  for (const Node& node : nodes_) {
    if (node.marks >= kRelevantMark && node.instruction != nullptr) {
      node.instruction->is_relevant = true;
    }
    if (node.column.first == 0 || node.marks == 0) continue;
    if (node.marks >= kRelevantMark) relevant_trees.insert(node.column.first);
    // Without a LIMIT, a filter is worth its section only in a full scan, which reads far more.
    if (node.marks == kRelevantMark && !scanned_trees_.contains(node.column.first)) continue;
    AddUse(node, uses[node.column]);
  }
  for (Routine& routine : program_.routines) {
    for (Instruction& instruction : routine.instructions) {
      if (instruction.opcode == kOpenTree) {
        instruction.is_relevant = relevant_trees.contains(instruction.p2);
      }
    }
  }
}

}  // namespace

void AnalyzeDataFlow(Program& program, PageView& view, std::map<TreeColumn, ColumnUse>& uses) {
  DataFlowGraph(program, view).Analyze(uses);
}

}  // namespace coldpage
