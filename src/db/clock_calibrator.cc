#include "db/clock_calibrator.h"

#include "util/log.h"

namespace coldpage {
namespace {

constexpr Duration kClockRequestInterval = std::chrono::milliseconds(2);
// The time of a store that works changes within a second.
constexpr Duration kMaxCalibrationDuration = std::chrono::seconds(2);
constexpr Duration kClockRequestTimeout = std::chrono::seconds(5);
constexpr int kMaxSlowReplyCount = 2;

}  // namespace

Status ClockCalibrator::CalibrateIfNeeded() {
  StoreClock& clock = scheduler_.GetClock();
  if (!clock.NeedsCalibration()) return {};
  const FifoSemaphore::Permit permit = calibration_lock_.Acquire(2 * kClockRequestTimeout);
  if (!permit) return {StatusCode::kUnavailable, "timeout while reading the store's clock"};
  Runtime& runtime = scheduler_.GetRuntime();
  TimePoint deadline = kNoDeadline;
  std::optional<WallTime> first_time;
  int slow_reply_count = 0;
  while (clock.NeedsCalibration()) {
    const TimePoint send_time = runtime.GetTime();
    // A listing succeeds whatever the store holds, and only a success reports a time.
    ASSIGN_OR_RETURN(
        const StoreResponse response,
        scheduler_.Execute({.method = StoreMethod::kList, .key = "probes/", .max_key_count = 1},
                           {.context = {.priority = Priority::kControl, .reason = "clock"},
                            .timeout = kClockRequestTimeout}));
    // A reply that a pause or partition delayed can report an old time.
    const bool is_slow = runtime.GetTime() - send_time > kMaxCalibrationDuration;
    if (is_slow && ++slow_reply_count <= kMaxSlowReplyCount) continue;
    // The embedded store reports its time only for a write.
    if (!response.store_time) RETURN_IF_ERROR(ProbeConditionalWrites(scheduler_));
    if (!response.store_time || runtime.GetTime() >= deadline ||
        response.store_time->time != first_time.value_or(response.store_time->time)) {
      clock.FinishCalibration();
      const Duration offset = clock.GetTime() - runtime.GetWallTime();
      if (std::chrono::abs(offset) > kMaxCalibrationDuration) {
        GetLogger().warn("the store's clock differs from this machine's by {:.0f} ms, and is used",
                         ToMilliseconds(offset));
      }
      break;
    }
    if (!first_time) deadline = runtime.GetTime() + kMaxCalibrationDuration;
    first_time = response.store_time->time;
    runtime.SleepFor(kClockRequestInterval);
  }
  return {};
}

}  // namespace coldpage
