#pragma once

#include "fetch/fetch_scheduler.h"
#include "fetch/latency_model.h"

namespace coldpage {

// Decides when a GET is sent more than once. Not thread-safe.
//
// A round gets the copy count that minimizes the expected time by which its query exceeds a target,
// plus a price for each duplicate. The target is a sum of observed latency quantiles, so a query
// whose first round was fast sends its second round once. The price is the CostModel's, so a wide
// round gets duplicates only if its query is late. It rises while queries exceed their request
// budget. See journal/hedging.md.
class HedgingPolicy {
 public:
  HedgingPolicy(const LatencyModel& latency_model, const FetchSchedulerOptions& options)
      : latency_model_(latency_model), options_(options) {}

  int ChooseCopyCount(const RoundDescription& round, const CostModel& cost_model,
                      const TrafficBudget& budget);
  int GetMaxCopyCount(const TrafficBudget& budget) const {
    return std::min(options_.max_copy_count, budget.max_copy_count);
  }
  // Returns the most copies that a plan can expect for each of its requests.
  int GetUsefulCopyCount(const TrafficBudget& budget) const;

  // Returns the time without a reply after which a request is a straggler.
  Duration GetLateHedgeDelay() const;
  // Returns whether a straggler may get another copy now, and if so charges for it.
  bool AdmitLateHedge();

  // Reports the first store request of a query.
  void RecordQuery();
  // Reports a GET that may be hedged. Only those of a reported query count against the budget.
  void RecordRequest(bool is_query_request, bool is_duplicate);

 private:
  struct DelayWeights {
    double slack_ms = 0;                  // The time that remains until the target.
    std::optional<double> tail_slack_ms;  // Until the query is among the slowest.
    double mean_time_weight = 0;
  };

  int GetMaxRoundCopyCount(const RoundDescription& round, const TrafficBudget& budget) const;
  double GetCopyPriceMs(FetchSize size, const CostModel& cost_model,
                        const TrafficBudget& budget) const;
  double GetExcessRequestCount() const { return std::max(excess_request_count_, 0.0); }
  bool FillsLink(uint64_t byte_count, const CostModel& cost_model) const;
  void RecordRoundStart(const RoundDescription& round);
  bool IsLateWithoutBacklog(const RoundDescription& round) const;
  bool IsFirstRound(const RoundDescription& round) const;
  // Returns nullopt unless `round` is the last of several.
  std::optional<double> GetSlackMs(const RoundDescription& round, double first_round_quantile,
                                   Duration processing_time) const;
  double ComputeDelayCostMs(const DelayWeights& weights, size_t request_count,
                            int copy_count) const;

  const LatencyModel& latency_model_;
  const FetchSchedulerOptions options_;
  // Requests above the budget that are not yet compensated. Savings make it negative.
  double excess_request_count_ = 0;
  // Sums that decay exponentially with each query.
  double recent_query_count_ = 0;
  double recent_distinct_request_count_ = 0;
  double late_hedge_excess_count_ = 0;
  double backlog_round_share_ = 0;  // Of the recent last rounds.
  uint64_t correlated_round_count_ = 0;
};

}  // namespace coldpage
