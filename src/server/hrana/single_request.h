#pragma once

// Hrana 1 over HTTP and Hrana over WebSocket have one request in each message. A node runs it as a
// pipeline of its own, so it takes the same path as every other query.

#include "server/hrana/inlined_request.h"
#include "server/http/internal_request.h"

namespace coldpage {

// `endpoint` is such as "v3/pipeline". `client_head` supplies the fields that a pipeline depends
// on.
HttpHead MakePipelineHead(std::string_view database_name, std::string_view endpoint,
                          const HttpHead& client_head);
// `baton` is empty for a new stream. `request` is an object with a field.
std::string EncodeSingleRequest(const std::string& baton, const InlinedRequest& request);
std::string EncodeCursorRequest(const std::string& baton, const InlinedRequest& request);

// The views point into the response.
struct SingleResult {
  std::string_view baton;  // Empty after an HTTP error, or if the stream is closed.
  bool is_error = false;
  std::string_view json;  // Hrana's Error or StreamResponse, or the lines of a cursor.
};

// These rely on the exact text of EncodePipelineResponse, so that rows need not be parsed again.
SingleResult DecodeSingleResult(const HttpResponse& response);
SingleResult DecodeCursorResult(const HttpResponse& response);

// Handles POST /db/NAME/v1/execute and /v1/batch. Requires that the body is buffered.
HttpResponse HandleVersion1Request(const HttpService& service, HttpExchange& exchange);

}  // namespace coldpage
