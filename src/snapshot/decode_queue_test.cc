#include "snapshot/decode_queue.h"

#include <gmock/gmock.h>

namespace coldpage {
namespace {

using testing::ElementsAre;

class DecodeQueueTest : public testing::Test {
 protected:
  void AddExtents(std::initializer_list<uint64_t> positions, bool is_speculative = false) {
    for (const uint64_t position : positions) {
      const auto& extent = extents_.emplace_back(std::make_shared<FrameExtent>());
      extent->position = position;
      extent->is_speculative = is_speculative;
      queue_.AddExtent(extent);
    }
  }

  std::vector<uint64_t> TakePositions() {
    std::vector<uint64_t> positions;
    while (const auto extent = queue_.TakeExtent()) positions.push_back(extent->position);
    return positions;
  }

  std::vector<std::shared_ptr<FrameExtent>> extents_;
  DecodeQueue queue_;
};

TEST_F(DecodeQueueTest, FollowsReadOrderWithinWindow) {
  AddExtents({90, 10, 60, 40, 50});
  queue_.SetWindow(/*read_position=*/50, /*window_bytes=*/20);
  EXPECT_EQ(queue_.CountDueExtents(10), 3);
  EXPECT_THAT(TakePositions(), ElementsAre(50, 60, 40));
  queue_.SetWindow(/*read_position=*/80, /*window_bytes=*/20);
  EXPECT_THAT(TakePositions(), ElementsAre(90));
}

TEST_F(DecodeQueueTest, DecodesSpeculationOnlyAfterDenseRead) {
  queue_.SetWindow(0, 100);
  AddExtents({10, 20}, /*is_speculative=*/true);
  AddExtents({30});
  EXPECT_THAT(TakePositions(), ElementsAre(30));
  queue_.RecordDenseRead();
  EXPECT_THAT(TakePositions(), ElementsAre(10, 20));
}

TEST_F(DecodeQueueTest, SkipsEvictedExtentsAndLimitsUnreadOnes) {
  queue_.SetWindow(0, 100'000);
  AddExtents({10, 20});
  extents_.pop_back();
  EXPECT_THAT(TakePositions(), ElementsAre(10));
  for (uint64_t position = 0; position < 10'000; ++position) AddExtents({position});
  EXPECT_LT(queue_.CountDueExtents(SIZE_MAX), 5000);
  EXPECT_EQ(queue_.TakeExtent()->position, 0);
}

}  // namespace
}  // namespace coldpage
