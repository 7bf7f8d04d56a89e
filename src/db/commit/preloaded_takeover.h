#pragma once

#include "db/commit/ownership.h"

namespace coldpage {

// Returns whether this node may take the database over if `manifest` is still current.
bool CanTakeOverPreloaded(EngineContext& engine, const Manifest& manifest);

// Takes the database over with a write that is conditional on `preloaded`, so that it overlaps the
// wake's first manifest read. `preloaded` is never installed in `reader`: only the store's reply
// is. Returns false if that read has ended already, or if the write was not confirmed. Blocks.
bool TakeOverPreloaded(EngineContext& engine, const std::shared_ptr<VersionReader>& reader,
                       Ownership& ownership, const ManifestPointer& preloaded);

}  // namespace coldpage
