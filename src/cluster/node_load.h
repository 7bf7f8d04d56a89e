#pragma once

// The load that a node reports in its replies to probes and to forwarded requests.

#include <optional>
#include <string>

#include "util/runtime.h"

namespace coldpage {

struct NodeLoad {
  bool IsSlow() const { return slow_duration > Duration::zero(); }
  bool operator==(const NodeLoad&) const = default;

  double cpu_utilization = 0;  // From 0 to 1, over the last few seconds.
  // What pauses of the process or its network add to each request.
  Duration delay{0};
  // The remaining time for which placement skips the node, because `delay` was an outlier.
  Duration slow_duration{0};
};

// The value of kLoadField: utilization in thousandths, delay in microseconds, and slow duration in
// milliseconds. A later release can append further values.
std::string FormatNodeLoad(const NodeLoad& load);
// Returns nullopt for an empty or malformed `text`.
std::optional<NodeLoad> ParseNodeLoad(std::string_view text);

// The value of kWakeBacklogField, in microseconds.
std::string FormatWakeBacklog(Duration backlog);
// Returns nullopt for an empty or malformed `text`.
std::optional<Duration> ParseWakeBacklog(std::string_view text);

}  // namespace coldpage
