#pragma once

// Turso's driver @tursodatabase/serverless drops its baton after any HTTP error, and sends its
// queued statements on a new stream, where each would commit. So while it can assume a transaction,
// it gets an HTTP error as the error of its statement, with an aborted baton. That baton names no
// stream, so every node refuses its statements until ROLLBACK or BEGIN (expired_baton.h).
//
// A node can refuse a request without parsing it. So the batons of the driver's transactions have a
// marker. See journal/bugs/serverless-transaction-partly-saved.md.

#include "server/api/pipeline.h"
#include "server/http/http_exchange.h"

namespace coldpage {

// The driver sends no header that identifies it, but it requests the autocommit state in a fixed
// form after each statement. Requires that `pipeline` was parsed from the body of `exchange`.
bool IsServerlessRequest(HttpExchange& exchange, const Pipeline& pipeline);

// For a transaction's baton. Nodes that do not know the marker still route the result.
std::string AddServerlessMarker(std::string baton);
std::string RemoveServerlessMarker(std::string baton);
bool IsAbortedBaton(std::string_view baton);

// Replaces the HTTP error of a request whose baton has a marker. Its stream must be closed.
void ConvertErrorForServerlessClient(const HttpExchange& exchange, HttpResponse& response);

}  // namespace coldpage
