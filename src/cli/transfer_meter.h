#pragma once

#include <condition_variable>
#include <mutex>
#include <string>
#include <thread>

#include "fetch/fetch_scheduler.h"

namespace coldpage {

// Shows the progress of work whose total is unknown: its duration, and the bytes that it has read
// from and written to the store. It draws one line on standard error, only if that is a terminal
// and after the first seconds, and erases it when it stops.
class TransferMeter {
 public:
  // `scheduler` must outlive the meter.
  TransferMeter(std::string label, const FetchScheduler& scheduler);
  ~TransferMeter() { Stop(); }

  // Call it before any other output. Not thread-safe.
  void Stop();

 private:
  void DrawUntilStopped(const std::string& label, const FetchScheduler& scheduler);

  std::mutex mutex_;
  std::condition_variable stopped_;
  bool is_stopped_ = false;  // Guarded by `mutex_`.
  std::thread thread_;
};

}  // namespace coldpage
