#pragma once

#include <array>
#include <atomic>

#include "fetch/traffic_budget.h"
#include "util/runtime.h"

namespace coldpage {

// Each state includes the restrictions of those before it.
enum class LoadState {
  kIdle,
  kBusy,       // Optional work is dropped.
  kSaturated,  // Duplicates, gap bytes, speculation and background transfers are minimal.
  kThrottled,  // The store refuses the requests of many tenants, so no wake starts.
};

// The resource that a saturated process lacks. If it lacks several, the last of them applies.
enum class Bottleneck {
  kNone,
  kLink,         // The bandwidth to the store, which other nodes share. Bytes are expensive.
  kCpu,          // Requests are expensive, and duplicates lengthen the backlog.
  kRequestRate,  // The store throttles. Requests are expensive, and get no duplicates.
};

// The one load state of a process (journal/admission-control.md). FetchScheduler reports the
// store's load, and AdmissionController that of the node. Thread-safe, and takes no lock.
class LoadMonitor {
 public:
  // `on_load_start` runs inside each ReportLoad that ends kIdle, so it must not block.
  explicit LoadMonitor(
      Runtime& runtime, Task on_load_start = [] {})
      : runtime_(runtime), on_load_start_(std::move(on_load_start)) {}

  LoadState GetState() const;
  // Returns kNone exactly if the state is below kSaturated.
  Bottleneck GetBottleneck() const;
  const TrafficBudget& GetBudget() const;
  // Keeps the state at or above `state`, which is at most kSaturated, for a second. `bottleneck` is
  // the cause of kSaturated, and is not kNone.
  void ReportLoad(LoadState state, Bottleneck bottleneck = Bottleneck::kCpu);
  // Reports a surge of wakes. The other nodes probably have it too, so the link is a bottleneck.
  void ReportSurge();
  // Returns the time of the last ReportSurge that found the process unsaturated.
  TimePoint GetSurgeStartTime() const { return surge_start_time_; }
  void SetThrottled(bool is_throttled) { is_throttled_ = is_throttled; }
  // Reports that the store is at its request limit. For a minute, a full link saves requests too.
  void ReportThrottledReads();

 private:
  Runtime& runtime_;
  const Task on_load_start_;
  std::atomic<TimePoint> busy_end_time_ = TimePoint::min();
  // Indexed by Bottleneck, from kLink.
  std::array<std::atomic<TimePoint>, 3> saturated_end_times_ = {TimePoint::min(), TimePoint::min(),
                                                                TimePoint::min()};
  std::atomic<TimePoint> surge_start_time_ = TimePoint::min();
  std::atomic<TimePoint> request_saving_end_time_ = TimePoint::min();
  std::atomic<bool> is_throttled_ = false;
};

}  // namespace coldpage
