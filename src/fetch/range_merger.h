#pragma once

#include "fetch/fetch_scheduler.h"

namespace coldpage {

// See FetchScheduler::MergeRanges. Tries several limits for the gaps and the sizes of requests, and
// returns the requests that cost least. `request_surcharge` adds to the cost of each request.
std::vector<ObjectRange> MergeRangesByCost(std::vector<ObjectRange> ranges,
                                           const CostModel& cost_model, Priority priority,
                                           Duration request_surcharge = {});

}  // namespace coldpage
