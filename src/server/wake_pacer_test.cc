#include "server/wake_pacer.h"

#include <gtest/gtest.h>

namespace coldpage {
namespace {

using namespace std::chrono_literals;

constexpr TimePoint kStartTime(1h);

TEST(WakePacerTest, DoesNotDelayWakesBelowItsRate) {
  WakePacer pacer(3ms);
  for (int index = 0; index < 1000; ++index) {
    const auto schedule = pacer.ScheduleWake(CostClass::kScan, kStartTime + index / 8 * 24ms);
    ASSERT_FALSE(schedule.is_in_burst);
    ASSERT_EQ(schedule.delay, 0ms);
  }
}

TEST(WakePacerTest, OrdersABurstByCost) {
  WakePacer pacer(3ms);
  for (int index = 0; index < 58; ++index) pacer.ScheduleWake(CostClass::kModerate, kStartTime);
  EXPECT_EQ(pacer.ScheduleWake(CostClass::kModerate, kStartTime).delay, 150ms);
  EXPECT_EQ(pacer.ScheduleWake(CostClass::kScan, kStartTime).delay, 553ms);
  const auto lookup = pacer.ScheduleWake(CostClass::kLookup, kStartTime);
  EXPECT_TRUE(lookup.is_in_burst);
  EXPECT_EQ(lookup.delay, 0ms);
  EXPECT_FALSE(pacer.ScheduleWake(CostClass::kScan, kStartTime + 1s).is_in_burst);
}

TEST(WakePacerTest, DoesNotLimitTheThroughputOfLastingLoad) {
  WakePacer pacer(3ms);
  WakePacer::Schedule schedule;
  for (int index = 0; index < 2000; ++index) {
    schedule = pacer.ScheduleWake(CostClass::kModerate, kStartTime + index * 1ms);
    ASSERT_LT(schedule.delay, 500ms);
  }
  EXPECT_TRUE(schedule.is_in_burst);
  EXPECT_EQ(schedule.delay, 0ms);
}

}  // namespace
}  // namespace coldpage
