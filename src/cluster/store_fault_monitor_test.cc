#include "cluster/store_fault_monitor.h"

#include <gtest/gtest.h>

#include <vector>

namespace coldpage {
namespace {

using namespace std::chrono_literals;

class StoreFaultMonitorTest : public testing::Test {
 protected:
  static constexpr StoreFaultMonitor::LocalState kOutage{false, true, true, true};

  StoreFaultMonitorTest() { UpdateFor(200ms, {}, {}); }

  void UpdateFor(Duration duration, const StoreFaultMonitor::LocalState& state,
                 const std::vector<PeerReply>& replies) {
    for (const TimePoint end_time = now_ + duration; now_ < end_time; now_ += 200ms) {
      monitor_.Update(state, monitor_.NeedsProbes(state) ? replies : std::vector<PeerReply>(),
                      now_);
    }
  }

  const PeerReply healthy_{.uptime = 1s};
  const PeerReply failing_{.response = {.body = std::string(kFailingLeaseProbeBody)}, .uptime = 1s};
  const PeerReply stalled_{.outcome = PeerOutcome::kNotRun, .is_stalled = true, .uptime = 1s};
  const PeerReply not_serving_{.outcome = PeerOutcome::kNotRun, .uptime = 1s};
  const PeerReply silent_{.outcome = PeerOutcome::kNoReply};
  TimePoint now_;
  StoreFaultMonitor monitor_;
};

TEST_F(StoreFaultMonitorTest, SharedOutageIsolatesNoNode) {
  UpdateFor(3s, kOutage, {stalled_, silent_});
  EXPECT_FALSE(monitor_.IsOutageLong());
  UpdateFor(1s, kOutage, {stalled_, silent_});
  EXPECT_TRUE(monitor_.IsOutageLong());
  EXPECT_TRUE(monitor_.IsFaultShared());
  EXPECT_FALSE(monitor_.IsIsolated());
}

TEST_F(StoreFaultMonitorTest, FaultIsNotSharedWithAHealthyOrSilentPeer) {
  for (const auto& replies : {std::vector{stalled_, healthy_}, std::vector{silent_}}) {
    UpdateFor(200ms, {}, {});
    UpdateFor(2s, kOutage, replies);
    EXPECT_FALSE(monitor_.IsFaultShared());
    EXPECT_TRUE(monitor_.IsIsolated());
  }
}

TEST_F(StoreFaultMonitorTest, SharedFaultIsKnownBeforeAnyLeaseExpires) {
  UpdateFor(200ms, {.is_lease_failing = true}, {failing_, failing_});
  EXPECT_TRUE(monitor_.IsFaultShared());
}

TEST_F(StoreFaultMonitorTest, SharedFaultLastsUntilANodeServes) {
  UpdateFor(5s, kOutage, {stalled_});
  UpdateFor(1s, {.is_serving = false}, {not_serving_});
  EXPECT_TRUE(monitor_.IsFaultShared());
  EXPECT_FALSE(monitor_.IsOutageLong());
  UpdateFor(200ms, {.is_serving = false}, {healthy_});
  EXPECT_FALSE(monitor_.IsFaultShared());
}

TEST_F(StoreFaultMonitorTest, FaultIsSharedAfterMostMembersHaveLeft) {
  UpdateFor(5s, kOutage, {stalled_, silent_, silent_, silent_});
  EXPECT_TRUE(monitor_.IsFaultShared());
}

TEST_F(StoreFaultMonitorTest, OnlyARenewalProvesThatAPeerCanWrite) {
  StoreFaultMonitor::LocalState write_outage = kOutage;
  write_outage.fails_only_writes = true;
  UpdateFor(5s, write_outage, {stalled_, healthy_});
  EXPECT_TRUE(monitor_.IsFaultShared());
  EXPECT_FALSE(monitor_.IsIsolated());
  const PeerReply renewed{.response = {.body = std::string(kRenewedLeaseProbeBody)}, .uptime = 1s};
  UpdateFor(2s, write_outage, {stalled_, renewed});
  EXPECT_FALSE(monitor_.IsFaultShared());
  EXPECT_TRUE(monitor_.IsIsolated());
}

TEST_F(StoreFaultMonitorTest, NodeWithoutAnIncarnationSharesNoFault) {
  UpdateFor(5s, {.is_serving = false}, {});
  EXPECT_FALSE(monitor_.IsFaultShared());
}

TEST_F(StoreFaultMonitorTest, PauseIsNoSharedFault) {
  now_ += 1min;
  UpdateFor(400ms, kOutage, {});
  EXPECT_FALSE(monitor_.IsFaultShared());
  EXPECT_FALSE(monitor_.IsOutageLong());
}

}  // namespace
}  // namespace coldpage
