#include "fetch/range_merger.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

namespace coldpage {
namespace {

TEST(RangeMergerTest, CoversEachRangeExactlyOnce) {
  std::mt19937_64 generator;
  for (size_t range_count = 0; range_count < 200; ++range_count) {
    std::vector<ObjectRange> ranges(range_count);
    for (ObjectRange& entry : ranges) {
      entry = {generator() % 3, {generator() % 10'000, 1 + generator() % 100}};
    }
    const std::vector<ObjectRange> requests = MergeRangesWithinLimits(ranges, {100, 500});
    for (const ObjectRange& entry : ranges) {
      const auto covers_entry = [&](const ObjectRange& request) {
        return request.object_id == entry.object_id && request.range.offset <= entry.range.offset &&
               entry.range.offset + entry.range.length <=
                   request.range.offset + request.range.length;
      };
      ASSERT_EQ(std::ranges::count_if(requests, covers_entry), 1);
    }
  }
}

size_t CountRequests(size_t range_count, uint64_t gap_bytes) {
  std::vector<ObjectRange> ranges;
  for (size_t index = 0; index < range_count; ++index) {
    ranges.push_back({0, {index * (10 + gap_bytes), 10}});
  }
  return MergeRangesWithinLimits(ranges, {100, 1000}).size();
}

TEST(RangeMergerTest, LimitsGapsAndRequestSizes) {
  EXPECT_EQ(CountRequests(9, 100), 1);
  EXPECT_EQ(CountRequests(9, 101), 9);
  EXPECT_EQ(CountRequests(3, 200), 1);
  EXPECT_EQ(CountRequests(3, 201), 3);
  EXPECT_EQ(CountRequests(1000, 0), 10);
  EXPECT_EQ(MergeRangesWithinLimits({{0, {5}}, {0, {0, 9}}}, {}).at(0).range, ByteRange{});
}

TEST(RangeMergerTest, HalvesGapsInLargeRounds) {
  const auto count_requests = [](uint64_t object_count) {
    std::vector<ObjectRange> ranges;
    for (uint64_t object_id = 0; object_id < object_count; ++object_id) {
      ranges.push_back({object_id, {0, kKiB}});
      ranges.push_back({object_id, {200 * kKiB, kKiB}});
    }
    return MergeRangesWithinLimits(ranges, {256 * kKiB, kMiB}).size();
  };
  EXPECT_EQ(count_requests(8), 8);
  EXPECT_EQ(count_requests(20), 40);
}

TEST(RangeMergerTest, NarrowsGapsWhenBandwidthIsLow) {
  LatencyModel model;
  for (int milliseconds = 50; milliseconds < 178; ++milliseconds) {
    model.AddSample(std::chrono::milliseconds(milliseconds));
  }
  EXPECT_EQ(ChooseMergeLimits(model, 90e6, Priority::kInteractive).max_gap_bytes, 256 * kKiB);
  EXPECT_EQ(ChooseMergeLimits(model, 5e6, Priority::kInteractive).max_gap_bytes, 32 * kKiB);
}

}  // namespace
}  // namespace coldpage
