#include "server/hrana/database_endpoints.h"

#include "server/api/api_error.h"

namespace coldpage {
namespace {

struct DatabaseEndpoint {
  std::string_view path;  // With a trailing slash, it is a prefix.
  EndpointKind kind;
};

// tests/cluster/test_request_scope.py fails until it runs each of these against each rule.
constexpr DatabaseEndpoint kDatabaseEndpoints[] = {
    {"/v2/pipeline", EndpointKind::kPipeline},   {"/v3/pipeline", EndpointKind::kPipeline},
    {"/v3/cursor", EndpointKind::kPipeline},     {"/v1/execute", EndpointKind::kSingleRequest},
    {"/v1/batch", EndpointKind::kSingleRequest}, {"/dump", EndpointKind::kDump},
    {"/changes", EndpointKind::kHistory},        {"/pull-updates", EndpointKind::kHistory},
    {"/info", EndpointKind::kHistory},           {"/export/", EndpointKind::kHistory},
    {"/sync/", EndpointKind::kHistory},
};

}  // namespace

std::optional<EndpointKind> FindEndpointKind(std::string_view endpoint) {
  for (const auto& [path, kind] : kDatabaseEndpoints) {
    if (path.ends_with('/') ? endpoint.starts_with(path) : endpoint == path) return kind;
  }
  return std::nullopt;
}

HttpResponse MakeUnknownEndpointResponse(std::string_view endpoint) {
  // A client resolves "v2/pipeline" against its base URL, which drops a last segment.
  if (endpoint == "/pipeline" || endpoint == "/cursor" || endpoint.empty()) {
    return MakeErrorResponse(404, {"NOT_FOUND",
                                   "the path names no database; a database URL needs "
                                   "its trailing slash, as in /db/NAME/"});
  }
  return MakeErrorResponse(404, {"NOT_FOUND",
                                 "the endpoints below /db/NAME/ are POST v2/pipeline, v3/pipeline, "
                                 "v3/cursor, v1/execute and v1/batch, and GET dump and changes"});
}

}  // namespace coldpage
