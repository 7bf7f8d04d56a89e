#include "cluster/placement_policy.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>
#include <set>

#include "cluster/load_meter.h"

namespace coldpage {
namespace {

using namespace std::chrono_literals;

// Nodes with one CPU each, whose planners exchange databases on a virtual clock.
class PlannedFleet {
 public:
  struct Database {
    double demand = 0;            // In CPUs. The databases of a saturated node share its CPU.
    std::vector<size_t> ranking;  // Node indexes.
    size_t owner_index = 0;
    int move_count = 0;
  };

  explicit PlannedFleet(size_t node_count)
      : loads(node_count), planners_(node_count, HandoverPlanner({})) {}

  // `owner_index` defaults to `placement_index`.
  void AddDatabases(size_t count, double demand, size_t placement_index,
                    std::optional<size_t> owner_index = {}) {
    for (; count > 0; --count) {
      std::vector<size_t> ranking{placement_index};
      for (size_t index = 0; index < loads.size(); ++index) {
        if (index != placement_index) ranking.push_back(index);
      }
      std::shuffle(ranking.begin() + 1, ranking.end(), random_);
      databases.push_back({demand, ranking, owner_index.value_or(placement_index)});
    }
  }

  // Returns the number of handovers.
  int RunFor(Duration duration) {
    int handover_count = 0;
    for (const TimePoint end_time = now_ + duration; now_ < end_time;) {
      now_ += HandoverPlanner::kPlanInterval;
      for (size_t index = 0; index < loads.size(); ++index) RecordInterval(index);
      // All nodes plan from the same reports.
      for (size_t index = 0; index < loads.size(); ++index) handover_count += RunHandovers(index);
    }
    return handover_count;
  }

  double GetDemand(size_t node_index) const {
    double demand = 0;
    for (const Database& database : databases) {
      if (database.owner_index == node_index) demand += database.demand;
    }
    return demand;
  }

  std::vector<NodeLoad> loads;
  std::vector<Database> databases;
  std::set<size_t> unreported_indexes;  // Of nodes of an earlier release.

 private:
  void RecordInterval(size_t node_index) {
    const double demand = GetDemand(node_index);
    double& utilization = loads[node_index].cpu_utilization;
    utilization += LoadMeter::kUtilizationWeight * (std::min(demand, 1.0) - utilization);
    std::vector<ActiveDatabase> active;
    for (size_t index = 0; index < databases.size(); ++index) {
      const Database& database = databases[index];
      if (database.owner_index != node_index) continue;
      const size_t placement_index = *std::ranges::find_if(
          database.ranking, [&](size_t candidate) { return !loads[candidate].IsSlow(); });
      active.push_back({std::to_string(index), database.demand / std::max(demand, 1.0),
                        placement_index == node_index});
    }
    planners_[node_index].RecordInterval(now_, active);
  }

  int RunHandovers(size_t node_index) {
    const auto rank_peers = [&](const std::string& name) {
      std::vector<PeerLoad> peers;
      for (const size_t index : databases[std::stoul(name)].ranking) {
        if (index == node_index) continue;
        peers.push_back({std::to_string(index), loads[index]});
        if (unreported_indexes.contains(index)) peers.back().load.reset();
      }
      return peers;
    };
    HandoverPlanner& planner = planners_[node_index];
    const std::vector<Handover> handovers =
        planner.PlanHandovers(now_, loads[node_index], rank_peers);
    EXPECT_LE(handovers.size(), HandoverPlanner::kMaxPlacementHandoverCount);
    int handover_count = 0;
    for (const Handover& handover : handovers) {
      const size_t successor_index = std::stoul(handover.successor_id);
      HandoverPlanner& successor = planners_[successor_index];
      if (!successor.AcceptHandover(handover, loads[node_index], loads[successor_index])) {
        planner.RecordFailure(now_, handover.database_name);
        continue;
      }
      successor.RecordArrival(now_, handover.database_name);
      planner.RecordDeparture(handover.database_name);
      Database& database = databases[std::stoul(handover.database_name)];
      database.owner_index = successor_index;
      ++database.move_count;
      ++handover_count;
    }
    return handover_count;
  }

