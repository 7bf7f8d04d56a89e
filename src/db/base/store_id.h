#pragma once

#include "fetch/fetch_scheduler.h"

namespace coldpage {

// Returns the content of `key`, which is `initial_value` if the object did not exist. Blocks.
Result<std::string> ReadOrCreateValue(FetchScheduler& scheduler, const std::string& key,
                                      const std::string& initial_value);
// Returns the random id of the store. A backup has another one. Blocks.
Result<std::string> ReadOrCreateStoreId(FetchScheduler& scheduler);
// Returns whether a node or a backup has used the store. Blocks.
Result<bool> HasStoreId(FetchScheduler& scheduler);

}  // namespace coldpage
