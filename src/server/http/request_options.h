#pragma once

// An ignored option, such as dry_run on a deletion or an encryption key, would do something other
// than its sender has asked for. So every request is checked before it reaches its endpoint.

#include "server/http/http_exchange.h"

namespace coldpage {

// Returns an error for a query parameter that is empty or that the endpoint does not take, and for
// a header field with which libSQL's and Turso's clients request an unsupported feature.
Status CheckRequestOptions(const HttpExchange& exchange);

// Returns the method and the path, as in "GET /metrics". Below /admin/databases/, the path starts
// with the word NAME in place of the database's name, as in "POST NAME/fork".
std::string GetRouteName(const HttpExchange& exchange);

}  // namespace coldpage
