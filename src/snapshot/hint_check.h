#pragma once

// Finds the hints that a compaction need not store again.

#include "snapshot/cached_snapshot.h"

namespace coldpage {

// See SnapshotLoader::FindIntactHints.
Result<IntactHints> CheckStoredHints(const PageStores& stores, Snapshot& snapshot,
                                     const FetchContext& context);

}  // namespace coldpage
