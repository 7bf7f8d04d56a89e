#include "store/aws_credentials.h"

#include <arpa/inet.h>

#include <nlohmann/json.hpp>
#include <pugixml.hpp>

#include "store/aws_endpoint.h"
#include "store/text_formats.h"
#include "store/token_file.h"

namespace coldpage {
namespace {

constexpr std::chrono::seconds kMetadataTimeout(2);
constexpr std::chrono::seconds kStsTimeout(10);
constexpr std::string_view kEcsAgentHost = "169.254.170.2";
constexpr std::string_view kInstanceMetadataUrl = "http://169.254.169.254";
constexpr std::string_view kIpv6InstanceMetadataUrl = "http://[fd00:ec2::254]";

Result<std::string> FetchText(const HttpExecutor& execute, HttpClientRequest request) {
  const std::string url = request.url;
  for (const auto& [name, value] : request.headers) {
    if (HasControlCharacter(value)) {
      return MakeError(StatusCode::kPermissionDenied, "the {} token has a control character", name);
    }
  }
  Result<HttpClientResponse> response = execute(std::move(request));
  if (!response.ok()) return response.status().AddContext(url);
  if (response->status_code == 200) return std::string(response->body.view());
  pugi::xml_document document;
  document.load_buffer(response->body.data(), response->body.size());
  const std::string_view code = document.child("ErrorResponse").child("Error").child_value("Code");
  // STS reports throttling and an unreachable identity provider with status 400.
  const bool is_transient = response->status_code >= 500 || response->status_code == 429 ||
                            code.starts_with("Throttling") || code == "IDPCommunicationError";
  return MakeError(is_transient ? StatusCode::kUnavailable : StatusCode::kPermissionDenied,
                   "{} replied with HTTP {} {}", url, response->status_code, code);
}

Result<AwsCredentials> CheckCredentials(AwsCredentials credentials) {
  if (credentials.access_key_id.empty() || credentials.secret_access_key.empty() ||
      HasControlCharacter(credentials.access_key_id + credentials.secret_access_key +
                          credentials.session_token)) {
    return Status(StatusCode::kPermissionDenied,
                  "the access key ID or the secret access key is missing, or a credential "
                  "contains a control character");
  }
  return credentials;
}

// `get_field` returns a field of a service's reply.
Result<AwsCredentials> ReadCredentials(const std::function<std::string(const char*)>& get_field,
                                       const char* token_field) {
  AwsCredentials credentials{get_field("AccessKeyId"), get_field("SecretAccessKey"),
                             get_field(token_field)};
  if (const std::string expiration = get_field("Expiration"); !expiration.empty()) {
    const std::optional<WallTime> time = ParseUtcTime(expiration);
    if (!time) return Status(StatusCode::kPermissionDenied, "Expiration is not an ISO 8601 time");
    credentials.expiration_time = *time;
  }
  return CheckCredentials(std::move(credentials));
}

Result<AwsCredentials> FetchJsonCredentials(const HttpExecutor& execute,
                                            HttpClientRequest request) {
  ASSIGN_OR_RETURN(const std::string body, FetchText(execute, std::move(request)));
  const auto document = nlohmann::json::parse(body, nullptr, /*allow_exceptions=*/false);
  const auto get_field = [&](const char* name) {
    const auto field = document.find(name);
    return field != document.end() && field->is_string() ? field->get<std::string>() : "";
  };
  return ReadCredentials(get_field, "Token");
}

HttpClientRequest MakeMetadataRequest(std::string url, HttpHeaders headers) {
  return {.url = std::move(url),
          .headers = std::move(headers),
          .should_bypass_proxy = true,
          .timeout = kMetadataTimeout};
}

CredentialSource MakeStaticSource(AwsCredentials credentials) {
  return [credentials](const HttpExecutor&) { return CheckCredentials(credentials); };
}

Result<CredentialSource> MakeWebIdentitySource(std::string sts_url, std::string token_path,
                                               const std::string& role_arn,
                                               const std::string& session_name) {
  if (role_arn.empty()) {
    return Status(StatusCode::kInvalidArgument,
                  "a web identity token file also needs AWS_ROLE_ARN, or role_arn in its profile");
  }
  const std::string form = fmt::format(
      "Action=AssumeRoleWithWebIdentity&Version=2011-06-15&RoleArn={}&RoleSessionName={}",
      EncodeUriComponent(role_arn),
      session_name.empty() ? "coldpage" : EncodeUriComponent(session_name));
  return [=](const HttpExecutor& execute) -> Result<AwsCredentials> {
    ASSIGN_OR_RETURN(const std::string token, ReadTokenFile(token_path));
    const HttpClientRequest request{
        .method = "POST",
        .url = sts_url,
        .headers = {{"content-type", "application/x-www-form-urlencoded"}},
        .body = Bytes(fmt::format("{}&WebIdentityToken={}", form, EncodeUriComponent(token))),
        .timeout = kStsTimeout};
    ASSIGN_OR_RETURN(const std::string body, FetchText(execute, request));
    pugi::xml_document document;
    document.load_string(body.c_str());
    const pugi::xml_node fields =
        document.document_element().child("AssumeRoleWithWebIdentityResult").child("Credentials");
    return ReadCredentials([&](const char* name) { return fields.child_value(name); },
                           "SessionToken");
  };
}

// The authorization token may travel in plain text only to this machine or its container agent.
bool IsAllowedContainerUrl(std::string_view url) {
  if (url.starts_with("https://")) return true;
  if (!url.starts_with("http://")) return false;
  url.remove_prefix(std::string_view("http://").size());
  const std::string_view authority = url.substr(0, url.find('/'));
  if (authority.find('@') != std::string_view::npos) return false;
  const std::string host(authority.substr(
      0, authority.starts_with('[') ? authority.find(']') + 1 : authority.find(':')));
  in_addr address{};
  const bool is_loopback =
      inet_pton(AF_INET, host.c_str(), &address) == 1 && ntohl(address.s_addr) >> 24 == 127;
  return is_loopback || host == "localhost" || host == "[::1]" || host == kEcsAgentHost ||
         host == "169.254.170.23" || host == "[fd00:ec2::23]";
}

Result<CredentialSource> MakeContainerSource(const Environment& environment, std::string url) {
  if (!IsAllowedContainerUrl(url)) {
    return Status(StatusCode::kInvalidArgument,
                  "the container credentials URI must use HTTPS, or name a loopback address or "
                  "the ECS or EKS agent");
  }
  return [url, token_path = environment("AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE"),
          fixed_token = environment("AWS_CONTAINER_AUTHORIZATION_TOKEN")](
             const HttpExecutor& execute) -> Result<AwsCredentials> {
    ASSIGN_OR_RETURN(const std::string token, token_path.empty() ? Result<std::string>(fixed_token)
                                                                 : ReadTokenFile(token_path));
    HttpClientRequest request = MakeMetadataRequest(url, {});
    if (!token.empty()) request.headers.emplace_back("authorization", token);
    return FetchJsonCredentials(execute, std::move(request));
  };
}

CredentialSource MakeInstanceSource(std::string url) {
  if (url.ends_with('/')) url.pop_back();
  return [url](const HttpExecutor& execute) -> Result<AwsCredentials> {
    HttpClientRequest token_request = MakeMetadataRequest(
        url + "/latest/api/token", {{"x-aws-ec2-metadata-token-ttl-seconds", "60"}});
    token_request.method = "PUT";
    const Result<std::string> token = FetchText(execute, std::move(token_request));
    if (!token.ok()) {
      return token.status().AddContext(
          "no access key or profile is configured, and the instance role is unavailable");
    }
    const HttpHeaders headers{{"x-aws-ec2-metadata-token", *token}};
    const std::string roles_url = url + "/latest/meta-data/iam/security-credentials/";
    ASSIGN_OR_RETURN(const std::string role_name,
                     FetchText(execute, MakeMetadataRequest(roles_url, headers)));
    const std::string role_url = roles_url + EncodeUriComponent(TrimWhitespace(role_name), "+=,@");
    ASSIGN_OR_RETURN(AwsCredentials credentials,
                     FetchJsonCredentials(execute, MakeMetadataRequest(role_url, headers)));
    credentials.is_usable_after_expiration = true;
    return credentials;
  };
}

// Returns an empty string if no instance role applies.
std::string GetInstanceMetadataUrl(const Environment& environment, const AwsProfile& profile,
                                   const AwsClientSettings& client) {
  if (ConvertToLowerCase(environment("AWS_EC2_METADATA_DISABLED")) == "true") return {};
  std::string url = GetAwsSetting(environment, profile, "AWS_EC2_METADATA_SERVICE_ENDPOINT",
                                  "ec2_metadata_service_endpoint");
  // An interface endpoint is explicit, but accepts no unsigned request.
  if (!url.empty() || (client.has_explicit_endpoint && !IsAmazonUrl(client.endpoint_url)))
    return url;
  const std::string mode =
      GetAwsSetting(environment, profile, "AWS_EC2_METADATA_SERVICE_ENDPOINT_MODE",
                    "ec2_metadata_service_endpoint_mode");
  return std::string(ConvertToLowerCase(mode) == "ipv6" ? kIpv6InstanceMetadataUrl
                                                        : kInstanceMetadataUrl);
}

// Returns an empty function if the profile configures no credentials.
Result<CredentialSource> SelectProfileSource(const AwsProfile& profile, std::string sts_url) {
  if (std::string path = profile.GetSetting("web_identity_token_file"); !path.empty()) {
    return MakeWebIdentitySource(std::move(sts_url), std::move(path),
                                 profile.GetSetting("role_arn"),
                                 profile.GetSetting("role_session_name"));
  }
  // Skipping such a setting would act as a different principal than the user chose.
  for (const char* const name :
       {"role_arn", "sso_session", "sso_start_url", "credential_process"}) {
    if (!profile.GetSetting(name).empty()) {
      return MakeError(StatusCode::kUnsupported,
                       "the AWS profile '{}' uses {}, which is not supported; set the variables "
                       "that `aws configure export-credentials --format env` prints",
                       profile.name, name);
    }
  }
  if (profile.GetSetting("aws_access_key_id").empty()) return CredentialSource();
  return MakeStaticSource({profile.GetSetting("aws_access_key_id"),
                           profile.GetSetting("aws_secret_access_key"),
                           profile.GetSetting("aws_session_token")});
}

}  // namespace

Result<CredentialSource> SelectCredentialSource(const Environment& environment,
                                                const AwsProfile& profile,
                                                const AwsClientSettings& client) {
  if (!GetFirstVariable(environment, {"AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"}).empty()) {
    return MakeStaticSource({environment("AWS_ACCESS_KEY_ID"), environment("AWS_SECRET_ACCESS_KEY"),
                             environment("AWS_SESSION_TOKEN")});
  }
  std::string sts_url = GetConfiguredEndpoint(AwsService::kSts, environment, profile);
  if (sts_url.empty())
    sts_url = GetPublicEndpoint(AwsService::kSts, client.region, environment, profile);
  if (std::string path = environment("AWS_WEB_IDENTITY_TOKEN_FILE"); !path.empty()) {
    return MakeWebIdentitySource(sts_url, std::move(path), environment("AWS_ROLE_ARN"),
                                 environment("AWS_ROLE_SESSION_NAME"));
  }
  Result<CredentialSource> profile_source = SelectProfileSource(profile, sts_url);
  if (!profile_source.ok() || *profile_source) return profile_source;
  if (const auto path = environment("AWS_CONTAINER_CREDENTIALS_RELATIVE_URI"); !path.empty()) {
    return MakeContainerSource(environment, fmt::format("http://{}{}", kEcsAgentHost, path));
  }
  if (std::string url = environment("AWS_CONTAINER_CREDENTIALS_FULL_URI"); !url.empty()) {
    return MakeContainerSource(environment, std::move(url));
  }
  if (std::string url = GetInstanceMetadataUrl(environment, profile, client); !url.empty()) {
    return MakeInstanceSource(std::move(url));
  }
  if (client.has_explicit_endpoint) return [](const HttpExecutor&) { return AwsCredentials{}; };
  return Status(StatusCode::kPermissionDenied,
                "no AWS credentials are configured: set AWS_ACCESS_KEY_ID and "
                "AWS_SECRET_ACCESS_KEY, or AWS_PROFILE");
}

}  // namespace coldpage
