#include "net/http_client.h"

#include <gmock/gmock.h>
#include <openssl/ssl.h>
#include <poll.h>
#include <sys/socket.h>

#include <nlohmann/json.hpp>

#include "tests/support/scripted_http_server.h"
#include "tests/support/store_requests.h"
#include "tests/support/test_files.h"
#include "tools/store/rig_server.h"
#include "util/future.h"

namespace coldpage {
namespace {

using namespace std::chrono_literals;
using ResponseFuture = Future<Result<HttpClientResponse>>;

class HttpClientTest : public testing::Test {
 protected:
  void SetUp() override { CreateClient(server_.GetUrl()); }

  void CreateClient(const std::string& url) {
    url_ = url;
    client_ = GetValueOrThrow(HttpClient::Create(url, options_));
  }

  // Creates a certificate for store.test at `options_.ca_bundle_path`. Returns the path of its key.
  std::string CreateCertificate() {
    options_.ca_bundle_path = directory_.GetPath("certificate.pem");
    std::string key_path = directory_.GetPath("key.pem");
    const std::string command = fmt::format(
        "openssl req -x509 -newkey ed25519 -nodes -subj /CN=rig -addext "
        "subjectAltName=DNS:store.test -keyout '{}' -out '{}' 2>/dev/null",
        key_path, options_.ca_bundle_path);
    COLDPAGE_CHECK(std::system(command.c_str()) == 0);
    return key_path;
  }

  // Returns the client and the server of a new connection. Neither blocks.
  std::pair<std::unique_ptr<Socket>, std::unique_ptr<Socket>> CreateTlsSocketPair() {
    const std::string key_path = CreateCertificate();
    std::array<int, 2> descriptors{};
    COLDPAGE_CHECK(socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, descriptors.data()) == 0);
    auto client = std::make_unique<Socket>(descriptors[0]);
    auto server = std::make_unique<Socket>(descriptors[1]);
    client->SetBlocking(false);
    server->SetBlocking(false);
    const auto server_context = CreateServerTlsContext(options_.ca_bundle_path, key_path);
    const auto client_context = CreateClientTlsContext(options_.ca_bundle_path);
    SSL_CTX_set_read_ahead(GetValueOrThrow(client_context).get(), 1);  // As a Route does.
    EXPECT_TRUE(server->AcceptTls(GetValueOrThrow(server_context)).ok());
    EXPECT_TRUE(client->StartClientTls(GetValueOrThrow(client_context), {"store.test", 443}).ok());
    std::array<char, 16> buffer{};
    for (int flight = 0; flight < 4; ++flight) {
      std::ignore = client->ContinueTlsHandshake();
      std::ignore = server->Receive(buffer);
    }
    EXPECT_FALSE(client->IsInTlsHandshake() || server->IsInTlsHandshake());
    return {std::move(client), std::move(server)};
  }

  // The rig serves TLS on `address_count` addresses of the name store.test.
  void ConnectToRig(size_t address_count = 1) {
    const std::string key_path = CreateCertificate();
    rig_ =
        GetValueOrThrow(rig::RigServer::Start({.data_directory = directory_.GetPath("rig"),
                                               .profile = *rig::ParseProfile({{"name", "instant"}}),
                                               .tls_certificate_path = options_.ca_bundle_path,
                                               .tls_key_path = key_path,
                                               .address_count = address_count}));
    options_.resolve_address = [address_count](const Address& address) {
      std::vector<SocketAddress> addresses;
      for (size_t index = 1; index <= address_count; ++index) {
        const std::string host = fmt::format("127.0.0.{}", index);
        addresses.push_back(ResolveSocketAddresses({host, address.port})->front());
      }
      return addresses;
    };
    options_.thread_count = options_.handshake_thread_count = 2;
    CreateClient(fmt::format("https://store.test:{}", ParseUrl(rig_->GetUrl())->address.port));
  }

