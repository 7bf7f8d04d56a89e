#pragma once

// The replies of the admin API to delete, purge and undelete.

#include "db/engine/engine.h"
#include "server/http/http_exchange.h"

namespace coldpage {

Result<HttpResponse> HandleDelete(Engine& engine, const std::string& database_name, bool is_forced);
// If a node has not confirmed, the reply is an error that has the fields of the report too.
Result<HttpResponse> HandlePurge(Engine& engine, const std::string& database_name, bool is_forced);
// `version` is empty for the newest delete.
Result<HttpResponse> HandleUndelete(Engine& engine, const std::string& database_name,
                                    const std::string& version, bool is_forced);

}  // namespace coldpage
