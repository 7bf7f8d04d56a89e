#pragma once

#include "db/engine.h"
#include "vfs/extension/open_parameters.h"

namespace coldpage {

// Returns this process's engine for `settings.url`, which the first call creates. There is one for
// each store, because two would be separate writers that fence each other. Engines are shut down at
// exit and never destroyed. Returns kInvalidArgument if `settings` contradicts the first call.
Result<Engine*> GetProcessEngine(StoreSettings settings);

// Returns the endpoint and URL of the store of `engine`, a result of GetProcessEngine.
std::string GetStoreLocation(const Engine& engine);

}  // namespace coldpage
