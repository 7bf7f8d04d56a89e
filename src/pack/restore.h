#pragma once

#include "pack/pack.h"

namespace coldpage {

// Returns the content of `restored` plus one inline commit that raises the change counter and the
// schema cookie above those of both versions, so that no connection keeps a cached page or schema.
// Its commit number is also above both. An empty `restored` stays empty. Uploads nothing.
Result<Content> CreateRestoredContent(Snapshot& restored, Snapshot& current);

}  // namespace coldpage
