#include "fetch/run_queue_monitor.h"

#include <algorithm>
#include <cmath>
#include <fstream>
#include <utility>

namespace coldpage {
namespace {

constexpr Duration kMaxSampleInterval = std::chrono::milliseconds(400);
constexpr double kSampleWindowMs = 200;
// In a herd, threads wait up to four times their run time on a machine that gains from duplicates,
// and 6 to 14 times on one that duplicates delay.
constexpr double kMaxRunQueueRatio = 5;
// Added to the run time, so that one preemption of a short sample is not a lack of CPU time.
constexpr double kPriorRunMs = 2;

}  // namespace

ThreadTimes MeasureRecentThreadTimes() {
  static constinit thread_local ThreadTimes previous_totals;
  static constinit thread_local TimePoint previous_time = TimePoint::min();
  int64_t run_ns = 0;
  int64_t run_queue_ns = 0;
  if (!(std::ifstream("/proc/thread-self/schedstat") >> run_ns >> run_queue_ns)) return {};
  const ThreadTimes totals{Duration(run_ns), Duration(run_queue_ns)};
  const ThreadTimes previous = std::exchange(previous_totals, totals);
  const TimePoint now = GetSystemRuntime().GetTime();
  if (std::exchange(previous_time, now) < now - kMaxSampleInterval) return {};
  return {totals.run_time - previous.run_time, totals.run_queue_time - previous.run_queue_time};
}

bool RunQueueMonitor::RecordSample(const ThreadTimes& times, TimePoint now) {
  const double age_ms = ToMilliseconds(now - std::exchange(sample_time_, now));
  const double decay = std::exp(-std::max(age_ms, 0.0) / kSampleWindowMs);
  run_ms_ = decay * run_ms_ + ToMilliseconds(times.run_time);
  run_queue_ms_ = decay * run_queue_ms_ + ToMilliseconds(times.run_queue_time);
  return run_queue_ms_ > kMaxRunQueueRatio * (run_ms_ + kPriorRunMs);
}

}  // namespace coldpage
