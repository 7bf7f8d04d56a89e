#pragma once

// The wall time that all processes of a store agree on. It is the local wall clock unless the times
// in the store's replies contradict that clock, and otherwise an estimate of the store's clock.
//
// A reply was stamped between the send of its request and its arrival. That bounds the offset of
// the store's clock from the local monotonic clock, and each further reply narrows the bounds.

#include <optional>

#include "store/object_store.h"
#include "util/mutex.h"

namespace coldpage {

// Thread-safe.
class StoreClock {
 public:
  explicit StoreClock(Runtime& runtime) : runtime_(runtime) {}

  // Records a reply that arrives now, to a request that was sent at `send_time`.
  void RecordReply(const StoreTime& store_time, TimePoint send_time);

  // An estimate is the upper bound, so that no commit is dated before its request.
  WallTime GetTime() const;

  // Returns whether GetTime needs further replies: the last one is too old, or the local clock is
  // wrong and the bounds are wider than the last calibration left them.
  bool NeedsCalibration() const;
  // Accepts the present bounds as the narrowest that the store's latency allows.
  void FinishCalibration();

 private:
  struct Bounds {
    WallTime earliest;
    WallTime latest;
  };

  // Returns the bounds of the store's clock at `now`.
  Bounds GetBounds(TimePoint now) const REQUIRES(mutex_);
  void SetBounds(const Bounds& bounds, TimePoint now) REQUIRES(mutex_);
  bool IsPlausible(WallTime local_time, const Bounds& bounds) const REQUIRES(mutex_);

  Runtime& runtime_;
  mutable Mutex mutex_;
  bool has_bounds_ GUARDED_BY(mutex_) = false;
  Bounds bounds_ GUARDED_BY(mutex_);  // At `update_time_`.
  TimePoint update_time_ GUARDED_BY(mutex_);
  bool was_plausible_ GUARDED_BY(mutex_) = false;  // The local clock, at `update_time_`.
  Duration resolution_ GUARDED_BY(mutex_){0};
  Duration calibrated_width_ GUARDED_BY(mutex_){0};
};

}  // namespace coldpage
