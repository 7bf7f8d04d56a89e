#include "tools/store/rig_server.h"

#include <gmock/gmock.h>

#include <nlohmann/json.hpp>
#include <pugixml.hpp>
#include <thread>

#include "tests/support/assertions.h"
#include "tests/support/test_files.h"
#include "tools/store/bandwidth_sharing.h"
#include "tools/store/http_client.h"

namespace coldpage::rig {
namespace {

using Json = nlohmann::json;
using testing::ElementsAre;
using testing::HasSubstr;

// The parameter is the number of shards behind the rig.
class RigServerTest : public testing::TestWithParam<int> {
 protected:
  Result<ClientResponse> TrySend(std::string method, const std::string& target,
                                 std::string body = "",
                                 std::vector<std::string> header_lines = {}) const {
    return SendHttpRequest(
        {std::move(method), server_->GetUrl() + target, std::move(header_lines), std::move(body)});
  }

  ClientResponse Send(std::string method, const std::string& target, std::string body = "",
                      std::vector<std::string> header_lines = {}) const {
    return GetValueOrThrow(
        TrySend(std::move(method), target, std::move(body), std::move(header_lines)));
  }

  Json CallControl(std::string method, const std::string& path, std::string body = "") const {
    return GetValueOrThrow(CallJsonApi({.method = std::move(method),
                                        .url = server_->GetUrl() + "/_rig/" + path,
                                        .body = std::move(body)}));
  }

  void AddFault(std::string rule) const { CallControl("POST", "faults", std::move(rule)); }

  // Returns the keys and common prefixes of each page, separated by spaces.
  std::vector<std::string> ListPages(const std::string& parameters) const {
    std::vector<std::string> pages;
    const std::string first_target = "/b?list-type=2&" + parameters;
    for (std::string target = first_target; !target.empty();) {
      pugi::xml_document document;
      document.load_string(Send("GET", target).body.c_str());
      std::vector<std::string> names;
      for (const auto& item : document.select_nodes("//Contents/Key | //CommonPrefixes/Prefix")) {
        names.emplace_back(item.node().child_value());
      }
      pages.push_back(fmt::format("{}", fmt::join(names, " ")));
      const std::string token = document.first_child().child_value("NextContinuationToken");
      target = token.empty() ? "" : fmt::format("{}&continuation-token={}", first_target, token);
    }
    return pages;
  }

  static std::unique_ptr<RigServer> StartRig(RigOptions options) {
    options.profile = GetValueOrThrow(ParseProfile({{"name", "instant"}}));
    return GetValueOrThrow(RigServer::Start(options));
  }

  void SetUp() override {
    RigOptions options{.data_directory = directory_.GetPath(), .address_count = 2};
    for (int index = 0; index < GetParam(); ++index) {
      shards_.push_back(
          StartRig({.data_directory = fmt::format("{}/{}", directory_.GetPath(), index)}));
      options.shard_urls.push_back(shards_.back()->GetUrl());
    }
    server_ = StartRig(options);
  }

