#pragma once

// The requests of @tursodatabase/serverless that can save wrong data without an error.

#include "server/api/pipeline.h"

namespace coldpage {

// Returns a refusal if `pipeline` binds several named parameters by position, as the driver's
// compatibility layer does for an object of arguments, in the order of its keys. The driver itself
// does so for numeric keys.
std::optional<HttpResponse> RefusePositionalNamedArguments(const Pipeline& pipeline);

// For a request whose database URL is unknown. Returns a refusal if `pipeline` would begin a
// transaction that later requests continue. See serverless_client.h.
std::optional<HttpResponse> RefuseTransactionWithoutUrl(const Pipeline& pipeline,
                                                        std::string_view database_name);

}  // namespace coldpage
