#pragma once

#include "fetch/query_trace.h"

namespace coldpage {

// Returns the first event of each round, with the counts and the end time of the whole round. A
// round that is in flight ends at `end_time`.
std::vector<FetchEvent> SummarizeRounds(const QueryTrace& trace, TimePoint end_time,
                                        size_t max_round_count);

}  // namespace coldpage
