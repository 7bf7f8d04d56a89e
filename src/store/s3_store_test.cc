#include "store/s3_store.h"

#include <gmock/gmock.h>

#include <set>
#include <thread>

#include "store/s3_config.h"
#include "store/s3_protocol.h"
#include "tests/support/scripted_http_server.h"
#include "tests/support/store_requests.h"
#include "util/future.h"

namespace coldpage {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;
using testing::Not;
using Variables = std::map<std::string, std::string>;

constexpr std::string_view kEtagLine = "ETag: \"e\"\r\n";

std::string MakeErrorBody(std::string_view code) {
  return fmt::format("<?xml version=\"1.0\"?><Error><Code>{}</Code></Error>", code);
}

bool WaitUntil(const std::function<bool()>& is_ready) {
  for (int count = 0; count < 10'000 && !is_ready(); ++count) GetSystemRuntime().SleepFor(2ms);
  return is_ready();
}

class S3StoreTest : public testing::Test {
 protected:
  void SetUp() override { OpenStore(); }
  void OpenStore(Variables variables = {}, const StoreOptions& options = {}) {
    variables["AWS_ENDPOINT_URL"] = server_.GetUrl();
    store_ =
        GetValueOrThrow(OpenS3Store("s3://bucket/prefix", options, MakeEnvironment(variables)));
  }
  Result<StoreResponse> ExecuteWithReply(const StoreRequest& request, int status_code,
                                         std::string_view header_lines, std::string_view body) {
    server_.AddReply(status_code, header_lines, body);
    return ExecuteRequest(*store_, request);
  }

  ScriptedHttpServer server_;
  std::shared_ptr<ObjectStore> store_;
};

// HttpClient::Cancel would otherwise keep the request until the store has started its body.
TEST(S3ProtocolTest, ExpectsAReplyWithoutABoundedRangeToBeLarge) {
  EXPECT_EQ(BuildS3Request({}, {.key = "key", .range = ByteRange{5, 7}}).expected_body_bytes, 7);
  EXPECT_EQ(BuildS3Request({}, {.key = "key"}).expected_body_bytes, ByteRange::kToEnd);
}

TEST_F(S3StoreTest, ClassifiesErrors) {
  const std::tuple<int, const char*, StatusCode> cases[] = {
      {412, "PreconditionFailed", StatusCode::kPreconditionFailed},
      {404, "NoSuchKey", StatusCode::kPreconditionFailed},
      {404, "NoSuchBucket", StatusCode::kPermissionDenied},
      {409, "ConditionalRequestConflict", StatusCode::kUnavailable},
      {400, "RequestTimeout", StatusCode::kUnavailable},
      {500, "InternalError", StatusCode::kUnavailable},
      {501, "NotImplemented", StatusCode::kUnsupported},
      {503, "SlowDown", StatusCode::kThrottled},
      {429, "", StatusCode::kThrottled},
      {400, "KMS.ThrottlingException", StatusCode::kThrottled},
      {400, "BadDigest", StatusCode::kUnavailable},
      {400, "TokenRefreshRequired", StatusCode::kPermissionDenied},
      {403, "RequestTimeTooSkewed", StatusCode::kPermissionDenied},
      {403, "AccessDenied", StatusCode::kPermissionDenied}};
  for (const auto& [status_code, code, expected_code] : cases) {
    const auto result =
        ExecuteWithReply(MakePutRequest("key", "1", "e"), status_code, "", MakeErrorBody(code));
    EXPECT_TRUE(HasStatusCode(result, expected_code));
    EXPECT_THAT(result.status().message(), HasSubstr(code));
  }
  EXPECT_STATUS(ExecuteWithReply({.key = "key"}, 404, "", "<html>missing</html>"), kIoError);
  EXPECT_THAT(ExecuteWithReply({.key = "key"}, 301, "x-amz-bucket-region: eu-west-1\r\n", "")
                  .status()
                  .message(),
              HasSubstr("AWS_REGION=eu-west-1"));
}

TEST_F(S3StoreTest, EmptyNotFoundReplyProvesNoAbsence) {
  EXPECT_STATUS(ExecuteWithReply({.key = "key"}, 404, "", ""), kIoError);
  EXPECT_STATUS(ExecuteWithReply({.method = StoreMethod::kList}, 404, "", ""), kIoError);
  EXPECT_STATUS(ExecuteWithReply(MakePutRequest("key", "1"), 404, "", ""), kPermissionDenied);
  EXPECT_STATUS(ExecuteWithReply({.method = StoreMethod::kDelete, .key = "key"}, 404, "", ""),
                kPermissionDenied);
}

TEST_F(S3StoreTest, ListsKeysWithCharacterReferences) {
  const StoreResponse page = GetValueOrThrow(
      ExecuteWithReply({.method = StoreMethod::kList}, 200, "",
                       "<ListBucketResult><Contents><Key>prefix/a&#x1;&amp;+%20 </Key></Contents>"
                       "<IsTruncated>false</IsTruncated></ListBucketResult>"));
  EXPECT_EQ(page.objects.at(0).key, "a\x01&+%20 ");
}

TEST_F(S3StoreTest, SendsEtagsAsReceivedOrWithoutQuotes) {
  const std::tuple<Variables, std::string, std::string> cases[] = {
      {{}, "\"e\"", "\"e\""}, {{}, "e", "e"}, {{{"COLDPAGE_S3_BARE_ETAGS", "1"}}, "\"e\"", "e"}};
  for (const auto& [variables, received_etag, expected_etag] : cases) {
    OpenStore(variables);
    const std::string etag_line = "ETag: " + received_etag + "\r\n";
    for (const StoreRequest& request : {StoreRequest{.key = "key"}, MakePutRequest("key", "1")}) {
      const std::string etag = GetValueOrThrow(ExecuteWithReply(request, 200, etag_line, "")).etag;
      EXPECT_OK(ExecuteWithReply(MakePutRequest("key", "2", etag), 200, etag_line, ""));
      EXPECT_THAT(server_.GetRequests().back(), HasSubstr("if-match: " + expected_etag + "\r\n"));
    }
  }
}

TEST_F(S3StoreTest, ChecksRangedReplies) {
  const StoreRequest request{.key = "key", .range = ByteRange{2, 3}};
  const auto execute = [&](std::string_view range, std::string_view body) {
    return ExecuteWithReply(request, 206, fmt::format("{}Content-Range: {}\r\n", kEtagLine, range),
                            body);
  };
  EXPECT_OK(execute("bytes 2-4/9", "234"));
  EXPECT_STATUS(execute("bytes 0-2/9", "012"), kUnavailable);
  EXPECT_STATUS(execute("bytes 2-3/9", "23"), kUnavailable);
  EXPECT_STATUS(execute("bytes 2-4/9", "23"), kUnavailable);
  EXPECT_STATUS(execute("", "234"), kUnavailable);
  EXPECT_EQ(GetValueOrThrow(ExecuteWithReply(request, 200, kEtagLine, "0123456")).body.view(),
            "234");
}

TEST_F(S3StoreTest, RefusesIncompleteAndOversizedReplies) {
  server_.AddRawReply("HTTP/1.1 200 OK\r\nETag: e\r\nContent-Length: 9\r\n\r\nshort", true);
  EXPECT_STATUS(ExecuteRequest(*store_, {.key = "key"}), kUnavailable);
  server_.AddRawReply("HTTP/1.1 200 OK\r\nContent-Length: 999999999999\r\n\r\n", true);
  EXPECT_STATUS(ExecuteRequest(*store_, {.key = "key"}), kLimitExceeded);
  EXPECT_STATUS(ExecuteWithReply({.key = "key"}, 200, "", "no ETag"), kUnavailable);
  for (const char* body :
       {"<ListBucketResult><Contents>",
        "<ListBucketResult><IsTruncated>urue</IsTruncated></ListBucketResult>",
        "<ListBucketResult><IsTruncated>true</IsTruncated></ListBucketResult>"}) {
    EXPECT_STATUS(ExecuteWithReply({.method = StoreMethod::kList}, 200, "", body), kUnavailable);
  }
  const StoreRequest copy{.method = StoreMethod::kCopy, .key = "b", .source_key = "a"};
  EXPECT_STATUS(ExecuteWithReply(copy, 200, "", MakeErrorBody("InternalError")), kUnavailable);
}

TEST_F(S3StoreTest, ReportsUnknownOutcomeIfWriteWasResent) {
  EXPECT_OK(ExecuteWithReply({.key = "key"}, 200, kEtagLine, ""));
  server_.AddRawReply("", true);
  EXPECT_STATUS(ExecuteWithReply(MakePutRequest("key", "1", "e"), 412, "", ""), kUnavailable);
  server_.AddRawReply("", true);
  EXPECT_STATUS(ExecuteWithReply({.method = StoreMethod::kDelete, .key = "key"}, 204, "", ""),
                kUnavailable);
}

TEST_F(S3StoreTest, SendsConfiguredHeaders) {
  OpenStore({{"COLDPAGE_S3_SSE_KMS_KEY_ID", "alias/a"}, {"COLDPAGE_S3_BARE_ETAGS", "1"}});
  const StoreRequest request = MakePutRequest("key", std::string(kMiB + 1, 'x'));
  EXPECT_EQ(GetValueOrThrow(ExecuteWithReply(request, 200, kEtagLine, "")).etag, "e");
  const std::string head = server_.GetRequests().at(0).substr(0, 500);
  EXPECT_THAT(head, testing::StartsWith("PUT /bucket/prefix/key HTTP/1.1"));
  EXPECT_THAT(head, HasSubstr("x-amz-server-side-encryption: aws:kms"));
  EXPECT_THAT(head, HasSubstr("aws-kms-key-id: alias/a"));
  EXPECT_THAT(head, Not(HasSubstr("Expect")));
  EXPECT_THAT(head, Not(HasSubstr("authorization")));
}

TEST_F(S3StoreTest, OpensPoolWithoutRequests) {
  OpenStore({}, {.idle_connection_count = 20});
  ASSERT_TRUE(WaitUntil([&] { return server_.GetAcceptedCount() >= 20; }));
  EXPECT_THAT(server_.GetRequests(), testing::IsEmpty());
  EXPECT_OK(ExecuteWithReply({.key = "key"}, 200, kEtagLine, ""));
  EXPECT_EQ(server_.GetAcceptedCount(), 20);
}

TEST_F(S3StoreTest, DividesRequestsAmongTransferThreads) {
  OpenStore({}, {.idle_connection_count = 6, .transfer_thread_count = 3});
  ASSERT_TRUE(WaitUntil([&] { return server_.GetAcceptedCount() >= 6; }));
  std::set<std::thread::id> thread_ids;
  for (int count = 0; count < 48; ++count) {
    server_.AddReply(200, kEtagLine, "");
    const Future<std::thread::id> thread_id(GetSystemRuntime());
    store_->Submit({.key = "key"}, [thread_id](const Result<StoreResponse>& response) {
      EXPECT_OK(response);
      thread_id.SetValue(std::this_thread::get_id());
    });
    thread_ids.insert(thread_id.WaitForValue());
  }
  EXPECT_EQ(thread_ids.size(), 3);
}

TEST_F(S3StoreTest, RefreshesRoleCredentialsThatTheStoreFindsExpired) {
  ScriptedHttpServer agent;
  for (const char* key_id : {"FIRST", "SECOND"}) {
    agent.AddReply(200, "",
                   fmt::format(R"({{"AccessKeyId": "{}", "SecretAccessKey": "s", "Token": "t",
                                    "Expiration": "2200-01-01T00:00:00Z"}})",
                               key_id));
  }
  OpenStore({{"AWS_CONTAINER_CREDENTIALS_FULL_URI", agent.GetUrl()}});
  EXPECT_STATUS(ExecuteWithReply({.key = "key"}, 400, "", MakeErrorBody("ExpiredToken")),
                kUnavailable);
  EXPECT_THAT(server_.GetRequests().back(), HasSubstr("Credential=FIRST/"));
  EXPECT_TRUE(WaitUntil([&] {
    return ExecuteWithReply({.key = "key"}, 200, kEtagLine, "").ok() &&
           server_.GetRequests().back().find("Credential=SECOND/") != std::string::npos;
  }));
}

