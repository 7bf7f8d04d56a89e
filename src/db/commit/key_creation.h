#pragma once

#include "db/commit/engine_context.h"

namespace coldpage {

// Gives a database its first key, unless it has one. Requires `engine.options.keys`. Returns
// kInvalidArgument in a store whose format does not exclude the releases without encryption.
// Blocks.
Status CreateDatabaseKey(EngineContext& engine, const std::string& database_name,
                         bool has_plain_objects);

}  // namespace coldpage
