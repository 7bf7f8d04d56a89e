#pragma once

// One conditional manifest write, from its first send to its outcome (P1, P3).
//
// Invariants:
//  1. Every attempt sends the same bytes with the same condition, so attempts can overlap.
//  2. After an attempt without a definite reply, only a 200 or a 412 ends the attempts.
//  3. Every 412, also a first one, is resolved from the history of a manifest read after it.
//  4. The caller starts no other write of this manifest before WriteManifest returns, so a saved
//     write has the last `commit_id` of its epoch until then.

#include "db/commit/engine_context.h"
#include "db/manifest/manifest_store.h"

namespace coldpage {

struct WriteOutcome {
  // After an error other than kCommitUnknown, the write never appears.
  Result<ManifestPointer> saved;
  // Set if another writer's manifest was seen. The saved manifest then has no ETag.
  ManifestPointer other_manifest;
};

// Returns the outcome of the write `sent`, given a manifest that replaced the one it was based on.
Status ResolveOutcome(const Manifest& sent, const Manifest& current);

constexpr uint32_t GetRequiredManifestVersion(StoreFeatures features) {
  return features.fences_old_releases ? kNewestManifestFormatVersion : kManifestFormatVersion;
}

// Returns the conditional write that replaces `base` with `next`. It never lowers the format
// version, so a process that has not yet seen the store's format cannot remove the fence.
Result<StoreRequest> CreateManifestRequest(const StoredManifest& base, const Manifest& next,
                                           StoreFeatures features = {});
// Requires that `response` to that request has just arrived.
ManifestPointer DescribeSavedManifest(const EngineContext& engine, Manifest saved,
                                      const StoreRequest& request, const StoreResponse& response);

// Replaces `base` with `next`. Blocks until the outcome is known or the engine is destroyed. If the
// pages of a live database change, the change feed gets `kind`.
WriteOutcome WriteManifest(EngineContext& engine, const StoredManifest& base, Manifest next,
                           ChangeKind kind, const std::shared_ptr<QueryTrace>& trace);

}  // namespace coldpage
