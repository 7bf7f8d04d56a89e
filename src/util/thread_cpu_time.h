#pragma once

#include <ctime>

#include "util/runtime.h"

namespace coldpage {

// Returns the CPU time that the calling thread has used.
inline Duration ReadThreadCpuClock() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

}  // namespace coldpage
