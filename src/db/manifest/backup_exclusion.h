#pragma once

// Mutual exclusion of deletions and a backup that replaces a manifest without proof of descent,
// and so can copy an object that is dead in it. A DELETE cannot be withdrawn, so each side writes
// before it reads.
//
// Invariants:
//  1. A deleting process stores its keys under `deleting/`, and then reads the replacement marker
//     and the manifest. It deletes nothing if a backup is replacing the manifest, or has.
//  2. A key leaves its list only if each of its DELETEs had a definite reply. No list expires.
//  3. The backup reads the lists after it writes the marker, and again after it writes the
//     manifest. It fails while it needs a listed key. So the marker of a killed run can expire.
//  4. A store or proxy can apply a DELETE again after its reply, so the backup copies no key that
//     was deleted. The replaced manifest shows which keys can have died in its own history. The
//     keys of a history that a backup has replaced stay in their list.

#include "db/manifest/manifest_store.h"

namespace coldpage {

std::string GetReplacementMarkerKey(std::string_view database_name);
bool HasReplacementMarkerExpired(FetchScheduler& scheduler, WallTime write_time);

// The functions below block.

Status WriteReplacementMarker(FetchScheduler& scheduler, const Manifest& replaced);

// Returns kBusy if a DELETE can still reach a key for which `is_needed` holds.
Status CheckNoPendingDeletion(FetchScheduler& scheduler, const std::string& database_name,
                              const std::function<bool(std::string_view)>& is_needed);

// Requires that each of `objects` is a hint, or dead in `manifest`. Returns false if invariant 1
// prevented the deletion. `keeps_key_list` is for the keys of a replaced history.
Result<bool> DeleteDatabaseObjects(FetchScheduler& scheduler, const Manifest& manifest,
                                   const std::vector<ListedObject>& objects, Priority priority,
                                   bool keeps_key_list = false);

}  // namespace coldpage
