#include "snapshot/scan_detector.h"

#include <gtest/gtest.h>

namespace coldpage {
namespace {

class ScanDetectorTest : public testing::Test {
 protected:
  static constexpr uint32_t kFrameBytes = 4096;

  // Returns the number of frames that the read queues.
  double ReadFrame(uint64_t frame_index, uint64_t object_identity = 1) {
    ScanDetector::Scan* const scan =
        detector_.RecordRead({object_identity, frame_index * kFrameBytes, kFrameBytes});
    if (scan == nullptr) return 0;
    const uint64_t end_offset = scan->read_end_offset + scan->window_bytes;
    const uint64_t byte_count = end_offset - std::exchange(scan->queued_end_offset, end_offset);
    return static_cast<double>(byte_count) / kFrameBytes;
  }

  ScanDetector detector_;
};

TEST_F(ScanDetectorTest, QueuesNothingForSparseOrDescendingReads) {
  for (uint64_t index = 0; index < 1000; ++index) {
    EXPECT_EQ(ReadFrame(index * 5, 1) + ReadFrame(1000 - index, 2), 0);
  }
}

TEST_F(ScanDetectorTest, QueuesInProportionToWhatAScanHasRead) {
  double queued_count = 0;
  for (uint64_t read_count = 1; read_count <= 1000; ++read_count) {
    queued_count += ReadFrame(read_count);
    ASSERT_EQ(ReadFrame(read_count), 0);
    ASSERT_LE(queued_count, 4 * read_count);
  }
  EXPECT_GT(queued_count, 1000);
  EXPECT_LT(queued_count, 1300);
}

TEST_F(ScanDetectorTest, FollowsTwoScansOfOneObjectBetweenScatteredLookups) {
  double first_count = 0;
  double second_count = 0;
  for (uint64_t index = 0; index < 500; ++index) {
    first_count += ReadFrame(index);
    second_count += ReadFrame(5000 + 2 * index);
    for (const uint64_t object_identity : {2, 3, 4}) {
      EXPECT_EQ(ReadFrame(index * 7919 % 10007, object_identity), 0);
    }
  }
  EXPECT_GT(first_count, 500);
  EXPECT_GT(second_count, 1000);
}

}  // namespace
}  // namespace coldpage
