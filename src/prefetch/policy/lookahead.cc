// After n rows, a LIMIT of k is unfilled with probability p = sqrt(k / n). The expected cost,
// cost(n) + p * round time, is lowest where cost(n) = p * round time / 2.

#include "prefetch/policy/lookahead.h"

#include <cmath>

namespace coldpage {
namespace {

constexpr int kMaxEscalatedPassCount = 6;
constexpr double kMaxSearchProbability = 16 * kMatchProbability;  // Of several joined by OR.
constexpr uint64_t kExtentBytes = 128 * kKiB;  // Frames in one extent merge into one request.

}  // namespace

void LimitProgress::AddUncertainRows(double row_count, double probability) {
  // An unexpected path repeats a row that was counted, unless no expected path yields rows.
  const bool is_repeated = probability == 0 && (has_probable_row || certain_row_count > 0);
  if (row_count > 0 && !is_repeated) uncertain_row_count += std::max(row_count, 1.0);
  has_probable_row = has_probable_row || probability > 0;
  is_search = is_search && certain_row_count == 0 && probability <= kMaxSearchProbability;
}

Lookahead::Lookahead(Prediction& prediction, FetchPolicy& policy)
    : prediction_(prediction), policy_(policy) {
  const int pass_count = std::min(policy.GetHistory().failed_pass_count, kMaxEscalatedPassCount);
  selectivity_divisor_ = std::pow(kSelectivityFactor, pass_count);
  saved_round_count_ = std::pow(kSavedRoundFactorPerPass, pass_count);
}

Duration Lookahead::GetCost() const {
  return fetch_cost_ + policy_.EstimateStepCost(static_cast<double>(step_count_));
}

void Lookahead::UpdateCost(bool is_speculative) {
  const std::span<const PredictedPage> all_pages = prediction_.GetAbsentPages();
  const auto pages = all_pages.subspan(std::exchange(seen_page_count_, all_pages.size()));
  const uint64_t previous_step_count =
      std::exchange(seen_step_count_, prediction_.GetBudget().GetStepCount());
  if (!is_speculative) return;
  step_count_ += seen_step_count_ - previous_step_count;
  if (pages.empty()) return;
  const ContentView& content = prediction_.GetReader().GetSnapshot().GetView();
  for (const PredictedPage& page : pages) {
    const auto frame = content.FindFrame(page.page_number);
    if (!frame.ok() || !frame->has_value()) continue;
    extents_.emplace((*frame)->object_identity, (*frame)->offset / kExtentBytes);
    byte_count_ += content.EstimateStoredBytes({&page.page_number, 1});
  }
  // SQLite does not wait for a request that it does not need, so its latency costs nothing.
  const CostModel& model = policy_.GetCostModel();
  fetch_cost_ =
      model.GetPrice({extents_.size(), byte_count_}) + model.EstimateTransferTime(byte_count_);
}

bool Lookahead::ShouldContinue(const LimitProgress& limit, double missing_row_count) {
  double required_row_count = missing_row_count * selectivity_divisor_;
  const auto get_probability = [&] {
    return EstimateUnfilledProbability(required_row_count, limit.uncertain_row_count);
  };
  // Rows that SQLite more probably reads than not are no speculation.
  const bool is_speculative = get_probability() <= 0.5;
  UpdateCost(std::exchange(was_speculative_, is_speculative) && is_speculative);
  if (!is_speculative) return true;
  if (limit.is_search) required_row_count *= kSelectivityFactor;
  const Duration cost = GetCost();
  return cost < reserved_cost_ ||
         cost < policy_.EstimateValue({get_probability(), saved_round_count_}) / 2;
}

LoopDecision Lookahead::CompleteLoop(const LimitProgress& limit, double missing_row_count,
                                     RemainingWork work) {
  // An application tests for a row's existence, or searches, because either answer is plausible.
  // Pages that turn out to be needed are not wasted, so even odds count as certainty.
  const bool is_existence_test = limit.certain_row_count + missing_row_count <= 1 ||
                                 limit.is_search || policy_.GetHistory().failed_pass_count > 0;
  const FetchBenefit benefit{is_existence_test ? 1 : kUnlikelyProbability, saved_round_count_};
  const Duration max_cost = policy_.EstimateValue(benefit);
  PlanCosts costs(prediction_, policy_, std::move(work));
  if (costs.EstimateExactCost() < std::min(max_cost, costs.EstimateWholeCost())) {
    reserved_cost_ = GetCost() + max_cost;
    return LoopDecision::kContinue;
  }
  return costs.SpeculateRanges(benefit) ? LoopDecision::kEndProgram : LoopDecision::kLeaveLoop;
}

}  // namespace coldpage
