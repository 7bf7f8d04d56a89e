#pragma once

// Which web pages may use a node: CORS, and the same check for WebSocket, which CORS does not
// cover.

#include "net/http_connection.h"

namespace coldpage {

inline constexpr std::string_view kAnyOrigin = "*";

// Returns an operator's origin as browsers send it: in lower case, and without a default port.
Result<std::string> NormalizeOrigin(std::string_view origin);

// Returns whether the request has an Origin field that `allowed_origins` covers.
bool HasAllowedOrigin(const HttpHead& head, std::span<const std::string> allowed_origins);
// Returns whether the request has an Origin field with another authority than its Host field. Some
// WebSocket libraries outside browsers send the server's own origin.
bool IsCrossOrigin(const HttpHead& head);

// These require HasAllowedOrigin. The fields belong in every response, that of a preflight too.
HttpHeaders MakeCorsFields(const HttpHead& head);
HttpResponse MakePreflightResponse(const HttpHead& head);

}  // namespace coldpage
