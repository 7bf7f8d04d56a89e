#include "store/azure_store.h"

#include <gmock/gmock.h>

#include <fstream>
#include <random>

#include "net/http_client.h"
#include "store/azure_protocol.h"
#include "store/azure_signer.h"
#include "tests/support/scripted_http_server.h"
#include "tests/support/store_requests.h"
#include "tests/support/test_files.h"

namespace coldpage {
namespace {

using namespace std::chrono_literals;
using testing::AllOf;
using testing::ElementsAre;
using testing::Field;
using testing::HasSubstr;
using testing::Not;
using Variables = std::map<std::string, std::string>;

const StoreRequest kCopyRequest{.method = StoreMethod::kCopy, .key = "copy", .source_key = "key"};
const StoreRequest kDeleteRequest{.method = StoreMethod::kDelete, .key = "key"};
const StoreRequest kListRequest{.method = StoreMethod::kList};

Result<AzureConfig> LoadConfig(const Variables& variables, std::string_view profile_name = "") {
  return LoadAzureConfig("az://container/prefix", MakeEnvironment(variables), profile_name);
}

Result<StoreResponse> ParseReply(const StoreRequest& request, int status_code,
                                 HttpHeaders headers = {}, std::string body = "") {
  return ParseAzureResponse({.key_prefix = "p/"}, request,
                            {status_code, std::move(headers), Bytes(std::move(body))});
}

Result<StoreResponse> ParseErrorReply(const StoreRequest& request, int status_code,
                                      const std::string& code) {
  return ParseReply(request, status_code, {{"x-ms-error-code", code}});
}

std::string MakeBlobEntry(std::string_view name, std::string_view extra_properties = "") {
  return fmt::format(
      "<Blob><Name>{}</Name><Properties><Last-Modified>Thu, 01 Jan 1970 00:00:10 GMT"
      "</Last-Modified><Etag>0x1</Etag><Content-Length>7</Content-Length>{}</Properties></Blob>",
      name, extra_properties);
}

Result<StoreResponse> ParseListing(const StoreRequest& request, std::string_view entries,
                                   std::string_view marker = "") {
  return ParseReply(request, 200, {},
                    fmt::format("\xEF\xBB\xBF<EnumerationResults><Blobs>{}</Blobs><NextMarker>{}"
                                "</NextMarker></EnumerationResults>",
                                entries, marker));
}

TEST(AzureConfigTest, ReadsVariablesAndConnectionStrings) {
  const AzureConfig config = GetValueOrThrow(
      LoadConfig({{"AZURE_STORAGE_ACCOUNT", "account"}, {"AZURE_STORAGE_KEY", "a2V5\n"}}));
  EXPECT_EQ(config.container_url, "https://account.blob.core.windows.net/container");
  EXPECT_EQ(config.key_prefix, "prefix/");
  EXPECT_EQ(config.account_key, "key");
  const auto load_string = [](const std::string& text) {
    return GetValueOrThrow(LoadConfig({{"AZURE_STORAGE_CONNECTION_STRING", text}}));
  };
  EXPECT_EQ(load_string("accountname=a; AccountKey=aw==;EndpointSuffix=test;").container_url,
            "https://a.blob.test/container");
  EXPECT_EQ(load_string("BlobEndpoint=https://a.test/;SharedAccessSignature=?sv=1&sig=x").sas_token,
            "sv=1&sig=x");
}

TEST(AzureConfigTest, ProfileUsesNoStorageVariableWithoutItsSuffix) {
  Variables variables{{"AZURE_STORAGE_ACCOUNT", "a"}, {"AZURE_STORAGE_KEY", "a2V5"}};
  EXPECT_THAT(LoadConfig(variables, "DR").status().message(), HasSubstr("_DR"));
  variables["AZURE_STORAGE_ACCOUNT_DR"] = "b";
  EXPECT_STATUS(LoadConfig(variables, "DR"), kPermissionDenied);
  variables["AZURE_STORAGE_SAS_TOKEN_DR"] = "sig=x";
  EXPECT_EQ(GetValueOrThrow(LoadConfig(variables, "DR")).account_name, "b");
}

TEST(AzureConfigTest, NamesEachInvalidSettingWithoutRepeatingASecret) {
  const std::string string_name = "AZURE_STORAGE_CONNECTION_STRING";
  const std::pair<Variables, const char*> cases[] = {
      {{}, "no Azure credentials"},
      {{{string_name, "secret"}}, "NAME=VALUE"},
      {{{string_name, "AccountKey=secret;AccountKey=secret"}}, "each name once"},
      {{{string_name, "UseDevelopmentStorage=true"}}, "BlobEndpoint"},
      {{{string_name, "AccountName=secret"}}, "AZURE_STORAGE_ACCOUNT differs"},
      {{{"AZURE_STORAGE_ACCOUNT", "a.test/secret"}}, "lower-case letters"},
      {{{"AZURE_STORAGE_ACCOUNT", ""}}, "no Azure storage account"},
      {{{"AZURE_STORAGE_KEY", "secret!"}}, "base64"},
      {{{"AZURE_STORAGE_KEY", "a2V5"}, {"AZURE_STORAGE_SAS_TOKEN", "sig=secret"}}, "both"},
      {{{"AZURE_STORAGE_SAS_TOKEN", "sig=secret\r\nx: y"}}, "percent-encoded"},
      {{{"AZURE_STORAGE_SAS_TOKEN", "https://a.test/?sig=secret"}}, "percent-encoded"},
      {{{string_name, "BlobEndpoint=https://a.test/?sig=secret"}}, "must have the form"},
      {{{string_name, "BlobEndpoint=http://a.test;SharedAccessSignature=sig=secret"}}, "https://"},
      {{{"AZURE_FEDERATED_TOKEN_FILE", "token"}}, "AZURE_TENANT_ID"},
      {{{"AZURE_FEDERATED_TOKEN_FILE", "token"},
        {"AZURE_TENANT_ID", "t"},
        {"AZURE_CLIENT_ID", "c"},
        {"AZURE_AUTHORITY_HOST", "http://a.test"}},
       "AZURE_AUTHORITY_HOST receives a token"}};
  for (auto [variables, expected_text] : cases) {
    variables.emplace("AZURE_STORAGE_ACCOUNT", "account");
    EXPECT_THAT(LoadConfig(variables).status().message(),
                AllOf(HasSubstr(expected_text), Not(HasSubstr("secret"))));
  }
  for (const char* url : {"az://", "az://Upper", "az://a:secret@host/x", "az://box/a//b"}) {
    const Status status = LoadAzureConfig(url, MakeEnvironment({})).status();
    EXPECT_THAT(status.message(), AllOf(HasSubstr("store URL"), Not(HasSubstr("secret"))));
  }
}

TEST(AzureProtocolTest, ClassifiesErrorsOfConditionalWrites) {
  const std::tuple<int, const char*, StatusCode> cases[] = {
      {412, "ConditionNotMet", StatusCode::kPreconditionFailed},
      {404, "BlobNotFound", StatusCode::kPreconditionFailed},
      {412, "LeaseIdMissing", StatusCode::kPermissionDenied},
      {404, "ContainerNotFound", StatusCode::kPermissionDenied},
      {409, "BlobImmutableDueToPolicy", StatusCode::kPermissionDenied},
      {403, "AuthenticationFailed", StatusCode::kPermissionDenied},
      {409, "", StatusCode::kUnavailable},
      {400, "Md5Mismatch", StatusCode::kUnavailable},
      {500, "InternalError", StatusCode::kUnavailable},
      {500, "OperationTimedOut", StatusCode::kThrottled},
      {503, "ServerBusy", StatusCode::kThrottled}};
  for (const auto& [status_code, code, expected_code] : cases) {
    const auto result = ParseErrorReply(MakePutRequest("key", "1", "e"), status_code, code);
    EXPECT_TRUE(HasStatusCode(result, expected_code));
    EXPECT_THAT(result.status().message(), HasSubstr(code));
  }
  EXPECT_STATUS(ParseErrorReply(MakePutRequest("key", "1", "", "*"), 409, "BlobAlreadyExists"),
                kPreconditionFailed);
}

TEST(AzureProtocolTest, OnlyBlobNotFoundProvesAbsence) {
  EXPECT_STATUS(ParseErrorReply({.key = "key"}, 404, "BlobNotFound"), kNotFound);
  EXPECT_OK(ParseErrorReply(kDeleteRequest, 404, "BlobNotFound"));
  for (const char* code : {"ContainerNotFound", "ResourceNotFound", "CannotVerifyCopySource", ""}) {
    EXPECT_STATUS(ParseErrorReply({.key = "key"}, 404, code), kIoError);
    EXPECT_STATUS(ParseErrorReply(kListRequest, 404, code), kIoError);
    EXPECT_STATUS(ParseErrorReply(kDeleteRequest, 404, code), kPermissionDenied);
    EXPECT_STATUS(ParseErrorReply(kCopyRequest, 404, code), kPermissionDenied);
  }
  EXPECT_STATUS(ParseReply(kCopyRequest, 404,
                           {{"x-ms-error-code", "CannotVerifyCopySource"},
                            {"x-ms-copy-source-error-code", "BlobNotFound"}}),
                kNotFound);
}

TEST(AzureProtocolTest, OnlyTheSpecifiedReplyProvesAWrite) {
  const StoreRequest put = MakePutRequest("key", "1", "", "*");
  EXPECT_OK(ParseReply(put, 201, {{"etag", "\"e\""}}));
  EXPECT_STATUS(ParseReply(put, 201), kUnavailable);
  EXPECT_STATUS(ParseReply(put, 200, {{"etag", "\"e\""}}), kUnavailable);
  EXPECT_STATUS(ParseReply(kDeleteRequest, 200), kUnavailable);
  EXPECT_OK(ParseReply(kCopyRequest, 202, {{"x-ms-copy-status", "success"}}));
  EXPECT_STATUS(ParseReply(kCopyRequest, 202, {{"x-ms-copy-status", "pending"}}), kUnavailable);
  // The first copy of a resent request can have created the blob.
  EXPECT_STATUS(
      ParseAzureResponse({}, put, {409, {{"x-ms-error-code", "BlobAlreadyExists"}}, {}, true}),
      kUnavailable);
}

TEST(AzureProtocolTest, RangeAtTheSizeIsOutOfRange) {
  const StoreRequest request{.key = "key", .range = ByteRange{10, 2}};
  EXPECT_STATUS(ParseErrorReply(request, 416, "InvalidRange"), kOutOfRange);
  EXPECT_STATUS(ParseReply(request, 206, {{"etag", "e"}, {"content-range", "bytes 10-9/10"}}),
                kOutOfRange);
  EXPECT_STATUS(ParseReply(request, 206, {{"etag", "e"}, {"content-range", "bytes 10-11/20"}}),
                kUnavailable);
}

TEST(AzureProtocolTest, ParsesListings) {
  StoreRequest request{.method = StoreMethod::kList, .start_after = "a"};
  const StoreResponse page = GetValueOrThrow(ParseListing(
      request,
      MakeBlobEntry("p/a") + MakeBlobEntry("p/b") + "<BlobPrefix><Name>p/c/</Name></BlobPrefix>",
      "2!8!+="));
  ASSERT_THAT(page.objects, ElementsAre(Field(&ListedObject::key, "b")));
  EXPECT_EQ(page.objects[0].etag, "\"0x1\"");
  EXPECT_EQ(page.objects[0].size, 7);
  EXPECT_EQ(page.objects[0].last_modified, WallTime(10s));
  EXPECT_THAT(page.common_prefixes, ElementsAre("c/"));
  request.continuation_token = page.continuation_token;
  EXPECT_THAT(GetValueOrThrow(BuildAzureRequest({}, request)).url,
              HasSubstr("&marker=2%218%21%2B%3D&"));
  EXPECT_EQ(GetValueOrThrow(ParseListing(request, "", "next")).continuation_token, "next");
  EXPECT_STATUS(ParseListing(request, "", request.continuation_token), kUnavailable);
}

TEST(AzureProtocolTest, ListsEachOldVersion) {
  const StoreRequest request{.method = StoreMethod::kList, .lists_old_versions = true};
  EXPECT_THAT(GetValueOrThrow(BuildAzureRequest({}, request)).url,
              HasSubstr("&include=deleted%2Csnapshots%2Cversions&"));
  const std::string entries = MakeBlobEntry("p/a") + MakeBlobEntry("p/a");
  EXPECT_EQ(GetValueOrThrow(ParseListing(request, entries)).objects.size(), 2);
}

TEST(AzureProtocolTest, RefusesIncompleteAndHierarchicalListings) {
  for (const char* body : {"", "<html/>", "<EnumerationResults><Blobs/></EnumerationResults>",
                           "<EnumerationResults><NextMarker/><Blobs>"}) {
    EXPECT_STATUS(ParseReply(kListRequest, 200, {}, body), kUnavailable) << body;
  }
  EXPECT_STATUS(ParseListing(kListRequest, MakeBlobEntry("other/a")), kUnavailable);
  EXPECT_STATUS(ParseListing(kListRequest, "<Blob><Name>p/a</Name></Blob>"), kUnavailable);
  EXPECT_STATUS(
      ParseListing(kListRequest, MakeBlobEntry("p/a", "<ResourceType>directory</ResourceType>")),
      kUnsupported);
}

TEST(AzureProtocolTest, BlobNamesAreReversibleAndHaveNoFinalDots) {
  std::mt19937 generator(1);
  for (int count = 0; count < 2000; ++count) {
    std::string key;
    while (key.empty() || generator() % 6 != 0) key += "a..!!/"[generator() % 6];
    if (!ValidateRequest({.key = key}).ok()) continue;
    const std::string name = GetBlobName({.key_prefix = "p/"}, key);
    EXPECT_THAT(name + "/", Not(HasSubstr("./")));
    EXPECT_THAT(GetValueOrThrow(ParseListing(kListRequest, MakeBlobEntry(name))).objects,
                ElementsAre(Field(&ListedObject::key, key)));
  }
  EXPECT_STATUS(BuildAzureRequest({}, {.key = "a\\b"}), kInvalidArgument);
}

class AzureStoreTest : public testing::Test {
 protected:
  Result<std::shared_ptr<ObjectStore>> OpenStore(Variables variables) {
    variables["AZURE_STORAGE_SERVICE_ENDPOINT"] = server_.GetUrl();
    return OpenAzureStore("az://container/prefix", {}, MakeEnvironment(variables));
  }
  Result<std::shared_ptr<ObjectStore>> OpenWithWorkloadIdentity() {
    std::ofstream(token_path_) << "assertion+1\n";
    return OpenStore({{"AZURE_FEDERATED_TOKEN_FILE", token_path_},
                      {"AZURE_TENANT_ID", "tenant"},
                      {"AZURE_CLIENT_ID", "client"},
                      {"AZURE_AUTHORITY_HOST", authority_.GetUrl() + "/"}});
  }

