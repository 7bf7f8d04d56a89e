#pragma once

#include "fetch/fetch_scheduler.h"
#include "fetch/latency_model.h"

namespace coldpage {

struct MergeLimits {
  uint64_t max_gap_bytes = 0;
  uint64_t max_request_bytes = 0;  // Exceeded only by one range, or by ranges that overlap.
};

MergeLimits ChooseMergeLimits(const LatencyModel& latency_model, double bytes_per_second,
                              Priority priority);

// See FetchScheduler::MergeRanges. A round of few requests accepts twice the gap, because each of
// its requests adds more to the expected time of the slowest.
std::vector<ObjectRange> MergeRangesWithinLimits(std::vector<ObjectRange> ranges,
                                                 const MergeLimits& limits);

}  // namespace coldpage
