#pragma once

#include "fetch/fetch_scheduler.h"

namespace coldpage {

// In a backup, this object has the id of the source.
inline constexpr const char* kBackupSourceIdKey = "backup-source-id";

// Returns the content of `key`, which is `initial_value` if the object did not exist. Blocks.
Result<std::string> ReadOrCreateValue(FetchScheduler& scheduler, const std::string& key,
                                      const std::string& initial_value);
// Returns the random id of the store. A backup has another one. Blocks.
Result<std::string> ReadOrCreateStoreId(FetchScheduler& scheduler);
// Returns whether a node or a backup has used the store. Blocks.
Result<bool> HasStoreId(FetchScheduler& scheduler);
// Returns whether `store`, which `scheduler` uses, is a backup, or was one before a recovery.
// Blocks until one call for `store` has succeeded.
Result<bool> HasBeenBackup(FetchScheduler& scheduler, const std::shared_ptr<ObjectStore>& store);

// A backup lacks the revocations since its last run. So the first node that serves it records the
// time of that recovery, and nodes refuse the database tokens that were issued before it.
//
// Makes the next ReadRecoveryTime of the backup `destination` record its own time. Blocks.
Status ResetRecoveryTime(FetchScheduler& destination);
// Returns whether no node has started since the last ResetRecoveryTime. Blocks.
Result<bool> IsRecoveryTimePending(FetchScheduler& destination);
// Returns that time, or zero for a store that is no recovered backup. `current_time` and the result
// are milliseconds since 1970, by the store's clock. Blocks.
Result<uint64_t> ReadRecoveryTime(FetchScheduler& scheduler, uint64_t current_time);

}  // namespace coldpage
