#include "cluster/load_meter.h"

#include <gtest/gtest.h>

#include <random>
#include <sstream>

namespace coldpage {
namespace {

using namespace std::chrono_literals;

class LoadMeterTest : public testing::Test {
 protected:
  // Returns the last load of `duration`, in which each sample is late by `timer_delay`.
  NodeLoad RunFor(Duration duration, Duration timer_delay = {}, double used_cpu_count = 0) {
    const Duration interval = LoadMeter::kSampleInterval + timer_delay;
    for (const TimePoint end_time = sample_.time + duration; sample_.time < end_time;) {
      sample_.time += interval;
      sample_.process_cpu_time += std::chrono::duration_cast<Duration>(interval * used_cpu_count);
      if (meter_.AddSample(sample_)) load_ = meter_.FinishInterval(peers_);
    }
    return load_;
  }

  LoadMeter meter_{4};
  LoadSample sample_;
  NodeLoad load_;
  PeerObservations peers_{.loads = std::vector<NodeLoad>(4, {.delay = 1ms})};
};

TEST(CpuTicksTest, IdleTimeIsNeitherBusyNorStolen) {
  const CpuTicks ticks =
      ParseCpuTicks(std::istringstream("cpu  1 2 4 8 16 32 64 128 256 512\ncpu0"));
  EXPECT_EQ(ticks.busy_count, 103U);
  EXPECT_EQ(ticks.steal_count, 128U);
  EXPECT_EQ(ParseCpuTicks(std::istringstream("cpu  1 2 4 8\ncpu0")).busy_count, 0U);
  EXPECT_GT(ReadCpuTicks().busy_count, 0U);
}

TEST_F(LoadMeterTest, StealSlowdownFollowsTheRecentTicks) {
  CpuTicks ticks{1000, 1'000'000};
  const auto add_intervals = [&](int count, uint64_t busy_count, uint64_t steal_count) {
    double slowdown = 0;
    for (int index = 0; index < count; ++index) {
      ticks = {ticks.busy_count + busy_count, ticks.steal_count + steal_count};
      slowdown = meter_.UpdateStealSlowdown(ticks);
    }
    return slowdown;
  };
  EXPECT_EQ(add_intervals(5, 0, 0), 1);
  EXPECT_LT(add_intervals(1, 0, 2), 1.25);
  EXPECT_NEAR(add_intervals(15, 50, 50), 4, 0.2);
  EXPECT_NEAR(meter_.UpdateStealSlowdown({}), 4, 0.2);
  EXPECT_LT(add_intervals(60, 50, 0), 1.02);
  EXPECT_EQ(add_intervals(1, 0, 1'000'000), 100);
}

TEST_F(LoadMeterTest, UtilizationIsTheLargerOfCpuTimeAndBusyFraction) {
  EXPECT_NEAR(RunFor(30s, {}, 2).cpu_utilization, 0.5, 0.01);
  sample_.busy_cpu_fraction = 0.75;
  EXPECT_NEAR(RunFor(30s, {}, 2).cpu_utilization, 0.75, 0.01);
  EXPECT_NEAR(RunFor(30s, {}, 8).cpu_utilization, 1, 0.01);
}

TEST_F(LoadMeterTest, OneLongPauseIsNotSlowness) {
  RunFor(5s);
  EXPECT_FALSE(RunFor(20s, 20s).IsSlow());
  EXPECT_FALSE(RunFor(2s).IsSlow());
}

TEST_F(LoadMeterTest, RepeatedPausesMakeTheNodeSlowForAnIncreasingTime) {
  for (const Duration expected_duration : {30s, 60s, 120s}) {
    const NodeLoad load = RunFor(8s, 170ms);
    EXPECT_EQ(load.delay, 170ms);
    EXPECT_EQ(load.slow_duration, expected_duration);
    EXPECT_TRUE(RunFor(expected_duration - 3s).IsSlow());
    EXPECT_FALSE(RunFor(6s).IsSlow());
  }
  RunFor(LoadMeter::kMaxSlowDuration);
  EXPECT_EQ(RunFor(8s, 170ms).slow_duration, LoadMeter::kMinSlowDuration);
}

TEST_F(LoadMeterTest, DelayOfASaturatedProcessIsOverload) {
  EXPECT_FALSE(RunFor(60s, 170ms, 4).IsSlow());
}

TEST_F(LoadMeterTest, SharedDelayMakesNoNodeSlow) {
  peers_.loads.assign(4, {.delay = 100ms});
  EXPECT_FALSE(RunFor(60s, 170ms).IsSlow());
  peers_.loads.clear();
  EXPECT_FALSE(RunFor(60s, 170ms).IsSlow());
}

TEST_F(LoadMeterTest, ReportsThatPrecedeASharedDelayMakeNoNodeSlow) {
  peers_.loads.assign(4, {.delay = 100ms});
  peers_.loads.resize(200, {.delay = 1ms});
  EXPECT_FALSE(RunFor(60s, 170ms).IsSlow());
  peers_.loads[3].delay = 1ms;
  EXPECT_TRUE(RunFor(8s, 170ms).IsSlow());
}

TEST_F(LoadMeterTest, AtMostAQuarterOfTheMembersIsSlow) {
  peers_.loads.front().slow_duration = 30s;
  EXPECT_FALSE(RunFor(60s, 170ms).IsSlow());
  peers_.loads.resize(7, {.delay = 1ms});
  EXPECT_TRUE(RunFor(3s, 170ms).IsSlow());
}

TEST_F(LoadMeterTest, OnlyADelayOfAllProbesCountsAsTheNodesOwn) {
  peers_.probe_delays = {200ms};
  EXPECT_FALSE(RunFor(10s).IsSlow());
  peers_.probe_delays = {200ms, 1ms};
  EXPECT_FALSE(RunFor(10s).IsSlow());
  peers_.probe_delays = {200ms, 150ms};
  EXPECT_TRUE(RunFor(10s).IsSlow());
}

TEST(NodeLoadTest, ParsesItsOwnFormatAndIgnoresFurtherValues) {
  const NodeLoad load{.cpu_utilization = 0.25, .delay = 1500us, .slow_duration = 30s};
  EXPECT_EQ(ParseNodeLoad(FormatNodeLoad(load)), load);
  EXPECT_EQ(ParseNodeLoad(FormatNodeLoad(load) + " 7"), load);
  for (const char* text : {"", "1 2", "-1 2 3", "1 x 3", "1 2 99999999999"}) {
    EXPECT_EQ(ParseNodeLoad(text), std::nullopt) << text;
  }
}

TEST(NodeLoadTest, RandomTextGivesNoLoadOrAValidOne) {
  constexpr std::string_view kCharacters = "0123456789   -.x";
  std::mt19937 random(1);
  for (int iteration = 0; iteration < 100'000; ++iteration) {
    std::string text(random() % 24, ' ');
    for (char& character : text) character = kCharacters[random() % kCharacters.size()];
    const std::optional<NodeLoad> load = ParseNodeLoad(text);
    if (!load) continue;
    ASSERT_LE(load->cpu_utilization, 1) << text;
    ASSERT_EQ(ParseNodeLoad(FormatNodeLoad(*load)), load) << text;
  }
}

}  // namespace
}  // namespace coldpage
