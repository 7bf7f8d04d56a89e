#include "server/http/request_options.h"

#include <algorithm>
#include <array>
#include <cstring>

#include "db/base/peer_client.h"

namespace coldpage {
namespace {

constexpr std::string_view kAdminDatabasePrefix = "/admin/databases/";

// `route` has the form "POST NAME/fork".
std::vector<std::string_view> GetDatabaseRouteParameters(std::string_view route) {
  if (route == "PUT NAME/file")
    return {"force", "accept_differences", "rebuild_full_text", "keep_full_text"};
  if (route == "DELETE NAME") return {"force", "purge"};
  if (route == "POST NAME/undelete") return {"version", "force"};
  if (route == "GET NAME/file" || route == "POST NAME/restore") return {"version"};
  if (route == "POST NAME/fork") return {"source", "version", "force", "max_bytes"};
  if (route == "GET NAME/versions") return {"from", "limit"};
  if (route == "GET NAME/usage") return {"from", "to"};
  if (route == "POST NAME/gc") return {"dry_run"};
  if (route == "POST NAME/settings") {
    return {"max_bytes", "blocks_writes", "max_request_rate", "max_query_time_ms"};
  }
  if (route.ends_with(" NAME/snapshot")) return {"label"};
  return {};
}

bool ReadsVersions(std::string_view path) {
  constexpr std::array kEndpoints = {"/v1/execute",  "/v1/batch",  "/v2/pipeline",
                                     "/v3/pipeline", "/v3/cursor", "/dump"};
  const std::string_view endpoint =
      path.substr(std::min(path.find('/', std::strlen("/db/")), path.size()));
  return std::ranges::count(kEndpoints, endpoint) != 0;
}

std::vector<std::string_view> GetParameterNames(const HttpExchange& exchange) {
  const std::string_view path = exchange.GetPath();
  if (path.starts_with(kAdminDatabasePrefix)) {
    return GetDatabaseRouteParameters(GetRouteName(exchange));
  }
  if (path.starts_with("/db/") && path.ends_with("/changes")) return {"since", "tables", "follow"};
  if (path.starts_with("/db/") && ReadsVersions(path)) return {"version"};
  if (path == "/admin/databases") return {"prefix"};
  if (path == "/admin/top") return {"by", "limit"};
  if (path == "/admin/changes") return {"cursor"};
  if (path.starts_with("/admin/jobs/") && path.ends_with("/resume")) return {"max_failures"};
  if (path == "/admin/caches/drop") return {"keep"};
  if (path.starts_with(GetReleasePathPrefix(ReleaseCondition::kForReader))) {
    return {kForReaderParameter};
  }
  return {};
}

Status CheckClientFields(const HttpHead& head, std::string_view path) {
  if (!head.FindField("x-turso-encryption-key").empty()) {
    return {StatusCode::kUnsupported,
            "nodes do not encrypt with a client's key; remove remoteEncryptionKey, which sets the "
            "header x-turso-encryption-key, and enable the bucket's encryption"};
  }
  // libSQL's server selects the database by these fields. The second one is base64.
  const std::string_view name = head.FindField("x-namespace");
  if ((!name.empty() && !path.starts_with(fmt::format("/db/{}/", name))) ||
      !head.FindField("x-namespace-bin").empty()) {
    return {StatusCode::kUnsupported,
            "only the URL selects a database, as in /db/NAME/; remove the client's namespace, "
            "which sets the header x-namespace or x-namespace-bin"};
  }
  return {};
}

}  // namespace

std::string GetRouteName(const HttpExchange& exchange) {
  std::string_view path = exchange.GetPath();
  const std::string& method = exchange.GetHead().method;
  if (!path.starts_with(kAdminDatabasePrefix)) return fmt::format("{} {}", method, path);
  path.remove_prefix(std::min(path.find('/', kAdminDatabasePrefix.size()), path.size()));
  return fmt::format("{} NAME{}", method, path);
}

Status CheckRequestOptions(const HttpExchange& exchange) {
  const HttpHead& head = exchange.GetHead();
  RETURN_IF_ERROR(exchange.CheckQueryParameters(GetParameterNames(exchange)));
  return CheckClientFields(head, exchange.GetPath());
}

}  // namespace coldpage
