#include "server/http/database_url.h"

#include <algorithm>

#include "net/url.h"

namespace coldpage {
namespace {

constexpr std::string_view kDriverSchemes[] = {"https://", "http://", "libsql://", "turso://"};

}  // namespace

std::string GetDatabaseUrl(const HttpHead& head) {
  const std::string_view url = head.FindField(kDatabaseUrlField);
  return std::string(url.substr(0, url.find_last_not_of('/') + 1));
}

bool IsDirectLocalRequest(const HttpHead& head, const std::string& node_url) {
  const Result<Url> request_url = ParseUrl(fmt::format("http://{}", head.FindField("Host")));
  const Result<Url> local_url = ParseUrl(node_url);
  return request_url.ok() && local_url.ok() && request_url->IsConfidential() &&
         request_url->address.port == local_url->address.port &&
         head.FindField("X-Forwarded-For").empty();
}

Status CheckDatabaseUrl(const HttpHead& head, std::string_view database_name) {
  if (head.FindField(kDatabaseUrlField).empty()) return {};
  const std::string url = GetDatabaseUrl(head);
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