  // The URL of `request` is a path.
  ResponseFuture SubmitRequest(HttpClientRequest request,
                               TrafficClass traffic_class = TrafficClass::kInteractive) {
    request.url.insert(0, url_);
    ResponseFuture future(GetSystemRuntime());
    last_request_id_ = client_->Submit(
        traffic_class, [request] { return request; },
        [future](Result<HttpClientResponse> result) { future.SetValue(std::move(result)); });
    return future;
  }

  std::string FetchBody(const std::string& path, const char* method = "GET",
                        std::string body = "") {
    const ResponseFuture future = SubmitRequest({method, path, {}, Bytes(std::move(body))});
    const Result<HttpClientResponse>& response = future.WaitForValue();
    return response.ok() ? std::string(response->body.view()) : response.status().ToString();
  }

  int CountRigConnections() {
    return nlohmann::json::parse(FetchBody("/_rig/stats")).at("connections_opened");
  }

  TemporaryDirectory directory_;
  ScriptedHttpServer server_;
  std::unique_ptr<rig::RigServer> rig_;
  HttpClientOptions options_{.environment = MakeEnvironment({})};
  std::string url_;
  std::unique_ptr<HttpClient> client_;
  uint64_t last_request_id_ = 0;
};

TEST_F(HttpClientTest, ReadsEachFramingOnOneConnection) {
  const std::pair<const char*, const char*> cases[] = {
      {"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n2\r\nab\r\n1\r\nc\r\n0\r\nA: "
       "b\r\n\r\n",
       "abc"},
      {"HTTP/1.1 100 Continue\r\n\r\nHTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\nde", "de"},
      {"HTTP/1.1 304 Not Modified\r\nContent-Length: 9\r\n\r\n", ""},
      {"HTTP/1.1 204 No Content\r\n\r\n", ""}};
  for (const auto& [reply, expected_body] : cases) {
    server_.AddRawReply(reply, false);
    EXPECT_EQ(FetchBody("/"), expected_body);
  }
  server_.AddRawReply("HTTP/1.0 200 OK\r\n\r\nuntil the close", true);
  EXPECT_EQ(FetchBody("/"), "until the close");
  EXPECT_EQ(server_.GetAcceptedCount(), 1);
}

TEST_F(HttpClientTest, RefusesTruncatedAndMalformedResponses) {
  for (const char* reply : {"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n2\r\nab\r\n",
                            "HTTP/1.1 200 OK\r\nContent-Length: 3\r\n\r\nab",
                            "HTTP/1.1 200 OK\r\nContent-", "SSH-2.0\r\n\r\n", ""}) {
    server_.AddRawReply(reply, true);
    EXPECT_THAT(FetchBody("/"), testing::StartsWith("UNAVAILABLE")) << reply;
  }
}

TEST_F(HttpClientTest, NeverReturnsUnsolicitedResponse) {
  const std::string reply = "HTTP/1.1 200 OK\r\nContent-Length: 5\r\n\r\n";
  server_.AddRawReply(reply + "first" + reply + "extra", false);
  server_.AddReply(200, "", "second");
  EXPECT_EQ(FetchBody("/"), "first");
  EXPECT_EQ(FetchBody("/"), "second");
}

// An idle connection with such a record would return it as the response to the next request.
TEST_F(HttpClientTest, SocketReportsTlsRecordThatItReadAhead) {
  const auto [client_socket, server_socket] = CreateTlsSocketPair();
  Socket& client = *client_socket;
  Socket& server = *server_socket;
  std::array<char, 16> buffer{};
  ASSERT_TRUE(server.Send("first").ok() && server.Send("unsolicited").ok());
  EXPECT_EQ(GetValueOrThrow(client.Receive(buffer)), 5);
  EXPECT_FALSE(client.HasEvents(POLLIN));
  EXPECT_TRUE(client.MayHaveInput());
  EXPECT_EQ(GetValueOrThrow(client.Receive(buffer)), 11);
  EXPECT_FALSE(client.MayHaveInput());
}

TEST_F(HttpClientTest, PoolReadsSessionTicketsAndClosesConnectionWithOtherInput) {
  TimePoint now;
  ConnectionPool pool([&now] { return now; }, {0, /*uses_tls=*/true, [](size_t) {}});
  pool.FinishLookup(std::vector<SocketAddress>{{{1}}});
  pool.OpenConnections(2);
  std::vector<std::unique_ptr<Socket>> servers;
  while (PoolAddress* const address = pool.BeginConnect()) {
    auto [client, server] = CreateTlsSocketPair();
    ASSERT_TRUE(client->MayHaveInput());
    pool.FinishConnect(*address, std::make_unique<HttpConnection>(std::move(client)));
    servers.push_back(std::move(server));
  }
  ASSERT_EQ(pool.CountReadyConnections(), 2);
  ASSERT_TRUE(servers[0]->Send("HTTP/1.1 204 No Content\r\n\r\n").ok());

  now += RenewalSchedule::kInterval;
  pool.RunMaintenance();
  EXPECT_EQ(pool.CountReadyConnections(), 1);
  const ConnectionPointer connection = pool.AcquireConnection({});
  ASSERT_NE(connection, nullptr);
  EXPECT_FALSE(connection->http->GetSocket().MayHaveInput());
  EXPECT_FALSE(connection->http->HasBufferedInput());
}

TEST_F(HttpClientTest, RefusesHeaderWithLineBreak) {
  const ResponseFuture future = SubmitRequest({.headers = {{"if-match", "a\r\nb: c"}}});
  EXPECT_STATUS(future.WaitForValue(), kInvalidArgument);
}

TEST_F(HttpClientTest, TimeoutAndCloseEndRequests) {
  EXPECT_STATUS(ExecuteHttpRequest({.url = url_, .timeout = 20ms}, options_), kUnavailable);
  const ResponseFuture earlier = SubmitRequest({});
  client_->Close();
  const ResponseFuture later = SubmitRequest({});
  EXPECT_STATUS(earlier.WaitForValue(), kCancelled);
  EXPECT_STATUS(later.WaitForValue(), kCancelled);
}

TEST_F(HttpClientTest, ControlRequestRunsWhileOtherThreadsAreBlocked) {
  const Future<bool> is_released(GetSystemRuntime());
  for (const TrafficClass traffic_class : {TrafficClass::kInteractive, TrafficClass::kBulk}) {
    const auto block_thread = [is_released]() -> Result<HttpClientRequest> {
      is_released.WaitUntil(kNoDeadline);
      return Status(StatusCode::kCancelled, "");
    };
    client_->Submit(traffic_class, block_thread, [](const auto&) {});
  }
  server_.AddReply(200);
  EXPECT_TRUE(
      SubmitRequest({}, TrafficClass::kControl).WaitUntil(GetSystemRuntime().GetTime() + 15s));
  is_released.SetValue(true);
}

TEST_F(HttpClientTest, TransfersRangesOverTlsBesideCancellations) {
  ConnectToRig();
  std::string object;
  while (object.size() < 3 * kMiB) object += std::to_string(object.size());
  FetchBody("/bucket/key", "PUT", object);
  FetchBody(
      "/_rig/profile", "POST",
      R"({"name": "realistic", "min_delay_ms": 0, "max_delay_ms": 5, "requests_per_connection": 3})");
  for (size_t max_size = 40; max_size < object.size(); max_size = max_size * 5 / 2) {
    std::vector<std::pair<ResponseFuture, uint64_t>> requests;
    for (size_t index = 0; index < 12; ++index) {
      const std::string range = fmt::format("bytes={}-{}", index * max_size / 13, max_size - 1);
      const ResponseFuture future = SubmitRequest({"GET", "/bucket/key", {{"range", range}}});
      requests.emplace_back(future, last_request_id_);
    }
    for (size_t index = 0; index < requests.size(); index += 2) {
      const Result<HttpClientResponse>& response = requests[index].first.WaitForValue();
      client_->Cancel(requests[index + 1].second, kMiB);
      ASSERT_OK(response);
      EXPECT_TRUE(response->body.view() ==
                  object.substr(0, max_size).substr(index * max_size / 13));
    }
  }
}

TEST_F(HttpClientTest, CancelKeepsConnectionOnlyIfLittleRemains) {
  ConnectToRig();
  FetchBody("/bucket/key", "PUT", std::string(50'000, 'x'));
  FetchBody("/_rig/profile", "POST", R"({"name": "instant", "connection_mb_per_s": 0.5})");
  for (const uint64_t max_drain_bytes : {50'000, 1000}) {
    const Future<uint64_t> request_id(GetSystemRuntime());
    const ResponseFuture future =
        SubmitRequest({.url = "/bucket/key", .on_headers = [=, this](uint64_t) {
                         client_->Cancel(request_id.WaitForValue(), max_drain_bytes);
                       }});
    request_id.SetValue(last_request_id_);
    EXPECT_STATUS(future.WaitForValue(), kCancelled);
    const bool is_drained = max_drain_bytes == 50'000;
    for (int count = 0; is_drained && count < 1000 && client_->CountReadyConnections() == 0;
         ++count) {
      GetSystemRuntime().SleepFor(5ms);
    }
    EXPECT_EQ(client_->CountReadyConnections(), is_drained ? 1 : 0);
  }
}

TEST_F(HttpClientTest, ReportsProgressOfSlowBody) {
  constexpr uint64_t kBodyBytes = 250'000;
  ConnectToRig();
  FetchBody("/bucket/key", "PUT", std::string(kBodyBytes, 'x'));
  FetchBody("/_rig/profile", "POST", R"({"name": "instant", "connection_mb_per_s": 0.25})");
  std::vector<uint64_t> byte_counts;
  const ResponseFuture future =
      SubmitRequest({.url = "/bucket/key", .on_progress = [&](uint64_t received_bytes) {
                       byte_counts.push_back(received_bytes);
                     }});
  ASSERT_OK(future.WaitForValue());
  ASSERT_FALSE(byte_counts.empty());
  EXPECT_TRUE(std::ranges::is_sorted(byte_counts));
  EXPECT_GT(byte_counts.back(), 0);
  EXPECT_LT(byte_counts.back(), kBodyBytes);
}

TEST_F(HttpClientTest, ReplacesConnectionAtRequestLimit) {
  ConnectToRig();
  FetchBody("/_rig/profile", "POST", R"({"name": "instant", "requests_per_connection": 5})");
  for (int request_index = 1; request_index < 20; ++request_index) {
    EXPECT_EQ(CountRigConnections(), 1 + request_index / 5);
  }
}

TEST_F(HttpClientTest, AvoidsAddressWhoseHandshakesHang) {
  ConnectToRig(4);
  FetchBody("/bucket/key", "PUT", "body");
  FetchBody("/_rig/faults", "POST", R"({"action": "hang", "address": "127.0.0.[12]"})");
  CreateClient(url_);
  const TimePoint start_time = GetSystemRuntime().GetTime();
  for (int count = 0; count < 10; ++count) EXPECT_EQ(FetchBody("/bucket/key"), "body");
  EXPECT_LT(GetSystemRuntime().GetTime() - start_time, 10s);  // Two connect timeouts.
}

TEST_F(HttpClientTest, RefusesCertificateOfAnotherHost) {
  ConnectToRig();
  CreateClient("https://other" + url_.substr(url_.find('.')));
  EXPECT_THAT(FetchBody("/"), testing::MatchesRegex("PERMISSION_DENIED.*hostname mismatch"));
}

}  // namespace
}  // namespace coldpage
