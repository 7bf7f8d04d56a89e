#pragma once

// The replies of the admin API that name versions.

#include "server/admin/report_json.h"
#include "server/http/http_exchange.h"

namespace coldpage {

// Streams one JSON array of the versions that the parameters `from` and `limit` select.
Status StreamVersions(Engine& engine, const std::string& database_name, HttpExchange& exchange);

// Runs ForkDatabase. If `options` selects a version, the reply names it as "source".
Result<nlohmann::json> ForkVersion(Engine& engine, const std::string& source_name,
                                   const std::string& database_name, TransferOptions options);

// Unless `selector` is empty, runs ResolveSelector and returns header fields that name its result.
Result<HttpFields> ResolveVersionFields(Engine& engine, const std::string& database_name,
                                        std::string& selector);

}  // namespace coldpage
