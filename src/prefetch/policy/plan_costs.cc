#include "prefetch/policy/plan_costs.h"

#include <algorithm>

namespace coldpage {
namespace {

constexpr double kMaxScaleFactor = 1e5;  // Keeps the extrapolation of nested loops in range.

struct TreeSample {
  std::vector<PageNumber> pages;
  double probability_sum = 0;

  double GetMeanProbability() const {
    return pages.empty() ? 1 : probability_sum / static_cast<double>(pages.size());
  }
};

}  // namespace

PlanCosts::PlanCosts(Prediction& prediction, FetchPolicy& policy, RemainingWork work)
    : prediction_(prediction),
      policy_(policy),
      work_(std::move(work)),
      step_count_(std::min(work_.step_count, work_.sample.max_extrapolated_step_count)) {
  std::map<PageNumber, TreeSample> samples;  // By root page.
  for (const PredictedPage& page : work_.sample.pages) {
    TreeSample& tree = samples[page.root_page];
    tree.pages.push_back(page.page_number);
    tree.probability_sum += page.probability;
  }
  for (const ReachableRange& range : work_.ranges) {
    const TreeSample& tree = samples[range.GetRootPage()];
    const FetchLoad whole = FetchLoad::CreateDecoded(range.size);
    const auto get_cheaper_load = [&](const FetchLoad& load) {
      return policy.EstimateCost(load) < policy.EstimateCost(whole) ? load : whole;
    };
    const FetchLoad exact = exact_loads_.emplace_back(EstimateExactLoad(range, tree.pages));
    whole_load_ += whole;
    exact_load_ += get_cheaper_load(exact);
    probable_load_ += get_cheaper_load(exact.ScaleBy(tree.GetMeanProbability()));
  }
}

FetchLoad PlanCosts::EstimateExactLoad(const ReachableRange& range,
                                       std::span<const PageNumber> sample_pages) const {
  if (range.scanned_share > 0 && range.max_column < 0) {
    return FetchLoad::CreateDecoded(range.size).ScaleBy(range.scanned_share);
  }
  // The first page and request show only that the tree is used, and not at what rate.
  if (!sample_pages.empty()) sample_pages = sample_pages.subspan(1);
  Snapshot& snapshot = prediction_.GetReader().GetSnapshot();
  FetchLoad load{.fetch = snapshot.EstimateFetchSize(sample_pages)};
  load.fetch.request_count -= std::min<size_t>(load.fetch.request_count, 1);
  load.decoded_bytes = static_cast<double>(snapshot.GetView().EstimateStoredBytes(sample_pages));
  load = load.ScaleBy(
      std::min(step_count_ / static_cast<double>(work_.sample.step_count + 1), kMaxScaleFactor));
  const RangeSize contiguous_size{.byte_count = static_cast<double>(load.fetch.byte_count)};
  load.fetch.request_count =
      std::max(load.fetch.request_count, contiguous_size.GetFetchSize().request_count);
  // Dense seeks merge, so a batch fetches the range at most once. Its gaps are not decompressed.
  const auto batch_step_count =
      static_cast<double>(prediction_.GetBudget().GetStepCount() % kMinBatchStepCount);
  const double batch_count =
      std::clamp((batch_step_count + work_.step_count) / kMinBatchStepCount, 1.0, kMaxScaleFactor);
  const FetchLoad merged_load = FetchLoad{range.size.GetFetchSize()}.ScaleBy(batch_count);
  if (policy_.EstimateCost(merged_load) < policy_.EstimateCost({load.fetch}))
    load.fetch = merged_load.fetch;
  if (range.scanned_share == 0) return load;
  // A scan reads every leaf, but a filter can skip most overflow pages.
  const FetchLoad leaves =
      FetchLoad::CreateDecoded(EstimateRangeSize(prediction_, range.leaves, -1))
          .ScaleBy(range.scanned_share);
  return load.decoded_bytes > leaves.decoded_bytes ? load : leaves;
}

Duration PlanCosts::EstimateExactCost() const {
  return policy_.EstimateStepCost(step_count_) + policy_.EstimateCost(exact_load_);
}

bool PlanCosts::PredictIfSelected(std::span<const ReachableRange> ranges,
                                  const FetchCandidate& candidate) {
  return policy_.TrySelect(candidate) &&
         std::ranges::all_of(ranges, [&](const ReachableRange& range) {
           return PredictLeafRange(prediction_, range);
         });
}

bool PlanCosts::ShouldDeferReads() const {
  if (!policy_.GetHistory().may_defer_reads || prediction_.DefersReads()) return false;
  // The next pass repeats the probable steps. It knows more only if this one fetches certain pages.
  const Duration cost = policy_.EstimateValue({}) + policy_.EstimateCost(probable_load_) +
                        policy_.EstimateStepCost(2 * step_count_ * work_.sample.mean_probability);
  return cost < std::min(EstimateWholeCost(), EstimateExactCost()) &&
         std::ranges::count(prediction_.GetAbsentPages(), 1.0F, &PredictedPage::probability) > 0;
}

bool PlanCosts::PredictCheaperRanges() {
  if (ShouldDeferReads()) {
    prediction_.DeferUncertainReads();
    return false;
  }
  // With a virtual table the program has to continue, but its trees need not wait for that.
  if ((work_.is_complete || whole_load_.fetch.byte_count > 0) &&
      PredictIfSelected(
          work_.ranges,
          {whole_load_, {.saved_round_count = 0, .saved_cost = EstimateExactCost()}})) {
    return work_.is_complete;
  }
  // The pages that a long plan names last can arrive a round after the others.
  const double late_round_count = std::min(
      ToSeconds(policy_.EstimateStepTime(work_.step_count)) / ToSeconds(policy_.EstimateValue({})),
      1.0);
  const auto try_range = [&](const ReachableRange& range, const FetchLoad& exact) {
    const FetchBenefit benefit{exact.fetch.request_count > 0 ? kUnlikelyProbability : 0,
                               late_round_count, policy_.EstimateCost(exact)};
    return range.size.page_count == 0 ||
           PredictIfSelected({&range, 1}, {FetchLoad::CreateDecoded(range.size), benefit});
  };
  for (size_t index = 0; index < work_.ranges.size(); ++index) {
    const ReachableRange& range = work_.ranges[index];
    FetchLoad exact = exact_loads_[index];
    if (try_range(range, exact) || range.max_column < 0) continue;
    // The leaves alone replace the requests of seeks, but not the bytes of their overflow pages.
    if (range.scanned_share < 1) {
      exact.fetch.byte_count = 0;
      exact.decoded_bytes = 0;
    }
    try_range({.leaves = range.leaves, .size = EstimateRangeSize(prediction_, range.leaves, -1)},
              exact);
  }
  return false;
}

bool PlanCosts::SpeculateRanges(FetchBenefit benefit) {
  prediction_.EndFirstBatch();
  if (work_.is_complete &&
      PredictIfSelected(work_.ranges, {{whole_load_.fetch, whole_load_.step_count}, benefit}))
    return true;
  for (const ReachableRange& range : work_.ranges) {
    const BtreePage* root = prediction_.GetReader().FindPage(range.GetRootPage());
    if (range.scanned_share == 0 || root == nullptr || !root->IsTable()) continue;
    const FetchLoad load = FetchLoad::CreateSpeculative(range.size);
    // The scans share one benefit.
    if (PredictIfSelected({&range, 1}, {load, benefit}))
      benefit.saved_cost -= policy_.EstimateCost(load);
  }
  return false;
}

}  // namespace coldpage
