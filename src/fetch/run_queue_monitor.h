#pragma once

#include "util/runtime.h"

namespace coldpage {

struct ThreadTimes {
  Duration run_time{0};
  Duration run_queue_time{0};  // The thread was runnable, and had no CPU.
};

// Returns the times of the calling thread since its previous call, from /proc. Returns zeros if
// that call is older than a wake lasts, since such times do not describe the present load.
ThreadTimes MeasureRecentThreadTimes();

// Detects that the machine lacks CPU time, whichever process or hypervisor takes it. The admission
// controller sees only the queries of this process. See journal/starved-machines.md. Not
// thread-safe.
class RunQueueMonitor {
 public:
  // Returns whether the recent samples have waited for several times their run time.
  bool RecordSample(const ThreadTimes& times, TimePoint now);

 private:
  // Sums that decay exponentially with time, as of `sample_time_`.
  double run_ms_ = 0;
  double run_queue_ms_ = 0;
  TimePoint sample_time_;
};

}  // namespace coldpage
