#pragma once

// The wall time that all processes of a store agree on. It is the local wall clock unless the times
// in the store's replies contradict that clock, and otherwise an estimate of the store's clock.
//
// A reply was stamped between the send of its request and its arrival. That bounds the store's
// clock, and each further reply narrows the bounds. Between replies they advance by the lesser of
// the intervals that the wall clock and the monotonic clock measure, so a fault of one local clock
// never moves the lower bound past the store's clock.

#include <optional>

#include "store/object_store.h"
#include "util/mutex.h"

namespace coldpage {

// Thread-safe.
class StoreClock {
 public:
  // GetTime is at most this far above the lower bound, however slow the replies are.
  static constexpr Duration kMaxError = std::chrono::seconds(4);

  // The local clocks and the bounds of the store's clock at one moment.
  struct Reading {
    WallTime ChooseTime() const;
    // Intersects the bounds with those of `other`. Returns false if those are stale or disjoint.
    bool NarrowBounds(const Reading& other);

    WallTime wall_time;
    TimePoint monotonic_time;
    WallTime earliest;
    WallTime latest;
    bool is_stale = true;  // The last reply is too old, or the local clocks disagree on its age.
  };

  // Valid in every process that has the same store and local clocks.
  struct Calibration {
    Reading last_reply;
    Duration width{0};
    bool is_local_clock_confirmed = false;
  };

  explicit StoreClock(Runtime& runtime) : runtime_(runtime) {}

  // Records a reply that arrives now, to a request that was sent at `send_time`.
  void RecordReply(const StoreTime& store_time, TimePoint send_time);

  // An estimate is the upper bound, so that no commit is dated before its request.
  WallTime GetTime() const;

  // Returns whether GetTime needs further replies: the bounds are stale, or they do not confirm the
  // local clock and are wider than the last calibration left them. Without a calibration, only
  // bounds that exclude a lag of the local clock confirm it.
  bool NeedsCalibration() const;
  // Accepts the present bounds as the narrowest that the store's latency allows.
  void FinishCalibration();
  // Uses the local clock in spite of the replies, until either of the two is set.
  void ConfirmLocalClock();

  // Returns nullopt before the first reply, and while NeedsCalibration is true.
  std::optional<Calibration> GetCalibration() const;
  // Does nothing if `calibration` is stale, or contradicts the replies or the local clocks. The
  // adoption ends when a later reply contradicts the local clock.
  void AdoptCalibration(const Calibration& calibration);

 private:
  Reading AdvanceReading(const Reading& reply) const;
  Reading ReadClocks() const REQUIRES(mutex_);

  Runtime& runtime_;
  mutable Mutex mutex_;
  std::optional<Reading> last_reply_ GUARDED_BY(mutex_);
  bool is_local_clock_confirmed_ GUARDED_BY(mutex_) = false;
  Duration resolution_ GUARDED_BY(mutex_){0};
  Duration calibrated_width_ GUARDED_BY(mutex_){0};
  bool is_calibration_adopted_ GUARDED_BY(mutex_) = false;
};

}  // namespace coldpage
