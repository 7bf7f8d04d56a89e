#pragma once

#include <algorithm>
#include <boost/container/small_vector.hpp>
#include <climits>

#include "prefetch/analysis/data_flow.h"

namespace coldpage {

// Builds a graph from each value to those that it is computed from, by reading the instructions in
// address order, and marks what the seeks and the conditions can reach.
class DataFlowGraph {
 public:
  DataFlowGraph(Program& program, PageReader& reader)
      : program_(program), reader_(reader), nodes_(1) {
    size_t instruction_count = 0;
    for (const Routine& routine : program.routines)
      instruction_count += routine.instructions.size();
    nodes_.reserve(std::min(2 * instruction_count, kMaxReservedNodeCount));
    max_visited_count_ =
        std::min(kMaxVisitedValuesPerInstruction * instruction_count, kMaxVisitedValueCount);
  }

  void Analyze(std::map<TreeColumn, ColumnRole>& uses);

 private:
  static constexpr size_t kMaxNodeCount = 200'000;
  static constexpr size_t kMaxReservedNodeCount = 1024;
  static constexpr size_t kMaxTrackedColumnCount = 2048;
  static constexpr size_t kMaxJoinedCursorCount = 64;
  // One instruction can read thousands of registers. The analysis ends after this many values.
  static constexpr size_t kMaxVisitedValuesPerInstruction = 64;
  static constexpr size_t kMaxVisitedValueCount = 1'000'000;

  // Indexes in `nodes_`. Most values have few inputs, which then need no allocation.
  using NodeList = boost::container::small_vector<int, 4>;

  enum Mark : uint8_t {
    kEmbeddedSeekMark = 1,
    kRelevantMark = 2,
    kSmallKeyMark = 4,
    kConditionMark = 8,
    kKeyMark = 16
  };

  struct Sink {
    int node = 0;
    uint8_t mark = 0;
  };

  // NOLINTNEXTLINE(bugprone-exception-escape): the move of a NodeList allocates nothing.
  struct Node {
    NodeList inputs;
    Instruction* instruction = nullptr;
    TreeColumn column;           // Root page zero for a computed value.
    bool is_row_choice = false;  // Its inputs only select a row, and are not part of a key.
    uint8_t marks = 0;
    NodeList fields;  // Of a record, which can itself be a field of a sorter's row.
  };

  struct RegisterState {
    int node = 0;  // Node 0 stands for constants.
    bool is_read = true;
  };

  struct CursorState {
    PageNumber root_page = 0;  // Zero for an ephemeral or virtual table.
    bool is_index = false;
    bool has_equality_seeks = false;
    int position = 0;          // The node for what decides the current row.
    bool is_deferred = false;  // Its leaves are read at its first Column.
    int alias = -1;            // The cursor that OpenDup copied.
    int record_register = 0;
    int first_overflow_column = INT_MAX;  // Reading it usually takes more pages than the leaf.
    size_t key_column_count = 0;
    NodeList columns;  // Of an ephemeral table. The first is the rowid.
  };

  void VisitRoutine(size_t routine_index);
  void VisitValue(Instruction& instruction);
  void AddConditions(const Instruction& jump, const NodeList& inputs);
  void VisitCursor(Instruction& instruction);
  void VisitSeek(const Instruction& instruction, CursorState& cursor, const NodeList& key);
  void VisitEphemeralInsert(const Instruction& instruction, CursorState& cursor);
  void VisitKeyedSeek(const Instruction& instruction, CursorState& cursor);
  void VisitEntryDeletion(const Instruction& instruction, CursorState& cursor);
  void VisitRead(Instruction& instruction, CursorState& cursor);
  void MarkReachable(const Sink& start);
  static ColumnRole GetColumnRole(const Node& node);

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
    for (const int node : std::exchange(filtering_positions_, {}))
      sinks_.push_back({node, kRelevantMark});
    guarding_condition_count_ = conditions_.size();
    last_read_address_ = std::max(last_read_address_, address_);
  }
  int Read(int index) {
    ++visited_count_;
    registers_[index].is_read = true;
    return registers_[index].node;
  }
  NodeList GetFields(int index) const { return nodes_[registers_[index].node].fields; }
  // Omits registers that do not exist. P1 of Program is negative for an INSERT, which has no old
  // row, and ResolveTriggers, a heuristic, can pair it with a trigger that reads one.
  NodeList ReadRange(int first, int count) {
    NodeList nodes;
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
  PageReader& reader_;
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
  // The index seeks since the last page read. One that finds no row skips the following reads.
  NodeList filtering_positions_;
  NodeList conditions_;
  NodeList written_values_;
  NodeList sought_positions_;            // Since the start of the last subquery.
  size_t guarding_condition_count_ = 0;  // The conditions that precede some page read.
  bool has_limit_ = false;
  bool has_calls_ = false;              // Address order is then not the order of execution.
  std::set<PageNumber> scanned_trees_;  // Those of which one loop can visit many leaves.
};

}  // namespace coldpage
