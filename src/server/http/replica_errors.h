#pragma once

#include "server/http/http_exchange.h"

namespace coldpage {

// libSQL's replica syncs after each write, and reports that sync's error instead of the write's
// result. Most codes promise that nothing was saved, so this gives each error of GET /sync/ and
// /export/ the code REPLICA_SYNC_FAILED, also one that precedes the handler. It keeps the status.
void ConvertErrorForLibsqlReplica(const HttpExchange& exchange, HttpResponse& response);

}  // namespace coldpage
