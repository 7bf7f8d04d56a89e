#pragma once

#include "db/engine/engine.h"
#include "vfs/extension/open_parameters.h"

namespace coldpage {

// Returns this process's engine for `settings.url`, which the first call creates. There is one for
// each store, because two would be separate writers that fence each other. Engines are shut down at
// exit and never destroyed. Returns kInvalidArgument if `settings` contradicts the first call.
Result<Engine*> GetProcessEngine(StoreSettings settings);
// Likewise for a connection that was opened with `settings`, possibly before a fork. An existing
// engine is returned whatever its settings are.
Result<Engine*> GetConnectionEngine(StoreSettings settings);

// Keeps OpenSSL usable by a thread that opens a store while the process exits. Call it when the
// library is loaded.
void PrepareProcessExit();

// Returns the endpoint and URL of the store of `engine`, a result of GetProcessEngine.
std::string GetStoreLocation(const Engine& engine);

}  // namespace coldpage
