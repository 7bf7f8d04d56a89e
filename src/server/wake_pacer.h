#pragma once

#include "sql/cost_class.h"
#include "util/mutex.h"
#include "util/runtime.h"

namespace coldpage {

// Spreads a burst of wakes over time, cheapest first (journal/herd.md). Wakes that all start at
// once share the CPUs and the network equally, and so all end late. Thread-safe.
class WakePacer {
 public:
  struct Schedule {
    Duration delay{0};
    bool is_in_burst = false;
  };

  // `interval` is the time between the starts of two wakes of a burst.
  explicit WakePacer(Duration interval) : interval_(interval) {}

  // Returns how long a wake that arrives at `now` waits before it starts.
  Schedule ScheduleWake(CostClass cost_class, TimePoint now);

 private:
  const Duration interval_;
  Mutex mutex_;
  TimePoint backlog_start_time_ GUARDED_BY(mutex_);
  // When all wakes so far would have started, one in each interval.
  TimePoint backlog_end_time_ GUARDED_BY(mutex_);
};

}  // namespace coldpage
