#include "cluster/multiplexed_peers.h"

#include <gtest/gtest.h>

namespace coldpage {
namespace {

int CountConnectAttempts(Duration request_interval, Duration duration) {
  MultiplexedPeers peers;
  int attempt_count = 0;
  for (Duration time{0}; time < duration; time += request_interval) {
    attempt_count += peers.RecordRequest("http://node", TimePoint(time)) ? 1 : 0;
  }
  return attempt_count;
}

TEST(MultiplexedPeersTest, ConnectsOnlyToBusyPeerAndLimitsItsAttempts) {
  const Duration duration = 3 * MultiplexedPeers::kConnectInterval;
  EXPECT_EQ(CountConnectAttempts(std::chrono::milliseconds(5), duration), 0);
  EXPECT_EQ(CountConnectAttempts(std::chrono::milliseconds(1), duration), 3);
}

}  // namespace
}  // namespace coldpage
