// The selectivity of an unknown filter has a heavy-tailed prior: it is below s with probability
// sqrt(s). After n rows, a LIMIT of k is therefore unfilled with probability p = sqrt(k / n). The
// expected cost, cost(n) + p * round time, is lowest where cost(n) = p * round time / 2.

#include "prefetch/lookahead.h"

#include <cmath>

namespace coldpage {
namespace {

// The prior selectivity is this many times lower for a search, and again after each failed pass.
constexpr double kSelectivityFactor = 32;
// Geometric growth keeps the number of passes logarithmic in the length of the loop.
constexpr int kValueFactorPerPass = 4;
constexpr int kMaxEscalatedPassCount = 6;
// The odds that a loop reaches the end of its range. An application tests for a row's existence, or
// searches, because either answer is plausible. Most lists fill their page.
constexpr double kExistenceTestOdds = 1;
constexpr double kListOdds = 1.0 / 8;
constexpr uint64_t kExtentBytes = 128 * kKiB;  // Frames in one extent merge into one request.

}  // namespace

Lookahead::Lookahead(PageView& view) : view_(view) {
  const int pass_count = std::min(view.GetOptions().failed_pass_count, kMaxEscalatedPassCount);
  selectivity_divisor_ = std::pow(kSelectivityFactor, pass_count);
  round_value_ = view.GetCostModel().EstimateRoundTime() *
                 std::lround(std::pow(kValueFactorPerPass, pass_count));
}

Duration Lookahead::GetCost() const {
  return fetch_cost_ + EstimateStepCost(view_.GetCostModel(), static_cast<double>(step_count_));
}

void Lookahead::UpdateCost(bool is_speculative) {
  const std::span<const PredictedPage> all_pages = view_.GetAbsentPages();
  const auto pages = all_pages.subspan(std::exchange(seen_page_count_, all_pages.size()));
  const uint64_t previous_step_count = std::exchange(seen_step_count_, view_.GetStepCount());
  if (!is_speculative) return;
  step_count_ += seen_step_count_ - previous_step_count;
  if (pages.empty()) return;
  const ContentView& content = view_.GetSnapshot().GetView();
  for (const PredictedPage& page : pages) {
    const auto frame = content.FindFrame(page.page_number);
    if (!frame.ok() || !frame->has_value()) continue;
    extents_.emplace((*frame)->object_identity, (*frame)->offset / kExtentBytes);
    byte_count_ += content.EstimateStoredBytes({&page.page_number, 1});
  }
  // SQLite does not wait for a request that it does not need, so its latency costs nothing.
  const CostModel& model = view_.GetCostModel();
  fetch_cost_ =
      model.GetPrice({extents_.size(), byte_count_}) + model.EstimateTransferTime(byte_count_);
}

bool Lookahead::ShouldContinue(const LimitProgress& limit, double missing_row_count) {
  double required_row_count = missing_row_count * selectivity_divisor_;
  const auto get_probability = [&] {
    return std::sqrt(std::min(required_row_count / limit.uncertain_row_count, 1.0));
  };
  // Rows that SQLite more probably reads than not are no speculation.
  const bool is_speculative = get_probability() <= 0.5;
  UpdateCost(std::exchange(was_speculative_, is_speculative) && is_speculative);
  if (!is_speculative) return true;
  if (limit.is_search) required_row_count *= kSelectivityFactor;
  const Duration cost = GetCost();
  return cost < reserved_cost_ || cost < round_value_ * get_probability() / 2;
}

// Pages that turn out to be needed are not wasted, so the cost is compared at the odds.
Duration Lookahead::GetMaxCompletionCost(const LimitProgress& limit,
                                         double missing_row_count) const {
  const bool is_existence_test = limit.certain_row_count + missing_row_count <= 1 ||
                                 limit.is_search || view_.GetOptions().failed_pass_count > 0;
  return std::chrono::duration_cast<Duration>(round_value_ *
                                              (is_existence_test ? kExistenceTestOdds : kListOdds));
}

}  // namespace coldpage
