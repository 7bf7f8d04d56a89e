#pragma once

#include "tools/bench/replay.h"

namespace coldpage::bench {

struct FleetJobOptions {
  // Added to the migration. It must not change the answer of any query of the trace.
  std::string extra_sql = "CREATE INDEX deals_by_amount ON deals(amount_cents, id)";
  double max_items_per_second = 10;  // For each node.
  double wake_duration_s = 260;      // For each job.
  double kill_time_s = 30;           // In each job. Zero for no kill.
};

// The nodes migrate every tenant, and then restore it, while the trace's reads wake tenants. A node
// is killed in each job. Afterwards every tenant must have exactly one write of that job.
Status RunFleetJobs(Benchmark& benchmark, const ReplayOptions& replay_options,
                    const FleetJobOptions& options);

}  // namespace coldpage::bench
