#include "cluster/probe_round.h"

#include <gtest/gtest.h>

#include "tests/support/virtual_time_runtime.h"

namespace coldpage {
namespace {

class ProbeRoundTest : public testing::Test {
 protected:
  void AddReports(int report_count, ProbeResult result) {
    for (int index = 0; index < report_count; ++index) round_.AddResult(prober_, result);
  }

  const Member target_{"target", "http://target"};
  const Member prober_{"prober", "http://prober"};
  VirtualTimeRuntime runtime_;
  ProbeRound round_{runtime_, target_, 4, true};
};

TEST_F(ProbeRoundTest, HalfOfTheProbersConfirmADirectFailure) {
  AddReports(2, ProbeResult::kFailed);
  EXPECT_FALSE(round_.GetOutcome().IsReady());
  round_.AddResult(target_, ProbeResult::kFailed);
  ASSERT_TRUE(round_.GetOutcome().IsReady());
  EXPECT_TRUE(round_.JustifiesRevocation());
  EXPECT_FALSE(round_.CanBeShared(target_));
}

TEST_F(ProbeRoundTest, MissingReportsConfirmNothing) {
  round_.AddDirectTimeout();
  AddReports(1, ProbeResult::kFailed);
  AddReports(3, ProbeResult::kNoReport);
  ASSERT_TRUE(round_.GetOutcome().IsReady());
  EXPECT_FALSE(round_.JustifiesRevocation());
}

TEST_F(ProbeRoundTest, LateFailuresAreIgnoredAndALateSuccessCounts) {
  round_.AddDirectTimeout();
  runtime_.SleepFor(2 * kProbeTimeout);
  AddReports(3, ProbeResult::kFailed);
  EXPECT_FALSE(round_.GetOutcome().IsReady());
  round_.AddResult(target_, ProbeResult::kServing);
  EXPECT_EQ(round_.GetOutcome().WaitForValue().next_hop, target_);
}

TEST_F(ProbeRoundTest, FirstSuccessNamesTheRelay) {
  AddReports(1, ProbeResult::kServing);
  ASSERT_TRUE(round_.GetOutcome().IsReady());
  EXPECT_EQ(round_.GetOutcome().WaitForValue().next_hop, prober_);
  EXPECT_FALSE(round_.JustifiesRevocation());
}

TEST_F(ProbeRoundTest, StallNeedsNoConfirmationUnlessItFollowsAnOutage) {
  round_.AddResult(target_, ProbeResult::kStalled);
  EXPECT_TRUE(round_.JustifiesRevocation());
  ProbeRound round_after_outage(runtime_, target_, 4, false);
  round_after_outage.AddResult(target_, ProbeResult::kStalled);
  EXPECT_FALSE(round_after_outage.JustifiesRevocation());
}

TEST_F(ProbeRoundTest, TimeoutIsSharedUntilItExpires) {
  EXPECT_TRUE(round_.CanBeShared(target_));
  EXPECT_FALSE(round_.CanBeShared({target_.node_id, "http://restarted"}));
  runtime_.SleepFor(kProbeTimeout);
  round_.AddResult(target_, ProbeResult::kFailed);
  AddReports(2, ProbeResult::kFailed);
  EXPECT_TRUE(round_.CanBeShared(target_));
  runtime_.SleepFor(kMaxProbeAge);
  EXPECT_FALSE(round_.CanBeShared(target_));
  EXPECT_FALSE(round_.JustifiesRevocation());
}

}  // namespace
}  // namespace coldpage
