#include "cluster/membership.h"

#include <gtest/gtest.h>

#include <map>

namespace coldpage {
namespace {

constexpr int kNodeCount = 20;
constexpr int kDatabaseCount = 20'000;

Member MakeMember(int index) { return {fmt::format("node-{}", index), "http://127.0.0.1:1"}; }

std::vector<std::string> PlaceDatabases(const Membership& membership) {
  std::vector<std::string> node_ids(kDatabaseCount);
  for (int index = 0; index < kDatabaseCount; ++index) {
    const std::optional<Member> remote = membership.FindRemotePlacement(fmt::format("db{}", index));
    node_ids[index] = remote.value_or(membership.GetLocalMember()).node_id;
  }
  return node_ids;
}

class MembershipTest : public testing::Test {
 protected:
  MembershipTest() {
    for (int index = 1; index < kNodeCount; ++index) membership_.AddMember(MakeMember(index));
  }

  Membership membership_{MakeMember(0)};
};

TEST_F(MembershipTest, PlacementIsBalanced) {
  std::map<std::string, int> database_counts;
  for (const std::string& node_id : PlaceDatabases(membership_)) ++database_counts[node_id];
  ASSERT_EQ(database_counts.size(), kNodeCount);
  for (const auto& [node_id, count] : database_counts) EXPECT_NEAR(count, 1000, 120) << node_id;
}

TEST_F(MembershipTest, NodesAgreeWhetherAMemberIsSuspectedOrRemoved) {
  Membership other(MakeMember(kNodeCount - 1));
  for (int index = kNodeCount - 1; index >= 0; --index) other.AddMember(MakeMember(index));
  other.RemoveMember("node-3");
  EXPECT_TRUE(membership_.SetSuspected("node-3", true));
  EXPECT_FALSE(membership_.SetSuspected("node-3", true));
  EXPECT_EQ(PlaceDatabases(other), PlaceDatabases(membership_));
  EXPECT_TRUE(membership_.FindMember("node-3").has_value());
  EXPECT_TRUE(other.FindMember("node-3").has_value());
}

TEST_F(MembershipTest, DatabasesMoveOnlyToANewMember) {
  const std::vector<std::string> before = PlaceDatabases(membership_);
  membership_.AddMember(MakeMember(kNodeCount));
  const std::vector<std::string> after = PlaceDatabases(membership_);
  for (int index = 0; index < kDatabaseCount; ++index) {
    ASSERT_TRUE(after[index] == before[index] || after[index] == MakeMember(kNodeCount).node_id);
  }
}

TEST_F(MembershipTest, LostZoneIsNoCongestion) {
  for (int index = 1; index <= 8; ++index)
    membership_.SetSuspected(MakeMember(index).node_id, true);
  EXPECT_FALSE(membership_.HasManySuspects());
  membership_.SetSuspected("node-9", true);
  EXPECT_TRUE(membership_.HasManySuspects());
}

TEST_F(MembershipTest, SlowMemberIsSkippedLikeASuspectedOne) {
  membership_.SetSuspected("node-3", true);
  const std::vector<std::string> expected_node_ids = PlaceDatabases(membership_);
  membership_.SetSuspected("node-3", false);
  membership_.SetLoad("node-3", {.slow_duration = std::chrono::hours(1)});
  EXPECT_EQ(PlaceDatabases(membership_), expected_node_ids);
  membership_.SetLoad("node-3", {});
  EXPECT_NE(PlaceDatabases(membership_), expected_node_ids);
}

TEST_F(MembershipTest, SlowNodeForwardsAPeersRequestOnlyToABetterRank) {
  const std::vector<std::string> node_ids = PlaceDatabases(membership_);
  membership_.SetLoad("node-0", {.slow_duration = std::chrono::hours(1)});
  for (int index = 0; index < kDatabaseCount; ++index) {
    const std::string name = fmt::format("db{}", index);
    ASSERT_FALSE(membership_.IsPlacedLocally(name));
    const auto member = membership_.FindRemotePlacement(name, {}, /*is_forwarded=*/true);
    ASSERT_EQ(member.value_or(MakeMember(0)).node_id, node_ids[index]);
  }
}

TEST_F(MembershipTest, ObservesTheNewestLoadFirst) {
  std::vector<NodeLoad> expected_loads;
  for (const int index : {3, 1, 2}) {
    expected_loads.insert(expected_loads.begin(), {.delay = std::chrono::milliseconds(index)});
    membership_.SetLoad(MakeMember(index).node_id, expected_loads.front());
    GetSystemRuntime().SleepFor(std::chrono::milliseconds(1));
  }
  EXPECT_EQ(membership_.GetPeerObservations().loads, expected_loads);
}

TEST(LoneMembershipTest, SlowNodeWithoutPeersIsThePlacement) {
  Membership membership(MakeMember(0));
  membership.SetLoad("node-0", {.slow_duration = std::chrono::hours(1)});
  EXPECT_TRUE(membership.IsPlacedLocally("db"));
}

TEST(LoneMembershipTest, NodeThatSuspectsItselfRunsQueriesButIsNoPlacement) {
  Membership membership(MakeMember(0));
  EXPECT_TRUE(membership.IsPlacedLocally("db"));
  membership.SetSuspected("node-0", true);
  EXPECT_FALSE(membership.IsPlacedLocally("db"));
  EXPECT_FALSE(membership.FindRemotePlacement("db").has_value());
}

}  // namespace
}  // namespace coldpage
