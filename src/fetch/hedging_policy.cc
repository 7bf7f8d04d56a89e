#include "fetch/hedging_policy.h"

#include <algorithm>
#include <cmath>

namespace coldpage {
namespace {

// The target of a two-round query is the sum of these quantiles of a single request.
constexpr double kFirstRoundQuantile = 0.25;
constexpr double kLastRoundQuantile = 0.95;
constexpr double kOnlyRoundQuantile = 0.75;
// The weight of a round's mean time, relative to time past the target.
constexpr double kMeanTimeWeight = 0.02;
// A duplicate must save this fraction of the median latency, while the budget is met.
constexpr double kDuplicatePriceOfMedian = 0.0005;
constexpr double kBytesPerDuplicatePrice = 256 * kKiB;
constexpr double kExcessRequestsPerPriceDoubling = 200;
constexpr double kMaxPriceDoublingCount = 5;
// The budget is for ordinary queries. The rounds of a very large tenant need more ranges, and
// would otherwise raise the price just where copies gain most.
constexpr double kOrdinaryRoundBytes = 2 * kMiB;
constexpr double kExtraRequestsPerByte = 14.0 / kMiB;
constexpr int kIntegrationStepCount = 48;

constexpr double kMinCapacityFactor = 0.6;
constexpr size_t kMaxUninformedDuplicateCount = 16;  // For each round, before any estimate.
constexpr uint64_t kCorrelatedRoundsPerProbe = 16;

constexpr Duration kUninformedLateHedgeDelay = std::chrono::milliseconds(500);
constexpr double kMinLateHedgeDelayMs = 20;
// When the whole store slows down, every request is a straggler and copies only add load.
constexpr double kLateHedgesPerRequest = 0.05;
constexpr double kMaxLateHedgeBurstCount = 16;

}  // namespace

int HedgingPolicy::ChooseCopyCount(const RoundDescription& round, double capacity_factor) {
  if (options_.max_copy_count == 1 || round.priority > Priority::kLarge ||
      round.request_count == 0 || capacity_factor < kMinCapacityFactor) {
    return 1;
  }
  // One unhedged round is still faster than a wake, and such rounds are most of a fleet's reads.
  if (round.is_first_traffic && round.is_last_round) return 1;
  if (!latency_model_.HasEstimate()) {
    return std::min<int>(options_.max_copy_count,
                         1 + kMaxUninformedDuplicateCount / round.request_count);
  }
  if (latency_model_.AreCopiesCorrelated()) {
    // An occasional pair shows when the store's behavior changes.
    const bool is_probe =
        round.request_count <= 2 && ++correlated_round_count_ % kCorrelatedRoundsPerProbe == 0;
    return is_probe ? 2 : 1;
  }
  const double copy_price_ms =
      kDuplicatePriceOfMedian * latency_model_.GetQuantileMs(0.5) *
      std::exp2(std::max(excess_request_count_, 0.0) / kExcessRequestsPerPriceDoubling) *
      (round.request_count + round.byte_count / kBytesPerDuplicatePrice);
  const double slack_ms = GetTargetSlackMs(round);
  int best_copy_count = 1;
  double best_cost_ms = INFINITY;
  for (int copy_count = 1; copy_count <= options_.max_copy_count; ++copy_count) {
    const double cost_ms =
        ComputeDelayCostMs(slack_ms, round.request_count, copy_count) + copy_count * copy_price_ms;
    if (cost_ms >= best_cost_ms) continue;
    best_cost_ms = cost_ms;
    best_copy_count = copy_count;
  }
  excess_request_count_ -=
      kExtraRequestsPerByte * std::max(round.byte_count - kOrdinaryRoundBytes, 0.0);
  return best_copy_count;
}

double HedgingPolicy::GetTargetSlackMs(const RoundDescription& round) const {
  const double elapsed_ms = ToMilliseconds(round.elapsed_time);
  const double first_round_ms = latency_model_.GetQuantileMs(kFirstRoundQuantile);
  if (!round.is_last_round) return first_round_ms - elapsed_ms;
  const bool is_only_round = elapsed_ms < latency_model_.GetQuantileMs(0) / 2;
  if (is_only_round) return latency_model_.GetQuantileMs(kOnlyRoundQuantile) - elapsed_ms;
  return first_round_ms + latency_model_.GetQuantileMs(kLastRoundQuantile) - elapsed_ms;
}

// A round ends with the slowest of its requests, each of which ends with its fastest copy.
double HedgingPolicy::ComputeDelayCostMs(double slack_ms, size_t request_count,
                                         int copy_count) const {
  double cost_ms = 0;
  double step_start = 0;
  double previous_end_probability = 0;
  for (int step = 1; step <= kIntegrationStepCount; ++step) {
    // Steps become narrower towards the tail.
    const double step_end = 1 - std::pow(1 - static_cast<double>(step) / kIntegrationStepCount, 2);
    const double end_probability = std::pow(1 - std::pow(1 - step_end, copy_count), request_count);
    const double time_ms = latency_model_.GetQuantileMs((step_start + step_end) / 2);
    cost_ms += (end_probability - previous_end_probability) *
               (std::max(time_ms - slack_ms, 0.0) + kMeanTimeWeight * time_ms);
    step_start = step_end;
    previous_end_probability = end_probability;
  }
  return cost_ms;
}

// The margin puts the delay past the maximum of a distribution that has no tail.
Duration HedgingPolicy::GetLateHedgeDelay() const {
  if (!latency_model_.HasEstimate()) return kUninformedLateHedgeDelay;
  const double high_ms = latency_model_.GetQuantileMs(0.95);
  const double margin_ms = (high_ms - latency_model_.GetQuantileMs(0.75)) / 2;
  const double delay_ms = std::max({high_ms + margin_ms, 1.05 * high_ms, kMinLateHedgeDelayMs});
  return std::chrono::duration_cast<Duration>(std::chrono::duration<double, std::milli>(delay_ms));
}

bool HedgingPolicy::AdmitLateHedge(double capacity_factor) {
  if (capacity_factor < kMinCapacityFactor || late_hedge_debt_ >= kMaxLateHedgeBurstCount) {
    return false;
  }
  ++late_hedge_debt_;
  return true;
}

void HedgingPolicy::RecordQuery() {
  excess_request_count_ = std::max(excess_request_count_ - options_.query_request_budget, 0.0);
}

void HedgingPolicy::RecordRequest(bool is_query_request) {
  late_hedge_debt_ = std::max(late_hedge_debt_ - kLateHedgesPerRequest, 0.0);
  if (!is_query_request) return;
  excess_request_count_ =
      std::min(excess_request_count_ + 1, kMaxPriceDoublingCount * kExcessRequestsPerPriceDoubling);
}

}  // namespace coldpage
