#pragma once

#include "store/object_store.h"

namespace coldpage {

// Opens the embedded store, whose objects are the files of an ObjectDirectory at the absolute path
// `directory`. The first write creates the directory.
Result<std::shared_ptr<ObjectStore>> OpenFileStore(const std::string& directory);

}  // namespace coldpage
