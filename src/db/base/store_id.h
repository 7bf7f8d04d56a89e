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

}  // namespace coldpage