  TemporaryDirectory directory_;
  const std::string token_path_ = directory_.GetPath("token");
  ScriptedHttpServer server_;
  ScriptedHttpServer authority_;
};

TEST_F(AzureStoreTest, SasTokenAuthorizesBothBlobsOfACopyAndIsInNoError) {
  const auto store = GetValueOrThrow(OpenStore({{"AZURE_STORAGE_SAS_TOKEN", "sv=1&sig=secret"}}));
  server_.AddReply(403, "x-ms-error-code: AuthenticationFailed\r\n");
  EXPECT_EQ(ExecuteRequest(*store, kCopyRequest).status().message(),
            "COPY az://container/prefix/copy: HTTP 403 AuthenticationFailed");
  EXPECT_THAT(server_.GetRequests().at(0),
              AllOf(HasSubstr("PUT /container/prefix/copy?sv=1&sig=secret "),
                    HasSubstr("/container/prefix/key?sv=1&sig=secret\r\n"),
                    HasSubstr("x-ms-requires-sync: true")));
}

TEST_F(AzureStoreTest, ExchangesTheRotatedTokenFileAfterStatus401) {
  authority_.AddReply(503);
  authority_.AddReply(200, "", R"({"access_token": "first", "expires_in": 3599})");
  authority_.AddReply(200, "", R"({"access_token": "second", "expires_in": "3599"})");
  const auto store = GetValueOrThrow(OpenWithWorkloadIdentity());
  EXPECT_THAT(authority_.GetRequests().at(1),
              AllOf(HasSubstr("POST /tenant/oauth2/v2.0/token "), HasSubstr("&client_id=client&"),
                    testing::EndsWith("&client_assertion=assertion%2B1")));
  std::ofstream(token_path_) << "assertion2";
  for (int count = 0; count < 1000; ++count) {
    server_.AddReply(401, "x-ms-error-code: InvalidAuthenticationInfo\r\n");
    EXPECT_STATUS(ExecuteRequest(*store, kCopyRequest), kUnavailable);
    if (server_.GetRequests().back().find("Bearer first") == std::string::npos) break;
    GetSystemRuntime().SleepFor(50ms);
  }
  EXPECT_THAT(server_.GetRequests().front(), HasSubstr("\nauthorization: Bearer first\r"));
  EXPECT_THAT(server_.GetRequests().back(),
              HasSubstr("x-ms-copy-source-authorization: Bearer second\r"));
  EXPECT_THAT(authority_.GetRequests().at(2), testing::EndsWith("=assertion2"));
}

TEST_F(AzureStoreTest, ObeysRetryAfterOfTheTokenService) {
  authority_.AddReply(200, "", R"({"access_token": "first", "expires_in": 1})");
  authority_.AddReply(429, "retry-after: 60\r\n");
  const auto store = GetValueOrThrow(OpenWithWorkloadIdentity());
  for (int count = 0; count < 35; ++count) {
    server_.AddReply(500);
    EXPECT_STATUS(ExecuteRequest(*store, kCopyRequest), kUnavailable);
    GetSystemRuntime().SleepFor(100ms);
  }
  EXPECT_LE(authority_.GetRequests().size(), 2);
}

TEST_F(AzureStoreTest, ReportsARefusalOfTheTokenService) {
  authority_.AddReply(401, "", R"({"error": "invalid_client", "error_description": "no match"})");
  const auto store = OpenWithWorkloadIdentity();
  EXPECT_STATUS(store, kPermissionDenied);
  EXPECT_THAT(store.status().message(), HasSubstr("invalid_client no match"));
  for (const char* body :
       {"[]", R"({"access_token": "a"})", R"({"access_token": "a\r\nb", "expires_in": 1})"}) {
    EXPECT_STATUS(ParseTokenResponse({200, {}, Bytes(std::string(body))}, {}), kUnavailable);
  }
}

// Azurite does not authorize the source of a copy, so this test reads with its token.
TEST(AzuriteTest, CopySourceTokenAllowsOnlyReadsOfItsBlobUntilItExpires) {
  const std::string url = GetProcessVariable("COLDPAGE_TEST_STORE");
  if (!url.starts_with("az://")) GTEST_SKIP() << "needs tests/support/with_azurite.sh";
  const std::string key = fmt::format("{:016x}/a +é.", GetSystemRuntime().GenerateRandom());
  ASSERT_OK(ExecuteRequest(*GetValueOrThrow(OpenObjectStore(url)), MakePutRequest(key, "body")));
  const AzureConfig config = GetValueOrThrow(LoadAzureConfig(url, GetProcessVariable));
  const auto send_request = [&](const char* method, const std::string& signed_key,
                                Duration lifetime) {
    const std::string token = SharedKeySigner(config).CreateReadToken(
        signed_key, GetSystemRuntime().GetWallTime() + lifetime);
    return GetValueOrThrow(
               ExecuteHttpRequest({.method = method, .url = GetBlobUrl(config, key) + "?" + token},
                                  {.ca_bundle_path = GetProcessVariable("REQUESTS_CA_BUNDLE")}))
        .status_code;
  };
  EXPECT_EQ(send_request("GET", key, 1h), 200);
  EXPECT_EQ(send_request("GET", key, -1h), 403);
  EXPECT_EQ(send_request("GET", "other", 1h), 403);
  EXPECT_EQ(send_request("DELETE", key, 1h), 403);
}

}  // namespace
}  // namespace coldpage
