#pragma once

// Finds the hints that a compaction need not store again.

#include "snapshot/cached_snapshot.h"

namespace coldpage {

// See SnapshotLoader::FindIntactHints.
Result<IntactHints> CheckStoredHints(const PageStores& stores, Snapshot& snapshot,
                                     const FetchContext& context);

// Deletes from `database_name` the sections of `earlier` that have other bytes in `latest`. The two
// often have one size, so CheckStoredHints would accept them. Call it when `earlier` becomes
// current under the hints of `latest`. `loader` is that of both versions. Blocks.
Status DeleteReplacedSections(FetchScheduler& scheduler, const std::string& database_name,
                              SnapshotLoader& loader, Snapshot& earlier, const Content& latest);

}  // namespace coldpage
