#include "server/http/replica_errors.h"

#include <nlohmann/json.hpp>

#include "server/api/api_error.h"
#include "server/http/database_url.h"

namespace coldpage {
namespace {

bool IsLibsqlSyncPath(std::string_view path) {
  if (!path.starts_with(kDatabasePathPrefix)) return false;
  // The client appends its paths to a URL with its trailing slash.
  const size_t offset = path.find_first_not_of('/', path.find('/', kDatabasePathPrefix.size()));
  if (offset == std::string_view::npos) return false;
  path.remove_prefix(offset);
  return path.starts_with("sync/") || path.starts_with("export/");
}

}  // namespace

void ConvertErrorForLibsqlReplica(const HttpExchange& exchange, HttpResponse& response) {
  if (exchange.GetHead().method != "GET" || !IsLibsqlSyncPath(exchange.GetPath())) return;
  const auto error = nlohmann::json::parse(response.body, nullptr, /*allow_exceptions=*/false);
  if (!error.contains("message") || error.value("code", "") == "REPLICA_SYNC_FAILED") return;
  const std::string message = error.at("message").get<std::string>() +
                              "; a statement that preceded this sync can have been saved";
  response.body = MakeErrorResponse(response.status_code, {"REPLICA_SYNC_FAILED", message}).body;
}

}  // namespace coldpage
