#include "keys/key_server.h"

#include <set>

#include "net/base64.h"
#include "net/url.h"
#include "store/text_formats.h"
#include "util/backoff.h"

namespace coldpage {
namespace {

constexpr std::chrono::seconds kKeyServerTimeout(5);
constexpr int kMaxKeyServerAttemptCount = 5;
constexpr Backoff kKeyServerBackoff{std::chrono::milliseconds(200), std::chrono::seconds(2)};
constexpr size_t kMaxErrorDetailBytes = 300;

// The request has a token and a key, so it must not lose the protection of TLS.
bool IsSafeRedirect(std::string_view request_url, std::string_view location) {
  const Result<Url> target = ParseUrl(std::string(location));
  return target.ok() && target->IsConfidential() &&
         (target->UsesTls() || !request_url.starts_with("https:"));
}

// An unwrapped key has no checksum, and whatever a damaged one wraps is lost. `received_values` has
// the field of each earlier reply, since a rate limit can admit only one copy of an attempt.
Result<nlohmann::json> SendConfirmedRequest(const HttpClientRequest& request,
                                            const HttpClientOptions& options,
                                            const char* confirmed_pointer,
                                            std::set<std::string>& received_values) {
  if (confirmed_pointer == nullptr) return SendKeyServerRequest(request, options);
  std::vector<std::optional<nlohmann::json>> replies(received_values.empty() ? 2 : 1);
  const Status status =
      RunInParallel(GetSystemRuntime(), replies.size(), 2, [&](size_t index) -> Status {
        ASSIGN_OR_RETURN(replies[index], SendKeyServerRequest(request, options));
        return {};
      });
  for (std::optional<nlohmann::json>& reply : replies) {
    if (!reply) continue;
    ASSIGN_OR_RETURN(const std::string value, GetReplyField(*reply, confirmed_pointer));
    if (!received_values.insert(value).second) return *std::move(reply);
  }
  RETURN_IF_ERROR(status);
  return MakeError(StatusCode::kUnavailable, "two replies of {} differed in the field {}",
                   request.url, confirmed_pointer);
}

}  // namespace

Result<nlohmann::json> SendKeyServerRequest(HttpClientRequest request,
                                            const HttpClientOptions& options) {
  request.timeout = kKeyServerTimeout;
  Result<HttpClientResponse> response = ExecuteHttpRequest(request, options);
  // A standby Vault that cannot forward a request redirects it to the active one.
  if (response.ok() && response->status_code == 307 &&
      IsSafeRedirect(request.url, response->GetHeader("location"))) {
    request.url = response->GetHeader("location");
    response = ExecuteHttpRequest(request, options);
  }
  if (!response.ok()) return response.status().AddContext(request.url);
  auto reply = nlohmann::json::parse(response->body.view(), nullptr, /*allow_exceptions=*/false);
  const int code = response->status_code;
  if (code == 200) return reply;
  // Only these fields are shown, since an unknown server could repeat the request's key.
  std::string details;
  for (const char* pointer : {"/__type", "/message", "/Message", "/errors/0"}) {
    if (const auto text = GetReplyField(reply, pointer); text.ok()) details += " " + *text;
  }
  // KMS reports throttling with status 400. A Vault node that lacks replicated data sends 412,
  // and a second redirect occurs during an election.
  const bool is_transient = code >= 500 || code == 307 || code == 408 || code == 412 ||
                            code == 429 || details.find("ThrottlingException") != std::string::npos;
  return MakeError(is_transient ? StatusCode::kUnavailable : StatusCode::kPermissionDenied,
                   "{} replied with HTTP {}: {:?}", request.url, code,
                   TrimWhitespace(details).substr(0, kMaxErrorDetailBytes));
}

Result<std::string> CheckKeyServerUrl(std::string_view variable_name, std::string url) {
  while (url.ends_with('/')) url.pop_back();
  if (const Result<Url> parsed = ParseUrl(url); parsed.ok() && parsed->IsConfidential() &&
                                                EncodeUriComponent(url, ":/[]") == url &&
                                                url.starts_with(parsed->scheme + "://")) {
    return url;
  }
  return MakeError(StatusCode::kInvalidArgument,
                   "{} must have the form https://HOST[:PORT], or http:// with localhost",
                   variable_name);
}

Result<nlohmann::json> CallKeyServer(
    const std::function<Result<HttpClientRequest>()>& build_request,
    const HttpClientOptions& options, const char* confirmed_pointer) {
  Runtime& runtime = GetSystemRuntime();
  std::set<std::string> received_values;
  for (int attempt_count = 1;; ++attempt_count) {
    const Result<HttpClientRequest> request = build_request();
    Result<nlohmann::json> reply =
        request.ok() ? SendConfirmedRequest(*request, options, confirmed_pointer, received_values)
                     : Result<nlohmann::json>(request.status());
    // The confirmation has its own attempts.
    const int max_attempt_count = kMaxKeyServerAttemptCount * (received_values.empty() ? 1 : 2);
    if (reply.status().code() != StatusCode::kUnavailable || attempt_count == max_attempt_count) {
      return reply;
    }
    runtime.SleepFor(kKeyServerBackoff.ComputeDelay(attempt_count, runtime.GenerateRandom()));
  }
}

Result<std::string> GetReplyField(const nlohmann::json& reply, const std::string& pointer) {
  const nlohmann::json::json_pointer path(pointer);
  if (reply.contains(path) && reply.at(path).is_string()) return reply.at(path).get<std::string>();
  return MakeError(StatusCode::kInvalidArgument,
                   "the key server's reply has no field {:?}; check the server's URL", path.back());
}

Result<std::string> DecodeReplyField(const nlohmann::json& reply, const std::string& pointer) {
  ASSIGN_OR_RETURN(const std::string text, GetReplyField(reply, pointer));
  if (std::optional<std::string> bytes = DecodeBase64(text)) return *std::move(bytes);
  return Status(StatusCode::kCorrupt, "the key server's reply is not base64");
}

}  // namespace coldpage
