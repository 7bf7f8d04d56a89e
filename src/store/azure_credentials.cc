#include "store/azure_credentials.h"

#include <nlohmann/json.hpp>

#include "store/http_messages.h"
#include "store/text_formats.h"
#include "store/token_file.h"

namespace coldpage {
namespace {

constexpr std::chrono::seconds kTokenRequestTimeout(10);
constexpr uint64_t kMaxTokenLifetimeSeconds = 86'400;

}  // namespace

Result<HttpClientRequest> BuildTokenRequest(const WorkloadIdentity& identity) {
  ASSIGN_OR_RETURN(const std::string assertion, ReadTokenFile(identity.token_path));
  std::string form = fmt::format(
      "grant_type=client_credentials&client_id={}&scope={}&client_assertion_type={}"
      "&client_assertion={}",
      EncodeUriComponent(identity.client_id),
      EncodeUriComponent("https://storage.azure.com/.default"),
      EncodeUriComponent("urn:ietf:params:oauth:client-assertion-type:jwt-bearer"),
      EncodeUriComponent(assertion));
  return HttpClientRequest{.method = "POST",
                           .url = identity.token_url,
                           .headers = {{"content-type", "application/x-www-form-urlencoded"}},
                           .body = Bytes(std::move(form)),
                           .timeout = kTokenRequestTimeout};
}

Result<AzureCredentials> ParseTokenResponse(const HttpClientResponse& response,
                                            WallTime send_time) {
  const auto document =
      nlohmann::json::parse(response.body.view(), nullptr, /*allow_exceptions=*/false);
  const auto get_field = [&](const char* name) -> std::string {
    const auto field = document.find(name);
    if (field == document.end() || field->is_structured()) return "";
    return field->is_string() ? field->get<std::string>() : field->dump();
  };
  const int status_code = response.status_code;
  if (status_code != 200) {
    const bool is_transient = status_code >= 500 || status_code == 408 || status_code == 429 ||
                              get_field("error") == "temporarily_unavailable";
    return MakeReplyError(is_transient ? StatusCode::kUnavailable : StatusCode::kPermissionDenied,
                          fmt::format("the token service replied with HTTP {} {} {}", status_code,
                                      get_field("error"), get_field("error_description")));
  }
  std::string token = get_field("access_token");
  const uint64_t lifetime_seconds = ParseUnsigned(get_field("expires_in")).value_or(0);
  if (token.empty() || HasControlCharacter(token) || lifetime_seconds == 0) {
    return Status(StatusCode::kUnavailable,
                  "the reply of the token service lacks a valid access_token or expires_in");
  }
  return AzureCredentials{
      std::move(token),
      send_time + std::chrono::seconds(std::min(lifetime_seconds, kMaxTokenLifetimeSeconds))};
}

}  // namespace coldpage
