#pragma once

#include <set>

#include "prefetch/plan_costs.h"

namespace coldpage {

// Decides how far a loop is followed if its rows reach a LIMIT or EXISTS through a filter whose
// result is not known. All such loops of a pass share one cost, because a round is saved only if
// each of them is followed far enough.
class Lookahead {
 public:
  explicit Lookahead(PageView& view);

  // Called for each row that reaches `limit`, which still lacks `missing_row_count` certain rows.
  // Returns whether the next row is worth its cost.
  bool ShouldContinue(const LimitProgress& limit, double missing_row_count);
  // Returns the highest cost at which it is worthwhile to cover the loop up to its end.
  Duration GetMaxCompletionCost(const LimitProgress& limit, double missing_row_count) const;
  // Lets loops continue for `cost` more, however unlikely SQLite is to need their rows.
  void ReserveCost(Duration cost) { reserved_cost_ = GetCost() + cost; }

 private:
  Duration GetCost() const;
  // Adds the steps and pages since the previous call if `is_speculative`, and else skips them.
  void UpdateCost(bool is_speculative);

  PageView& view_;
  double selectivity_divisor_;
  Duration round_value_;          // What it is worth to avoid one more pass.
  bool was_speculative_ = false;  // The row of the previous call.
  size_t seen_page_count_ = 0;
  uint64_t seen_step_count_ = 0;
  std::set<std::pair<uint64_t, uint64_t>> extents_;  // By object identity and extent index.
  uint64_t byte_count_ = 0;
  uint64_t step_count_ = 0;
  Duration fetch_cost_{0};
  Duration reserved_cost_{0};
};

}  // namespace coldpage
