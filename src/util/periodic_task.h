#pragma once

#include <thread>

#include "util/exceptions.h"
#include "util/future.h"

namespace coldpage {

// Runs a task on its own thread, at a fixed interval between starts, until destruction.
class PeriodicTask {
 public:
  PeriodicTask(Duration interval, Task task)
      : thread_([this, interval, task = std::move(task)] {
          Runtime& runtime = GetSystemRuntime();
          for (TimePoint time = runtime.GetTime(); !stop_request_.WaitUntil(time + interval);) {
            time = runtime.GetTime();
            LogExceptions(task);
          }
        }) {}

  ~PeriodicTask() {
    stop_request_.SetValue(true);
    thread_.join();
  }

 private:
  const Future<bool> stop_request_{GetSystemRuntime()};
  std::thread thread_;
};

}  // namespace coldpage
