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
// If the two local clocks disagree, only a recent reply shows which of them is wrong.
constexpr Duration kMaxEstimateAge = std::chrono::milliseconds(1500);

}  // namespace

StoreClock::Bounds StoreClock::GetBounds(TimePoint now) const {
  const Duration elapsed_time = now - update_time_;
  const Duration drift = elapsed_time / kDriftDivisor;
  return {bounds_.earliest + elapsed_time - drift, bounds_.latest + elapsed_time + drift};
}

bool StoreClock::IsPlausible(WallTime local_time, const Bounds& bounds) const {
  // Amazon S3 rounds its Date header up, so a correct clock can appear one resolution behind.
  return local_time >= bounds.earliest - resolution_ - kClockTolerance &&
         local_time <= bounds.latest + kClockTolerance;
}

void StoreClock::SetBounds(const Bounds& bounds, TimePoint now) {
  has_bounds_ = true;
  bounds_ = bounds;
  update_time_ = now;
  was_plausible_ = IsPlausible(runtime_.GetWallTime(), bounds);
}

void StoreClock::RecordReply(const StoreTime& store_time, TimePoint send_time) {
  const MutexLock lock(mutex_);
  const TimePoint now = runtime_.GetTime();
  const Bounds reply{store_time.time, store_time.time + store_time.resolution + (now - send_time)};
  resolution_ = store_time.resolution;
  const Bounds known = has_bounds_ ? GetBounds(now) : reply;
  Bounds bounds{std::max(known.earliest, reply.earliest), std::min(known.latest, reply.latest)};
  // The store's clock was set, or the monotonic clock stopped while the machine was suspended.
  if (bounds.earliest > bounds.latest) {
    bounds = reply;
    calibrated_width_ = Duration::zero();
  }
  SetBounds(bounds, now);
}

WallTime StoreClock::GetTime() const {
  const MutexLock lock(mutex_);
  const WallTime local_time = runtime_.GetWallTime();
  if (!has_bounds_) return local_time;
  const Bounds bounds = GetBounds(runtime_.GetTime());
  return IsPlausible(local_time, bounds) ? local_time : bounds.latest;
}

bool StoreClock::NeedsCalibration() const {
  const MutexLock lock(mutex_);
  if (!has_bounds_) return false;
  const TimePoint now = runtime_.GetTime();
  const Bounds bounds = GetBounds(now);
  const Duration reply_age = now - update_time_;
  if (was_plausible_ && IsPlausible(runtime_.GetWallTime(), bounds)) {
    return reply_age > kMaxReplyAge;
  }
  return reply_age > kMaxEstimateAge || bounds.latest - bounds.earliest > calibrated_width_;
}

void StoreClock::FinishCalibration() {
  const MutexLock lock(mutex_);
  const TimePoint now = runtime_.GetTime();
  SetBounds(GetBounds(now), now);
  calibrated_width_ = bounds_.latest - bounds_.earliest + kMaxWidening;
}

}  // namespace coldpage
