#include "fetch/congestion_controller.h"

#include <gtest/gtest.h>

#include "util/bytes.h"

namespace coldpage {
namespace {

using namespace std::chrono_literals;

class CongestionControllerTest : public testing::Test {
 protected:
  // Records 1 MiB transfers, `concurrent_count` at a time, and returns the capacity factor.
  double RecordTransfers(int transfer_count, Duration transfer_time, size_t concurrent_count = 1) {
    for (int index = 0; index < transfer_count; ++index) {
      controller_.RecordTransfer(kMiB, transfer_time, concurrent_count,
                                 now_ += transfer_time / concurrent_count);
    }
    return controller_.GetCapacityFactor(now_);
  }

  CongestionController controller_;
  TimePoint now_;
};

TEST_F(CongestionControllerTest, YieldsToSustainedSlowdownAndRecovers) {
  EXPECT_EQ(RecordTransfers(20, 12ms), 1);
  EXPECT_EQ(RecordTransfers(2, 60ms), 1);
  EXPECT_LT(RecordTransfers(6, 60ms), 0.1);
  EXPECT_EQ(RecordTransfers(200, 12ms), 1);
}

TEST_F(CongestionControllerTest, IgnoresTransfersThatOneStallDelays) {
  for (int index = 0; index < 8; ++index) controller_.RecordTransfer(kMiB, 60ms, 8, now_ += 1ms);
  EXPECT_EQ(controller_.GetCapacityFactor(now_), 1);
}

TEST_F(CongestionControllerTest, LearnsNodeBandwidthFromWideRoundWithoutYielding) {
  EXPECT_EQ(RecordTransfers(200, 50ms, 50), 1);
  EXPECT_NEAR(controller_.GetNodeBytesPerSecond(), 1000.0 * kMiB, 20.0 * kMiB);
  EXPECT_LT(RecordTransfers(200, 500ms, 50), 0.1);
  EXPECT_NEAR(controller_.GetNodeBytesPerSecond(), 100.0 * kMiB, 20.0 * kMiB);
}

TEST_F(CongestionControllerTest, AcceptsPermanentlySlowLink) {
  EXPECT_LT(RecordTransfers(10, 100ms), 0.1);
  EXPECT_EQ(RecordTransfers(300, 100ms), 1);
}

}  // namespace
}  // namespace coldpage
