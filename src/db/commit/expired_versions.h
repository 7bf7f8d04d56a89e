#pragma once

// Only a manifest write removes expired versions, and an idle database gets none. So every reader
// of past versions first omits those that a write at this time would remove.
//
// Invariants:
//  1. The result is never stored or used as the base of a write, so no object is deleted for it.
//  2. The source of a backup decides which versions its copy retains, until nodes serve it.

#include "db/commit/engine_context.h"
#include "db/manifest/manifest_store.h"

namespace coldpage {

// Returns whether `manifest` is a backup's copy in a store that no node serves, so that its source
// still decides about its commits, versions and keys. Can block.
Result<bool> IsUnservedBackupCopy(EngineContext& engine, const Manifest& manifest);

// Returns false if no version of `manifest` that was replaced at `replaced_time` has expired, and
// for a backup's copy outside a node. Does not block.
bool MayHaveExpired(const EngineContext& engine, const Manifest& manifest, uint64_t replaced_time);

// Returns `stored` without its expired versions. Can block.
Result<ManifestPointer> OmitExpiredVersions(EngineContext& engine, ManifestPointer stored);

}  // namespace coldpage
