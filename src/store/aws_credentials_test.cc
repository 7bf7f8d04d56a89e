// The services here are functions: no test opens a socket.

#include "store/aws_credentials.h"

#include <gmock/gmock.h>

#include "store/azure_credentials.h"
#include "store/credential_cache.h"
#include "store/s3_config.h"
#include "tests/support/manual_runtime.h"
#include "tests/support/store_requests.h"
#include "tests/support/test_files.h"

namespace coldpage {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::Pair;

constexpr const char* kRoleReply = R"({"AccessKeyId": "ROLE", "SecretAccessKey": "secret",
                                       "Token": "token", "Expiration": "2001-09-09T01:46:40Z"})";

class AwsCredentialsTest : public testing::Test {
 protected:
  // Answers the source's requests with `reply_bodies` in turn.
  Result<AwsCredentials> LoadCredentials(const std::vector<std::string>& reply_bodies = {}) {
    const Environment environment = MakeEnvironment(variables_);
    ASSIGN_OR_RETURN(const AwsProfile profile, LoadAwsProfile(environment));
    ASSIGN_OR_RETURN(const S3Config config, LoadS3Config("s3://bucket", environment, profile));
    ASSIGN_OR_RETURN(const auto source, SelectCredentialSource(environment, profile,
                                                               {config.region, config.bucket_url,
                                                                config.has_explicit_endpoint}));
    requests_.clear();
    return source([&](HttpClientRequest request) {
      requests_.push_back(std::move(request));
      return HttpClientResponse{.status_code = status_code_,
                                .body = Bytes(reply_bodies.at(requests_.size() - 1))};
    });
  }
  void SetFileVariable(const std::string& name, std::string_view content) {
    variables_[name] = directory_.GetPath(name);
    WriteTestFile(variables_[name], content);
  }

  TemporaryDirectory directory_;
  std::map<std::string, std::string> variables_{{"AWS_ENDPOINT_URL", "http://localhost"}};
  std::vector<HttpClientRequest> requests_;
  int status_code_ = 200;
};

TEST_F(AwsCredentialsTest, ExplicitEndpointWithoutCredentialsIsUnsigned) {
  EXPECT_EQ(GetValueOrThrow(LoadCredentials()).access_key_id, "");
  variables_ = {{"AWS_EC2_METADATA_DISABLED", "True"}};
  EXPECT_STATUS(LoadCredentials(), kPermissionDenied);
}

TEST_F(AwsCredentialsTest, EnvironmentPrecedesProfile) {
  SetFileVariable("AWS_SHARED_CREDENTIALS_FILE",
                  "[default]\naws_access_key_id = A\r\naws_secret_access_key = a=b\n");
  SetFileVariable("AWS_CONFIG_FILE",
                  "# comment\n[profile other]\naws_access_key_id=B\naws_secret_access_key=b\n"
                  "s3 =\n  aws_access_key_id = nested\n[profile sso]\nsso_session = x\n");
  EXPECT_EQ(GetValueOrThrow(LoadCredentials()).secret_access_key, "a=b");
  variables_["AWS_PROFILE"] = "sso";
  EXPECT_STATUS(LoadCredentials(), kUnsupported);
  variables_["AWS_PROFILE"] = "missing";
  EXPECT_STATUS(LoadCredentials(), kInvalidArgument);
  variables_["AWS_PROFILE"] = "other";
  EXPECT_EQ(GetValueOrThrow(LoadCredentials()).access_key_id, "B");
  variables_["AWS_ACCESS_KEY_ID"] = "C";
  EXPECT_STATUS(LoadCredentials(), kPermissionDenied);
  variables_["AWS_SECRET_ACCESS_KEY"] = "c";
  EXPECT_EQ(GetValueOrThrow(LoadCredentials()).access_key_id, "C");
}

