#pragma once

#include "tools/bench/overlay_file.h"
#include "tools/bench/workload.h"

namespace coldpage::bench {

// What a request costs under stock SQLite on a local file.
struct ReferenceCost {
  uint64_t page_count = 0;  // Distinct pages that it reads, without those of the schema.
  double warm_ms = 0;       // Time to compile and run it once those pages are cached.
};

// Runs `request` on a new connection to `source`, and rolls its writes back.
Result<ReferenceCost> MeasureReferenceCost(const FileSource& source, const TraceRequest& request);

}  // namespace coldpage::bench