Result<S3Config> LoadConfig(std::string_view url, const Variables& variables = {}) {
  return LoadS3Config(url, MakeEnvironment(variables), {});
}

TEST(S3ConfigTest, ChoosesAddressingStyle) {
  EXPECT_EQ(LoadConfig("s3://data", {{"AWS_REGION", "eu-west-1"}})->bucket_url,
            "https://data.s3.eu-west-1.amazonaws.com");
  EXPECT_EQ(LoadConfig("s3://a.b/c/d/")->bucket_url, "https://s3.us-east-1.amazonaws.com/a.b");
  EXPECT_EQ(LoadConfig("s3://a.b/c/d/")->key_prefix, "c/d/");
  Variables variables{{"AWS_ENDPOINT_URL", "http://localhost:9000/"}};
  EXPECT_EQ(LoadConfig("s3://data", variables)->bucket_url, "http://localhost:9000/data");
  variables["COLDPAGE_S3_ADDRESSING"] = "virtual";
  EXPECT_EQ(LoadConfig("s3://data", variables)->bucket_url, "http://data.localhost:9000");
}

TEST(S3ConfigTest, SelectsFipsAndDualStackEndpoints) {
  Variables variables{{"AWS_REGION", "us-west-2"}, {"AWS_USE_FIPS_ENDPOINT", "true"}};
  EXPECT_EQ(LoadConfig("s3://data", variables)->bucket_url,
            "https://data.s3-fips.us-west-2.amazonaws.com");
  variables = {{"AWS_REGION", "eusc-de-east-1"},
               {"AWS_USE_DUALSTACK_ENDPOINT", "True"},
               {"AWS_ENDPOINT_URL", "http://localhost"},
               {"AWS_IGNORE_CONFIGURED_ENDPOINT_URLS", "true"}};
  EXPECT_EQ(LoadConfig("s3://data", variables)->bucket_url,
            "https://data.s3.dualstack.eusc-de-east-1.amazonaws.eu");
}

TEST(S3ConfigTest, ErrorRepeatsNoSecretOfStoreUrl) {
  for (const char* url : {"s3://key:secret@data", "https://key:secret@localhost/data"}) {
    EXPECT_THAT(OpenObjectStore(url).status().message(), Not(HasSubstr("secret")));
  }
}

TEST(S3ConfigTest, RefusesInvalidSettings) {
  EXPECT_STATUS(LoadConfig("s3://data--usw2-az1--x-s3"), kUnsupported);
  for (const char* url : {"s3://", "s3://key:secret@data", "s3://data//a", "s3://data/../a"}) {
    EXPECT_STATUS(LoadConfig(url), kInvalidArgument) << url;
  }
  for (const char* name :
       {"AWS_ENDPOINT_URL", "AWS_REGION", "COLDPAGE_S3_ADDRESSING", "COLDPAGE_S3_SSE"}) {
    EXPECT_THAT(LoadConfig("s3://data", {{name, "a b"}}).status().message(), HasSubstr(name));
  }
}

}  // namespace
}  // namespace coldpage
