#pragma once

// Versions that only a backup has. If the source loses an object that replays the log of the
// backup's manifest, that manifest is stored as a manifest copy before it is replaced. Its
// successors list its labels and its newest version in `retained`, until the source removes or
// expires them. A reader finds the earlier versions in the copy. When that list is full, copies
// of one replay chain are merged.

#include "db/transfer/backup_objects.h"

namespace coldpage {

// The sequences of writers start at 1.
inline constexpr uint64_t kPreservedCopySequence = 0;

bool IsPreserved(const RetainedVersion& retained);

// Returns whether both are live, with no deletion or lost manifest between them.
bool ContinuesDatabase(const Manifest& previous, const Manifest& manifest);

// Stores `previous` in the destination, and adds the versions of its log to `manifest`. Blocks.
// Requires that `objects` has copied those of `manifest`.
Status PreserveLoggedVersions(BackupStores& stores, const BackupObjects& objects, Manifest previous,
                              Manifest& manifest);

// Adds the unexpired versions that PreserveLoggedVersions has added to `previous` or its ancestors.
// Returns kLimitExceeded if `manifest` cannot list them all.
Status InheritPreservedVersions(const Manifest& previous, Manifest& manifest);

}  // namespace coldpage
