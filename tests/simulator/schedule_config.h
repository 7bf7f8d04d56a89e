#pragma once

// The parameters of one schedule. Each schedule enables a random subset of the faults, because a
// fault that is always present hides the states that need its absence.

#include "db/engine/engine.h"
#include "tests/simulator/process_runtime.h"

namespace coldpage::simulator {

using namespace std::chrono_literals;

// The largest difference between two wall clocks while drift is bounded.
inline constexpr Duration kMaxWallClockSkew = 200ms;

// Clients either call an Engine with synthetic pages, or send SQL to nodes over HTTP.
enum class WorkloadKind { kPages, kSql };

enum class ProcessKind { kNode, kEmbeddedLease, kUnleased };

// Probabilities for each request.
struct StoreFaultRates {
  double rejection = 0;  // 409, 429, 500 or 503, and not applied.
  double denial = 0;     // 403, as with expired credentials. It is not retried.
  double lost_reply = 0;
  double late_write = 0;  // Applied after its error reply.
  double duplicate_write = 0;
  double slow_request = 0;
  double slow_reply = 0;
  double damaged_reply = 0;
  double process_fault = 0;  // The sender of a write fails while the write is in flight.
};

struct ScheduleConfig {
  std::vector<ProcessKind> process_kinds;
  std::vector<std::string> database_names;
  Duration workload_duration{0};
  size_t operation_count = 0;
  size_t process_fault_count = 0;

  Duration store_latency{0};
  Duration lease_duration{0};
  // The store is not finalized. Leases then declare `lease_duration`, and some contenders only wait
  // for it, as release 0.1.0 does.
  bool has_previous_format = false;
  Duration max_fault_duration{0};
  StoreFaultRates store_faults;
  SchedulingFaults scheduling_faults;
  // Without it, P6 is checked only in processes that hold no lease.
  bool has_bounded_drift = true;
  // If it is set, every process uses it, and the store checks that readers get it.
  std::optional<Duration> reader_grace_period;
  bool retains_all_versions = false;  // Every process has a restore window of an hour.
  // The schedule ends with CheckRecovery, so its nodes have default limits and exact clocks.
  bool checks_recovery = false;
  bool has_damage = false;
  bool has_disk_caches = false;
  bool has_single_placement_node = false;
};

ScheduleConfig DrawScheduleConfig(Random& random, WorkloadKind workload);
ProcessClock DrawProcessClock(Random& random, bool has_bounded_drift);
// Returns limits so low that flush, compaction, eviction and cleanup happen within a schedule.
EngineOptions DrawEngineOptions(Random& random, const ScheduleConfig& config);

}  // namespace coldpage::simulator
