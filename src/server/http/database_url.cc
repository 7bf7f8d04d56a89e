#include "server/http/database_url.h"

#include <algorithm>

#include "net/url.h"
#include "server/http/origin_policy.h"

namespace coldpage {
namespace {

constexpr std::string_view kDriverSchemes[] = {"https://", "http://", "libsql://", "turso://"};

std::string GetStatedUrl(const HttpHead& head) {
  const std::string_view url = head.FindField(kDatabaseUrlField);
  return std::string(url.substr(0, url.find_last_not_of('/') + 1));
}

bool IsLoopbackHost(std::string_view host) {
  return Url{.scheme = "http", .address = {.host = std::string(host)}}.IsConfidential();
}

// Returns whether a proxy's fields show that its client has used another host, port or path.
bool IsRewrittenByProxy(const HttpHead& head, const Url& url) {
  const auto differs = [&head](std::string_view name, std::string_view expected_value) {
    const std::string_view value = head.FindField(name);
    return !value.empty() && value != expected_value;
  };
  const int default_port = url.UsesTls() ? 443 : 80;
  const std::string_view client_address = head.FindField("X-Forwarded-For");
  return differs("X-Forwarded-Host", head.FindField("Host")) ||
         differs("X-Forwarded-Port",
                 std::to_string(url.address.port != 0 ? url.address.port : default_port)) ||
         differs("X-Forwarded-Prefix", "/") ||
         (IsLoopbackHost(url.address.host) && !client_address.empty() &&
          !IsLoopbackHost(client_address));
}

}  // namespace

std::string FindDatabaseUrl(const HttpHead& head, std::string_view database_name,
                            bool listener_uses_tls) {
  if (std::string url = GetStatedUrl(head); !url.empty()) return url;
  std::string_view scheme = head.FindField("X-Forwarded-Proto");
  if (scheme.empty()) {
    scheme = listener_uses_tls && head.FindField("X-Forwarded-For").empty() ? "https" : "http";
  }
  const Result<std::string> origin =
      NormalizeOrigin(fmt::format("{}://{}", scheme, head.FindField("Host")));
  if (!origin.ok()) return "";
  const Result<Url> url = ParseUrl(*origin);
  if (!url.ok() || !url->IsConfidential() || IsRewrittenByProxy(head, *url)) return "";
  return fmt::format("{}{}{}", *origin, kDatabasePathPrefix, database_name);
}

Status CheckDatabaseUrl(const HttpHead& head, std::string_view database_name) {
  if (head.FindField(kDatabaseUrlField).empty()) return {};
  const std::string url = GetStatedUrl(head);
  const size_t name_offset = url.rfind('/') + 1;
  const bool names_other_database = url.substr(0, name_offset).ends_with(kDatabasePathPrefix) &&
                                    url.substr(name_offset) != database_name;
  const auto has_scheme = [&](std::string_view scheme) { return url.starts_with(scheme); };
  if (std::ranges::any_of(kDriverSchemes, has_scheme) &&
      url.find_first_of("?#") == std::string::npos && !names_other_database) {
    return {};
  }
  return MakeError(
      StatusCode::kInvalidArgument,
      "{} must be the URL of this database, with a scheme and without a query, such as "
      "https://HOST/db/{}",
      kDatabaseUrlField, database_name);
}

}  // namespace coldpage
