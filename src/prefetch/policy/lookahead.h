#pragma once

#include <set>

#include "prefetch/policy/plan_costs.h"

namespace coldpage {

// The rows that have reached a LIMIT since its counter was set.
struct LimitProgress {
  double certain_row_count = 0;
  double uncertain_row_count = 0;  // They have passed a filter whose result is not known.
  bool has_probable_row = false;
  bool is_search = true;  // Each of those filters is an equality or pattern test.

  void AddUncertainRows(double row_count, double probability);
};

enum class LoopDecision : uint8_t {
  kContinue,
  kLeaveLoop,
  kEndProgram,  // All pages that the program can reach are predicted.
};

// Decides how far a loop is followed if its rows reach a LIMIT or EXISTS through a filter whose
// result is not known. All such loops of a pass share one cost, because a round is saved only if
// each of them is followed far enough.
class Lookahead {
 public:
  Lookahead(Prediction& prediction, FetchPolicy& policy);

  // Called for each row that reaches `limit`, which still lacks `missing_row_count` certain rows.
  // Returns whether the next row is worth its cost.
  bool ShouldContinue(const LimitProgress& limit, double missing_row_count);
  // Called when ShouldContinue first returns false for a loop. No row may pass the filter, and only
  // all of `work` covers that case.
  LoopDecision CompleteLoop(const LimitProgress& limit, double missing_row_count,
                            RemainingWork work);

 private:
  Duration GetCost() const;
  // Adds the steps and pages since the previous call if `is_speculative`, and else skips them.
  void UpdateCost(bool is_speculative);

  Prediction& prediction_;
  FetchPolicy& policy_;
  double selectivity_divisor_;
  double saved_round_count_;      // By avoiding one more pass.
  bool was_speculative_ = false;  // The row of the previous call.
  size_t seen_page_count_ = 0;
  uint64_t seen_step_count_ = 0;
  std::set<std::pair<uint64_t, uint64_t>> extents_;  // By object identity and extent index.
  uint64_t byte_count_ = 0;
  uint64_t step_count_ = 0;
  Duration fetch_cost_{0};
  Duration reserved_cost_{0};  // Loops continue up to it, however unlikely their rows are.
};

}  // namespace coldpage
