#pragma once

// The endpoints below /db/NAME that take a token. Any other path is refused before it has a route.

#include <optional>

#include "net/http_connection.h"

namespace coldpage {

// Each kind has a handler that runs its work in a RequestScope.
enum class EndpointKind { kPipeline, kSingleRequest, kDump, kHistory };

// `endpoint` is the path after the database's name.
std::optional<EndpointKind> FindEndpointKind(std::string_view endpoint);
HttpResponse MakeUnknownEndpointResponse(std::string_view endpoint);

}  // namespace coldpage
