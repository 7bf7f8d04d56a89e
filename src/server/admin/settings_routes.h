#pragma once

#include <nlohmann/json.hpp>

#include "db/settings.h"
#include "server/http/http_exchange.h"

namespace coldpage {

// Reads the query parameters max_bytes and blocks_writes.
Result<SettingsChange> ParseSettingsChange(const HttpExchange& exchange);

// NOLINTNEXTLINE(readability-identifier-naming): the library requires this name.
void to_json(nlohmann::json& json, const DatabaseSettings& settings);

}  // namespace coldpage