  TemporaryDirectory directory_;
  std::vector<std::unique_ptr<RigServer>> shards_;
  std::unique_ptr<RigServer> server_;
};

INSTANTIATE_TEST_SUITE_P(ShardCount, RigServerTest, testing::Values(0, 3));

TEST_P(RigServerTest, SelectsFaultsByAddress) {
  std::string second_url = server_->GetUrl() + "/b/key";
  second_url.replace(second_url.find(".1:"), 3, ".2:");
  AddFault(R"({"action": "error", "address": "127.0.0.2"})");
  EXPECT_EQ(GetValueOrThrow(SendHttpRequest({"GET", second_url})).status, 503);
  EXPECT_EQ(Send("GET", "/b/key").status, 404);
  EXPECT_EQ(Send("POST", "/_rig/faults", R"({"action": "hang"})").status, 400);
}

TEST_P(RigServerTest, ServesRanges) {
  EXPECT_EQ(Send("PUT", "/b").status, 200);
  EXPECT_EQ(Send("PUT", "/b/key", "0123456789").headers["etag"],
            "\"781e5e245d69b566979b86e28d23f2c7\"");
  for (const auto& [range, status, body] : {std::tuple("2-4", 206, "234"),
                                            {"7-", 206, "789"},
                                            {"-2", 206, "89"},
                                            {"8-99", 206, "89"},
                                            {"0-1,4-5", 200, "0123456789"},
                                            {"5-2", 200, "0123456789"}}) {
    const ClientResponse response =
        Send("GET", "/b/key", "", {fmt::format("Range: bytes={}", range)});
    EXPECT_EQ(response.status, status) << range;
    EXPECT_EQ(response.body, body) << range;
  }
  EXPECT_EQ(Send("GET", "/b/key", "", {"Range: bytes=8-99"}).headers["content-range"],
            "bytes 8-9/10");
  EXPECT_EQ(Send("GET", "/b/key", "", {"Range: bytes=10-"}).status, 416);
  EXPECT_EQ(Send("HEAD", "/b/key").headers["content-length"], "10");
  EXPECT_EQ(Send("GET", "/other/key").status, 404);
  EXPECT_EQ(Send("PUT", "/b/" + std::string(1025, 'k')).status, 400);
  EXPECT_EQ(Send("POST", "/b/key?uploads").status, 501);
}

TEST_P(RigServerTest, EnforcesConditions) {
  EXPECT_EQ(Send("PUT", "/b/key", "0", {"If-Match: \"any\""}).status, 404);
  const std::string etag = Send("PUT", "/b/key", "1", {"If-None-Match: *"}).headers["etag"];
  EXPECT_EQ(Send("PUT", "/b/key", "2", {"If-None-Match: *"}).status, 412);
  EXPECT_EQ(Send("GET", "/b/key", "", {"If-None-Match: " + etag}).status, 304);
  EXPECT_EQ(Send("PUT", "/b/key", "3", {"If-Match: " + etag}).status, 200);
  for (const char* method : {"PUT", "GET", "DELETE"}) {
    EXPECT_EQ(Send(method, "/b/key", "4", {"If-Match: " + etag}).status, 412) << method;
  }
  EXPECT_EQ(Send("GET", "/b/key", "", {"If-None-Match: " + etag}).body, "3");
  AddFault(R"({"action": "ignore_conditions"})");
  EXPECT_EQ(Send("PUT", "/b/key", "5", {"If-Match: " + etag}).status, 200);
}

TEST_P(RigServerTest, CopiesAndDeletes) {
  Send("PUT", "/b/a%20%26", "body");
  EXPECT_EQ(Send("PUT", "/b/copy", "", {"x-amz-copy-source: /b/a%20%26"}).status, 200);
  EXPECT_EQ(Send("PUT", "/b/copy", "", {"x-amz-copy-source: /b/missing"}).status, 404);
  EXPECT_THAT(ListPages(""), ElementsAre("a & copy"));
  EXPECT_EQ(
      Send("POST", "/b?delete", "<Delete><Object><Key>a &amp;</Key></Object></Delete>").status,
      200);
  EXPECT_EQ(Send("POST", "/b?delete", "<Delete>").status, 400);
  EXPECT_EQ(Send("GET", "/b/copy").body, "body");
  EXPECT_EQ(Send("DELETE", "/b/copy").status, 204);
  EXPECT_EQ(Send("DELETE", "/b/copy").status, 204);
  EXPECT_THAT(ListPages(""), ElementsAre(""));
}

TEST_P(RigServerTest, ListsInPages) {
  for (const char* target : {"/b/a", "/b/d/1", "/b/d/2", "/b/d0", "/b/e/f/1", "/b/g", "/b2/a"}) {
    Send("PUT", target);
  }
  EXPECT_THAT(ListPages("max-keys=3"), ElementsAre("a d/1 d/2", "d0 e/f/1 g"));
  EXPECT_THAT(ListPages("delimiter=/&max-keys=2"), ElementsAre("a d/", "d0 e/", "g"));
  EXPECT_THAT(ListPages("prefix=e/&delimiter=/"), ElementsAre("e/f/"));
  EXPECT_THAT(ListPages("prefix=d&start-after=d/1"), ElementsAre("d/2 d0"));
  EXPECT_THAT(ListPages("delimiter=/&start-after=d/"), ElementsAre("d0 g e/"));
  AddFault(R"({"action": "list_page_limit", "max_keys": 1})");
  EXPECT_THAT(ListPages("prefix=d/"), ElementsAre("d/1", "d/2"));
}

TEST_P(RigServerTest, CountsPacedTransfers) {
  CallControl("POST", "profile", R"({"name": "reference", "min_delay_ms": 1, "max_delay_ms": 2})");
  CallControl("POST", "track?parent=b/");
  std::string body;
  while (body.size() < 2'000'000) body += fmt::format("{:10}", body.size());
  Send("PUT", "/b/one/key", body, {"User-Agent: writer"});
  EXPECT_EQ(Send("GET", "/b/one/key").body, body);
  Send("HEAD", "/b/two/key");
  const Json stats = CallControl("GET", "stats?by=prefix");
  EXPECT_EQ(stats["requests"]["GET"], 1);
  EXPECT_EQ(stats["bytes_sent"], body.size());
  EXPECT_EQ(stats["bytes_received"], body.size());
  EXPECT_EQ(stats["groups"]["one"]["requests"]["PUT"], 1);
  EXPECT_EQ(stats["groups"]["two"]["requests"]["HEAD"], 1);
  EXPECT_EQ(CallControl("GET", "stats?by=user_agent")["groups"]["writer"]["bytes_sent"], 0);
}

TEST_P(RigServerTest, CountsByFirstMatchingPattern) {
  CallControl("POST", "patterns", R"(["b/*/manifest", "b/*"])");
  Send("PUT", "/b/one/manifest", "body");
  Send("GET", "/b/two/manifest");
  Send("GET", "/b/one/boot");
  const Json groups = CallControl("GET", "stats?by=pattern")["groups"];
  EXPECT_EQ(groups["b/*/manifest"]["requests"]["GET"], 1);
  EXPECT_EQ(groups["b/*/manifest"]["bytes_received"], 4);
  EXPECT_EQ(groups["b/*"]["requests"]["GET"], 1);
  EXPECT_EQ(Send("POST", "/_rig/patterns", "[1]").status, 400);
}

using GatewayTest = RigServerTest;
INSTANTIATE_TEST_SUITE_P(ShardCount, GatewayTest, testing::Values(1));

TEST_P(GatewayTest, ServesLoadedReplicasOnlyWhileTheShardHasTheSameBytes) {
  const auto get_shard_sent_bytes = [&]() -> uint64_t {
    return GetValueOrThrow(
        CallJsonApi({.url = shards_[0]->GetUrl() + "/_rig/stats"}))["bytes_sent"];
  };
  Send("PUT", "/b/source", "0123456789");
  Send("PUT", "/b/copy", "", {"x-amz-copy-source: /b/source"});
  EXPECT_EQ(CallControl("POST", "replicas")["loaded_bytes"], 10);
  const uint64_t initial_bytes = get_shard_sent_bytes();
  EXPECT_EQ(Send("GET", "/b/copy").body, "0123456789");
  EXPECT_EQ(Send("GET", "/b/copy", "", {"Range: bytes=2-4"}).body, "234");
  EXPECT_EQ(get_shard_sent_bytes(), initial_bytes);

  Send("PUT", "/b/source", "replaced");
  EXPECT_EQ(Send("GET", "/b/source").body, "replaced");
  Send("PUT", "/b/copy", "", {"x-amz-copy-source: /b/source"});
  EXPECT_EQ(Send("GET", "/b/copy").body, "replaced");
  Send("DELETE", "/b/copy");
  EXPECT_EQ(Send("GET", "/b/copy").status, 404);
}

TEST_P(GatewayTest, SendsBytesBeforeTheShardHasSentAll) {
  Send("PUT", "/b/key", std::string(8'000'000, 'a'));
  ASSERT_OK(CallJsonApi({.method = "POST",
                         .url = shards_[0]->GetUrl() + "/_rig/profile",
                         .body = R"({"name": "instant", "connection_mb_per_s": 0.3})"}));
  size_t received_bytes = 0;
  const auto stop_shard = [&](const ClientResponse& head, std::string_view bytes) {
    EXPECT_EQ(head.status, 200);
    received_bytes += bytes.size();
    shards_.clear();
  };
  EXPECT_STATUS(HttpClient().SendRequest({.url = server_->GetUrl() + "/b/key"}, stop_shard),
                kUnavailable);
  EXPECT_GT(received_bytes, 0);
}

TEST_P(GatewayTest, SharesBandwidthThroughCoordinator) {
  Profile profile{.shared_mb_per_s = 60};
  std::array<BandwidthAllocator, 2> allocators;
  const BandwidthAllocator::Transfer transfer(allocators[0], "node-0");
  std::optional<BandwidthAllocator::Transfer> remote_transfer(std::in_place, allocators[1],
                                                              "node-1");
  const auto start_sharing = [&](BandwidthAllocator& allocator) {
    return std::jthread(ShareBandwidth, shards_[0]->GetUrl(), std::ref(allocator),
                        [&] { return profile; });
  };
  const std::array threads = {start_sharing(allocators[0]), start_sharing(allocators[1])};
  while (transfer.GetRate(profile) != 30) std::this_thread::yield();
  remote_transfer.reset();
  while (transfer.GetRate(profile) == 30) std::this_thread::yield();
  EXPECT_EQ(transfer.GetRate(profile), 60);
}

TEST_P(RigServerTest, CancelledRequestCountsAndSendsNoBytes) {
  Send("PUT", "/b/key", "body");
  AddFault(R"({"action": "delay", "delay_ms": 3600000})");
  while (CallControl("GET", "stats")["requests"]["GET"] == 0) {
    ASSERT_FALSE(SendHttpRequest({.url = server_->GetUrl() + "/b/key", .timeout_ms = 50}).ok());
  }
  while (CallControl("GET", "stats")["open_connections"] != 1) std::this_thread::yield();
  EXPECT_EQ(CallControl("GET", "stats")["bytes_sent"], 0);
}

TEST_P(RigServerTest, WriteFaultsApplyOrDropTheWrite) {
  for (const auto& [action, expected_status, is_applied] : {std::tuple("error", 409, false),
                                                            {"error_after_write", 409, true},
                                                            {"reset", 0, false},
                                                            {"lost_reply", 0, true}}) {
    AddFault(Json{{"action", action}, {"method", "PUT"}, {"status", 409}, {"count", 1}}.dump());
    const std::string target = fmt::format("/b/{}", action);
    const Result<ClientResponse> response = TrySend("PUT", target, "body");
    EXPECT_EQ(response.ok() ? response->status : 0, expected_status) << action;
    EXPECT_EQ(Send("GET", target).status, is_applied ? 200 : 404) << action;
  }
}

TEST_P(RigServerTest, LateWriteLandsAfterItsReply) {
  AddFault(R"({"action": "late_write", "key": "slow", "status": 500, "delay_ms": 3600000})");
  AddFault(R"({"action": "late_write", "key": "fast", "delay_ms": 10})");
  EXPECT_EQ(Send("PUT", "/b/slow", "body").status, 500);
  EXPECT_STATUS(TrySend("PUT", "/b/fast", "body"), kUnavailable);
  while (Send("GET", "/b/fast").body != "body") std::this_thread::yield();
  EXPECT_EQ(Send("GET", "/b/slow").status, 404);
}

TEST_P(RigServerTest, ShortensAndDamagesBodies) {
  const std::string body(600'000, 'a');
  Send("PUT", "/b/key", body);
  AddFault(R"({"action": "short_body", "count": 1})");
  EXPECT_STATUS(TrySend("GET", "/b/key"), kUnavailable);
  AddFault(R"({"action": "damaged_body", "count": 1})");
  EXPECT_EQ(std::ranges::count(Send("GET", "/b/key").body, 'a'), body.size() - 1);
  EXPECT_EQ(Send("GET", "/b/key").body, body);
}

TEST_P(RigServerTest, ThrottlesEachPrefixAndKey) {
  AddFault(R"({"action": "slow_down", "method": "GET", "requests_per_second": 0.001})");
  AddFault(R"({"action": "key_write_limit", "requests_per_second": 0.001})");
  EXPECT_EQ(Send("PUT", "/b/one/a", "1").status, 200);
  EXPECT_EQ(Send("PUT", "/b/one/a", "2").status, 429);
  EXPECT_EQ(Send("PUT", "/b/two/a", "3").status, 200);
  EXPECT_EQ(Send("GET", "/b/one/a").body, "1");
  EXPECT_THAT(Send("GET", "/b/one/b").body, HasSubstr("SlowDown"));
  EXPECT_EQ(Send("GET", "/b/two/a").body, "3");
}

TEST_P(RigServerTest, BlackholeHoldsOneUserAgentUntilItIsRemoved) {
  AddFault(R"({"action": "blackhole", "user_agent": "node-1*"})");
  const std::jthread writer([&] {
    EXPECT_STATUS(TrySend("PUT", "/b/key", "body", {"User-Agent: node-10"}), kUnavailable);
  });
  while (CallControl("GET", "faults")["faults"][0]["hit_count"] == 0) std::this_thread::yield();
  EXPECT_EQ(Send("GET", "/b/key", "", {"User-Agent: node-2"}).status, 404);
  CallControl("DELETE", "faults/1");
}

TEST_P(RigServerTest, RefusesInvalidControlRequests) {
  for (const char* rule : {"{", R"({"action": "unknown"})", R"({"action": "error", "keys": "a"})",
                           R"({"action": "error", "probability": 2})"}) {
    EXPECT_EQ(Send("POST", "/_rig/faults", rule).status, 400) << rule;
  }
  EXPECT_EQ(Send("DELETE", "/_rig/faults/9").status, 404);
  EXPECT_STATUS(RigServer::Start({.listen_address = "127.0.0.1"}), kInvalidArgument);
}

}  // namespace
}  // namespace coldpage::rig
