#pragma once

#include "net/http_connection.h"
#include "tests/simulator/sql/request.h"

namespace coldpage::simulator {

// `baton` is empty for a new stream.
std::string EncodeRequest(const ClientRequest& request, const std::string& baton);

// Stores the reply in `request`. Returns the next baton, which is empty if the stream is closed.
std::string DecodeResponse(const HttpResponse& response, ClientRequest& request);

}  // namespace coldpage::simulator
