#include "fetch/latency_model.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <numeric>
#include <span>

namespace coldpage {
namespace {

constexpr size_t kWindowSampleCount = 512;
constexpr uint64_t kSamplesPerUpdate = 16;
static_assert(kWindowSampleCount % kSamplesPerUpdate == 0);
constexpr uint64_t kMinPairCount = 8;
constexpr uint64_t kWindowPairCount = 16;
// A second copy gains half of the mean difference between two copies.
constexpr double kMinPairDifferenceMs = 1;
constexpr double kMinPairDifferenceOfMedian = 0.05;

}  // namespace

void LatencyModel::AddSample(Duration latency) {
  const size_t index = sample_count_ % kWindowSampleCount;
  if (index == samples_ms_.size()) {
    samples_ms_.emplace_back();
  } else {
    replaced_samples_ms_.push_back(samples_ms_[index]);
  }
  samples_ms_[index] = ToMilliseconds(latency);
  if (++sample_count_ % kSamplesPerUpdate != 0) return;
  // A merge takes a fraction of the time of sorting the window again.
  std::array<double, kSamplesPerUpdate> added_ms{};
  std::ranges::partial_sort_copy(
      std::span(samples_ms_).subspan(index + 1 - kSamplesPerUpdate, kSamplesPerUpdate), added_ms);
  std::ranges::sort(replaced_samples_ms_);
  std::vector<double> kept_ms;
  kept_ms.reserve(sorted_samples_ms_.size());
  std::ranges::set_difference(sorted_samples_ms_, replaced_samples_ms_,
                              std::back_inserter(kept_ms));
  replaced_samples_ms_.clear();
  sorted_samples_ms_.resize(samples_ms_.size());
  std::ranges::merge(kept_ms, added_ms, sorted_samples_ms_.begin());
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

void LatencyModel::UpdateCostInputs(CostInputs& inputs) const {
  // The prior counts as one sample.
  const double prior_ms = ToMilliseconds(inputs.median_latency);
  const auto update_latency = [&](Duration& latency, double probability) {
    const double latency_ms =
        HasEstimate() ? GetQuantileMs(probability)
                      : std::accumulate(samples_ms_.begin(), samples_ms_.end(), prior_ms) /
                            (samples_ms_.size() + 1) * ToMilliseconds(latency) / prior_ms;
    latency = Duration(std::llround(latency_ms * 1e6));
  };
  update_latency(inputs.low_latency, 0.05);
  update_latency(inputs.median_latency, 0.5);
  update_latency(inputs.high_latency, 0.95);
}

bool LatencyModel::AreCopiesCorrelated() const {
  return HasEstimate() && pair_count_ >= kMinPairCount &&
         mean_pair_difference_ms_ <
             std::max(kMinPairDifferenceMs, kMinPairDifferenceOfMedian * GetQuantileMs(0.5));
}

}  // namespace coldpage
