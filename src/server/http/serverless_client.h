#pragma once

// Turso's driver @tursodatabase/serverless drops its baton after any HTTP error, and sends its
// queued statements on a new stream, where each would commit. So while it can assume a transaction,
// it gets an HTTP error as the error of its statement, with an aborted baton. That baton names no
// stream, so every node refuses its statements until ROLLBACK or BEGIN (expired_baton.h).
//
// Outside a transaction, the new stream would lack the old one's settings. So the driver gets such
// an error with the baton that it has sent, which still has that state or gets STREAM_EXPIRED.
//
// A node can refuse a request without parsing it. So those batons of the driver have a marker.
//
// The driver also drops its baton if it gets no reply, but it keeps the last base_url. So its
// transaction continues at the database's URL plus "/transaction", where a missing baton counts as
// an aborted one. Unless a request states that URL (database_url.h) or comes directly from
// the same machine, its transaction is refused. See
// journal/bugs/serverless-transaction-partly-saved.md.

#include "server/api/pipeline.h"
#include "server/http/http_exchange.h"

namespace coldpage {

// The marker of a stateless baton, in place of its node id, which nodes do not use.
inline constexpr std::string_view kServerlessBatonIssuer = "serverless";

// Returns whether `pipeline` is a cursor of one statement and the driver's autocommit probe.
bool HasAutocommitProbe(const Pipeline& pipeline);

// The driver sends no header that identifies it, but it requests the autocommit state in a fixed
// form after each statement. Requires that `pipeline` was parsed from the body of `exchange`.
bool IsServerlessRequest(HttpExchange& exchange, const Pipeline& pipeline);

// Changes only a held stream's baton. Nodes that do not know the marker still route the result.
std::string AddServerlessMarker(std::string baton, bool has_transaction);
std::string RemoveServerlessMarker(std::string baton);
std::string MakeAbortedBaton(std::string_view database_name, std::string_view previous_baton);
bool IsAbortedBaton(std::string_view baton);

// `endpoint` is the part of a path after "/db/NAME".
std::string_view RemoveTransactionSegment(std::string_view endpoint);
// Gives the aborted baton to a request for a transaction's URL that has no baton.
void ReplaceDroppedBaton(const HttpExchange& exchange, Pipeline& pipeline);
// Moves the driver to the transaction's URL, or back, if the baton of `response` requires that.
void SetBaseUrl(const HttpExchange& exchange, HttpResponse& response);

// Replaces the HTTP error of a request whose baton has a marker. A held stream must be closed.
void ConvertErrorForServerlessClient(const HttpExchange& exchange, HttpResponse& response);

}  // namespace coldpage
