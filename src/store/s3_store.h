#pragma once

#include "store/object_store.h"
#include "util/environment.h"

namespace coldpage {

// Opens s3://BUCKET/PREFIX with the endpoint and credentials that `environment` configures.
Result<std::shared_ptr<ObjectStore>> OpenS3Store(const std::string& url,
                                                 const StoreOptions& options,
                                                 const Environment& environment);

}  // namespace coldpage
