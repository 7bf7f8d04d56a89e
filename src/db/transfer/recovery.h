#pragma once

// Frees a name whose manifest the store has lost or damaged. Every function blocks.
//
// Invariants:
//  1. The name gets a tombstone of a new origin. Its epoch is above those of the remaining objects,
//     so cleanup erases them.
//  2. Which tokens the lost manifest revoked is unknown, so the tombstone revokes all earlier ones.
//  3. Its owner is unknown too, so every lease holder gets a release request.
//  4. So is its version, so the tombstone's is above every number that it can have had.

#include "db/engine/exclusive_write.h"
#include "db/lifecycle/lifecycle.h"

namespace coldpage {

// Returns whether no object shows that the name has had a database. It is then unused, or the store
// has lost all of its objects. ReplaceLostManifest does not change that.
Result<bool> IsNameUnknown(FetchScheduler& scheduler, const std::string& database_name);

// Has no effect unless the manifest is damaged or missing. In a store that has never had nodes or a
// backup, a missing one also requires another object of the name.
Status ReplaceLostManifest(Engine& engine, const std::string& database_name);

// Reads the manifest of the destination of an import or fork into its tracker, and returns null.
// If `options.should_overwrite` and the manifest is lost, returns the argument of RecoverLostName.
// A missing manifest counts as lost if this process has read it, or if the name has another object.
// With `options.recovers_unused_name`, the rule is that of ReplaceLostManifest.
Result<ManifestPointer> ReadDestinationManifest(DatabaseHandle& database,
                                                const TransferOptions& options);

// Replaces `lost`, unless that is null. Call it after the checks of the source: a refused source
// must leave the name lost, with its remaining objects.
Status RecoverLostName(Engine& engine, DatabaseHandle& database, const ManifestPointer& lost,
                       const TransferOptions& options);

}  // namespace coldpage
