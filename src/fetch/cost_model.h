#pragma once

#include <algorithm>

#include "util/runtime.h"

namespace coldpage {

// GETs that are sent together. `byte_count` is in stored bytes, gaps between merged ranges
// included.
struct FetchSize {
  uint64_t GetMaxRequestBytes() const {
    return std::max(max_request_bytes, byte_count / std::max<uint64_t>(request_count, 1));
  }

  size_t request_count = 0;
  uint64_t byte_count = 0;
  uint64_t max_request_bytes = 0;  // Zero if the requests have about equal sizes.
};

inline FetchSize& operator+=(FetchSize& sum, const FetchSize& size) {
  return sum = {sum.request_count + size.request_count, sum.byte_count + size.byte_count,
                std::max(sum.GetMaxRequestBytes(), size.GetMaxRequestBytes())};
}

// Returns the nominal CPU time to send the requests of `size`, and to receive their replies.
Duration EstimateFetchCpuTime(FetchSize size);

// What a process has measured. The defaults are its priors, which describe Amazon S3 as seen from a
// small virtual machine. See journal/cost-model.md.
struct CostInputs {
  // The 5th, 50th and 95th percentiles of the time to the first byte of one request.
  Duration low_latency = std::chrono::milliseconds(20);
  Duration median_latency = std::chrono::milliseconds(100);
  Duration high_latency = std::chrono::milliseconds(200);
  int copy_count = 2;  // Copies with independent latencies that a request can expect to get.
  double connection_bytes_per_second = 85e6;
  double node_bytes_per_second = 625e6;
  // Each request beyond `ready_connection_count` delays its round by `connection_setup_time`.
  size_t ready_connection_count = SIZE_MAX;
  Duration connection_setup_time{0};
  double spare_fraction = 1;  // In (0, 1]. Falls under load, congestion and throttling.
  // If higher, replaces `spare_fraction` in the price of requests, as when only the link is full.
  double min_request_spare_fraction = 0;
  double cpu_slowdown = 1;  // The elapsed time of CPU work, divided by its nominal time.
};

// Converts rounds, requests, bytes and CPU work to one unit, so that plans can be compared. It is
// an immutable value: get one from FetchScheduler::GetCostModel for each planning pass. Every
// result is finite, and sums of thousands of results cannot overflow.
class CostModel {
 public:
  explicit CostModel(const CostInputs& inputs = {}) : inputs_(inputs) {}

  const CostInputs& GetInputs() const { return inputs_; }

  // Returns the time until the slowest of `request_count` small requests has replied. The default
  // is a typical round, so EstimateRoundTime() is what avoiding a round saves.
  Duration EstimateRoundTime(size_t request_count = 4) const;
  // Returns the time of `byte_count` at the node's spare bandwidth, without any latency.
  Duration EstimateTransferTime(uint64_t byte_count) const;
  // Returns the time of a round that fetches `size`, or zero if it has no request.
  Duration EstimateFetchTime(FetchSize size) const;
  // Returns the elapsed time of work that takes `nominal_time` on an idle core of about 3 GHz.
  Duration EstimateCpuTime(Duration nominal_time) const;

  // Returns the value of the resources that one copy of `size` takes from other queries. It rises
  // under load.
  Duration GetPrice(FetchSize size) const;
  // Returns the time and the price of a round that fetches `size`, its duplicates included.
  Duration EstimateFetchCost(FetchSize size) const;
  // Returns the number of copies of each request that EstimateFetchCost assumes.
  int ChooseCopyCount(FetchSize size) const { return EstimateHedgedRound(size).copy_count; }
  // Returns the cost of adding `extra`, which may be unneeded, to a round that fetches `base`: the
  // delay of that round, plus the price. Speculate if this is below the time saved, multiplied by
  // its probability.
  Duration EstimateSpeculationCost(FetchSize extra, FetchSize base = {4, 0}) const;
  // Returns the most contiguous bytes whose speculation cost is at most about `saved_time`.
  uint64_t GetSpeculationBudget(Duration saved_time) const;

 private:
  struct HedgedRound {
    Duration time;
    Duration cost;
    int copy_count = 1;
  };

  // Uses the number of copies that has the lowest cost.
  HedgedRound EstimateHedgedRound(FetchSize size) const;
  // Returns the median time until each of `request_count` requests has a reply to one of its
  // copies.
  Duration EstimateSlowestLatency(size_t request_count, int copy_count) const;

  CostInputs inputs_;
};

}  // namespace coldpage
