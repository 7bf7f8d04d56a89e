#pragma once

// Every choice between more bytes and another round. The rest of the prefetcher describes pages
// that SQLite may not need as a FetchCandidate, and FetchPolicy selects those that are worth their
// cost.

#include "fetch/cost_model.h"
#include "prefetch/pages/leaf_range.h"

namespace coldpage {

// The priors. They are assumptions, and were not fitted to a workload.

// Of an equality or pattern test on an unknown value. A column with few values has a section.
inline constexpr double kMatchProbability = 1.0 / 1024;
// Of what is possible and not expected: that a list does not fill its LIMIT, that a search under a
// LIMIT reads far into a doclist, or that a filter's section or an early range saves a round.
inline constexpr double kUnlikelyProbability = 1.0 / 8;
// The selectivity of a filter is this many times lower in a search, and again after each failed
// pass.
inline constexpr double kSelectivityFactor = 32;
// The rounds that lookahead saves grow by this factor with each failed pass, which keeps the number
// of passes logarithmic in the length of the loop.
inline constexpr double kSavedRoundFactorPerPass = 4;
// A scan that has lasted for several rounds saves this many more with a full read-ahead window.
inline constexpr double kSavedRoundsPerWindow = 3;
// That a statement whose plan has failed once or twice misses as often again.
inline constexpr double kPlannedMissProbability = 0.5;

// Returns the probability that fewer than `required_row_count` of `row_count` rows pass a filter.
// The selectivity is heavy-tailed: it is below s with probability sqrt(s).
double EstimateUnfilledProbability(double required_row_count, double row_count);

// Returns the time of `step_count` steps of the planner on the cost model's nominal core.
Duration GetNominalStepTime(double step_count);

// What it takes to add pages to a round that is needed anyway.
struct FetchLoad {
  // Speculative pages are not decompressed unless SQLite reads them.
  static FetchLoad CreateSpeculative(const RangeSize& size) {
    return {size.GetFetchSize(), size.step_count};
  }
  static FetchLoad CreateDecoded(const RangeSize& size) {
    return {size.GetFetchSize(), size.step_count, size.byte_count};
  }

  FetchLoad& operator+=(const FetchLoad& other);
  FetchLoad ScaleBy(double factor) const;

  FetchSize fetch;
  double step_count = 0;     // Of listing the pages.
  double decoded_bytes = 0;  // The stored bytes that are decompressed ahead of SQLite.
};

struct FetchBenefit {
  double probability = 1;  // That the fetch saves any round.
  double saved_round_count = 1;
  Duration saved_cost{0};  // Of the requests or the steps that the fetch replaces.
};

struct FetchCandidate {
  FetchLoad load;
  FetchBenefit benefit;
};

// The earlier planning passes over the same statements.
struct PassHistory {
  int pass_count = 0;
  int failed_pass_count = 0;     // Those that no dependent round explains.
  bool may_defer_reads = false;  // See Prediction::DeferUncertainReads.
};

// Selects the candidates of one round, within one budget of bytes.
class FetchPolicy {
 public:
  // The budget is `max_prefetch_bytes` on an idle node, and falls to an eighth of it under load.
  // A budget of zero selects nothing.
  explicit FetchPolicy(const CostModel& model, uint64_t max_prefetch_bytes = INT64_MAX,
                       const PassHistory& history = {});

  const CostModel& GetCostModel() const { return model_; }
  const PassHistory& GetHistory() const { return history_; }
  uint64_t GetBudgetBytes() const { return budget_bytes_; }

  // Returns the elapsed time of `step_count` steps.
  Duration EstimateStepTime(double step_count) const;
  // Returns the delay that those steps cause, plus the price of their CPU time.
  Duration EstimateStepCost(double step_count) const { return 2 * EstimateStepTime(step_count); }
  Duration EstimateCost(const FetchLoad& load) const;
  Duration EstimateValue(const FetchBenefit& benefit) const;

  // Returns whether `candidate` costs at most its value, and fits the rest of the budget.
  bool HasNetBenefit(const FetchCandidate& candidate) const;
  // As HasNetBenefit, and then charges the budget.
  bool TrySelect(const FetchCandidate& candidate);
  // For a candidate that can be cut at any length: returns the most contiguous stored bytes that
  // `benefit` is worth, within the rest of the budget.
  uint64_t GetMaxBytes(const FetchBenefit& benefit) const;

 private:
  CostModel model_;
  PassHistory history_;
  Duration round_time_;
  uint64_t budget_bytes_;
  uint64_t selected_bytes_ = 0;
};

}  // namespace coldpage
