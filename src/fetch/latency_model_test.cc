#include "fetch/latency_model.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

namespace coldpage {
namespace {

TEST(LatencyModelTest, QuantilesAreThoseOfTheSortedWindow) {
  constexpr size_t kWindowCount = 512;
  constexpr size_t kUpdateIntervalCount = 16;
  std::mt19937_64 random(5);
  LatencyModel model;
  std::vector<double> samples_ms;
  while (samples_ms.size() < 4 * kWindowCount) {
    // The narrow range makes many samples equal.
    const std::chrono::milliseconds latency(random() % 40 + samples_ms.size() / 100);
    model.AddSample(latency);
    samples_ms.push_back(ToMilliseconds(latency));
    if (samples_ms.size() % kUpdateIntervalCount != 0) continue;
    std::vector<double> expected_ms(samples_ms.end() - std::min(samples_ms.size(), kWindowCount),
                                    samples_ms.end());
    std::ranges::sort(expected_ms);
    for (size_t index = 0; index < expected_ms.size(); ++index) {
      ASSERT_EQ(model.GetQuantileMs((index + 0.5) / expected_ms.size()), expected_ms[index]);
    }
  }
}

}  // namespace
}  // namespace coldpage
