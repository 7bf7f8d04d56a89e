#pragma once

// Deletes the dead objects and outdated hints of one database (P4).
//
// Invariants:
//  1. An object is dead if a published manifest does not reference it and has sealed it. That is
//     permanent, so any process may delete it after any pause.
//  2. A failed read of a retained manifest copy ends the run before anything is deleted. If the
//     copy is lost or damaged, the run instead keeps every object of its epoch and earlier ones.
//  3. Expiry and sealing are manifest writes, by the owner or after a takeover.
//  4. An object is also kept while the oldest grace period's copy has not sealed it, because a
//     version since then may have referenced it.
//  5. A forced backup is the exception to 1. See db/manifest/backup_exclusion.h.

#include "db/commit/database_handle.h"
#include "db/lifecycle/lifecycle.h"

namespace coldpage {

struct CleanupResult {
  CleanupReport report;
  std::optional<uint64_t> next_due_time;  // Empty if no garbage remains or is expected.
};

// Passes the objects under the database's prefix to `visit`, one page of the listing at a time.
// Blocks.
Status ListDatabaseObjects(FetchScheduler& scheduler, const std::string& database_name,
                           const std::function<Status(const std::vector<ListedObject>&)>& visit);

// `live_owner_action` applies if the cleanup has to write the manifest.
Result<CleanupResult> CleanDatabase(DatabaseHandle& database, bool is_dry_run,
                                    LiveOwnerAction live_owner_action);

}  // namespace coldpage
