#pragma once

// Versions that only a backup has. If the source loses the object that took over the log of the
// backup's manifest, that manifest is stored as a manifest copy before it is replaced. Its
// successors list the versions in `retained`, until the source expires them or removes their
// labels.

#include "db/backup_objects.h"

namespace coldpage {

// Returns whether both are live, with no deletion or lost manifest between them.
bool ContinuesDatabase(const Manifest& previous, const Manifest& manifest);

// Stores `previous` in the destination, and adds the versions of its log to `manifest`. Blocks.
Status PreserveLoggedVersions(BackupStores& stores, Manifest previous, Manifest& manifest);

// Adds the unexpired versions that PreserveLoggedVersions has added to `previous` or its ancestors.
void InheritPreservedVersions(const Manifest& previous, Manifest& manifest);

}  // namespace coldpage
