#pragma once

#include "db/commit/engine_context.h"

namespace coldpage {

// Gives a database its first key, unless it has one. Requires `engine.options.keys`. Returns
// kInvalidArgument in a store whose format does not exclude the releases without encryption.
// Blocks.
Status CreateDatabaseKey(EngineContext& engine, const std::string& database_name,
                         bool has_plain_objects);

// Returns an error if a new database on top of `manifest` would be plain in a store with keys, or
// would get keys whose destruction has started. Requires write access. Blocks.
Status CheckKeysAllowCreation(EngineContext& engine, const Manifest& manifest);

// Ensures that a new job is encrypted if nodes need that to trust it, or returns an error. Blocks.
Status PrepareJobKey(EngineContext& engine);

}  // namespace coldpage
