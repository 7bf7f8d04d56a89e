#pragma once

#include "fetch/fetch_scheduler.h"

namespace coldpage {

// Returns kUnsupported if several of a few concurrent writes with one condition succeed. That finds
// a store that checks a condition well before it applies the write. Blocks.
Status ProbeRacingWrites(FetchScheduler& scheduler);

}  // namespace coldpage
