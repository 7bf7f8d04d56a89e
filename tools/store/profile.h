#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>

#include "util/runtime.h"

namespace coldpage::rig {

// The latency and bandwidth of the store. A rate of zero is unlimited. 1 MB is 10^6 bytes.
struct Profile {
  bool IsRateLimited() const {
    return connection_mb_per_s > 0 || node_mb_per_s > 0 || shared_mb_per_s > 0;
  }

  std::string name = "reference";
  double min_delay_ms = 40;
  double max_delay_ms = 150;
  bool is_correlated = false;   // Whether the delay is a function of the key and the second.
  double tail_probability = 0;  // Of a delay between `max_delay_ms` and `tail_delay_ms`.
  double tail_delay_ms = 1000;
  double handshake_ms = 10;
  double idle_timeout_ms = 20'000;     // Zero for none.
  double requests_per_connection = 0;  // Zero for no limit.
  // Slow start: a connection sends this much in its first round trip, and twice as much in each
  // further one. Zero for none.
  double initial_window_kb = 0;
  double round_trip_ms = 0;
  double connection_mb_per_s = 90;
  double node_mb_per_s = 1250;
  double shared_mb_per_s = 5000;
};

// `settings` has the `name` of a profile, and optionally overrides its numeric fields.
Result<Profile> ParseProfile(const nlohmann::json& settings);
nlohmann::json FormatProfile(const Profile& profile);

// Returns the delay before the first byte of a reply to a request for `resource`.
Duration SampleDelay(const Profile& profile, std::string_view resource, WallTime arrival_time);
// Returns the least time in which slow start lets a connection send its first `byte_count` bytes.
Duration ComputeSlowStartTime(const Profile& profile, uint64_t byte_count);
// Returns a uniform random number in [0, 1).
double SampleUniform();

inline Duration FromMilliseconds(double milliseconds) {
  return Duration(static_cast<int64_t>(milliseconds * 1e6));
}

}  // namespace coldpage::rig
