#include "cluster/peer_transport.h"

#include <netinet/in.h>

#include <future>

#include "cluster/peer_protocol.h"
#include "tests/support/assertions.h"
#include "util/file_descriptor.h"

namespace coldpage {
namespace {

constexpr Duration kUnreachedTimeout = std::chrono::minutes(1);

// The test's thread is the peer. Until it accepts a connection, it behaves like a paused process.
class PeerTransportTest : public testing::Test {
 protected:
  void SetUp() override {
    sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
    socklen_t size = sizeof(address);
    ASSERT_EQ(bind(listener_.get(), reinterpret_cast<sockaddr*>(&address), size), 0);
    ASSERT_EQ(getsockname(listener_.get(), reinterpret_cast<sockaddr*>(&address), &size), 0);
    ASSERT_EQ(listen(listener_.get(), 8), 0);
    peer_ = {"peer", fmt::format("http://127.0.0.1:{}", ntohs(address.sin_port))};
  }

  std::future<PeerReply> StartRequest() {
    return std::async(std::launch::async, [this] { return transport_.Send(peer_, request_); });
  }

  std::unique_ptr<HttpConnection> AcceptConnection() {
    return std::make_unique<HttpConnection>(
        std::make_unique<Socket>(accept(listener_.get(), nullptr, nullptr)));
  }

  static Status ReadBody(HttpConnection& connection) {
    return connection.ReadBody(kKiB, [](std::string_view) { return Status(); });
  }

  static void ReadRequest(HttpConnection& connection) {
    if (!GetValueOrThrow(connection.ReadRequestHead())->FindField("Expect").empty()) {
      EXPECT_OK(connection.WriteInterimResponse(100));
    }
    EXPECT_OK(ReadBody(connection));
  }

  // Answers `reply` on a new connection, which the transport then keeps.
  std::unique_ptr<HttpConnection> ServeRequest(std::future<PeerReply> reply) {
    std::unique_ptr<HttpConnection> connection = AcceptConnection();
    ReadRequest(*connection);
    EXPECT_OK(connection->WriteResponse({.body = "reply"}, true));
    EXPECT_EQ(reply.get().response.body, "reply");
    return connection;
  }

  const FileDescriptor listener_{socket(AF_INET, SOCK_STREAM, 0)};
  Member peer_;
  PeerTransport transport_{"", nullptr};
  PeerRequest request_{.target = "/write",
                       .body = "body",
                       .connect_timeout = kUnreachedTimeout,
                       .inactivity_timeout = kUnreachedTimeout,
                       .is_repeatable = false,
                       .waits_for_continue = true};
};

TEST_F(PeerTransportTest, PausedPeerNeverReceivesTheBody) {
  const auto connection = ServeRequest(StartRequest());
  request_.acknowledgement_timeout = std::chrono::milliseconds(10);
  EXPECT_EQ(StartRequest().get().outcome, PeerOutcome::kNotRun);
  EXPECT_OK(connection->ReadRequestHead());
  EXPECT_STATUS(ReadBody(*connection), kIoError);
}

TEST_F(PeerTransportTest, RequestIsRepeatedAfterAFailureOfItsPooledConnection) {
  auto connection = ServeRequest(StartRequest());
  for (const bool waits_for_continue : {true, false}) {
    request_.waits_for_continue = waits_for_continue;
    request_.is_repeatable = !waits_for_continue;
    std::future<PeerReply> reply = StartRequest();
    EXPECT_OK(connection->ReadRequestHead());
    connection.reset();
    connection = ServeRequest(std::move(reply));
  }
}

TEST_F(PeerTransportTest, WriteIsNotRepeatedAfterItsBodyWasSent) {
  auto connection = ServeRequest(StartRequest());
  std::future<PeerReply> reply = StartRequest();
  ReadRequest(*connection);
  connection.reset();
  EXPECT_EQ(reply.get().outcome, PeerOutcome::kNoReply);
}

TEST_F(PeerTransportTest, RefusalCanPrecedeTheBody) {
  std::future<PeerReply> reply = StartRequest();
  const auto connection = AcceptConnection();
  EXPECT_OK(connection->ReadRequestHead());
  EXPECT_OK(connection->WriteResponse({.status_code = 401}, false));
  EXPECT_EQ(reply.get().response.status_code, 401);
  EXPECT_STATUS(ReadBody(*connection), kIoError);
}

TEST_F(PeerTransportTest, OnlyAStalledHeartbeatCallsTheHandler) {
  int call_count = 0;
  request_.stops_at_stall = [&] { return ++call_count == 2; };
  std::future<PeerReply> reply = StartRequest();
  const auto connection = AcceptConnection();
  ReadRequest(*connection);
  HttpFields fields;
  fields.Add(kStalledField, "true");
  for (const HttpFields& heartbeat : {HttpFields(), fields, HttpFields(), fields}) {
    EXPECT_OK(connection->WriteInterimResponse(102, heartbeat));
  }
  EXPECT_EQ(reply.get().outcome, PeerOutcome::kNoReply);
  EXPECT_EQ(call_count, 2);
}

}  // namespace
}  // namespace coldpage
