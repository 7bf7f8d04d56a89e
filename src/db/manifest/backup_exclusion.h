#pragma once

// Mutual exclusion of deletions and a forced backup, which can copy an object that is dead in the
// manifest that it replaces. A DELETE cannot be withdrawn, so each side writes before it reads.
//
// Invariants:
//  1. A deleting process stores its keys under `deleting/`, and then reads the replacement marker
//     and the manifest. It deletes nothing if a backup is replacing the manifest, or has.
//  2. The backup writes that marker, and then reads those keys. It copies nothing while it needs
//  one.
//  3. A process can end without deleting its marker or its keys, so both expire after a day.

#include "db/manifest/manifest_store.h"

namespace coldpage {

std::string GetReplacementMarkerKey(std::string_view database_name);
bool HasExclusionExpired(FetchScheduler& scheduler, WallTime write_time);

// The functions below block.

Status WriteReplacementMarker(FetchScheduler& scheduler, const Manifest& replaced);

// Returns kBusy if, after 10 s, another process can still delete a key for which `is_needed` holds.
Status WaitForDeletions(FetchScheduler& scheduler, const std::string& database_name,
                        const std::function<bool(std::string_view)>& is_needed);

// Deletes the expired key lists of all databases.
Status DeleteExpiredKeyLists(FetchScheduler& scheduler);

// Requires that each of `objects` is a hint, or dead in `manifest`. Returns false if invariant 1
// prevented the deletion.
Result<bool> DeleteDatabaseObjects(FetchScheduler& scheduler, const Manifest& manifest,
                                   const std::vector<ListedObject>& objects, Priority priority);

}  // namespace coldpage
