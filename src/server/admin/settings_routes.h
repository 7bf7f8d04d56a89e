#pragma once

#include "db/engine/settings.h"
#include "server/http/http_exchange.h"

namespace coldpage {

// Reads the query parameters max_bytes and blocks_writes.
Result<SettingsChange> ParseSettingsChange(const HttpExchange& exchange);

}  // namespace coldpage
