#pragma once

// Chooses between naming the remaining pages of a program and fetching all that it can reach.

#include "prefetch/remaining_work.h"

namespace coldpage {

// The pages that the interpreter has named in a number of steps, as a sample of those to come.
struct PlanSample {
  std::span<const PredictedPage> pages;
  uint64_t step_count = 0;
  double mean_probability = 1;  // Of the execution paths of those steps.
  double max_extrapolated_step_count = 0;
};

// Returns the time of `step_count` steps of the interpreter on the cost model's nominal core.
Duration GetNominalStepTime(double step_count);
// Returns the delay that those steps cause, plus the price of their CPU time.
Duration EstimateStepCost(const CostModel& model, double step_count);

class PlanCosts {
 public:
  PlanCosts(PageView& view, RemainingWork work, const PlanSample& sample);

  // Returns the cost of naming the remaining pages and of fetching them.
  Duration EstimateExactCost() const;
  // Returns the cost of fetching all reachable pages.
  Duration EstimateWholeCost() const { return EstimateCost(whole_load_); }
  // Predicts all reachable pages and returns true if that is cheaper than naming them. Otherwise it
  // predicts only the ranges that cost no more than their exact requests would, or defers the reads
  // behind unknown filters if the improbable ones cost more than another round.
  bool PredictCheaperRanges();

  // The functions below are for work that a LIMIT may make unnecessary.
  // Predicts all reachable pages and returns true if that costs at most `max_cost`.
  bool SpeculateAllRanges(Duration max_cost);
  // Predicts the rest of the running table scans that cost at most `max_cost`.
  void SpeculateTableScans(Duration max_cost);

 private:
  // Requests, and the part of their bytes that is pages and not gaps.
  struct Load {
    Load() = default;
    explicit Load(const RangeSize& size)
        : fetch(size.GetFetchSize()), page_bytes(size.byte_count), step_count(size.step_count) {}
    Load& operator+=(const Load& other);
    Load ScaleBy(double factor) const;

    FetchSize fetch;
    double page_bytes = 0;
    double step_count = 0;  // Of listing the pages of a range.
  };

  Load EstimateExactLoad(const ReachableRange& range, std::span<const PageNumber> sample_pages,
                         uint64_t sample_step_count) const;
  Duration EstimateCost(const Load& load) const;
  bool ShouldDeferReads() const;
  bool PredictAllRanges();

  PageView& view_;
  const CostModel& model_;
  RemainingWork work_;
  std::vector<Load> exact_loads_;  // One for each of `work_.ranges`.
  Load exact_load_;
  Load whole_load_;
  Load probable_load_;  // The part of `exact_load_` that SQLite is expected to read.
  double probable_step_share_ = 1;
};

}  // namespace coldpage
