#pragma once

#include "util/exceptions.h"
#include "util/future.h"
#include "util/mutex.h"

namespace coldpage {

// As PeriodicTask, but it has a thread only while the task runs. A run is late if the system
// refuses a thread.
class PooledPeriodicTask {
 public:
  PooledPeriodicTask(Duration interval, Task task) : interval_(interval), task_(std::move(task)) {
    ScheduleRun(interval_);
  }

  ~PooledPeriodicTask() {
    MutexLock lock(mutex_);
    is_stopping_ = true;
    if (runtime_.CancelTimer(timer_)) return;
    lock.unlock();
    stopped_.WaitForValue();
  }

 private:
  void ScheduleRun(Duration delay) {
    MutexLock lock(mutex_);
    if (!is_stopping_) {
      timer_ = runtime_.StartTimer(delay, [this] { runtime_.Spawn([this] { RunTask(); }); });
      return;
    }
    const Future<bool> stopped = stopped_;  // The destructor can return during SetValue.
    lock.unlock();
    stopped.SetValue(true);
  }

  void RunTask() {
    const TimePoint next_time = runtime_.GetTime() + interval_;
    LogExceptions(task_);
    ScheduleRun(std::max(next_time - runtime_.GetTime(), Duration::zero()));
  }

  Runtime& runtime_ = GetSystemRuntime();
  const Duration interval_;
  const Task task_;
  const Future<bool> stopped_{runtime_};
  Mutex mutex_;
  TimerId timer_ GUARDED_BY(mutex_) = {};
  bool is_stopping_ GUARDED_BY(mutex_) = false;
};

}  // namespace coldpage
