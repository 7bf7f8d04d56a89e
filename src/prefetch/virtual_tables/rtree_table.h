#pragma once

#include "btree/rtree_node.h"
#include "btree/virtual_table_definition.h"
#include "prefetch/interpreter/virtual_table.h"
#include "prefetch/virtual_tables/shadow_table.h"

namespace coldpage {

// An R-tree or Geopoly table. Its nodes are rows of %_node. %_rowid has the leaf and the auxiliary
// columns of each row, and %_parent has the parent of each node.
class RtreeTable final : public VirtualTable {
 public:
  // The minimum and the maximum of each dimension.
  using Box = std::vector<double>;

  RtreeTable(const VirtualTableDefinition& definition, PlanState& state,
             PlannerConnection& connection);

  std::unique_ptr<Cursor> OpenCursor(const Program& program) override;
  void PredictUpdate(Key arguments) override;

  bool IsGeopoly() const { return is_geopoly_; }
  size_t GetCoordinateCount() const { return coordinate_count_; }
  double GetCoordinate(const RtreeNode& node, size_t cell_index, size_t coordinate_index) const;
  // Predicts a node, whose id can be unknown, and returns it if it is resident.
  std::optional<RtreeNode> ReadNode(const Register& node_id);
  // Returns NULL if there is no such row.
  Register ReadLeafId(const Register& rowid) { return rowids_.ReadColumn(rowid, 1); }
  Register ReadAuxiliaryColumn(const Register& rowid, int index) {
    return rowids_.ReadColumn(rowid, 2 + index);
  }
  // Records a descent through `level_count` unknown nodes, of which the first is known after
  // `round_count` rounds.
  void PredictUnknownDescent(int round_count, int level_count);
  // Returns nullopt if `polygon` is unknown or invalid.
  std::optional<Box> ComputePolygonBox(const Register& polygon);

 private:
  Box GetBox(const RtreeNode& node, size_t cell_index) const;
  // Returns the children of `node` that some release of SQLite chooses for a new cell with `box`.
  std::set<int64_t> ChooseChildren(const RtreeNode& node, const Box& box) const;
  // With `can_reinsert`, a full leaf can have its cells inserted again.
  void PredictInsertion(const Box& box, bool can_reinsert);
  void PredictDeletion(const Register& rowid);
  // Predicts that the cells of `node` move to other nodes.
  void PredictRedistribution(const RtreeNode& node, bool is_leaf, bool reinserts_cells);

  PlanState& state_;
  PlannerConnection& connection_;
  bool is_geopoly_;
  bool has_integer_coordinates_;
  size_t coordinate_count_;
  ShadowTable nodes_;
  ShadowTable rowids_;
  ShadowTable parents_;
  std::map<int64_t, int64_t> added_cell_counts_;  // By node id, for the planned writes.
};

}  // namespace coldpage
