#pragma once

// What a manifest records of its ancestors. A store that loses a manifest or is rolled back repeats
// versions and epochs, so their order alone does not show that one manifest descends from another.

#include "format/manifest.pb.h"

namespace coldpage {

// Returns the version that created the live database, or zero if that is unknown.
uint64_t GetCreationVersion(const Manifest& manifest);

// Records that `next`, which has its ids, starts the epoch after that of `base`.
void RecordEpochStart(const Manifest& base, int history_epoch_count, Manifest& next);

// Returns true if the records of both manifests prove that `later` is neither `earlier` nor one of
// its descendants. The records are bounded, so false proves nothing.
bool HasDiverged(const Manifest& earlier, const Manifest& later);

// Returns whether `later` records every epoch from that of `earlier` on. If so, a false result of
// HasDiverged proves descent.
bool RecordsEpochsSince(const Manifest& earlier, const Manifest& later);

// Returns true if the records prove that no ancestor of `other` has started `epoch` with the same
// write as an ancestor of `manifest`. The records are bounded, so false proves nothing.
bool HasDivergedAtEpoch(const Manifest& manifest, const Manifest& other, uint64_t epoch);

// Records which write created each database of `next`, and which labels of `base` it lacks.
// Must precede the expiry of deleted databases, since a missing one means an undelete.
void RecordCreationsAndRemovals(const Manifest& base, Manifest& next);

// Returns true if `later` proves that a delete after `earlier` can no longer be undone: each
// database that it has, live or deleted, was created since.
bool RecordsIrreversibleDelete(const Manifest& earlier, const Manifest& later);

// Returns true if `manifest` has `labelled`, or records that an ancestor had it. The record is
// bounded, so false proves nothing.
bool RecordsLabel(const Manifest& manifest, const RetainedVersion& labelled);

}  // namespace coldpage
