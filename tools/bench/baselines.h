#pragma once

#include "tools/bench/benchmark.h"

namespace coldpage::bench {

inline constexpr std::string_view kPageBaseline = "one page per request";
inline constexpr std::string_view kDownloadBaseline = "whole download";

// Runs each of `queries` cold under stock SQLite, with each baseline, on the unaged templates, and
// adds the samples to the report. A query that passes the timeout counts with that latency.
Status RunBaselines(Benchmark& benchmark, const QueryList& queries);

}  // namespace coldpage::bench
