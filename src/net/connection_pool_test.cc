#include "net/connection_pool.h"

#include <sys/socket.h>

#include <array>
#include <set>

#include "tests/support/assertions.h"
#include "util/file_descriptor.h"

namespace coldpage {
namespace {

using namespace std::chrono_literals;

// Plays the connectors and the server, on virtual time.
class ConnectionPoolTest : public testing::Test {
 protected:
  void CreatePool(size_t spare_connection_count, char address_count = 1, bool uses_tls = false) {
    pool_ = std::make_unique<ConnectionPool>(
        [this] { return now_; },
        ConnectionPoolOptions{spare_connection_count, uses_tls, [](size_t) {}});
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
      std::array<int, 2> descriptors{};
      COLDPAGE_CHECK(socketpair(AF_UNIX, SOCK_STREAM, 0, descriptors.data()) == 0);
      server_sockets_.emplace_back(descriptors[0]);
      pool_->FinishConnect(
          *address, std::make_unique<HttpConnection>(std::make_unique<Socket>(descriptors[1])));
    }
    return opened_count;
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
    pool_->RecordResponse(*connection, false);
    pool_->ReleaseConnection(connection, ConnectionPool::Disposition::kReuse);
  }

  // Returns the addresses that the requests used.
  std::set<PoolAddress*> RunRound(size_t request_count) {
    std::vector<ConnectionPointer> connections(request_count);
    std::set<PoolAddress*> addresses;
    for (ConnectionPointer& connection : connections) connection = AcquireConnection();
    for (const ConnectionPointer& connection : connections) {
      FinishRequest(connection);
      if (connection) addresses.insert(connection->address);
    }
    return addresses;
  }

  TimePoint now_{1h};
  std::unique_ptr<ConnectionPool> pool_;
  std::vector<FileDescriptor> server_sockets_;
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

TEST_F(ConnectionPoolTest, UnusedPoolIsNotReplaced) {
  CreatePool(8);
  server_sockets_.clear();
  now_ += 1s;
  EXPECT_EQ(OpenDueConnections(), 0);
  EXPECT_EQ(pool_->CountReadyConnections(), 0);
}

TEST_F(ConnectionPoolTest, RequestsEarnReplacementsOfExpiredConnections) {
  CreatePool(8);
  // The initial budget is for 8 connections, and 128 requests earn 2.
  for (const size_t expected_count : {8, 2, 2}) {
    for (int request_index = 0; request_index < 128; ++request_index) RunRound(1);
    server_sockets_.clear();
    now_ += 1s;
    EXPECT_EQ(OpenDueConnections(), expected_count);
  }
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

TEST_F(ConnectionPoolTest, TlsPoolGrowsToTheSizeThatAllRequestsKeepOpen) {
  CreatePool(32, 1, /*uses_tls=*/true);
  size_t opened_count = 0;
  for (int request_index = 0; request_index < 1000; ++request_index) {
    now_ += 80ms;
    FinishRequest(AcquireConnection(TrafficClass::kBulk));
    opened_count += OpenDueConnections();
  }
  EXPECT_EQ(opened_count, 96);
  EXPECT_EQ(pool_->CountReadyConnections(), 126);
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
