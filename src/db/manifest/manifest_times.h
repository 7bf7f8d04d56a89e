#pragma once

// Relates the times in a manifest to the times at which its writes were saved. No I/O. All values
// are milliseconds, and times count from the Unix epoch.
//
// Invariants:
//  1. A change is dated after the `write_time` of the manifest that it replaces, and at most
//     kMaxBackdating before its own.
//  2. Every write but the last was saved within kMaxUnrecordedDelay of its `write_time`, or is
//     covered by an entry of `delayed_writes`. The next write records the last one.

#include "fetch/fetch_scheduler.h"
#include "format/manifest.h"

namespace coldpage {

inline constexpr uint64_t kMaxBackdating = 1000;
inline constexpr uint64_t kMaxUnrecordedDelay = 2000;
// Two StoreClocks differ by less.
inline constexpr uint64_t kMaxClockDifference =
    2 * StoreClock::kMaxError / std::chrono::milliseconds(1);

// The store's clock and the local clock at one moment. Either can be wrong.
struct ClockReadings {
  uint64_t GetEarliest() const { return std::min(store_time, local_time); }
  uint64_t GetLatest() const { return std::max(store_time, local_time); }
  // Returns whether `time` is ahead of both clocks, so that a wrong clock must have set it.
  bool IsImplausible(uint64_t time) const { return time > GetLatest() + kMaxClockDifference; }
  // Returns `store_time`, unless both `local_time` and `previous_time` show that it is behind.
  uint64_t ChooseTime(uint64_t previous_time) const {
    return previous_time > store_time + kMaxClockDifference ? GetLatest() : store_time;
  }

  uint64_t store_time = 0;
  uint64_t local_time = 0;
};

ClockReadings ReadClocks(const FetchScheduler& scheduler);

// Returns the time up to which no successor of `manifest` dates a change.
inline uint64_t GetClosedTimestamp(const Manifest& manifest) {
  return std::max(manifest.write_time(), manifest.state_time());
}

// Records that the write of `manifest` may have been saved as late as `save_time`.
void RecordSaveTime(Manifest& manifest, uint64_t save_time);

// Prepares a published manifest for its successor: records its `save_time`, which is zero if it is
// unknown, and replaces implausible times by it.
void CorrectTimes(Manifest& manifest, uint64_t save_time, const ClockReadings& clocks);

// Returns the time up to which all changes were saved at least `period` before `now`.
uint64_t GetExpiryCutoff(const Manifest& manifest, uint64_t period, uint64_t now);
// Returns the first `now` at which that cutoff reaches `change_time`.
uint64_t GetExpiryTime(const Manifest& manifest, uint64_t period, uint64_t change_time);

}  // namespace coldpage
