#include "prefetch/policy/block_selector.h"

#include <gtest/gtest.h>

#include <random>
#include <set>

#include "snapshot/hydrated_blocks.h"

namespace coldpage {
namespace {

void AddObject(Content& content, uint64_t frame_bytes) {
  ObjectRef& object = *content.add_objects();
  object.set_identity(content.objects_size());
  object.set_segment_bytes(100);
  object.set_size(frame_bytes + object.segment_bytes());
}

TEST(BlockSelectorTest, SelectsBothSidesAcrossObjects) {
  Content content;
  for (const uint64_t block_count : {4, 0, 4})
    AddObject(content, block_count * kHydrationBlockBytes);
  BlockSelector selector(content);
  const FrameLocation frame{3, 10, 10};
  EXPECT_FALSE(selector.IsSelected(frame));
  std::vector<std::pair<uint64_t, uint64_t>> positions;
  for (const ObjectRange& block : selector.SelectNearestBlocks(frame, 3 * kHydrationBlockBytes)) {
    positions.emplace_back(block.object_id, block.range.offset / kHydrationBlockBytes);
  }
  EXPECT_EQ(positions, (decltype(positions){{1, 3}, {3, 0}, {3, 1}}));
  EXPECT_TRUE(selector.IsSelected(frame));
  EXPECT_FALSE(selector.IsSelected({3, 2 * kHydrationBlockBytes - 1, 10}));
}

TEST(BlockSelectorTest, SelectsNothingAroundAnUnknownFrame) {
  Content content;
  AddObject(content, kMiB);
  BlockSelector selector(content);
  EXPECT_TRUE(selector.SelectNearestBlocks({2, 0, 10}, kGiB).empty());
  EXPECT_TRUE(selector.SelectNearestBlocks({1, kMiB, 10}, kGiB).empty());
}

TEST(BlockSelectorTest, SelectsEachByteOnceWithinTheLimit) {
  for (uint64_t seed = 0; seed < 50; ++seed) {
    std::mt19937_64 random(seed);
    Content content;
    uint64_t remaining_bytes = 0;
    for (int count = 0; count < 5; ++count) {
      const uint64_t frame_bytes = 1 + random() % kMiB;
      AddObject(content, frame_bytes);
      remaining_bytes += frame_bytes;
    }
    BlockSelector selector(content);
    std::set<std::pair<uint64_t, uint64_t>> positions;
    for (int count = 0; count < 100; ++count) {
      const uint64_t max_bytes = kHydrationBlockBytes + random() % kMiB;
      const auto blocks = selector.SelectNearestBlocks({1 + random() % 5, 0, 1}, max_bytes);
      EXPECT_LE(GetFetchSize(blocks).byte_count, max_bytes);
      remaining_bytes -= GetFetchSize(blocks).byte_count;
      for (const ObjectRange& block : blocks) {
        EXPECT_TRUE(positions.emplace(block.object_id, block.range.offset).second);
      }
    }
    EXPECT_EQ(remaining_bytes, 0U) << "seed " << seed;
  }
}

}  // namespace
}  // namespace coldpage
