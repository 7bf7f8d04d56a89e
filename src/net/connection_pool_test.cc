#include "net/connection_pool.h"

#include <poll.h>
#include <sys/socket.h>

#include <array>
#include <random>
#include <set>

#include "tests/support/assertions.h"
#include "util/file_descriptor.h"
#include "util/process_limits.h"

namespace coldpage {
namespace {

using namespace std::chrono_literals;

// The reserve of 4 is not ready for queries.
constexpr size_t kFullReadyCount = 256 - 4;

// Plays the connectors and the server, on virtual time.
class ConnectionPoolTest : public testing::Test {
 protected:
  static void SetUpTestSuite() { ReserveDescriptors(); }

  void CreatePool(size_t min_connection_count, char address_count = 1, bool uses_tls = false) {
    pool_ = std::make_unique<ConnectionPool>(
        [this] { return now_; },
        ConnectionPoolOptions{min_connection_count, uses_tls, [](size_t) {},
                              [this] { return cpu_time_; }});
    ListAddresses(0, address_count);
    OpenDueConnections();
  }

  void ListAddresses(char begin_index, char end_index) {
    std::vector<SocketAddress> addresses;
    for (char index = begin_index; index < end_index; ++index) addresses.push_back({{index}});
    pool_->FinishLookup(addresses);
  }

  size_t OpenDueConnections() {
    pool_->RunMaintenance();
    size_t opened_count = 0;
    for (; PoolAddress* const address = pool_->BeginConnect(); ++opened_count) {
      cpu_time_ += handshake_cpu_time_;
      if (server_connections_.size() >= server_connection_limit_) {
        pool_->FinishConnect(*address, Status(StatusCode::kIoError, "connection refused"));
        continue;
      }
      std::array<int, 2> descriptors{};
      COLDPAGE_CHECK(socketpair(AF_UNIX, SOCK_STREAM, 0, descriptors.data()) == 0);
      server_connections_[descriptors[1]] = {FileDescriptor(descriptors[0]), now_};
      pool_->FinishConnect(
          *address, std::make_unique<HttpConnection>(std::make_unique<Socket>(descriptors[1])));
    }
    return opened_count;
  }

  struct IdlePeriod {
    size_t connect_count = 0;
    size_t max_interval_connect_count = 0;
    size_t min_ready_count = SIZE_MAX;
    size_t max_open_count = 0;
    size_t server_close_count = 0;
  };

  // Lets `duration` pass with no request other than a lease poll in each interval.
  IdlePeriod RunIdlePeriod(Duration duration, bool sends_polls = true) {
    IdlePeriod period;
    for (const TimePoint end_time = now_ + duration; now_ < end_time;) {
      now_ += RenewalSchedule::kInterval;
      std::erase_if(server_connections_, [&](const auto& entry) {
        pollfd request{.fd = entry.second.socket.get(), .events = POLLRDHUP};
        if (poll(&request, 1, 0) > 0) return true;
        const bool has_timed_out = now_ - entry.second.last_use_time >= server_idle_timeout_;
        period.server_close_count += has_timed_out;
        return has_timed_out;
      });
      const size_t connect_count = OpenDueConnections();
      period.connect_count += connect_count;
      period.max_interval_connect_count =
          std::max(period.max_interval_connect_count, connect_count);
      period.min_ready_count = std::min(period.min_ready_count, pool_->CountReadyConnections());
      period.max_open_count = std::max(period.max_open_count, server_connections_.size());
      if (sends_polls) FinishRequest(AcquireConnection(TrafficClass::kControl));
    }
    return period;
  }

  ConnectionPointer AcquireConnection(TrafficClass traffic_class = TrafficClass::kInteractive) {
    return pool_->AcquireConnection(
        {++last_request_id_, traffic_class, false,
         [this, request_id = last_request_id_](const Result<ConnectionPointer>& connection) {
           deliveries_.emplace(request_id, connection);
         }});
  }

  void FinishRequest(const ConnectionPointer& connection) {
    ASSERT_NE(connection, nullptr);
    server_connections_.at(connection->http->GetSocket().GetDescriptor()).last_use_time = now_;
    pool_->RecordResponse(*connection, false);
    pool_->ReleaseConnection(connection, ConnectionPool::Disposition::kReuse);
  }

  std::vector<ConnectionPointer> AcquireConnections(size_t request_count) {
    std::vector<ConnectionPointer> connections(request_count);
    for (ConnectionPointer& connection : connections) connection = AcquireConnection();
    return connections;
  }

