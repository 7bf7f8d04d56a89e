#include "prefetch/plan_costs.h"

#include <algorithm>
#include <cmath>

namespace coldpage {
namespace {

constexpr Duration kNominalStepTime = std::chrono::nanoseconds(35);
// A predicted page is copied, cached and decompressed, and a gap is not.
constexpr double kNanosecondsPerPageByte = 2;
// Nested loops can extrapolate to any number. These keep the results in range.
constexpr double kMaxEstimatedStepCount = 1e11;
constexpr double kMaxScaleFactor = 1e5;

struct TreeSample {
  std::vector<PageNumber> pages;
  double probability_sum = 0;

  double GetMeanProbability() const {
    return pages.empty() ? 1 : probability_sum / static_cast<double>(pages.size());
  }
};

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
  work_.step_count = std::min(work_.step_count, sample.max_extrapolated_step_count);
  std::map<PageNumber, TreeSample> samples;  // By root page.
  for (const PredictedPage& page : sample.pages) {
    TreeSample& tree = samples[page.root_page];
    tree.pages.push_back(page.page_number);
    tree.probability_sum += page.probability;
  }
  for (const ReachableRange& range : work_.ranges) {
    const TreeSample& tree = samples[range.GetRootPage()];
    const Load whole(range.size);
    const auto get_cheaper_load = [&](const Load& load) {
      return EstimateCost(load) < EstimateCost(whole) ? load : whole;
    };
    const Load exact =
        exact_loads_.emplace_back(EstimateExactLoad(range, tree.pages, sample.step_count));
    whole_load_ += whole;
    exact_load_ += get_cheaper_load(exact);
    probable_load_ += get_cheaper_load(exact.ScaleBy(tree.GetMeanProbability()));
  }
}

PlanCosts::Load& PlanCosts::Load::operator+=(const Load& other) {
  fetch += other.fetch;
  page_bytes += other.page_bytes;
  step_count += other.step_count;
  return *this;
}

PlanCosts::Load PlanCosts::Load::ScaleBy(double factor) const {
  Load load;
  load.fetch = {static_cast<size_t>(std::ceil(static_cast<double>(fetch.request_count) * factor)),
                static_cast<uint64_t>(static_cast<double>(fetch.byte_count) * factor)};
  load.page_bytes = page_bytes * factor;
  load.step_count = step_count * factor;
  return load;
}

// The requests join a round that is needed anyway.
Duration PlanCosts::EstimateCost(const Load& load) const {
  return model_.EstimateSpeculationCost(load.fetch) + EstimateStepCost(model_, load.step_count) +
         model_.EstimateCpuTime(
             std::chrono::nanoseconds(std::llround(load.page_bytes * kNanosecondsPerPageByte)));
}

PlanCosts::Load PlanCosts::EstimateExactLoad(const ReachableRange& range,
                                             std::span<const PageNumber> sample_pages,
                                             uint64_t sample_step_count) const {
  if (range.scanned_share > 0 && range.max_column < 0) {
    return Load(range.size).ScaleBy(range.scanned_share);
  }
  // The first page and request show only that the tree is used, and not at what rate.
  if (!sample_pages.empty()) sample_pages = sample_pages.subspan(1);
  Snapshot& snapshot = view_.GetSnapshot();
  Load load;
  load.fetch = snapshot.EstimateFetchSize(sample_pages);
  load.fetch.request_count -= std::min<size_t>(load.fetch.request_count, 1);
  load.page_bytes = static_cast<double>(snapshot.GetView().EstimateStoredBytes(sample_pages));
  load = load.ScaleBy(
      std::min(work_.step_count / static_cast<double>(sample_step_count + 1), kMaxScaleFactor));
  const RangeSize contiguous_size{.byte_count = static_cast<double>(load.fetch.byte_count)};
  load.fetch.request_count =
      std::max(load.fetch.request_count, contiguous_size.GetFetchSize().request_count);
  if (range.scanned_share == 0) return load;
  // A scan reads every leaf, but a filter can skip most overflow pages.
  const Load leaves = Load(EstimateRangeSize(view_, range.leaves, -1)).ScaleBy(range.scanned_share);
  return load.page_bytes > leaves.page_bytes ? load : leaves;
}

bool PlanCosts::PredictAllRanges() {
  return work_.is_complete && whole_load_.fetch.byte_count <= view_.GetMaxRoundBytes() &&
         std::ranges::all_of(work_.ranges, [&](const ReachableRange& range) {
           return PredictLeafRange(view_, range.leaves, range.max_column, range.size);
         });
}

bool PlanCosts::ShouldDeferReads() const {
  if (!view_.GetOptions().may_defer_reads || view_.DefersReads()) return false;
  // The next pass repeats the probable steps. It knows more only if this one fetches certain pages.
  const Duration cost = model_.EstimateRoundTime() + EstimateCost(probable_load_) +
                        EstimateStepCost(model_, 2 * work_.step_count * probable_step_share_);
  return cost < std::min(EstimateWholeCost(), EstimateExactCost()) &&
         std::ranges::count(view_.GetAbsentPages(), 1.0F, &PredictedPage::probability) > 0;
}

bool PlanCosts::PredictCheaperRanges() {
  if (ShouldDeferReads()) {
    view_.DeferUncertainReads();
    return false;
  }
  const bool is_whole_cheaper = EstimateWholeCost() <= EstimateExactCost();
  if (is_whole_cheaper && PredictAllRanges()) return true;
  // With a virtual table the program has to continue, but its trees need not wait for that.
  const bool predicts_every_range = is_whole_cheaper && !work_.is_complete;
  uint64_t byte_count = 0;
  const auto try_range = [&](const ReachableRange& range, const Load& exact) {
    const Load whole(range.size);
    if (byte_count + whole.fetch.byte_count > view_.GetMaxRoundBytes() ||
        (!predicts_every_range && EstimateCost(whole) > EstimateCost(exact))) {
      return false;
    }
    byte_count += whole.fetch.byte_count;
    return whole.fetch.byte_count == 0 ||
           PredictLeafRange(view_, range.leaves, range.max_column, range.size);
  };
  for (size_t index = 0; index < work_.ranges.size(); ++index) {
    const ReachableRange& range = work_.ranges[index];
    Load exact = exact_loads_[index];
    if (try_range(range, exact) || range.max_column < 0) continue;
    // The leaves alone replace the requests of seeks, but not the bytes of their overflow pages.
    if (range.scanned_share < 1) {
      exact.fetch.byte_count = 0;
      exact.page_bytes = 0;
    }
    try_range({.leaves = range.leaves, .size = EstimateRangeSize(view_, range.leaves, -1)}, exact);
  }
  return false;
}

Duration PlanCosts::EstimateExactCost() const {
  return EstimateStepCost(model_, work_.step_count) + EstimateCost(exact_load_);
}

// Speculative pages are not decompressed unless SQLite reads them.
bool PlanCosts::SpeculateAllRanges(Duration max_cost) {
  return model_.EstimateSpeculationCost(whole_load_.fetch) +
                 EstimateStepCost(model_, whole_load_.step_count) <=
             max_cost &&
         PredictAllRanges();
}

void PlanCosts::SpeculateTableScans(Duration max_cost) {
  for (const ReachableRange& range : work_.ranges) {
    const BtreePage* root = view_.FindPage(range.GetRootPage());
    const Duration cost = model_.EstimateSpeculationCost(range.size.GetFetchSize()) +
                          EstimateStepCost(model_, range.size.step_count);
    if (range.scanned_share == 0 || root == nullptr || !root->IsTable() || cost > max_cost)
      continue;
    max_cost -= cost;
    PredictLeafRange(view_, range.leaves, range.max_column, range.size);
  }
}

}  // namespace coldpage
