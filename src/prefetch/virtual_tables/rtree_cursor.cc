#include "prefetch/virtual_tables/rtree_cursor.h"

namespace coldpage {
namespace {

constexpr int kRowidStrategy = 1;  // The plan number of xFilter.
// A node whose box intersects the search can hold no match, so it counts little against a LIMIT.
constexpr double kAbsentNodeRowCount = 0.125;

}  // namespace

// `plan` has an operator and a coordinate for each argument. The letters from A on stand for =, <=,
// <, >=, > and the MATCH of an application's function.
bool RtreeCursor::DecodeConstraints(std::string_view plan, Key arguments) {
  constraints_.clear();
  if (table_.IsGeopoly() && !arguments.empty()) {
    const std::optional<RtreeTable::Box> box = table_.ComputePolygonBox(arguments[0]);
    for (size_t index = 0; box && index < box->size(); index += 2) {
      constraints_.push_back({.coordinate_index = index, .max_value = (*box)[index + 1]});
      constraints_.push_back({.coordinate_index = index + 1, .min_value = (*box)[index]});
    }
    return box.has_value();
  }
  for (size_t index = 0; index < std::min(arguments.size(), plan.size() / 2); ++index) {
    const char operation = plan[2 * index];
    Constraint constraint{static_cast<size_t>(plan[2 * index + 1] - '0')};
    if (!arguments[index].IsExact() || operation > 'E' ||
        constraint.coordinate_index >= table_.GetCoordinateCount()) {
      return false;
    }
    const double value = state_.values.Cast(arguments[index], 'E').real;
    if (operation <= 'C') constraint.max_value = value;
    if (operation == 'A' || operation >= 'D') constraint.min_value = value;
    constraints_.push_back(constraint);
  }
  return true;
}

bool RtreeCursor::CanMatch(const RtreeNode& node, size_t cell_index, bool is_leaf) const {
  return std::ranges::all_of(constraints_, [&](const Constraint& constraint) {
    // Both coordinates of a dimension lie anywhere between those of an ancestor.
    const size_t index = constraint.coordinate_index;
    const double low = table_.GetCoordinate(node, cell_index, is_leaf ? index : index / 2 * 2);
    const double high = table_.GetCoordinate(node, cell_index, is_leaf ? index : index | 1);
    return low <= constraint.max_value && high >= constraint.min_value;
  });
}

Truth RtreeCursor::Filter(int plan_flags, std::string_view plan, Key arguments) {
  levels_.clear();
  cell_.reset();
  row_count = 1;
  if (plan_flags == kRowidStrategy && !arguments.empty()) return FindRow(arguments[0]);
  const std::optional<RtreeNode> root = table_.ReadNode(Value::CreateInteger(RtreeNode::kRootId));
  if (!root || !DecodeConstraints(plan, arguments)) {
    // The children of the root are embedded, unless they are leaves.
    return EnterUnknownRow(std::max(GetRoundCount(arguments), 1),
                           root ? std::max(root->GetDepth() - 1, 1) : 1);
  }
  levels_.push_back({*root});
  return Advance(false);
}

Truth RtreeCursor::FindRow(const Register& rowid) {
  if (rowid.IsNull()) return Truth::kFalse;
  rowid_ = rowid.IsExact() ? state_.values.Cast(rowid, 'D') : rowid;
  const Register leaf_id = table_.ReadLeafId(rowid_);
  if (leaf_id.IsNull()) return Truth::kFalse;
  column_round_count_ = leaf_id.round_count + 1;
  const std::optional<RtreeNode> leaf = table_.ReadNode(leaf_id);
  for (size_t index = 0; leaf && index < leaf->GetCellCount(); ++index) {
    if (leaf->GetId(index) == rowid_.integer) cell_.emplace(*leaf, index);
  }
  return cell_ ? Truth::kTrue : Truth::kUnknown;
}

Truth RtreeCursor::EnterUnknownRow(int round_count, int level_count) {
  table_.PredictUnknownDescent(round_count, level_count);
  column_round_count_ = round_count + level_count;
  rowid_ = Register::CreateUnknown(column_round_count_);
  row_count = kAbsentNodeRowCount;
  return Truth::kUnknown;
}

Truth RtreeCursor::Advance(bool /*is_backward*/) {
  cell_.reset();
  row_count = 1;
  while (!levels_.empty() && !state_.budget.IsFull()) {
    const RtreeNode node = levels_.back().node;
    const size_t cell_index = levels_.back().next_cell_index++;
    const int height = levels_[0].node.GetDepth() + 1 - static_cast<int>(levels_.size());
    if (cell_index >= node.GetCellCount()) {
      levels_.pop_back();
      continue;
    }
    if (!CanMatch(node, cell_index, height == 0)) continue;
    const Register cell_id = Value::CreateInteger(node.GetId(cell_index));
    if (height == 0) {
      rowid_ = cell_id;
      cell_.emplace(node, cell_index);
      return Truth::kTrue;
    }
    const std::optional<RtreeNode> child = table_.ReadNode(cell_id);
    if (!child) return EnterUnknownRow(1, height - 1);
    levels_.push_back({*child});
  }
  return Truth::kFalse;
}

// An R-tree has its rowid, its coordinates and auxiliary columns. Geopoly has only the latter.
Register RtreeCursor::ReadColumn(int column) {
  const int first_auxiliary_column =
      table_.IsGeopoly() ? 0 : static_cast<int>(table_.GetCoordinateCount()) + 1;
  if (column >= first_auxiliary_column) {
    return table_.ReadAuxiliaryColumn(rowid_, column - first_auxiliary_column);
  }
  if (column <= 0) return rowid_;
  if (!cell_) return Register::CreateUnknown(column_round_count_);
  return Value::CreateReal(table_.GetCoordinate(cell_->first, cell_->second, column - 1));
}

}  // namespace coldpage
