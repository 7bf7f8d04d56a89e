#include "server/monitoring/load_profile.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <map>
#include <random>
#include <thread>

namespace coldpage {
namespace {

TEST(LatencyHistogramTest, P99IsAtMostAnEighthAboveTheExactOne) {
  std::mt19937_64 random(1);
  for (const size_t sample_count : {1, 2, 99, 100, 101, 10'000}) {
    std::array<LatencyHistogram, 2> parts;
    std::vector<uint64_t> samples;
    for (size_t index = 0; index < sample_count; ++index) {
      samples.push_back(random() >> (20 + random() % 44));
      parts[index % 2].AddBucket({samples.back(), 1});
    }
    for (const LatencyHistogram::Bucket& bucket : parts[1].GetBuckets()) parts[0].AddBucket(bucket);
    std::ranges::sort(samples);
    const uint64_t expected = samples[(99 * sample_count + 99) / 100 - 1];
    EXPECT_GE(parts[0].GetP99Nanoseconds(), expected);
    EXPECT_LE(parts[0].GetP99Nanoseconds(), expected + expected / 8);
  }
}

TEST(HeavyHitterSketchTest, ErrorIsBoundedAmongMillionsOfKeys) {
  constexpr uint64_t kSampleCount = 1'000'000;
  constexpr uint64_t kLateKey = 0;
  constexpr uint64_t kSlowKey = UINT64_MAX;
  std::mt19937_64 random(2);
  HeavyHitterSketch sketch;
  sketch.FindOrInsert(kSlowKey, "").totals.latencies.AddBucket({1'000'000, 1});
  std::map<uint64_t, uint64_t> expected_cpu_times;
  uint64_t total_cpu_time = 0;
  for (uint64_t index = 0; index < kSampleCount; ++index) {
    // The late key is too rare to outgrow the early ones between two evictions.
    const bool is_late = index > kSampleCount / 2 && index % 30 == 0;
    const uint64_t key = is_late ? kLateKey : 1 + random() % (index % 2 == 0 ? 5'000'000 : 200);
    const uint64_t cpu_time = 1 + random() % 1000;
    LoadTotals& totals = sketch.FindOrInsert(key, "").totals;
    totals.cpu_nanoseconds += cpu_time;
    totals.latencies.AddBucket({cpu_time, 1});
    if (key <= 200) expected_cpu_times[key] += cpu_time;
    total_cpu_time += cpu_time;
    ASSERT_LE(sketch.GetEntries().size(), HeavyHitterSketch::kMaxEntryCount);
  }
  const HeavyHitterMap& entries = sketch.GetEntries();
  for (const auto& [key, expected] : expected_cpu_times) {
    const uint64_t actual = entries.contains(key) ? entries.at(key).totals.cpu_nanoseconds : 0;
    EXPECT_LE(actual, expected);
    EXPECT_LE(expected - actual, total_cpu_time / (HeavyHitterSketch::kKeptCount + 1));
  }
  EXPECT_EQ(RankHeavyHitters(entries, TopMetric::kCpu, 1)[0]->first, kLateKey);
  EXPECT_EQ(RankHeavyHitters(entries, TopMetric::kRequests, 1)[0]->first, kLateKey);
  EXPECT_EQ(RankHeavyHitters(entries, TopMetric::kP99, 1)[0]->first, kSlowKey);
}

TEST(LoadProfileTest, CountsConcurrentSamplesUntilTheirSliceExpires) {
  TimePoint now;
  LoadProfile profile(now);
  const auto record_samples = [&profile] {
    for (int index = 0; index < 1000; ++index) {
      profile.RecordSample("tenant", "SELECT " + std::to_string(index),
                           {.cpu_time = Duration(1),
                            .statement_duration = Duration(2),
                            .request_duration = Duration(3)});
    }
  };
  {
    const std::jthread first_thread(record_samples);
    const std::jthread second_thread(record_samples);
  }
  while (now < TimePoint() + LoadProfile::kMinWindow) {
    profile.AdvanceWindow(now += LoadProfile::kSliceDuration);
  }
  const LoadSummary summary = profile.Summarize(now);
  EXPECT_EQ(summary.window, LoadProfile::kMinWindow);
  EXPECT_EQ(summary.totals.GetValue(TopMetric::kRequests), 2000U);
  ASSERT_EQ(summary.statements.size(), 1U);
  const HeavyHitter& statement = summary.statements.begin()->second;
  EXPECT_EQ(statement.name, "SELECT ?");
  EXPECT_EQ(statement.main_database.candidate, "tenant");
  EXPECT_EQ(statement.totals.cpu_nanoseconds, 2000U);

  profile.AdvanceWindow(now += LoadProfile::kSliceDuration);
  EXPECT_TRUE(profile.Summarize(now).databases.empty());
}

}  // namespace
}  // namespace coldpage
