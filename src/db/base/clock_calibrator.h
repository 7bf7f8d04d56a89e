#pragma once

#include "fetch/fetch_scheduler.h"
#include "util/fifo_semaphore.h"

namespace coldpage {

// Makes the scheduler's StoreClock exact enough to date commits. Thread-safe.
class ClockCalibrator {
 public:
  explicit ClockCalibrator(FetchScheduler& scheduler)
      : scheduler_(scheduler), calibration_lock_(scheduler.GetRuntime(), 1) {}

  // Returns at once if recent replies confirm the local clock. Otherwise sends requests until the
  // time in their replies changes, which takes up to a second. A large difference is then checked
  // against the modification time of a new object.
  Status CalibrateIfNeeded();

 private:
  FetchScheduler& scheduler_;
  FifoSemaphore calibration_lock_;
};

}  // namespace coldpage
