#pragma once

#include <span>
#include <string>

#include "fetch/query_trace.h"

namespace coldpage {

// Draws `events` between `start_time` and `end_time`, one line for each round and reason. Past
// `max_line_count` lines, one line sums up the rest.
std::string FormatWaterfall(std::span<const FetchEvent> events, TimePoint start_time,
                            TimePoint end_time, size_t max_line_count);

}  // namespace coldpage
