#include "cluster/acknowledgement_timer.h"

#include <gtest/gtest.h>

namespace coldpage {
namespace {

TEST(AcknowledgementTimerTest, TimeoutFollowsTheSlowestRecentDelay) {
  using std::chrono::milliseconds;
  AcknowledgementTimer timer;
  TimePoint now(std::chrono::hours(1));
  EXPECT_EQ(timer.GetTimeout(), milliseconds(240));
  for (int count = 0; count < 150; ++count) {
    timer.RecordDelay(milliseconds(11), now += milliseconds(100));
  }
  EXPECT_EQ(timer.GetTimeout(), milliseconds(50));
  timer.RecordDelay(milliseconds(40), now);
  EXPECT_EQ(timer.GetTimeout(), milliseconds(160));
  timer.RecordDelay(milliseconds(1), now + std::chrono::hours(1));
  EXPECT_GT(timer.GetTimeout(), milliseconds(130));
  timer.RecordDelay(milliseconds(1000), now);
  EXPECT_EQ(timer.GetTimeout(), milliseconds(240));
}

}  // namespace
}  // namespace coldpage
