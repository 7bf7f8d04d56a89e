#include "fetch/latency_model.h"

#include <algorithm>
#include <cmath>

namespace coldpage {
namespace {

constexpr size_t kWindowSampleCount = 512;
constexpr uint64_t kSamplesPerUpdate = 16;
constexpr uint64_t kMinPairCount = 8;
constexpr uint64_t kWindowPairCount = 16;
// A second copy gains half of the mean difference between two copies.
constexpr double kMinPairDifferenceMs = 1;
constexpr double kMinPairDifferenceOfMedian = 0.05;

}  // namespace

void LatencyModel::AddSample(Duration latency) {
  if (samples_ms_.size() < kWindowSampleCount) samples_ms_.emplace_back();
  samples_ms_[sample_count_ % kWindowSampleCount] = ToMilliseconds(latency);
  if (++sample_count_ % kSamplesPerUpdate != 0) return;
  sorted_samples_ms_ = samples_ms_;
  std::ranges::sort(sorted_samples_ms_);
}

void LatencyModel::AddPair(Duration first_latency, Duration second_latency) {
  const double difference_ms = std::abs(ToMilliseconds(first_latency - second_latency));
  mean_pair_difference_ms_ +=
      (difference_ms - mean_pair_difference_ms_) / std::min(++pair_count_, kWindowPairCount);
}

double LatencyModel::GetQuantileMs(double probability) const {
  const size_t count = sorted_samples_ms_.size();
  return sorted_samples_ms_[std::min(static_cast<size_t>(probability * count), count - 1)];
}

bool LatencyModel::AreCopiesCorrelated() const {
  return HasEstimate() && pair_count_ >= kMinPairCount &&
         mean_pair_difference_ms_ <
             std::max(kMinPairDifferenceMs, kMinPairDifferenceOfMedian * GetQuantileMs(0.5));
}

}  // namespace coldpage