  void CancelRequests(size_t request_count) {
    for (size_t index = 0; index < request_count; ++index) {
      pool_->ReleaseConnection(AcquireConnection(), ConnectionPool::Disposition::kClose);
    }
  }

  // Returns the addresses that the requests used.
  std::set<PoolAddress*> RunRound(size_t request_count) {
    std::set<PoolAddress*> addresses;
    for (const ConnectionPointer& connection : AcquireConnections(request_count)) {
      FinishRequest(connection);
      if (connection) addresses.insert(connection->address);
    }
    return addresses;
  }

  struct ServerConnection {
    FileDescriptor socket;
    TimePoint last_use_time;
  };

  TimePoint now_{1h};
  Duration cpu_time_{0};
  Duration handshake_cpu_time_{0};
  Duration server_idle_timeout_ = 20s;
  size_t server_connection_limit_ = SIZE_MAX;
  std::unique_ptr<ConnectionPool> pool_;
  std::map<int, ServerConnection> server_connections_;  // By the descriptor of the client.
  uint64_t last_request_id_ = 0;
  std::map<uint64_t, Result<ConnectionPointer>> deliveries_;
};

TEST_F(ConnectionPoolTest, PollsKeepPoolOpenWithoutHandshakes) {
  CreatePool(32);
  for (int poll_index = 0; poll_index < 400; ++poll_index) {
    now_ += 250ms;
    FinishRequest(AcquireConnection(TrafficClass::kControl));
    ASSERT_EQ(OpenDueConnections(), 0);
  }
  EXPECT_EQ(pool_->CountReadyConnections(), 30);
}

TEST_F(ConnectionPoolTest, PoolWithoutMinimumIsNotRenewed) {
  CreatePool(0, 1, /*uses_tls=*/true);
  pool_->OpenConnections(8);
  EXPECT_EQ(OpenDueConnections(), 8);
  EXPECT_EQ(RunIdlePeriod(20s, /*sends_polls=*/false).connect_count, 0);
  EXPECT_TRUE(server_connections_.empty());
  EXPECT_EQ(pool_->RunMaintenance(), kNoDeadline);
}

TEST_F(ConnectionPoolTest, PoolWithoutTlsKeeps64Connections) {
  CreatePool(256);
  const IdlePeriod period = RunIdlePeriod(1min);
  EXPECT_EQ(period.min_ready_count, 64 - 4);
  EXPECT_EQ(period.connect_count, 0);
}

TEST_F(ConnectionPoolTest, TlsPoolStartsFullAndKeepsSpareConnectionsUnderLoad) {
  CreatePool(256, 1, /*uses_tls=*/true);
  EXPECT_EQ(pool_->CountReadyConnections(), kFullReadyCount);
  while (pool_->CountReadyConnections() > 0) AcquireConnection();
  RunIdlePeriod(1400ms + 2s);  // The first part counts as a burst.
  EXPECT_EQ(pool_->CountReadyConnections(), 64 - 4);
}

TEST_F(ConnectionPoolTest, IdleTlsPoolKeepsItsSizeWithEvenRenewals) {
  CreatePool(256, 8, /*uses_tls=*/true);
  RunIdlePeriod(10s);
  const IdlePeriod period = RunIdlePeriod(1min);
  EXPECT_GE(period.min_ready_count, kFullReadyCount);
  EXPECT_LE(period.server_close_count, 30);  // Only probes.
  // The floor is 256 in 19.4 s, less 5 polls a second.
  EXPECT_LE(period.connect_count, 60 * 11);
  EXPECT_LE(period.max_interval_connect_count, 7);
}

TEST_F(ConnectionPoolTest, ClosesIdleConnectionAfter30SecondsAtMost) {
  server_idle_timeout_ = 1h;
  CreatePool(256, 8, /*uses_tls=*/true);
  RunIdlePeriod(1min, /*sends_polls=*/false);
  for (int interval_index = 0; interval_index < 300; ++interval_index) {
    RunIdlePeriod(RenewalSchedule::kInterval, /*sends_polls=*/false);
    for (const auto& [descriptor, connection] : server_connections_) {
      ASSERT_LE(now_ - connection.last_use_time, 30s);
    }
  }
}

TEST_F(ConnectionPoolTest, RenewsConnectionsOfABurstBeforeTheyExpireTogether) {
  CreatePool(256, 1, /*uses_tls=*/true);
  RunIdlePeriod(10s);
  std::mt19937 generator(1);
  for (int burst_index = 0; burst_index < 12; ++burst_index) {
    RunRound(generator() % 2 == 0 ? kFullReadyCount : generator() % kFullReadyCount);
    const IdlePeriod period = RunIdlePeriod(1s + generator() % 20 * 1s);
    EXPECT_GE(period.min_ready_count, kFullReadyCount);
    EXPECT_LE(period.max_interval_connect_count, 7);
    EXPECT_LE(period.max_open_count, 2 * 256);
  }
}

TEST_F(ConnectionPoolTest, FrequentBurstsNeedNoRenewals) {
  CreatePool(256, 1, /*uses_tls=*/true);
  RunIdlePeriod(10s);
  for (int burst_index = 0; burst_index < 6; ++burst_index) {
    RunRound(kFullReadyCount);
    EXPECT_EQ(RunIdlePeriod(5s).connect_count, 0);
  }
}

TEST_F(ConnectionPoolTest, FollowsIdleTimeoutOfServer) {
  CreatePool(256, 8, /*uses_tls=*/true);
  for (const int timeout_seconds : {5, 10, 3, 20, 60}) {
    server_idle_timeout_ = timeout_seconds * 1s;
    RunIdlePeriod(30s);
    const IdlePeriod period = RunIdlePeriod(30s);
    EXPECT_GE(period.min_ready_count, kFullReadyCount) << timeout_seconds;
    // The server closes only the probes.
    EXPECT_LE(period.server_close_count, timeout_seconds < 30 ? 60 : 0) << timeout_seconds;
    EXPECT_LE(period.connect_count, 30 * 256 / (std::min(timeout_seconds, 30) - 1))
        << timeout_seconds;
  }
}

TEST_F(ConnectionPoolTest, DuplicateOfOverdueRequestTakesMostRecentConnection) {
  CreatePool(32);
  const ConnectionPointer recent_connection = AcquireConnection();
  FinishRequest(recent_connection);
  EXPECT_NE(AcquireConnection(), recent_connection);
  now_ += 300ms;
  EXPECT_EQ(AcquireConnection(), recent_connection);
}

TEST_F(ConnectionPoolTest, AvoidsOlderConnectionsAfterTimeoutUntilTheyHaveExpired) {
  CreatePool(32);
  now_ += 1s;
  const ConnectionPointer dropped_connection = AcquireConnection();
  now_ += 1s;
  pool_->ReleaseConnection(dropped_connection, ConnectionPool::Disposition::kClose);
  const TimePoint timeout_time = now_;
  EXPECT_EQ(OpenDueConnections(), 1);
  std::set<ConnectionPointer> used_connections;
  for (; now_ < timeout_time + 30s; now_ += 1s) {
    const ConnectionPointer connection = AcquireConnection();
    FinishRequest(connection);
    used_connections.insert(connection);
  }
  EXPECT_EQ(used_connections.size(), 1);
  EXPECT_FALSE(used_connections.contains(AcquireConnection()));
}

TEST_F(ConnectionPoolTest, RecoversFromServerRestart) {
  CreatePool(256, 1, /*uses_tls=*/true);
  RunIdlePeriod(10s);
  RunRound(kFullReadyCount);
  server_connections_.clear();
  RunIdlePeriod(30s);
  const IdlePeriod period = RunIdlePeriod(30s);
  EXPECT_GE(period.min_ready_count, kFullReadyCount);
  EXPECT_LE(period.connect_count, 30 * 14);
}

TEST_F(ConnectionPoolTest, RenewalsTakeAtMostFivePercentOfACore) {
  handshake_cpu_time_ = 4ms;
  server_idle_timeout_ = 5s;
  CreatePool(256, 1, /*uses_tls=*/true);
  RunIdlePeriod(30s);
  const Duration cpu_time = RunIdlePeriod(100s).connect_count * handshake_cpu_time_;
  EXPECT_GT(cpu_time, 4800ms);
  EXPECT_LT(cpu_time, 5200ms);
}

TEST_F(ConnectionPoolTest, RetriesRefusedRenewalEvery15Seconds) {
  server_connection_limit_ = 0;
  CreatePool(256, 1, /*uses_tls=*/true);
  EXPECT_EQ(RunIdlePeriod(1min, /*sends_polls=*/false).connect_count, 4);
  server_connection_limit_ = SIZE_MAX;
  RunIdlePeriod(25s, /*sends_polls=*/false);
  EXPECT_GE(pool_->CountReadyConnections(), kFullReadyCount);
}

TEST_F(ConnectionPoolTest, ReturnsConnectionsToServerAtItsLimit) {
  server_connection_limit_ = 150;
  CreatePool(256, 1, /*uses_tls=*/true);
  EXPECT_EQ(RunIdlePeriod(5s).max_open_count, 150);
  // Only the polls keep connections open.
  EXPECT_LE(RunIdlePeriod(15s).min_ready_count, 75 + 7);
  EXPECT_TRUE(deliveries_.empty());
}

TEST_F(ConnectionPoolTest, ReservesConnectionsForEarlierClasses) {
  CreatePool(32);
  while (AcquireConnection(TrafficClass::kBulk)) continue;
  const ConnectionPointer interactive = AcquireConnection();
  ASSERT_NE(interactive, nullptr);
  while (AcquireConnection()) continue;
  EXPECT_NE(AcquireConnection(TrafficClass::kControl), nullptr);
  while (AcquireConnection(TrafficClass::kControl)) continue;
  FinishRequest(interactive);
  ASSERT_EQ(deliveries_.size(), 1);
  EXPECT_EQ(deliveries_.begin()->first, last_request_id_);
}

TEST_F(ConnectionPoolTest, SaturatedTlsPoolIsNotRenewed) {
  CreatePool(256, 1, /*uses_tls=*/true);
  pool_->SetSaturated(true);
  EXPECT_EQ(RunIdlePeriod(20s).connect_count, 0);
}

TEST_F(ConnectionPoolTest, ReplacesCancelledConnectionsWhenSaturationEnds) {
  CreatePool(256, 1, /*uses_tls=*/true);
  pool_->SetSaturated(true);
  for (int request_index = 0; request_index < 100; ++request_index) {
    pool_->ReleaseConnection(AcquireConnection(), ConnectionPool::Disposition::kClose);
  }
  EXPECT_EQ(OpenDueConnections(), 0);
  pool_->SetSaturated(false);
  EXPECT_EQ(OpenDueConnections(), 100);
}

TEST_F(ConnectionPoolTest, ReplacementsWaitForTheLastRoundOfABurst) {
  CreatePool(256, 1, /*uses_tls=*/true);
  for (int round_index = 0; round_index < 4; ++round_index) {
    const std::vector<ConnectionPointer> round = AcquireConnections(8);
    CancelRequests(10);
    now_ += 150ms;
    EXPECT_EQ(OpenDueConnections(), 0);
    for (const ConnectionPointer& connection : round) FinishRequest(connection);
    now_ += 40ms;
    EXPECT_EQ(OpenDueConnections(), 0);
  }
  EXPECT_LE(pool_->RunMaintenance(), now_ + 50ms);
  now_ += 10ms;
  EXPECT_EQ(OpenDueConnections(), 40);
}

TEST_F(ConnectionPoolTest, RenewalsWaitForABurstButNotForALastingLoad) {
  CreatePool(256, 1, /*uses_tls=*/true);
  for (int index = 0; index < 16; ++index) AcquireConnection(TrafficClass::kBulk);  // No burst.
  ASSERT_GT(RunIdlePeriod(12s).connect_count, 0);
  AcquireConnections(8);
  EXPECT_EQ(RunIdlePeriod(1400ms).connect_count, 0);
  EXPECT_EQ(RunIdlePeriod(200ms).connect_count, 7);
}

TEST_F(ConnectionPoolTest, BurstOpensConnectionsThatItLacks) {
  CreatePool(256, 1, /*uses_tls=*/true);
  AcquireConnections(8);
  CancelRequests(130);
  EXPECT_EQ(OpenDueConnections(), 2);  // Half of the pool stays.
  pool_->OpenConnections(140);
  EXPECT_EQ(OpenDueConnections(), 12);
  AcquireConnections(pool_->CountReadyConnections() + 5);
  EXPECT_EQ(OpenDueConnections(), 5);
  EXPECT_EQ(deliveries_.size(), 5);
}

TEST_F(ConnectionPoolTest, SaturatedTlsPoolGrowsOnlyForALongQueue) {
  CreatePool(64, 1, /*uses_tls=*/true);
  pool_->SetSaturated(true);
  pool_->ReleaseConnection(AcquireConnection(), ConnectionPool::Disposition::kClose);
  while (pool_->CountReadyConnections() > 0) AcquireConnection();
  EXPECT_EQ(OpenDueConnections(), 0);
  for (int request_index = 0; request_index < 30; ++request_index) AcquireConnection();
  EXPECT_EQ(OpenDueConnections(), 0);
  for (int request_index = 0; request_index < 63; ++request_index) AcquireConnection();
  EXPECT_EQ(OpenDueConnections(), 41);
  while (AcquireConnection(TrafficClass::kControl)) continue;
  OpenDueConnections();
  EXPECT_TRUE(deliveries_.contains(last_request_id_));
}

TEST_F(ConnectionPoolTest, LastingSaturationToleratesNoQueue) {
  CreatePool(64, 1, /*uses_tls=*/true);
  pool_->SetSaturated(true);
  for (int round_index = 0; round_index < 10; ++round_index) RunRound(60);
  EXPECT_EQ(OpenDueConnections(), 0);
  for (int request_index = 0; request_index < 65; ++request_index) AcquireConnection();
  EXPECT_EQ(OpenDueConnections(), 5);
}

TEST_F(ConnectionPoolTest, BulkRequestIsNotStarved) {
  CreatePool(32);
  const ConnectionPointer interactive = AcquireConnection();
  while (pool_->CountReadyConnections() > 0) AcquireConnection();
  AcquireConnection(TrafficClass::kBulk);
  const uint64_t bulk_request_id = last_request_id_;
  AcquireConnection();
  now_ += 1s;
  pool_->RunMaintenance();
  FinishRequest(interactive);
  EXPECT_TRUE(deliveries_.contains(bulk_request_id));
}

TEST_F(ConnectionPoolTest, ClosesSurplusOfBurst) {
  CreatePool(0);
  pool_->OpenConnections(200);
  EXPECT_EQ(OpenDueConnections(), 200);
  now_ += 6s;
  EXPECT_EQ(OpenDueConnections(), 0);
  EXPECT_EQ(pool_->CountReadyConnections(), 64);
  now_ += 10s;
  EXPECT_EQ(pool_->RunMaintenance(), kNoDeadline);
}

TEST_F(ConnectionPoolTest, AvoidsHungAddressUntilItResponds) {
  CreatePool(64, 8);
  EXPECT_EQ(RunRound(3).size(), 3);
  const ConnectionPointer hung = AcquireConnection();
  now_ += 300ms;
  EXPECT_EQ(RunRound(40).size(), 7);
  pool_->ReleaseConnection(hung, ConnectionPool::Disposition::kClose);
  EXPECT_FALSE(RunRound(40).contains(hung->address));
  now_ += AddressHealth::kRetryDelay;
  const ConnectionPointer control = AcquireConnection(TrafficClass::kControl);
  EXPECT_NE(control->address, hung->address);
  EXPECT_TRUE(RunRound(8).contains(hung->address));
  EXPECT_EQ(hung->address->health.GetFailureTime(), std::nullopt);
}

TEST_F(ConnectionPoolTest, ConnectsToNextAddressIfHandshakeHangs) {
  CreatePool(0, 2);
  AcquireConnection();
  const PoolAddress* const hung_address = pool_->BeginConnect();
  EXPECT_EQ(OpenDueConnections(), 0);
  now_ += 300ms;
  EXPECT_EQ(OpenDueConnections(), 1);
  EXPECT_NE((*deliveries_.at(1))->address, hung_address);
}

TEST_F(ConnectionPoolTest, FailsRequestOnlyAfterEachAddressHasFailed) {
  CreatePool(0, 3);
  AcquireConnection();
  std::set<PoolAddress*> addresses;
  while (PoolAddress* const address = pool_->BeginConnect()) {
    ASSERT_TRUE(addresses.insert(address).second);
    pool_->FinishConnect(*address, Status(StatusCode::kIoError, "connection refused"));
  }
  EXPECT_EQ(addresses.size(), 3);
  EXPECT_STATUS(deliveries_.at(1), kIoError);
  AcquireConnection();
  EXPECT_EQ(OpenDueConnections(), 1);
  EXPECT_OK(deliveries_.at(2));
}

TEST_F(ConnectionPoolTest, FollowsLookupsAndSurvivesFailedOne) {
  CreatePool(0);
  AcquireConnection();
  EXPECT_FALSE(pool_->BeginLookup());
  now_ += 6s;
  EXPECT_TRUE(pool_->BeginLookup());
  ListAddresses(1, 2);
  pool_->FinishLookup(Status(StatusCode::kIoError, "no name server"));
  EXPECT_EQ(OpenDueConnections(), 1);
  EXPECT_EQ((*deliveries_.at(1))->address->socket_address, SocketAddress{{1}});
}

}  // namespace
}  // namespace coldpage
