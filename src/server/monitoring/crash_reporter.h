#pragma once

#include <thread>

#include "cluster/request_quarantine.h"

namespace coldpage {

// Handles the signals of a crash. The process still dies of the signal, after the report of its
// CrashReporter, if it has one. Call it once, before any handler that recovers from such a signal.
void InstallCrashHandler();

// Reports the request that crashed this process to the cluster. A signal handler can use neither
// TLS nor the store, so the faulting thread waits, for a bounded time, while this object's thread
// reports. A process has at most one.
class CrashReporter {
 public:
  explicit CrashReporter(RequestQuarantine& quarantine);
  ~CrashReporter();

 private:
  std::thread thread_;
};

}  // namespace coldpage
