#pragma once

// The objects that a manifest references. References have one level: its own objects, its retained
// manifest copies, and their objects.

#include <map>

#include "db/manifest_store.h"

namespace coldpage {

using ManifestCopies = std::map<ObjectId, Manifest>;

// Reads all of them. Any failed read fails the call.
Result<ManifestCopies> ReadManifestCopies(FetchScheduler& scheduler, const Manifest& manifest,
                                          Priority priority);
std::set<ObjectId> ListReferencedObjects(const Manifest& manifest, const ManifestCopies& copies);

// Returns whether the database's current manifest references the object. Blocks.
Result<bool> IsObjectReferenced(FetchScheduler& scheduler, const std::string& database_name,
                                const ObjectName& name);

// Returns the pages of `retained`, which is a version of `manifest`. Blocks.
Result<Content> ReadRetainedContent(FetchScheduler& scheduler, const Manifest& manifest,
                                    const RetainedVersion& retained, const FetchContext& context);

}  // namespace coldpage
