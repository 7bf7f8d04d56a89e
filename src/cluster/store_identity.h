#pragma once

#include "fetch/fetch_scheduler.h"

namespace coldpage {

// Returns a nonzero hash that differs between a store and each of its backups and copies. It does
// not depend on the endpoint through which a node reaches the store. Blocks.
Result<uint64_t> ReadStoreIdentity(FetchScheduler& scheduler, const std::string& store_url);

}  // namespace coldpage
