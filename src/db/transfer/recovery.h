#pragma once

// Frees a name whose manifest the store has lost or damaged. Every function blocks.
//
// Invariants:
//  1. The name gets a tombstone of a new origin. Its epoch is above those of the remaining objects,
//     so cleanup erases them.
//  2. Which tokens the lost manifest revoked is unknown, so the tombstone revokes all earlier ones.
//  3. Its owner is unknown too, so every lease holder gets a release request.
//  4. So is its version, so the tombstone's is above every number that it can have had.

#include "db/lifecycle/lifecycle.h"

namespace coldpage {

// Returns whether no object shows that the name has had a database. It is then unused, or the store
// has lost all of its objects. ReplaceLostManifest does not change that.
Result<bool> IsNameUnknown(FetchScheduler& scheduler, const std::string& database_name);

// Has no effect unless the manifest is damaged or missing. In a store that has never had nodes or a
// backup, a missing one also requires another object of the name.
Status ReplaceLostManifest(Engine& engine, const std::string& database_name);

// As ReplaceLostManifest, before a forced import of `file_path`, which it checks first.
Status PrepareRecovery(Engine& engine, const std::string& file_path,
                       const std::string& database_name, const TransferOptions& options);

}  // namespace coldpage
