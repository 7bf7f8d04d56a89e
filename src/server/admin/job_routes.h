#pragma once

#include "db/engine/engine.h"
#include "server/http/http_exchange.h"

namespace coldpage {

// Handles /admin/jobs and the paths below it. Returns nullopt for any other path. Blocks.
std::optional<HttpResponse> HandleJobRequest(Engine& engine, HttpExchange& exchange);

}  // namespace coldpage
