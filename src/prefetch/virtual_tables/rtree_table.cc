#include "prefetch/virtual_tables/rtree_table.h"

#include <array>
#include <bit>

#include "prefetch/virtual_tables/rtree_cursor.h"
#include "util/coding.h"

namespace coldpage {

RtreeTable::RtreeTable(const VirtualTableDefinition& definition, PlanState& state,
                       PlannerConnection& connection)
    : state_(state),
      connection_(connection),
      is_geopoly_(definition.IsGeopoly()),
      has_integer_coordinates_(definition.module_name == "rtree_i32"),
      coordinate_count_(definition.CountRtreeCoordinates()),
      nodes_(state, FindTableRoot(connection, definition.name + "_node")),
      rowids_(state, FindTableRoot(connection, definition.name + "_rowid")),
      parents_(state, FindTableRoot(connection, definition.name + "_parent")) {}

std::unique_ptr<Cursor> RtreeTable::OpenCursor(const Program& /*program*/) {
  return std::make_unique<RtreeCursor>(*this, state_);
}

double RtreeTable::GetCoordinate(const RtreeNode& node, size_t cell_index,
                                 size_t coordinate_index) const {
  const uint32_t bits = node.GetCoordinateBits(cell_index, coordinate_index);
  if (has_integer_coordinates_) return std::bit_cast<int32_t>(bits);
  return std::bit_cast<float>(bits);
}

RtreeTable::Box RtreeTable::GetBox(const RtreeNode& node, size_t cell_index) const {
  Box box(coordinate_count_);
  for (size_t index = 0; index < box.size(); ++index) {
    box[index] = GetCoordinate(node, cell_index, index);
  }
  return box;
}

std::optional<RtreeNode> RtreeTable::ReadNode(const Register& node_id) {
  const Register blob = nodes_.ReadColumn(node_id, 1);
  if (!blob.IsExact()) return std::nullopt;
  const RtreeNode node(blob.bytes, coordinate_count_);
  state_.budget.AddSteps(node.GetCellCount());
  return node;
}

void RtreeTable::PredictUnknownDescent(int round_count, int level_count) {
  for (int level = 0; level < level_count; ++level) {
    nodes_.PredictRow(Register::CreateUnknown(round_count + level));
  }
}

// The result of geopoly_bbox has a header of 4 bytes and 4 vertices. The first is the lower left
// corner, and the third is the upper right one.
std::optional<RtreeTable::Box> RtreeTable::ComputePolygonBox(const Register& polygon) {
  if (!polygon.IsExact()) return std::nullopt;
  state_.budget.AddSteps(polygon.bytes.size());
  const auto rows = connection_.RunQuery("SELECT geopoly_bbox(?)", Key(&polygon, 1), state_.values);
  if (!rows || rows->empty()) return std::nullopt;
  ByteReader reader(rows->front()[0].bytes);
  const auto words = reader.ReadFixed<std::array<float, 9>>();
  if (!reader.ok()) return std::nullopt;
  return Box{words[1], words[5], words[2], words[6]};
}

// SQLite chooses the cell whose area grows least, and then the smallest. Newer releases prefer a
// cell that contains the box, which differs where areas are zero.
std::set<int64_t> RtreeTable::ChooseChildren(const RtreeNode& node, const Box& box) const {
  std::set<int64_t> child_ids;
  for (const bool prefers_containment : {false, true}) {
    std::optional<std::tuple<double, double, size_t>> best;
    for (size_t cell_index = 0; cell_index < node.GetCellCount(); ++cell_index) {
      double area = 1;
      double union_area = 1;
      bool is_preferred = prefers_containment;
      for (size_t index = 0; index < box.size(); index += 2) {
        const double low = GetCoordinate(node, cell_index, index);
        const double high = GetCoordinate(node, cell_index, index + 1);
        area *= high - low;
        union_area *= std::max(high, box[index + 1]) - std::min(low, box[index]);
        is_preferred = is_preferred && low <= box[index] && box[index + 1] <= high;
      }
      const std::tuple cost(is_preferred ? -1 : union_area - area, area, cell_index);
      if (!best || cost < *best) best = cost;
    }
    if (best) child_ids.insert(node.GetId(std::get<size_t>(*best)));
  }
  return child_ids;
}

void RtreeTable::PredictRedistribution(const RtreeNode& node, bool is_leaf, bool reinserts_cells) {
  for (size_t index = 0; index < node.GetCellCount() && !state_.budget.IsFull(); ++index) {
    (is_leaf ? rowids_ : parents_).PredictWrite(Value::CreateInteger(node.GetId(index)));
    if (is_leaf && reinserts_cells) PredictInsertion(GetBox(node, index), false);
  }
}

void RtreeTable::PredictInsertion(const Box& box, bool can_reinsert) {
  // A split appends a node.
  nodes_.PredictWrite(Value::CreateNull());
  parents_.PredictWrite(Value::CreateNull());
  const std::optional<RtreeNode> root = ReadNode(Value::CreateInteger(RtreeNode::kRootId));
  if (!root) return PredictUnknownDescent(1, 1);
  std::set<int64_t> node_ids = {RtreeNode::kRootId};
  for (int height = root->GetDepth(); height >= 0; --height) {
    for (const int64_t node_id : std::exchange(node_ids, {})) {
      if (state_.budget.IsFull()) return;
      const std::optional<RtreeNode> node = ReadNode(Value::CreateInteger(node_id));
      if (!node) {
        PredictUnknownDescent(1, height);
        continue;
      }
      if (height > 0) node_ids.merge(ChooseChildren(*node, box));
      const int64_t added_count = height == 0 ? ++added_cell_counts_[node_id] : 1;
      if (std::cmp_equal(added_count, node->GetCapacity() - node->GetCellCount() + 1)) {
        PredictRedistribution(*node, height == 0, can_reinsert);
      }
    }
  }
}

// SQLite finds the leaf in %_rowid and its ancestors in %_parent. It removes a node that becomes
// less than a third full, and inserts its cells again.
void RtreeTable::PredictDeletion(const Register& rowid) {
  rowids_.PredictWrite(rowid);
  const std::optional<RtreeNode> root = ReadNode(Value::CreateInteger(RtreeNode::kRootId));
  Register node_id = ReadLeafId(rowid);
  for (int height = 0; !node_id.IsNull() && height < (root ? root->GetDepth() : 1); ++height) {
    const std::optional<RtreeNode> node = ReadNode(node_id);
    if (node && height == 0 &&
        std::cmp_less(
            static_cast<int64_t>(node->GetCellCount()) + --added_cell_counts_[node_id.integer],
            node->GetCapacity() / 3)) {
      nodes_.PredictWrite(node_id);
      parents_.PredictWrite(node_id);
      PredictRedistribution(*node, true, true);
    }
    const bool is_known = node_id.IsExact();
    node_id = parents_.ReadColumn(node_id, 1);
    // %_parent is small enough to be fetched whole, so all ancestors become known together.
    if (!is_known) break;
  }
}

// The arguments are the old rowid, the new rowid and the columns. The first column of an R-tree is
// its rowid, and that of a Geopoly table is the polygon.
void RtreeTable::PredictUpdate(Key arguments) {
  if (!arguments[0].IsNull()) PredictDeletion(arguments[0]);
  if (arguments.size() < 3 + (is_geopoly_ ? 0 : coordinate_count_)) return;
  const Register& rowid = arguments[is_geopoly_ ? 1 : 2];
  rowids_.PredictWrite(rowid);
  // REPLACE deletes an existing row.
  if (arguments[0].IsNull() && rowid.IsInteger() && ReadLeafId(rowid).IsInteger()) {
    PredictDeletion(rowid);
  }
  const Key shape = is_geopoly_ ? arguments.subspan(2, 1) : arguments.subspan(3, coordinate_count_);
  std::optional<Box> box;
  if (is_geopoly_) {
    box = ComputePolygonBox(shape[0]);
  } else if (IsExactKey(shape)) {
    box.emplace();
    for (const Register& value : shape) box->push_back(state_.values.Cast(value, 'E').real);
  }
  if (box) return PredictInsertion(*box, true);
  PredictUnknownDescent(std::max(GetRoundCount(shape), 1), 1);
}

}  // namespace coldpage
