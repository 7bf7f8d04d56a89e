#pragma once

#include "store/object_store.h"
#include "util/environment.h"

namespace coldpage {

// Opens az://CONTAINER/PREFIX with the account and credentials that `environment` configures.
Result<std::shared_ptr<ObjectStore>> OpenAzureStore(const std::string& url,
                                                    const StoreOptions& options,
                                                    const Environment& environment);

}  // namespace coldpage
