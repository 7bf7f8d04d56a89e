#pragma once

// Compares naming the remaining pages of a program with fetching all that it can reach.

#include "prefetch/policy/fetch_policy.h"

namespace coldpage {

// Each batch over the same tree fetches the gaps between its pages again, so a plan of a few
// milliseconds has only one.
inline constexpr uint64_t kMinBatchStepCount = 240'000;

// The pages that the interpreter has named in a number of steps, as a sample of those to come.
struct PlanSample {
  std::span<const PredictedPage> pages;
  uint64_t step_count = 0;
  double mean_probability = 1;  // Of the execution paths of those steps.
  double max_extrapolated_step_count = 0;
};

// What the interpreter reports about a program that has not ended.
struct RemainingWork {
  std::vector<ReachableRange> ranges;
  bool is_complete = true;  // False if a virtual table can read pages outside `ranges`.
  double step_count = 0;    // Extrapolated from the progress of the running loops.
  PlanSample sample;
};

class PlanCosts {
 public:
  PlanCosts(Prediction& prediction, FetchPolicy& policy, RemainingWork work);

  // Returns the cost of naming the remaining pages and of fetching them.
  Duration EstimateExactCost() const;
  // Returns the cost of fetching all reachable pages.
  Duration EstimateWholeCost() const { return policy_.EstimateCost(whole_load_); }

  // Predicts all reachable pages and returns true if that is cheaper than naming them. Otherwise it
  // predicts only the ranges that cost no more than their exact requests would, or defers the reads
  // behind unknown filters if the improbable ones cost more than another round.
  bool PredictCheaperRanges();

  // For work that a LIMIT may make unnecessary. Predicts all reachable pages and returns true if
  // they are worth `benefit`. Otherwise it predicts the rest of the running table scans that are.
  bool SpeculateRanges(FetchBenefit benefit);

 private:
  FetchLoad EstimateExactLoad(const ReachableRange& range,
                              std::span<const PageNumber> sample_pages) const;
  bool ShouldDeferReads() const;
  // Predicts `ranges`, whose pages `candidate` describes, if the policy selects it.
  bool PredictIfSelected(std::span<const ReachableRange> ranges, const FetchCandidate& candidate);

  Prediction& prediction_;
  FetchPolicy& policy_;
  RemainingWork work_;
  double step_count_;                   // Of `work_`, as far as its sample can be extrapolated.
  std::vector<FetchLoad> exact_loads_;  // One for each of `work_.ranges`.
  FetchLoad exact_load_;
  FetchLoad whole_load_;
  FetchLoad probable_load_;  // The part of `exact_load_` that SQLite is expected to read.
};

}  // namespace coldpage
