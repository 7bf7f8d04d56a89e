#include "cluster/database_traffic.h"

#include <gtest/gtest.h>

#include "tests/support/assertions.h"
#include "tests/support/virtual_time_runtime.h"
#include "util/future.h"

namespace coldpage {
namespace {

using namespace std::chrono_literals;

class DatabaseTrafficTest : public testing::Test {
 protected:
  // Runs a query that takes `duration`, and uses the CPU throughout.
  Future<Status> StartQuery(const DatabaseTraffic::QueryDescription& query, Duration duration = {},
                            const std::string& database_name = "tenant") {
    Future<Status> result(runtime_);
    runtime_.Spawn([=, this] {
      DatabaseTraffic::Registration registration(traffic_, query);
      const Status status = registration.BeginQuery(database_name);
      if (status.ok()) runtime_.SleepFor(duration);
      registration.SetCpuTime(duration);
      result.SetValue(status);
    });
    runtime_.SleepFor(1ms);
    return result;
  }

  bool IsDrained() {
    return traffic_.IsDrained("tenant", [] { return false; });
  }
  void TearDown() override { runtime_.SleepFor(1h); }

  VirtualTimeRuntime runtime_;
  DatabaseTraffic traffic_{runtime_};
};

TEST_F(DatabaseTrafficTest, PauseDelaysOnlyNewStreamsOfItsDatabase) {
  traffic_.PauseDatabase("tenant", runtime_.GetTime() + 1s);
  const Future<Status> paused_query = StartQuery({OwnershipUse::kNewStream});
  EXPECT_TRUE(StartQuery({OwnershipUse::kNone}).IsReady());
  EXPECT_TRUE(StartQuery({OwnershipUse::kHeldStream}).IsReady());
  EXPECT_TRUE(StartQuery({OwnershipUse::kNewStream}, {}, "other").IsReady());
  EXPECT_FALSE(paused_query.IsReady());
  EXPECT_TRUE(IsDrained());
  traffic_.TakeCpuTimes();
  traffic_.ResumeDatabase("tenant", /*has_moved=*/true);
  EXPECT_EQ(paused_query.WaitForValue().code(), StatusCode::kFenced);
  EXPECT_OK(StartQuery({OwnershipUse::kNewStream}).WaitForValue());
}

TEST_F(DatabaseTrafficTest, PausedQueryRunsAfterAnAbandonedHandoverOrTheTimeout) {
  const TimePoint end_time = runtime_.GetTime() + 1s;
  traffic_.PauseDatabase("tenant", end_time);
  const Future<Status> paused_query = StartQuery({OwnershipUse::kNewStream});
  traffic_.ResumeDatabase("tenant", /*has_moved=*/false);
  EXPECT_OK(paused_query.WaitForValue());
  EXPECT_LT(runtime_.GetTime(), end_time);
  traffic_.PauseDatabase("tenant", end_time);
  EXPECT_OK(StartQuery({OwnershipUse::kNewStream}).WaitForValue());
  EXPECT_EQ(runtime_.GetTime(), end_time);
}

TEST_F(DatabaseTrafficTest, DrainWaitsForWritersAndStreamsButNotForReads) {
  StartQuery({OwnershipUse::kNone}, 1min);
  EXPECT_TRUE(IsDrained());
  EXPECT_FALSE(traffic_.IsDrained("tenant", [] { return true; }));
  for (const OwnershipUse use : {OwnershipUse::kNewStream, OwnershipUse::kHeldStream}) {
    StartQuery({use}, 1s);
    EXPECT_FALSE(IsDrained());
    runtime_.SleepFor(2s);
    EXPECT_TRUE(IsDrained());
  }
}

TEST_F(DatabaseTrafficTest, CpuTimeIsReportedOnce) {
  StartQuery({}, 10ms);
  StartQuery({}, 20ms);
  runtime_.SleepFor(1s);
  EXPECT_EQ(traffic_.TakeCpuTimes(), (std::map<std::string, Duration>{{"tenant", 30ms}}));
  EXPECT_TRUE(traffic_.TakeCpuTimes().empty());
}

TEST_F(DatabaseTrafficTest, BacklogCountsTheCostOfEarlierEqualReads) {
  StartQuery({.read_hash = 1}, 60ms);
  runtime_.SleepFor(1s);
  StartQuery({.read_hash = 1}, 60ms);
  EXPECT_FALSE(traffic_.IsReadBacklogged({}, "tenant", 1));
  StartQuery({.read_hash = 1}, 60ms);
  EXPECT_TRUE(traffic_.IsReadBacklogged({}, "tenant", 1));
  EXPECT_FALSE(traffic_.IsReadBacklogged({}, "tenant", 2));
  EXPECT_FALSE(traffic_.IsReadBacklogged({}, "other", 1));
  runtime_.SleepFor(1s);
  EXPECT_FALSE(traffic_.IsReadBacklogged({}, "tenant", 1));
}

}  // namespace
}  // namespace coldpage
