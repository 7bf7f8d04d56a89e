#pragma once

#include <optional>

#include "util/runtime.h"

namespace coldpage {

// Tells a surge from Poisson arrivals at the node's own recent rate, by a CUSUM test of the
// intervals. A herd that gives each node of a fleet only a few wakes still saturates the store. Not
// thread-safe.
class SurgeDetector {
 public:
  // Returns whether the arrival is part of a surge.
  bool RecordArrival(TimePoint now);

 private:
  static constexpr double kPriorIntervalSeconds = 0.25;

  std::optional<TimePoint> last_arrival_time_;
  double mean_interval_seconds_ = kPriorIntervalSeconds;
  double log_likelihood_ratio_ = 0;
};

}  // namespace coldpage
