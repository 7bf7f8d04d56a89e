#pragma once

#include <vector>

#include "fetch/cost_model.h"

namespace coldpage {

// The recent distribution of the store's time to first byte. Not thread-safe.
class LatencyModel {
 public:
  // Samples must not depend on which copy of a request was fastest.
  void AddSample(Duration latency);
  // Adds the latencies of two copies of one request that were sent together.
  void AddPair(Duration first_latency, Duration second_latency);

  // Returns whether there are enough samples for GetQuantileMs.
  bool HasEstimate() const { return !sorted_samples_ms_.empty(); }
  double GetQuantileMs(double probability) const;
  // Replaces the prior latencies of `inputs`, or scales them while there are only a few samples.
  void UpdateCostInputs(CostInputs& inputs) const;
  // Returns whether copies of a request have been observed to arrive at about the same time.
  bool AreCopiesCorrelated() const;

 private:
  std::vector<double> samples_ms_;  // A ring buffer.
  std::vector<double> sorted_samples_ms_;
  std::vector<double> replaced_samples_ms_;  // Since the last update of `sorted_samples_ms_`.
  uint64_t sample_count_ = 0;
  uint64_t pair_count_ = 0;
  double mean_pair_difference_ms_ = 0;
};

}  // namespace coldpage
