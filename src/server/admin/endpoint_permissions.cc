#include "server/admin/endpoint_permissions.h"

#include "server/http/request_options.h"
#include "util/text.h"

namespace coldpage {
namespace {

bool HasOnlyParameters(const HttpExchange& exchange,
                       std::initializer_list<std::string_view> names) {
  return exchange.CheckQueryParameters({names.begin(), names.end()}).ok();
}

// Returns whether the request can only create a database, and neither read nor replace one.
bool IsCreation(const HttpExchange& exchange, std::string_view route) {
  return (route == "PUT NAME" || route == "PUT NAME/file") &&
         HasOnlyParameters(exchange, {"accept_differences", "rebuild_full_text", "keep_full_text"});
}

// Returns an empty string if only COLDPAGE_TOKEN allows the request.
std::string_view FindRequiredScope(const HttpExchange& exchange, std::string_view route) {
  const auto is_one_of = [route](std::initializer_list<std::string_view> routes) {
    return std::ranges::count(routes, route) != 0;
  };
  if (route.starts_with("GET /admin/jobs")) return "read";
  if (is_one_of({"POST /admin/jobs/sql", "POST /admin/jobs/restore"})) return "write";
  if (route.starts_with("POST /admin/jobs/")) return "operate";
  if (route == "GET NAME/file") return "export";
  if (route == "DELETE NAME") return "delete";
  if (IsCreation(exchange, route)) return "create";
  if (is_one_of({"GET /metrics", "GET /admin/members", "GET /admin/queries", "GET /admin/preload",
                 "GET /admin/databases", "GET /admin/changes", "GET NAME", "GET NAME/deletions",
                 "GET NAME/versions", "GET NAME/settings", "GET NAME/usage", "GET NAME/placement",
                 "GET /admin/top"})) {
    return "read";
  }
  if (is_one_of({"PUT NAME/file", "POST NAME/fork", "POST NAME/restore", "POST NAME/undelete",
                 "PUT NAME/snapshot", "DELETE NAME/snapshot", "POST NAME/settings",
                 "POST NAME/revoke"})) {
    return "write";
  }
  if (route.starts_with("DELETE /admin/queries/") ||
      is_one_of({"POST NAME/compact", "POST NAME/gc", "POST NAME/verify", "POST /admin/caches/drop",
                 "POST /admin/preload/start", "POST /admin/preload/stop"})) {
    return "operate";
  }
  return "";
}

Status CheckSignup(const TokenGrant& grant, const HttpExchange& exchange, std::string_view route) {
  const uint64_t max_bytes = ParseUnsigned(exchange.GetQueryParameter("max_bytes")).value_or(0);
  if (route == "POST NAME/fork" && HasOnlyParameters(exchange, {"source", "max_bytes"}) &&
      exchange.GetQueryParameter("source") == grant.template_name &&
      (grant.max_bytes == 0 || (max_bytes != 0 && max_bytes <= grant.max_bytes))) {
    return {};
  }
  return MakeError(
      StatusCode::kPermissionDenied,
      "this token allows only POST /admin/databases/NAME/fork?source={}{}", grant.template_name,
      grant.max_bytes == 0 ? "" : fmt::format("&max_bytes={}, or a lower limit", grant.max_bytes));
}

}  // namespace

Status CheckEndpointPermission(const TokenGrant& grant, const HttpExchange& exchange) {
  const std::string route = GetRouteName(exchange);
  if (grant.kind == GrantKind::kSignup) return CheckSignup(grant, exchange, route);
  if (grant.kind == GrantKind::kCreation) {
    if (IsCreation(exchange, route)) return {};
    return {StatusCode::kPermissionDenied, "this token can only create databases"};
  }
  if (grant.kind == GrantKind::kDatabase) {
    return {StatusCode::kPermissionDenied, "this endpoint needs the admin token"};
  }
  const std::string_view scope = FindRequiredScope(exchange, route);
  if (scope.empty()) {
    return {StatusCode::kPermissionDenied,
            "no scope allows this request; a query needs a database token"};
  }
  if (grant.scopes.contains(scope)) return {};
  return MakeError(StatusCode::kPermissionDenied, "this request needs the scope {:?}", scope);
}

}  // namespace coldpage
