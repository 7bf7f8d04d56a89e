#include "server/http/waiting_connections.h"

#include <gtest/gtest.h>

namespace coldpage {
namespace {

TEST(WaitingConnectionsTest, EvictsTheOldestConnectionOfTheHeaviestTenant) {
  const auto make_time = [](int seconds) { return TimePoint(std::chrono::seconds(seconds)); };
  WaitingConnections connections;
  connections.Add(1, {"light", 3, make_time(1), make_time(10)});
  connections.Add(2, {"heavy", 2, make_time(3)});
  connections.Add(3, {"heavy", 2, make_time(2)});
  EXPECT_EQ(connections.ListExpired(make_time(10)), std::vector<ConnectionId>{1});
  for (const ConnectionId expected_id : {3, 1, 2}) {
    EXPECT_EQ(connections.FindEvictionCandidate(), expected_id);
    EXPECT_TRUE(connections.Remove(expected_id));
  }
  EXPECT_EQ(connections.FindEvictionCandidate(), std::nullopt);
  EXPECT_EQ(connections.GetTotalWeight(), 0);
}

}  // namespace
}  // namespace coldpage
