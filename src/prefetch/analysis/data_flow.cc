#include "prefetch/analysis/data_flow.h"

#include <algorithm>

#include "prefetch/analysis/data_flow_graph.h"
#include "prefetch/bytecode/bytecode_patterns.h"

namespace coldpage {

using enum Opcode;

// A test that only chooses between values matters only if those values do.
void DataFlowGraph::AddConditions(const Instruction& jump, const NodeList& inputs) {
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
  NodeList inputs;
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
    if (const int flag = FindSkipFlag(program_.routines[routine_index_], address_)) {
      Write(flag, registers_[output].node);
    }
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
    filtering_positions_.clear();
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
  boost::container::small_vector<Sink, 32> stack = {start};
  while (!stack.empty()) {
    const auto [index, mark] = stack.back();
    stack.pop_back();
    Node& node = nodes_[index];
    if ((node.marks & mark) != 0) continue;
    node.marks |= mark;
    const bool weakens_key = node.is_row_choice && mark == kKeyMark;
    for (const int input : node.inputs) {
      stack.push_back({input, weakens_key ? uint8_t{kConditionMark} : mark});
    }
  }
}

ColumnRole DataFlowGraph::GetColumnRole(const Node& node) {
  if (node.marks >= kKeyMark) return ColumnRole::kSeekKey;
  if (node.marks >= kConditionMark) return ColumnRole::kCondition;
  if (node.marks >= kSmallKeyMark) return ColumnRole::kSmallSeekKey;
  return node.marks >= kRelevantMark ? ColumnRole::kFilter : ColumnRole::kEmbeddedSeek;
}

void DataFlowGraph::Analyze(std::map<TreeColumn, ColumnRole>& uses) {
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
    // A seek into an embedded tree reads no page, but decides which rows reach a LIMIT.
    const bool is_relevant = node.marks >= (has_limit_ ? kEmbeddedSeekMark : kRelevantMark);
    if (is_relevant && node.instruction != nullptr) node.instruction->is_relevant = true;
    if (node.column.first == 0 || node.marks == 0) continue;
    if (is_relevant) relevant_trees.insert(node.column.first);
    // Without a LIMIT, a filter is worth its section only in a long loop.
    if (node.marks == kRelevantMark && !scanned_trees_.contains(node.column.first)) continue;
    ColumnRole& role = uses[node.column];
    role = std::max(role, GetColumnRole(node));
  }
  for (Routine& routine : program_.routines) {
    for (Instruction& instruction : routine.instructions) {
      if (instruction.opcode == kOpenTree) {
        instruction.is_relevant = relevant_trees.contains(instruction.p2);
      }
    }
  }
}

void AnalyzeDataFlow(Program& program, PageReader& reader, std::map<TreeColumn, ColumnRole>& uses) {
  DataFlowGraph(program, reader).Analyze(uses);
}

}  // namespace coldpage
