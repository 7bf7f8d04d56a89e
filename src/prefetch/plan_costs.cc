#include "prefetch/plan_costs.h"

#include <algorithm>
#include <cmath>

namespace coldpage {
namespace {

constexpr Duration kNominalStepTime = std::chrono::nanoseconds(35);
// Nested loops can extrapolate to any number. This keeps the results in range.
constexpr double kMaxEstimatedStepCount = 1e11;

struct TreeSample {
  std::vector<PageNumber> pages;
  double probability_sum = 0;

  double GetMeanProbability() const {
    return pages.empty() ? 1 : probability_sum / static_cast<double>(pages.size());
  }
};

FetchSize ScaleFetchSize(FetchSize size, double factor) {
  return {static_cast<size_t>(std::ceil(static_cast<double>(size.request_count) * factor)),
          static_cast<uint64_t>(static_cast<double>(size.byte_count) * factor)};
}

}  // namespace

Duration GetNominalStepTime(double step_count) {
  return kNominalStepTime * std::llround(std::min(step_count, kMaxEstimatedStepCount));
}

Duration EstimateStepCost(const CostModel& model, double step_count) {
  return 2 * model.EstimateCpuTime(GetNominalStepTime(step_count));
}

PlanCosts::PlanCosts(PageView& view, RemainingWork work, const PlanSample& sample)
    : view_(view),
      model_(view.GetCostModel()),
      work_(std::move(work)),
      probable_step_share_(sample.mean_probability) {
  work_.step_count = std::min(
      work_.step_count, sample.max_extrapolation_factor * static_cast<double>(sample.step_count));
  std::map<PageNumber, TreeSample> samples;  // By root page.
  for (const PredictedPage& page : sample.pages) {
    TreeSample& tree = samples[page.root_page];
    tree.pages.push_back(page.page_number);
    tree.probability_sum += page.probability;
  }
  for (const ReachableRange& range : work_.ranges) {
    const TreeSample& tree = samples[range.GetRootPage()];
    const FetchSize whole = range.size.GetFetchSize();
    const auto get_cheaper_size = [&](FetchSize size) {
      return EstimateCost(size) < EstimateCost(whole) ? size : whole;
    };
    const FetchSize exact =
        exact_sizes_.emplace_back(EstimateExactSize(range, tree.pages, sample.step_count));
    whole_size_ += whole;
    exact_size_ += get_cheaper_size(exact);
    probable_size_ += get_cheaper_size(ScaleFetchSize(exact, tree.GetMeanProbability()));
  }
}

FetchSize PlanCosts::EstimateExactSize(const ReachableRange& range,
                                       std::span<const PageNumber> sample_pages,
                                       uint64_t sample_step_count) const {
  if (range.scanned_share > 0 && range.max_column < 0) {
    return ScaleFetchSize(range.size.GetFetchSize(), range.scanned_share);
  }
  // The first page and request show only that the tree is used, and not at what rate.
  FetchSize size =
      view_.GetSnapshot().EstimateFetchSize(sample_pages.subspan(sample_pages.empty() ? 0 : 1));
  size.request_count -= std::min<size_t>(size.request_count, 1);
  size = ScaleFetchSize(size, work_.step_count / static_cast<double>(sample_step_count + 1));
  size.request_count +=
      RangeSize{.byte_count = static_cast<double>(size.byte_count)}.GetFetchSize().request_count;
  if (range.scanned_share == 0) return size;
  // A scan reads every leaf, but a filter can skip most overflow pages.
  const FetchSize leaves = ScaleFetchSize(EstimateRangeSize(view_, range.leaves, -1).GetFetchSize(),
                                          range.scanned_share);
  return size.byte_count > leaves.byte_count ? size : leaves;
}

bool PlanCosts::PredictAllRanges() {
  return work_.is_complete && whole_size_.byte_count <= view_.GetMaxRoundBytes() &&
         std::ranges::all_of(work_.ranges, [&](const ReachableRange& range) {
           return PredictLeafRange(view_, range.leaves, range.max_column, range.size);
         });
}

bool PlanCosts::PredictCheaperRanges() {
  // The next pass repeats the probable steps.
  const Duration deferred_cost =
      model_.EstimateRoundTime() + EstimateCost(probable_size_) +
      EstimateStepCost(model_, 2 * work_.step_count * probable_step_share_);
  if (view_.GetOptions().may_defer_reads && !view_.DefersReads() &&
      deferred_cost < std::min(EstimateWholeCost(), EstimateExactCost()) &&
      // Otherwise the next pass would know no more than this one.
      std::ranges::count(view_.GetAbsentPages(), 1.0F, &PredictedPage::probability) > 0) {
    view_.DeferUncertainReads();
    return false;
  }
  if (EstimateWholeCost() <= EstimateExactCost() && PredictAllRanges()) return true;
  uint64_t byte_count = 0;
  const auto try_range = [&](const ReachableRange& range, FetchSize exact) {
    const FetchSize whole = range.size.GetFetchSize();
    if (exact.request_count < whole.request_count ||
        byte_count + whole.byte_count > view_.GetMaxRoundBytes() ||
        EstimateCost(whole) > EstimateCost(exact)) {
      return false;
    }
    byte_count += whole.byte_count;
    return whole.byte_count == 0 ||
           PredictLeafRange(view_, range.leaves, range.max_column, range.size);
  };
  for (size_t index = 0; index < work_.ranges.size(); ++index) {
    const ReachableRange& range = work_.ranges[index];
    if (try_range(range, exact_sizes_[index]) || range.max_column < 0) continue;
    // The bytes of the exact requests can be those of overflow pages, which this does not replace.
    try_range({.leaves = range.leaves, .size = EstimateRangeSize(view_, range.leaves, -1)},
              {exact_sizes_[index].request_count,
               range.scanned_share == 1 ? exact_sizes_[index].byte_count : 0});
  }
  return false;
}

Duration PlanCosts::EstimateExactCost() const {
  return EstimateStepCost(model_, work_.step_count) + EstimateCost(exact_size_);
}

bool PlanCosts::SpeculateAllRanges(Duration max_cost) {
  return EstimateWholeCost() <= max_cost && PredictAllRanges();
}

void PlanCosts::SpeculateTableScans(Duration max_cost) {
  for (const ReachableRange& range : work_.ranges) {
    const BtreePage* root = view_.FindPage(range.GetRootPage());
    const Duration cost = EstimateCost(range.size.GetFetchSize());
    if (range.scanned_share == 0 || root == nullptr || !root->IsTable() || cost > max_cost)
      continue;
    max_cost -= cost;
    PredictLeafRange(view_, range.leaves, range.max_column, range.size);
  }
}

}  // namespace coldpage
