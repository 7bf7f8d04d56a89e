#pragma once

// Repeated herds on a few nodes, each of which has the arrivals and the bandwidth of a node in a
// fleet of 200 that wakes 1,500 tenants at once.

#include "tools/bench/replay.h"

namespace coldpage::bench {

struct HerdOptions {
  double wakes_per_node = 7.5;
  double mb_per_s_per_node = 25;  // Its share of the store's bandwidth during a herd.
  double spread_s = 0;            // The time over which a herd arrives.
  double idle_s = 15;             // The time without a request before each herd.
};

// Divides the first requests of the trace into herds. Those whose class starts with "scan" run in
// their herd, and are reported separately.
Status RunHerds(Benchmark& benchmark, const ReplayOptions& replay_options,
                const HerdOptions& options);

}  // namespace coldpage::bench
