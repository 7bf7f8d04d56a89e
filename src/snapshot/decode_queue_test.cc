#include "snapshot/decode_queue.h"

#include <gmock/gmock.h>

namespace coldpage {
namespace {

using testing::ElementsAre;

class DecodeQueueTest : public testing::Test {
 protected:
  void AddBatches(std::initializer_list<uint64_t> positions, bool is_speculative = false) {
    for (const uint64_t position : positions) {
      const auto& batch = batches_.emplace_back(std::make_shared<DecodeBatch>());
      batch->position = position;
      batch->is_speculative = is_speculative;
      queue_.AddBatch(batch);
    }
  }

  std::vector<uint64_t> TakePositions() {
    std::vector<uint64_t> positions;
    while (const auto batch = queue_.TakeBatch()) positions.push_back(batch->position);
    return positions;
  }

  std::vector<std::shared_ptr<DecodeBatch>> batches_;
  DecodeQueue queue_;
};

TEST_F(DecodeQueueTest, FollowsReadOrderWithinWindow) {
  AddBatches({90, 10, 60, 40, 50});
  queue_.SetWindow(/*read_position=*/50, /*window_bytes=*/20);
  EXPECT_EQ(queue_.CountDueBatches(10), 3);
  EXPECT_THAT(TakePositions(), ElementsAre(50, 60, 40));
  queue_.SetWindow(/*read_position=*/80, /*window_bytes=*/20);
  EXPECT_THAT(TakePositions(), ElementsAre(90));
}

TEST_F(DecodeQueueTest, DecodesSpeculationOnlyAfterDenseRead) {
  queue_.SetWindow(0, 100);
  AddBatches({10, 20}, /*is_speculative=*/true);
  AddBatches({30});
  EXPECT_THAT(TakePositions(), ElementsAre(30));
  queue_.RecordDenseRead();
  EXPECT_THAT(TakePositions(), ElementsAre(10, 20));
}

TEST_F(DecodeQueueTest, SkipsEvictedBatchesAndLimitsUnreadOnes) {
  queue_.SetWindow(0, 100'000);
  AddBatches({10, 20});
  batches_.pop_back();
  EXPECT_THAT(TakePositions(), ElementsAre(10));
  for (uint64_t position = 0; position < 10'000; ++position) AddBatches({position});
  EXPECT_LT(queue_.CountDueBatches(SIZE_MAX), 5000);
  EXPECT_EQ(queue_.TakeBatch()->position, 0);
}

}  // namespace
}  // namespace coldpage
