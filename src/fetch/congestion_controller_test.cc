#include "fetch/congestion_controller.h"

#include <gtest/gtest.h>

#include "util/bytes.h"

namespace coldpage {
namespace {

using namespace std::chrono_literals;

class CongestionControllerTest : public testing::Test {
 protected:
  // Records 1 MiB transfers, one after the other, and returns the capacity factor.
  double RecordTransfers(int transfer_count, Duration transfer_time) {
    for (int index = 0; index < transfer_count; ++index) {
      controller_.RecordTransfer(kMiB, transfer_time, now_ += transfer_time);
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

TEST_F(CongestionControllerTest, AcceptsPermanentlySlowLink) {
  EXPECT_LT(RecordTransfers(10, 100ms), 0.1);
  EXPECT_EQ(RecordTransfers(300, 100ms), 1);
}

}  // namespace
}  // namespace coldpage
