#pragma once

#include "server/http/websocket_server.h"

namespace coldpage {

// Answers a request to upgrade /db/NAME/ to Hrana over WebSocket. Does not block. `service` runs
// the client's requests, and must outlive `server`.
HttpResponse AcceptHranaWebSocket(WebSocketServer& server, const HttpService& service,
                                  HttpExchange& exchange);

}  // namespace coldpage
