#pragma once

// Replays a trace during which some nodes fail. Requests enter through the other nodes.

#include "tools/bench/replay.h"

namespace coldpage::bench {

struct NodeLossOptions {
  NodeFailure failure = NodeFailure::kPause;
  size_t failed_node_count = 3;
  double failure_time_s = 30;  // In the trace.
  double window_s = 15;
  std::string window_fault_rule;  // Optional. A rule of the rig, for the window after the failure.
};

// Reports the window before the failure, the window after it and the remaining time. Each has the
// first requests, later reads and writes, of the tenants placed on failed nodes and of the others.
Status RunNodeLoss(Benchmark& benchmark, const ReplayOptions& replay_options,
                   const NodeLossOptions& options);

}  // namespace coldpage::bench
