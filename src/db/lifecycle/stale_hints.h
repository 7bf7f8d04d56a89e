#pragma once

// The boot hint and the hydration copy have fixed keys, and their readers accept outdated ones. So
// after a missed or late write, they can hold rows of versions that have expired.

#include "db/commit/database_handle.h"

namespace coldpage {

// `hint` is any listed object of the database, and `manifest` is live. Replaces a hydration copy of
// other objects than those of `manifest`. Returns whether the caller has to delete `hint`. Blocks.
Result<bool> ReplaceOrRejectStaleHint(DatabaseHandle& database, const Manifest& manifest,
                                      const ListedObject& hint);

}  // namespace coldpage
