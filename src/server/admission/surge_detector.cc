#include "server/admission/surge_detector.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace coldpage {
namespace {

constexpr double kSurgeRateFactor = 32;
// Four simultaneous arrivals reach it, and fewer than one in e^9 ordinary ones.
constexpr double kSurgeLogLikelihoodRatio = 9;
constexpr double kIntervalWindowCount = 16;

}  // namespace

bool SurgeDetector::RecordArrival(TimePoint now) {
  const std::optional<TimePoint> previous_time = std::exchange(last_arrival_time_, now);
  if (!previous_time) return false;
  // The limit keeps the usual rate from being a surge after one long pause.
  const double seconds =
      std::min(ToSeconds(now - *previous_time + Duration(1)),
               kIntervalWindowCount * std::max(mean_interval_seconds_, kPriorIntervalSeconds));
  log_likelihood_ratio_ = std::clamp(log_likelihood_ratio_ + std::log(kSurgeRateFactor) -
                                         (kSurgeRateFactor - 1) * seconds / mean_interval_seconds_,
                                     0.0, kSurgeLogLikelihoodRatio);
  mean_interval_seconds_ = std::lerp(mean_interval_seconds_, seconds, 1 / kIntervalWindowCount);
  return log_likelihood_ratio_ == kSurgeLogLikelihoodRatio;
}

}  // namespace coldpage
