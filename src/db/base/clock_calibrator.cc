#include "db/base/clock_calibrator.h"

#include "util/log.h"

namespace coldpage {
namespace {

constexpr Duration kClockRequestInterval = std::chrono::milliseconds(2);
// The time of a store that works changes within a second.
constexpr Duration kMaxCalibrationDuration = std::chrono::seconds(2);
constexpr Duration kClockRequestTimeout = std::chrono::seconds(5);
constexpr int kMaxSlowReplyCount = 2;
constexpr Duration kModificationTimeResolution = std::chrono::seconds(1);

FetchOptions GetClockOptions() {
  return {.context = {.priority = Priority::kControl, .reason = "clock"},
          .timeout = kClockRequestTimeout};
}

// A proxy can replace the Date of a reply, but not the modification time of an object. Returns
// whether that of a new object matches the local clock, and not that clock plus `offset`.
Result<bool> IsReplyTimeWrong(FetchScheduler& scheduler, Duration offset) {
  Runtime& runtime = scheduler.GetRuntime();
  const std::string key = fmt::format("probes/{:016x}", runtime.GenerateRandom());
  const WallTime start_time = runtime.GetWallTime() - kModificationTimeResolution;
  RETURN_IF_ERROR(scheduler.Execute({.method = StoreMethod::kPut, .key = key}, GetClockOptions()));
  const WallTime end_time = runtime.GetWallTime() + kModificationTimeResolution;
  const Result<StoreResponse> response = scheduler.Execute({.key = key}, GetClockOptions());
  // An empty object that is left behind affects nothing.
  std::ignore = scheduler.Execute({.method = StoreMethod::kDelete, .key = key}, GetClockOptions());
  RETURN_IF_ERROR(response);
  const WallTime time = response->last_modified.value_or(WallTime());
  return time >= start_time && time <= end_time &&
         (time < start_time + offset || time > end_time + offset);
}

Status ChooseClock(FetchScheduler& scheduler) {
  StoreClock& clock = scheduler.GetClock();
  const auto get_offset = [&] { return clock.GetTime() - scheduler.GetRuntime().GetWallTime(); };
  const Duration offset = get_offset();
  if (std::chrono::abs(offset) > kMaxCalibrationDuration) {
    ASSIGN_OR_RETURN(const bool is_reply_time_wrong, IsReplyTimeWrong(scheduler, offset));
    // A clock that was set meanwhile needs a new calibration.
    if (std::chrono::abs(get_offset() - offset) > kModificationTimeResolution) return {};
    if (is_reply_time_wrong) clock.ConfirmLocalClock();
    GetLogger().warn("the store's clock differs from this machine's by {:.0f} ms, and is {}",
                     ToMilliseconds(offset),
                     is_reply_time_wrong ? "ignored: Last-Modified contradicts Date" : "used");
  }
  clock.FinishCalibration();
  return {};
}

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
                           GetClockOptions()));
    // A reply that a pause or partition delayed can report an old time.
    const bool is_slow = runtime.GetTime() - send_time > kMaxCalibrationDuration;
    if (is_slow && ++slow_reply_count <= kMaxSlowReplyCount) continue;
    // The embedded store reports its time only for a write.
    if (!response.store_time) RETURN_IF_ERROR(ProbeConditionalWrites(scheduler_));
    if (!response.store_time || runtime.GetTime() >= deadline ||
        response.store_time->time != first_time.value_or(response.store_time->time)) {
      return ChooseClock(scheduler_);
    }
    if (!first_time) deadline = runtime.GetTime() + kMaxCalibrationDuration;
    first_time = response.store_time->time;
    runtime.SleepFor(kClockRequestInterval);
  }
  return {};
}

}  // namespace coldpage
