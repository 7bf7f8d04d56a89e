#include "server/http/origin_policy.h"

#include "util/text.h"

namespace coldpage {
namespace {

constexpr std::string_view kSchemeSeparator = "://";

// Returns an empty string if `origin` has no scheme.
std::string_view GetOriginAuthority(std::string_view origin) {
  const size_t offset = origin.find(kSchemeSeparator);
  if (offset == 0 || offset == std::string_view::npos) return {};
  return origin.substr(offset + kSchemeSeparator.size());
}

}  // namespace

Result<std::string> NormalizeOrigin(std::string_view origin) {
  std::string normalized = ConvertToLowerCase(origin);
  if (normalized == kAnyOrigin) return normalized;
  if (normalized.ends_with('/')) normalized.pop_back();
  const std::string_view authority = GetOriginAuthority(normalized);
  if (authority.empty() ||
      authority.find_first_not_of("abcdefghijklmnopqrstuvwxyz0123456789.-_:[]") !=
          std::string_view::npos) {
    return MakeError(StatusCode::kInvalidArgument, "{:?} is neither SCHEME://HOST[:PORT] nor *",
                     origin);
  }
  if ((normalized.starts_with("http:") && normalized.ends_with(":80")) ||
      (normalized.starts_with("https:") && normalized.ends_with(":443"))) {
    normalized.resize(normalized.rfind(':'));
  }
  return normalized;
}

bool HasAllowedOrigin(const HttpHead& head, std::span<const std::string> allowed_origins) {
  return std::ranges::any_of(allowed_origins, [&head](const std::string& allowed_origin) {
    const std::string_view origin = head.FindField("Origin");
    return !origin.empty() && (allowed_origin == origin || allowed_origin == kAnyOrigin);
  });
}

bool IsCrossOrigin(const HttpHead& head) {
  const std::string_view origin = head.FindField("Origin");
  return !origin.empty() && GetOriginAuthority(origin) != head.FindField("Host");
}

HttpHeaders MakeCorsFields(const HttpHead& head) {
  return {{"Access-Control-Allow-Origin", std::string(head.FindField("Origin"))},
          {"Access-Control-Expose-Headers", "Retry-After, Server-Timing, Coldpage-Version"},
          {"Vary", "Origin"}};
}

HttpResponse MakePreflightResponse(const HttpHead& head) {
  HttpResponse response;
  response.fields.Add("Access-Control-Allow-Methods", "GET, POST");
  // No field grants anything without a token, which a browser never adds by itself.
  response.fields.Add("Access-Control-Allow-Headers",
                      head.FindField("Access-Control-Request-Headers"));
  response.fields.Add("Access-Control-Max-Age", "7200");
  return response;
}

}  // namespace coldpage
