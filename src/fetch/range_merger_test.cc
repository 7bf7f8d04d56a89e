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
      entry = {generator() % 3, {generator() % (20 * kMiB), 1 + generator() % (200 * kKiB)}};
    }
    const std::vector<ObjectRange> requests =
        MergeRangesByCost(ranges, CostModel(), Priority::kLarge);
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

// Merges `frame_count` frames of 4 KiB with `gap_bytes` between them.
FetchSize MergeFrames(size_t frame_count, uint64_t gap_bytes, const CostInputs& inputs = {},
                      Priority priority = Priority::kLarge) {
  std::vector<ObjectRange> ranges;
  for (size_t index = 0; index < frame_count; ++index) {
    ranges.push_back({0, {index * (4 * kKiB + gap_bytes), 4 * kKiB}});
  }
  return GetFetchSize(MergeRangesByCost(ranges, CostModel(inputs), priority));
}

TEST(RangeMergerTest, MergesOverlappingOpenRange) {
  EXPECT_EQ(MergeRangesByCost({{0, {5}}, {0, {0, 9}}}, CostModel(), Priority::kLarge).at(0).range,
            ByteRange{});
}

TEST(RangeMergerTest, AcceptsWiderGapsInSmallRounds) {
  EXPECT_EQ(MergeFrames(3, 300 * kKiB).request_count, 1);
  EXPECT_EQ(MergeFrames(400, 300 * kKiB).request_count, 400);
  EXPECT_LT(MergeFrames(400, 50 * kKiB).request_count, 50);
}

TEST(RangeMergerTest, NarrowsGapsAtLowBandwidthAndUnderLoad) {
  EXPECT_EQ(MergeFrames(3, 300 * kKiB, {.connection_bytes_per_second = 5e6}).request_count, 3);
  EXPECT_EQ(MergeFrames(3, 300 * kKiB, {.spare_fraction = 1.0 / 32}).request_count, 3);
}

TEST(RangeMergerTest, SplitsScanAmongAvailableConnections) {
  const CostInputs new_process{.ready_connection_count = 4,
                               .connection_setup_time = std::chrono::milliseconds(3)};
  EXPECT_GE(MergeFrames(8192, 0).request_count, 32);
  EXPECT_LE(MergeFrames(8192, 0, new_process).request_count, 16);
  EXPECT_EQ(MergeFrames(8192, 0, {}, Priority::kBackground).request_count, 8);
}

}  // namespace
}  // namespace coldpage
