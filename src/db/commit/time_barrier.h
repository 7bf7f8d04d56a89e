#pragma once

// Makes a time select one version permanently. A write that is dated before that time can still be
// in flight, for an unbounded duration, and only a new ETag excludes it.
//
// Invariants:
//  1. A time is resolved only in a manifest whose settled time has reached it.
//  2. A barrier is a manifest write by any process that changes only `version`, times and the
//     history's identity. It keeps `commit_id`, by which a writer recognizes it and builds its
//     refused write again. As any write, it makes a backup's copy a recovered database.

#include "db/commit/engine_context.h"
#include "db/manifest/manifest_tracker.h"

namespace coldpage {

// Returns the base of the write that replaces `stored`, or null unless that is a backup's copy,
// or a name that a backup lacks. Can block.
Result<ManifestPointer> RecoverBackupCopy(EngineContext& engine, const StoredManifest& stored);

// Replaces `base` by a barrier, which has the manifest version of the store's features. Makes one
// attempt. An unknown outcome needs no resolution, since a barrier changes no pages. Blocks.
Result<ManifestPointer> WriteBarrier(EngineContext& engine, const StoredManifest& base,
                                     bool restarts_replicas = false);

// Reads the manifest. If `selector` is a time, returns one in which it is settled, after waiting
// for the next write or writing a barrier. Returns kNotFound for a future time. The result is that
// of OmitExpiredVersions. Blocks.
Result<ManifestPointer> ReadSettledManifest(EngineContext& engine, ManifestTracker& tracker,
                                            const std::string& selector,
                                            const FetchContext& context = {});

}  // namespace coldpage
