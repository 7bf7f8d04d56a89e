#include "fetch/store_clock.h"

#include <algorithm>

namespace coldpage {
namespace {

// Two synchronized clocks can differ by this much.
constexpr Duration kClockTolerance = std::chrono::milliseconds(100);
// Between replies the bounds widen by 50 parts per million, the error of a common oscillator.
constexpr int kDriftDivisor = 20'000;
// How far the bounds can widen after a calibration before the next one.
constexpr Duration kMaxWidening = std::chrono::milliseconds(10);
constexpr Duration kMaxReplyAge = std::chrono::minutes(10);
// A slower reply does not confirm the local clock.
constexpr Duration kMaxRoundTrip = std::chrono::seconds(1);

}  // namespace

StoreClock::Reading StoreClock::AdvanceReading(const Reading& reply) const {
  Reading now{.wall_time = runtime_.GetWallTime(), .monotonic_time = runtime_.GetTime()};
  const Duration wall_age = now.wall_time - reply.wall_time;
  const Duration monotonic_age = now.monotonic_time - reply.monotonic_time;
  const Duration age = std::max(Duration::zero(), std::min(wall_age, monotonic_age));
  now.earliest = reply.earliest + age - age / kDriftDivisor;
  now.latest = reply.latest + age + age / kDriftDivisor;
  now.is_stale = age > kMaxReplyAge || std::chrono::abs(wall_age - monotonic_age) > kClockTolerance;
  return now;
}

StoreClock::Reading StoreClock::ReadClocks() const {
  if (last_reply_) return AdvanceReading(*last_reply_);
  return {.wall_time = runtime_.GetWallTime(), .monotonic_time = runtime_.GetTime()};
}

bool StoreClock::Reading::NarrowBounds(const Reading& other) {
  if (other.is_stale || other.earliest > latest || other.latest < earliest) return false;
  earliest = std::max(earliest, other.earliest);
  latest = std::min(latest, other.latest);
  return true;
}

WallTime StoreClock::Reading::ChooseTime() const {
  const WallTime estimate = std::min(latest, earliest + kMaxError - kClockTolerance);
  const bool is_confirmed =
      wall_time >= earliest - kClockTolerance && wall_time <= estimate + kClockTolerance;
  return is_confirmed ? wall_time : estimate;
}

void StoreClock::RecordReply(const StoreTime& store_time, TimePoint send_time) {
  const MutexLock lock(mutex_);
  const Reading known = ReadClocks();
  Reading reply = known;
  reply.earliest = store_time.time;
  reply.latest = store_time.time + store_time.resolution + (known.monotonic_time - send_time);
  // Disjoint bounds mean that the store's clock was set.
  if (!reply.NarrowBounds(known)) {
    calibrated_width_ = Duration::zero();
    is_local_clock_confirmed_ = false;
  }
  if (is_calibration_adopted_ && reply.ChooseTime() != reply.wall_time) {
    calibrated_width_ = Duration::zero();
  }
  last_reply_ = reply;
  resolution_ = store_time.resolution;
}

WallTime StoreClock::GetTime() const {
  const MutexLock lock(mutex_);
  return last_reply_ && !is_local_clock_confirmed_ ? ReadClocks().ChooseTime()
                                                   : runtime_.GetWallTime();
}

bool StoreClock::NeedsCalibration() const {
  const MutexLock lock(mutex_);
  if (!last_reply_) return false;
  const Reading now = ReadClocks();
  if (now.is_stale) return true;
  if (is_local_clock_confirmed_) return false;
  const Duration width = now.latest - now.earliest;
  // A local clock within bounds of a whole second can still be that far behind.
  const bool is_lag_bounded =
      calibrated_width_ > Duration::zero() || now.wall_time >= now.latest - kClockTolerance;
  if (is_lag_bounded && now.ChooseTime() == now.wall_time && width <= resolution_ + kMaxRoundTrip) {
    return false;
  }
  return width > calibrated_width_;
}

void StoreClock::ConfirmLocalClock() {
  const MutexLock lock(mutex_);
  is_local_clock_confirmed_ = true;
}

void StoreClock::FinishCalibration() {
  const MutexLock lock(mutex_);
  const Reading now = ReadClocks();
  calibrated_width_ = now.latest - now.earliest + kMaxWidening;
  is_calibration_adopted_ = false;
}

std::optional<StoreClock::Calibration> StoreClock::GetCalibration() const {
  if (NeedsCalibration()) return std::nullopt;
  const MutexLock lock(mutex_);
  if (!last_reply_) return std::nullopt;
  return Calibration{*last_reply_, calibrated_width_, is_local_clock_confirmed_};
}

void StoreClock::AdoptCalibration(const Calibration& calibration) {
  const MutexLock lock(mutex_);
  Reading now = ReadClocks();
  if (now.is_stale || calibration.last_reply.monotonic_time > now.monotonic_time ||
      !now.NarrowBounds(AdvanceReading(calibration.last_reply))) {
    return;
  }
  // The estimate that replaces a wrong clock would have the error of another process's round trips.
  if (!calibration.is_local_clock_confirmed && now.ChooseTime() != now.wall_time) return;
  last_reply_ = now;
  calibrated_width_ = std::max(calibrated_width_, calibration.width);
  is_calibration_adopted_ = true;
  is_local_clock_confirmed_ |= calibration.is_local_clock_confirmed;
}

}  // namespace coldpage
