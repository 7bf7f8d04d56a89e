#pragma once

#include "db/base/feed_objects.h"
#include "format/manifest.h"

namespace coldpage {

// Returns kInternal, naming the rule, unless the protocol allows `next` to replace `previous`. It
// runs before every manifest write, so that a defect fails that write and stores nothing. No I/O.
Status ValidateTransition(const Manifest& previous, const Manifest& next,
                          ChangeKind kind = ChangeKind::kCommit);

}  // namespace coldpage
