#include "fetch/hedging_policy.h"

#include <algorithm>
#include <cmath>

namespace coldpage {
namespace {

// The target of a two-round query is this quantile of a single request, after that of
// TrafficBudget::target_first_round_quantile.
constexpr double kLastRoundQuantile = 0.95;
// Without load, a query is in the tail once it ends after a first round of this quantile and a last
// one of kLastRoundQuantile. Only that delay is worth the copies of a wide round.
constexpr double kTailFirstRoundQuantile = 0.4;
constexpr double kTailTimeWeight = 4;
// The weight of a round's mean time, relative to its time past the target.
constexpr double kMeanTimeWeight = 0.1;
constexpr double kMaxMeanTimeExcessRequestCount = 200;
// A copy of the first round saves as much time as one of a wide second round, for fewer requests.
// Only the slowest queries get more than this, since they form the tail (journal/steady-tail.md).
constexpr int kNarrowFirstRoundCopyCount = 3;
constexpr size_t kFirstRoundRequestsPerExtraCopy = 8;
constexpr double kExcessRequestsPerPriceDoubling = 200;
constexpr double kMaxPriceDoublingCount = 6;
// The budget covers this mean number of distinct requests for each query. It would end hedging on a
// process that serves mostly large databases, so each further request extends it.
constexpr double kMaxBudgetedDistinctRequestCount = 10;
constexpr double kExtraBudgetPerDistinctRequest = 5;
// Without these savings, the first round of a wide query would raise the price of its second one.
constexpr double kMaxSavedExtraBudgetCount = 4;
constexpr double kQueryWindowDecay = 1 - 1.0 / 256;
// More would fill the round's priority class, so duplicates would delay first copies.
constexpr size_t kMaxHedgedRoundRequestCount = 448;
// Of the time of a round. Under load, the price of bytes limits the copies instead.
constexpr double kMaxLinkShare = 0.4;
constexpr int kIntegrationStepCount = 48;

constexpr uint64_t kMaxSaturatedHedgeBytes = 32 * kKiB;
// While the CPUs are full, a larger last round gets a second copy only if it starts between these
// times. An earlier query ends in time without it. A later one has waited in a backlog, which
// duplicates would lengthen (journal/cold-path-cpu.md).
constexpr double kMinLateStartQuantile = 0.85;
constexpr double kMaxLateStartHighLatencies = 1.5;
// No store latency explains a start after this many high latencies. If more than a small share of
// the recent last rounds start so late, the CPUs have no time for the duplicates of any.
constexpr double kMinBacklogStartHighLatencies = 1.15;
constexpr double kMaxBacklogRoundShare = 0.08;
constexpr double kBacklogWindowRoundCount = 64;
constexpr size_t kMaxLateRoundRequestCount = 32;
constexpr uint64_t kMaxLateRoundBytes = 4 * kMiB;
constexpr size_t kMaxHedgedMissRequestCount = 2;
constexpr uint64_t kCorrelatedRoundsPerProbe = 16;

constexpr Duration kUninformedLateHedgeDelay = std::chrono::milliseconds(500);
constexpr double kMinLateHedgeDelayMs = 20;
// When the whole store slows down, every request is a straggler and copies only add load.
constexpr double kLateHedgesPerRequest = 0.1;
constexpr double kMaxLateHedgeBurstCount = 16;

// Several times faster than std::pow, which a round would call hundreds of times.
double ComputePower(double base, size_t exponent) {
  double power = 1;
  for (; exponent > 0; exponent /= 2) {
    if (exponent % 2 == 1) power *= base;
    base *= base;
  }
  return power;
}

}  // namespace

int HedgingPolicy::ChooseCopyCount(const RoundDescription& round, const CostModel& cost_model,
                                   const TrafficBudget& budget) {
  int max_copy_count = GetMaxCopyCount(budget);
  if (max_copy_count == 1 || round.priority >= Priority::kBackground || round.request_count == 0) {
    return 1;
  }
  const FetchSize size{round.request_count, round.byte_count};
  RecordRoundStart(round);
  if (budget.saves_requests) {
    const bool is_cheap = size.request_count == 1 && size.byte_count <= kMaxSaturatedHedgeBytes;
    return 1 + (round.is_last_round && (is_cheap || IsLateWithoutBacklog(round)) &&
                !latency_model_.AreCopiesCorrelated());
  }
  // The misses of awake databases are most of a fleet's reads, so they get few duplicates.
  const bool is_miss = round.is_first_traffic && round.is_last_round;
  if (is_miss) max_copy_count = 1 + (round.request_count <= kMaxHedgedMissRequestCount);
  if (!latency_model_.HasEstimate()) {
    return std::min(max_copy_count, cost_model.ChooseCopyCount(size));
  }
  if (latency_model_.AreCopiesCorrelated()) {
    // An occasional pair shows when the store's behavior changes.
    const bool is_probe =
        round.request_count <= 2 && ++correlated_round_count_ % kCorrelatedRoundsPerProbe == 0;
    return is_probe ? 2 : 1;
  }
  if (!is_miss) max_copy_count = GetMaxRoundCopyCount(round, budget);
  const double copy_price_ms = GetCopyPriceMs(size, cost_model, budget);
  // The mean gets only the part of the request budget that the tail leaves. Under load it has no
  // weight, because the CPU time of its duplicates raises the tail latency.
  const bool is_idle = cost_model.GetInputs().spare_fraction == 1;
  const double unused_budget_fraction =
      std::max(1 - GetExcessRequestCount() / kMaxMeanTimeExcessRequestCount, 0.0);
  const DelayWeights weights{
      .slack_ms = GetSlackMs(round, budget.target_first_round_quantile, {}).value_or(0),
      .tail_slack_ms = is_idle ? GetSlackMs(round, kTailFirstRoundQuantile, round.processing_time)
                               : std::nullopt,
      .mean_time_weight = is_idle ? kMeanTimeWeight * unused_budget_fraction : 0};
  int best_copy_count = 1;
  double best_cost_ms = INFINITY;
  for (int copy_count = 1; copy_count <= max_copy_count; ++copy_count) {
    if (copy_count * round.request_count > kMaxHedgedRoundRequestCount) break;
    if (is_idle && copy_count > 1 && FillsLink(copy_count * size.byte_count, cost_model)) break;
    const double cost_ms =
        ComputeDelayCostMs(weights, round.request_count, copy_count) + copy_count * copy_price_ms;
    if (cost_ms >= best_cost_ms) continue;
    best_cost_ms = cost_ms;
    best_copy_count = copy_count;
  }
  return best_copy_count;
}

int HedgingPolicy::GetUsefulCopyCount(const TrafficBudget& budget) const {
  const bool can_hedge = !budget.saves_bytes && !latency_model_.AreCopiesCorrelated();
  return can_hedge ? GetMaxCopyCount(budget) : 1;
}

int HedgingPolicy::GetMaxRoundCopyCount(const RoundDescription& round,
                                        const TrafficBudget& budget) const {
  if (!IsFirstRound(round)) {
    return std::min(options_.max_copy_count, budget.max_later_round_copy_count);
  }
  const size_t max_copy_count =
      std::min(options_.max_copy_count, budget.max_first_round_copy_count);
  if (round.has_long_statement) return max_copy_count;
  const size_t extra_count =
      round.is_last_round ? 0 : round.request_count / kFirstRoundRequestsPerExtraCopy;
  return std::min(max_copy_count, kNarrowFirstRoundCopyCount + extra_count);
}

double HedgingPolicy::GetCopyPriceMs(FetchSize size, const CostModel& cost_model,
                                     const TrafficBudget& budget) const {
  if (size.byte_count / size.request_count > budget.max_drain_bytes) {
    size.byte_count = size.request_count * budget.max_drain_bytes;
  }
  // The request budget limits the store's fees, to which a herd adds little.
  const double excess_count = budget.saves_bytes ? 0 : GetExcessRequestCount();
  // The fees do not depend on bytes, so a few large ranges keep their copies.
  const double surcharge_ms = ToMilliseconds(cost_model.GetPrice({size.request_count, 0})) *
                              (std::exp2(excess_count / kExcessRequestsPerPriceDoubling) - 1);
  return budget.duplicate_price_fraction *
         (ToMilliseconds(cost_model.GetPrice(size)) + surcharge_ms);
}

// Duplicates are drained, so they delay the last replies unless the link has idle time between
// them.
bool HedgingPolicy::FillsLink(uint64_t byte_count, const CostModel& cost_model) const {
  return ToMilliseconds(cost_model.EstimateTransferTime(byte_count)) >
         kMaxLinkShare * latency_model_.GetQuantileMs(kLastRoundQuantile);
}

void HedgingPolicy::RecordRoundStart(const RoundDescription& round) {
  if (!round.is_last_round || !latency_model_.HasEstimate()) return;
  const bool is_after_backlog =
      ToMilliseconds(round.elapsed_time) >
      kMinBacklogStartHighLatencies * latency_model_.GetQuantileMs(kLastRoundQuantile);
  backlog_round_share_ =
      std::lerp(backlog_round_share_, is_after_backlog ? 1.0 : 0.0, 1 / kBacklogWindowRoundCount);
}

bool HedgingPolicy::IsLateWithoutBacklog(const RoundDescription& round) const {
  const double elapsed_ms = ToMilliseconds(round.elapsed_time);
  return latency_model_.HasEstimate() && backlog_round_share_ <= kMaxBacklogRoundShare &&
         round.request_count <= kMaxLateRoundRequestCount &&
         round.byte_count <= kMaxLateRoundBytes &&
         elapsed_ms > latency_model_.GetQuantileMs(kMinLateStartQuantile) &&
         elapsed_ms < kMaxLateStartHighLatencies * latency_model_.GetQuantileMs(kLastRoundQuantile);
}

bool HedgingPolicy::IsFirstRound(const RoundDescription& round) const {
  return ToMilliseconds(round.elapsed_time) < latency_model_.GetQuantileMs(0);
}

std::optional<double> HedgingPolicy::GetSlackMs(const RoundDescription& round,
                                                double first_round_quantile,
                                                Duration processing_time) const {
  if (IsFirstRound(round) || !round.is_last_round) return std::nullopt;
  // For a query that has already missed the target, the target is now.
  return std::max(latency_model_.GetQuantileMs(first_round_quantile) +
                      latency_model_.GetQuantileMs(kLastRoundQuantile) -
                      ToMilliseconds(round.elapsed_time + processing_time),
                  0.0);
}

// A round ends with the slowest of its requests, each of which ends with its fastest copy.
double HedgingPolicy::ComputeDelayCostMs(const DelayWeights& weights, size_t request_count,
                                         int copy_count) const {
  // The slowest queries are the tail, so a delay counts double at one median past the target.
  const double convexity = 1 / std::max(latency_model_.GetQuantileMs(0.5), 1.0);
  double cost_ms = 0;
  double step_start = 0;
  double previous_end_probability = 0;
  for (int step = 1; step <= kIntegrationStepCount; ++step) {
    // Steps become narrower towards the tail.
    const double step_end =
        1 - ComputePower(1 - static_cast<double>(step) / kIntegrationStepCount, 2);
    const double end_probability =
        ComputePower(1 - ComputePower(1 - step_end, copy_count), request_count);
    const double time_ms = latency_model_.GetQuantileMs((step_start + step_end) / 2);
    const double excess_ms = std::max(time_ms - weights.slack_ms, 0.0);
    const double tail_ms = std::max(time_ms - weights.tail_slack_ms.value_or(INFINITY), 0.0);
    cost_ms += (end_probability - previous_end_probability) *
               (excess_ms * (1 + convexity * excess_ms) + kTailTimeWeight * tail_ms +
                weights.mean_time_weight * time_ms);
    step_start = step_end;
    previous_end_probability = end_probability;
  }
  return cost_ms;
}

// The margin puts the delay past the maximum of a distribution that has no tail. A higher quantile
// would lie inside a tail of a few percent.
Duration HedgingPolicy::GetLateHedgeDelay() const {
  if (!latency_model_.HasEstimate()) return kUninformedLateHedgeDelay;
  const double high_ms = latency_model_.GetQuantileMs(0.9);
  const double delay_ms = std::max({high_ms + (high_ms - latency_model_.GetQuantileMs(0.5)) / 3,
                                    1.05 * high_ms, kMinLateHedgeDelayMs});
  return std::chrono::duration_cast<Duration>(std::chrono::duration<double, std::milli>(delay_ms));
}

bool HedgingPolicy::AdmitLateHedge() {
  if (late_hedge_excess_count_ >= kMaxLateHedgeBurstCount) {
    return false;
  }
  ++late_hedge_excess_count_;
  return true;
}

void HedgingPolicy::RecordQuery() {
  recent_query_count_ = recent_query_count_ * kQueryWindowDecay + 1;
  recent_distinct_request_count_ *= kQueryWindowDecay;
  const double unbudgeted_count = std::max(
      recent_distinct_request_count_ / recent_query_count_ - kMaxBudgetedDistinctRequestCount, 0.0);
  const double extra_budget = kExtraBudgetPerDistinctRequest * unbudgeted_count;
  excess_request_count_ =
      std::max(excess_request_count_ - options_.query_request_budget - extra_budget,
               -kMaxSavedExtraBudgetCount * extra_budget);
}

void HedgingPolicy::RecordRequest(bool is_query_request, bool is_duplicate) {
  late_hedge_excess_count_ = std::max(late_hedge_excess_count_ - kLateHedgesPerRequest, 0.0);
  if (!is_query_request) return;
  recent_distinct_request_count_ += !is_duplicate;
  excess_request_count_ =
      std::min(excess_request_count_ + 1, kMaxPriceDoublingCount * kExcessRequestsPerPriceDoubling);
}

}  // namespace coldpage
