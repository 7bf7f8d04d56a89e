#pragma once

// What a manifest records of its ancestors. A store that loses a manifest or is rolled back repeats
// versions and epochs, so their order alone does not show that one manifest descends from another.

#include "format/manifest.pb.h"

namespace coldpage {

// Records that `next`, which has its ids, starts the epoch after that of `base`.
void RecordEpochStart(const Manifest& base, int history_epoch_count, Manifest& next);

// Returns true if the records of both manifests prove that `later` is neither `earlier` nor one of
// its descendants. The records are bounded, so false proves nothing.
bool HasDiverged(const Manifest& earlier, const Manifest& later);

// Returns whether `later` records every epoch from that of `earlier` on. If so, a false result of
// HasDiverged proves descent.
bool RecordsEpochsSince(const Manifest& earlier, const Manifest& later);

}  // namespace coldpage
