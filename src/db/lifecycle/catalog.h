#pragma once

#include "db/base/name_listing.h"

namespace coldpage {

// The error of a name that has objects and no manifest. Every writer publishes a manifest before it
// uploads, so that one was lost.
Status MakeLostManifestError(const std::string& database_name);
// Returns that error if a name that a listing returned has no manifest. Blocks.
Status CheckManifestIsNotLost(FetchScheduler& scheduler, const std::string& database_name);

// Calls `visit` with each batch of the names of `shard` that have a prefix in the store, those of
// deleted databases included, until it returns an error. Blocks.
Status ListDatabasePrefixes(FetchScheduler& scheduler, const NameShard& shard,
                            const std::function<Status(const NameBatch&)>& visit);

// Deletes the markers that the creators of the live databases in `batch` have failed to delete.
// Blocks.
Status DeleteUnneededCatalogMarkers(FetchScheduler& scheduler, const NameBatch& batch,
                                    size_t concurrency);

}  // namespace coldpage
