#pragma once

#include "prefetch/virtual_tables/rtree_table.h"

namespace coldpage {

// Searches an R-tree depth first, as SQLite does. An absent node is one row of unknown values, and
// the search continues after it, so one round fetches a whole level.
class RtreeCursor final : public Cursor {
 public:
  RtreeCursor(RtreeTable& table, PlanState& state) : table_(table), state_(state) {}

  Truth Filter(int plan_flags, std::string_view plan, Key arguments) override;
  Truth Advance(bool is_backward) override;
  Register ReadColumn(int column) override;
  bool IsOrdered() const override { return cell_.has_value(); }

 private:
  // Inclusive bounds on one coordinate.
  struct Constraint {
    size_t coordinate_index = 0;
    double min_value = -std::numeric_limits<double>::infinity();
    double max_value = std::numeric_limits<double>::infinity();
  };

  struct Level {
    RtreeNode node;
    size_t next_cell_index = 0;
  };

  // Returns false if the constraints are not known.
  bool DecodeConstraints(std::string_view plan, Key arguments);
  bool CanMatch(const RtreeNode& node, size_t cell_index, bool is_leaf) const;
  Truth FindRow(const Register& rowid);
  Truth EnterUnknownRow(int round_count, int level_count);

  RtreeTable& table_;
  PlanState& state_;
  std::vector<Constraint> constraints_;
  std::vector<Level> levels_;                         // From the root down.
  std::optional<std::pair<RtreeNode, size_t>> cell_;  // Of the current row, if it is resident.
  Register rowid_;
  int column_round_count_ = 1;
};

}  // namespace coldpage
