#pragma once

#include <span>

#include "tools/bench/session.h"
#include "util/runtime.h"

namespace coldpage::bench {

struct LoadOptions {
  std::vector<std::string> node_urls;  // See Call::node_index.
  std::string token;
  size_t thread_count = 4;
  Duration timeout = std::chrono::minutes(2);  // Of one request.
  bool checks_health = false;                  // Whether calls avoid the nodes whose /health fails.
  bool discards_replies = false;               // Whether Outcome::body stays empty.
  bool shares_connections = true;      // Whether the sessions of a thread use the same idle ones.
  std::optional<WallTime> start_time;  // Default: as soon as the threads are ready.
  // If not zero, each session repeats its calls until this much time has passed.
  Duration repeat_duration{0};
};

// Runs `sessions` concurrently, and sets their outcomes. Returns the elapsed time.
Result<Duration> RunSessions(std::span<Session> sessions, const LoadOptions& options);

}  // namespace coldpage::bench