TEST_F(AwsCredentialsTest, ProfileCanStartWithByteOrderMark) {
  SetFileVariable("AWS_SHARED_CREDENTIALS_FILE",
                  "\xEF\xBB\xBF[default]\naws_access_key_id = A\naws_secret_access_key = a\n");
  EXPECT_EQ(GetValueOrThrow(LoadCredentials()).access_key_id, "A");
}

TEST_F(AwsCredentialsTest, ExchangesWebIdentityToken) {
  SetFileVariable("AWS_WEB_IDENTITY_TOKEN_FILE", "a+b\n");
  variables_["AWS_ROLE_ARN"] = "arn:role/x";
  const AwsCredentials credentials = GetValueOrThrow(LoadCredentials(
      {"<AssumeRoleWithWebIdentityResponse><AssumeRoleWithWebIdentityResult><Credentials>"
       "<AccessKeyId>A</AccessKeyId><SecretAccessKey>S</SecretAccessKey>"
       "<SessionToken>T</SessionToken><Expiration>2001-09-09T01:46:40.5Z</Expiration>"
       "</Credentials></AssumeRoleWithWebIdentityResult></AssumeRoleWithWebIdentityResponse>"}));
  EXPECT_EQ(credentials.session_token, "T");
  EXPECT_EQ(credentials.expiration_time, WallTime(1'000'000'000s));
  EXPECT_THAT(std::string(requests_.at(0).body.view()),
              HasSubstr("RoleArn=arn%3Arole%2Fx&RoleSessionName=coldpage&WebIdentityToken=a%2Bb"));
}

TEST_F(AwsCredentialsTest, ClassifiesWebIdentityErrors) {
  SetFileVariable("AWS_WEB_IDENTITY_TOKEN_FILE", "token");
  EXPECT_THAT(LoadCredentials().status().message(), HasSubstr("AWS_ROLE_ARN"));
  variables_["AWS_ROLE_ARN"] = "arn:role/x";
  status_code_ = 400;
  const auto load_with_error = [&](std::string_view code) {
    return LoadCredentials(
        {fmt::format("<ErrorResponse><Error><Code>{}</Code></Error></ErrorResponse>", code)});
  };
  EXPECT_STATUS(load_with_error("Throttling"), kUnavailable);
  EXPECT_STATUS(load_with_error("IDPCommunicationError"), kUnavailable);
  EXPECT_STATUS(load_with_error("InvalidIdentityToken"), kPermissionDenied);
}

TEST_F(AwsCredentialsTest, ProfileSelectsEndpointOfEachService) {
  variables_.clear();
  SetFileVariable("AWS_CONFIG_FILE",
                  "[default]\nservices = local\nendpoint_url = http://localhost:1\n"
                  "s3 =\n  addressing_style = virtual\n"
                  "[services local]\ns3 =\n  endpoint_url = http://localhost:2\n");
  const Environment environment = MakeEnvironment(variables_);
  EXPECT_EQ(LoadS3Config("s3://data", environment, *LoadAwsProfile(environment))->bucket_url,
            "http://data.localhost:2");
  SetFileVariable("AWS_WEB_IDENTITY_TOKEN_FILE", "token");
  variables_["AWS_ROLE_ARN"] = "arn:role/x";
  EXPECT_FALSE(LoadCredentials({""}).ok());
  EXPECT_EQ(requests_.at(0).url, "http://localhost:1");
  SetFileVariable("AWS_CONFIG_FILE", "[default]\nservices = missing\n");
  EXPECT_STATUS(LoadCredentials(), kInvalidArgument);
}

TEST_F(AwsCredentialsTest, InterfaceEndpointUsesInstanceRole) {
  variables_["AWS_ENDPOINT_URL"] = "https://bucket.vpce-1.s3.us-east-1.vpce.amazonaws.com";
  const AwsCredentials credentials =
      GetValueOrThrow(LoadCredentials({"session", "name", kRoleReply}));
  EXPECT_EQ(credentials.access_key_id, "ROLE");
  EXPECT_TRUE(credentials.is_usable_after_expiration);
}

TEST_F(AwsCredentialsTest, ReadsContainerRole) {
  variables_["AWS_CONTAINER_CREDENTIALS_FULL_URI"] = "http://localhost/role";
  SetFileVariable("AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE", "pod-token\n");
  EXPECT_EQ(GetValueOrThrow(LoadCredentials({kRoleReply})).session_token, "token");
  EXPECT_THAT(requests_.at(0).headers, ElementsAre(Pair("authorization", "pod-token")));
  for (const char* body : {"not JSON", "[]", R"({"AccessKeyId": 1})"}) {
    EXPECT_STATUS(LoadCredentials({body}), kPermissionDenied);
  }
  variables_["AWS_CONTAINER_CREDENTIALS_FULL_URI"] = "http://user@localhost/role";
  EXPECT_STATUS(LoadCredentials(), kInvalidArgument);
}

TEST_F(AwsCredentialsTest, ReadsInstanceRoleWithSessionToken) {
  variables_["AWS_EC2_METADATA_SERVICE_ENDPOINT"] = "http://localhost/";
  EXPECT_EQ(GetValueOrThrow(LoadCredentials({"session", "name\n", kRoleReply})).access_key_id,
            "ROLE");
  EXPECT_EQ(requests_.at(0).method, "PUT");
  EXPECT_EQ(requests_.at(2).url, "http://localhost/latest/meta-data/iam/security-credentials/name");
  EXPECT_THAT(requests_.at(2).headers, ElementsAre(Pair("x-aws-ec2-metadata-token", "session")));
}

TEST(CredentialCacheTest, KeepsExpiredInstanceRoleCredentials) {
  ManualRuntime runtime;
  AwsCredentials credentials{"A", "s", "t", runtime.GetWallTime() + 1h, true};
  const auto cache = GetValueOrThrow(
      CredentialCache<AwsCredentials>::Create(runtime, [&] { return credentials; }));
  runtime.SleepFor(2h);
  EXPECT_OK(cache->GetCredentials());
}

TEST(CredentialCacheTest, AzureTokenOutlastsOutageAtEndOfItsLifetime) {
  ManualRuntime runtime;
  const WallTime outage_time = runtime.GetWallTime() + 35min;
  const auto cache = GetValueOrThrow(
      CredentialCache<AzureCredentials>::Create(runtime, [&]() -> Result<AzureCredentials> {
        if (runtime.GetWallTime() > outage_time) return Status(StatusCode::kUnavailable, "outage");
        return AzureCredentials{"token", runtime.GetWallTime() + 1h};
      }));
  for (int minute_count = 0; minute_count < 85; ++minute_count) {
    runtime.SleepFor(1min);
    ASSERT_OK(cache->GetCredentials());
  }
}

TEST(CredentialCacheTest, RefreshesEarlyAndKeepsValidCredentialsThroughFailures) {
  ManualRuntime runtime;
  int load_count = 0;
  bool should_fail = false;
  const auto cache = GetValueOrThrow(
      CredentialCache<AwsCredentials>::Create(runtime, [&]() -> Result<AwsCredentials> {
        if (should_fail) return Status(StatusCode::kUnavailable, "outage");
        return AwsCredentials{std::to_string(++load_count), "s", "", runtime.GetWallTime() + 1h};
      }));
  const auto get_key_after = [&](Duration delay) {
    runtime.SleepFor(delay);
    const auto credentials = cache->GetCredentials();
    return credentials.ok() ? (*credentials)->access_key_id : credentials.status().message();
  };
  EXPECT_EQ(get_key_after(50min), "1");
  EXPECT_EQ(get_key_after(7min), "1");
  EXPECT_EQ(get_key_after(1s), "2");
  should_fail = true;
  EXPECT_EQ(get_key_after(58min), "2");
  EXPECT_THAT(get_key_after(5min), HasSubstr("outage"));
  should_fail = false;
  EXPECT_EQ(get_key_after(1s), "3");
}

}  // namespace
}  // namespace coldpage