  std::vector<HandoverPlanner> planners_;
  TimePoint now_;
  std::mt19937 random_{1};
};

TEST(PlacementPolicyTest, NewNodeReceivesItsDatabasesAfterADelayAndAtALimitedRate) {
  PlannedFleet fleet(2);
  fleet.AddDatabases(40, 0.001, 0);
  fleet.AddDatabases(40, 0.001, 1, 0);
  EXPECT_EQ(fleet.RunFor(PlacementOptions().min_misplaced_time), 0);
  EXPECT_EQ(fleet.RunFor(5s), 20);
  EXPECT_EQ(fleet.RunFor(10min), 20);
  for (const auto& database : fleet.databases) EXPECT_EQ(database.owner_index, database.ranking[0]);
}

TEST(PlacementPolicyTest, NewNodeReceivesALargeShareWithinAMinute) {
  PlannedFleet fleet(2);
  fleet.AddDatabases(800, 0.0001, 1, 0);
  EXPECT_EQ(fleet.RunFor(1min), 800);
}

TEST(PlacementPolicyTest, HotDatabasesOfOneNodeSpreadAndStay) {
  PlannedFleet fleet(4);
  fleet.AddDatabases(4, 1, 0);
  EXPECT_EQ(fleet.RunFor(30s), 3);
  EXPECT_EQ(fleet.RunFor(1h), 0);
  for (size_t index = 0; index < 4; ++index) EXPECT_EQ(fleet.GetDemand(index), 1);
}

TEST(PlacementPolicyTest, DatabaseThatFillsAnyNodeStays) {
  PlannedFleet fleet(4);
  fleet.AddDatabases(1, 3, 0);
  EXPECT_EQ(fleet.RunFor(1h), 0);
}

TEST(PlacementPolicyTest, DatabasesReturnWhenTheOverloadEnds) {
  PlannedFleet fleet(4);
  fleet.AddDatabases(4, 1, 0);
  fleet.RunFor(30s);
  for (auto& database : fleet.databases) database.demand = 0.05;
  EXPECT_EQ(fleet.RunFor(10min), 3);
  EXPECT_DOUBLE_EQ(fleet.GetDemand(0), 0.2);
}

TEST(PlacementPolicyTest, ManyOverloadedNodesDoNotOverloadTheIdleOne) {
  PlannedFleet fleet(8);
  for (size_t index = 1; index < 8; ++index) fleet.AddDatabases(5, 0.2, index);
  EXPECT_EQ(fleet.RunFor(1h), 3);
  EXPECT_DOUBLE_EQ(fleet.GetDemand(0), 0.6);
}

TEST(PlacementPolicyTest, SlowNodeLosesItsDatabasesUntilItRecovers) {
  PlannedFleet fleet(4);
  fleet.AddDatabases(12, 0.01, 0);
  fleet.loads[0].slow_duration = 30s;
  EXPECT_EQ(fleet.RunFor(3s), 12);
  EXPECT_EQ(fleet.RunFor(10min), 0);
  fleet.loads[0].slow_duration = {};
  EXPECT_EQ(fleet.RunFor(1min), 12);
  EXPECT_DOUBLE_EQ(fleet.GetDemand(0), 0.12);
}

TEST(PlacementPolicyTest, NodeWithoutAReportReceivesNothing) {
  PlannedFleet fleet(3);
  fleet.unreported_indexes = {1};
  fleet.AddDatabases(5, 0.001, 1, 0);
  EXPECT_EQ(fleet.RunFor(1min), 0);
  fleet.loads[0].slow_duration = 30s;
  EXPECT_EQ(fleet.RunFor(10min), 5);
  EXPECT_DOUBLE_EQ(fleet.GetDemand(2), 0.005);
}

TEST(PlacementPolicyTest, RandomConstantTrafficSettles) {
  for (uint32_t seed = 0; seed < 200; ++seed) {
    std::mt19937 random(seed);
    PlannedFleet fleet(2 + random() % 7);
    const double max_demand = 0.2 * static_cast<double>(1 + random() % 10);
    for (size_t rank = 1, count = 1 + random() % 60; rank <= count; ++rank) {
      fleet.AddDatabases(1, max_demand / static_cast<double>(rank), random() % fleet.loads.size(),
                         random() % (1 + random() % fleet.loads.size()));
    }
    fleet.RunFor(10min);
    EXPECT_EQ(fleet.RunFor(10min), 0) << "seed " << seed;
    for (const auto& database : fleet.databases)
      EXPECT_LE(database.move_count, 3) << "seed " << seed;
  }
}

TEST(PlacementPolicyTest, EachFailureDoublesTheRetryDelay) {
  HandoverPlanner planner({.min_misplaced_time = 0s});
  const std::vector<ActiveDatabase> databases{{"tenant", 0, /*is_placed_locally=*/false}};
  const auto rank_peers = [](const std::string&) {
    return std::vector{PeerLoad{"peer", NodeLoad()}};
  };
  std::vector<int> attempt_seconds;
  for (int second = 0; second < 60; ++second) {
    const TimePoint now{std::chrono::seconds(second)};
    planner.RecordInterval(now, databases);
    if (planner.PlanHandovers(now, {}, rank_peers).empty()) continue;
    attempt_seconds.push_back(second);
    planner.RecordFailure(now, "tenant");
  }
  EXPECT_EQ(attempt_seconds, (std::vector{0, 5, 15, 35}));
}

TEST(PlacementPolicyTest, OnlyAnExpensiveReadBehindALongBacklogIsOffloaded) {
  const PlacementOptions options{.cpu_count = 2};
  EXPECT_TRUE(ShouldOffloadRead(options, 20ms, {10, 200ms}));
  EXPECT_FALSE(ShouldOffloadRead(options, 1ms, {10, 200ms}));
  EXPECT_FALSE(ShouldOffloadRead(options, 20ms, {9, 180ms}));
  EXPECT_FALSE(ShouldOffloadRead(options, 20ms, {1, 10s}));
}

TEST(PlacementPolicyTest, ReadsGoToTheFirstThreePeersWithIdleCpus) {
  const std::vector<PeerLoad> peers{{"old"},
                                    {"busy", NodeLoad{.cpu_utilization = 0.9}},
                                    {"slow", NodeLoad{.slow_duration = 1s}},
                                    {"a", NodeLoad()},
                                    {"b", NodeLoad()},
                                    {"c", NodeLoad()},
                                    {"d", NodeLoad()}};
  std::set<std::string> node_ids;
  for (uint64_t random = 0; random < 20; ++random) {
    node_ids.insert(ChooseReadNode(peers, random).value_or(""));
  }
  EXPECT_EQ(node_ids, (std::set<std::string>{"a", "b", "c"}));
  EXPECT_EQ(ChooseReadNode(std::span(peers).first(3), 0), std::nullopt);
}

}  // namespace
}  // namespace coldpage
