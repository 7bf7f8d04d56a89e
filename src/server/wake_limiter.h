#pragma once

#include "db/fifo_semaphore.h"
#include "util/mutex.h"

namespace coldpage {

// Bounds the first requests of cold databases that run at once (journal/admission-control.md). Most
// of a wake's CPU time and memory is spent after its first wait, where CpuScheduler can no longer
// refuse it. Thread-safe.
class WakeLimiter {
 public:
  WakeLimiter(Runtime& runtime, size_t max_wake_count)
      : runtime_(runtime), max_wake_count_(max_wake_count), permits_(runtime, max_wake_count) {}

  // Blocks until the wake may start, or returns kOverloaded at once if too many wait. An admitted
  // wake first runs `wait_for_turn`, during which it counts as waiting.
  Result<FifoSemaphore::Permit> AcquirePermit(const Task& wait_for_turn = [] {});

 private:
  Runtime& runtime_;
  const size_t max_wake_count_;
  FifoSemaphore permits_;
  Mutex mutex_;
  size_t waiting_count_ GUARDED_BY(mutex_) = 0;
  TimePoint backlog_start_time_ GUARDED_BY(mutex_);  // When the queue was last empty.
};

}  // namespace coldpage
