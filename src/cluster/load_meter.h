#pragma once

#include <vector>

#include "cluster/cpu_ticks.h"
#include "cluster/node_load.h"

namespace coldpage {

// What a node observes each time its sampling timer fires.
struct LoadSample {
  TimePoint time;
  Duration process_cpu_time{0};
  double busy_cpu_fraction = 0;  // The share of the CPUs on which a request runs at this instant.
};

// What a node knows about the other members at the end of an interval.
struct PeerObservations {
  std::vector<NodeLoad> loads;         // Of the active members, the newest report first.
  std::vector<Duration> probe_delays;  // The recent round trip to each probed member.
};

// Computes a node's own NodeLoad, and decides whether it is slow. Uses no clock. Not thread-safe.
//
// A node is slow once its delay has been an outlier among the members for several intervals. A
// delay that all nodes share makes none slow, since no other node would do better.
class LoadMeter {
 public:
  static constexpr Duration kSampleInterval = std::chrono::milliseconds(25);
  static constexpr Duration kReportInterval = std::chrono::seconds(1);
  static constexpr double kUtilizationWeight = 0.3;  // Of the newest interval.
  static constexpr Duration kMinSlowDelay = std::chrono::milliseconds(30);
  static constexpr int kMinSlowIntervalCount = 5;
  // A node stays slow for this long after its last outlier. Each relapse doubles the time.
  static constexpr Duration kMinSlowDuration = std::chrono::seconds(30);
  static constexpr Duration kMaxSlowDuration = std::chrono::minutes(16);

  explicit LoadMeter(size_t cpu_count) : cpu_count_(cpu_count) {}

  // Call it every kSampleInterval. Returns whether FinishInterval is due.
  bool AddSample(const LoadSample& sample);
  NodeLoad FinishInterval(const PeerObservations& peers);
  // Call it every kReportInterval. Returns the factor, from 1, by which steal has recently slowed
  // the machine's wakes.
  double UpdateStealSlowdown(const CpuTicks& ticks);

 private:
  void UpdateSlowState(bool is_outlier, bool has_slow_quota);

  const size_t cpu_count_;
  std::optional<LoadSample> interval_start_;
  LoadSample last_sample_;
  int sample_count_ = 0;
  double busy_fraction_sum_ = 0;
  double cpu_utilization_ = 0;
  CpuTicks last_ticks_;
  double recent_busy_ticks_ = 0;  // These two decay exponentially.
  double recent_steal_ticks_ = 0;
  int outlier_count_ = 0;  // Of consecutive intervals.
  Duration slow_duration_ = kMinSlowDuration;
  TimePoint slow_end_time_ = TimePoint::min();
};

}  // namespace coldpage
