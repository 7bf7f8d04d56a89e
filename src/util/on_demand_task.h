#pragma once

#include <atomic>

#include "util/task_group.h"

namespace coldpage {

// Runs one task at a time, and has a thread only meanwhile. Not thread-safe.
class OnDemandTask {
 public:
  ~OnDemandTask() { WaitForTask(); }

  // Returns false if the previous task is still running, or if the system refuses a thread.
  bool TryStartTask(Task task) {
    if (is_running_.exchange(true)) return false;
    tasks_.AddTask();
    const auto finish_task = [this] {
      is_running_ = false;
      tasks_.FinishTask();
    };
    const bool is_started = GetSystemRuntime().TrySpawn([finish_task, task = std::move(task)] {
      LogExceptions(task);
      finish_task();
    });
    if (!is_started) finish_task();
    return is_started;
  }

  void WaitForTask() { tasks_.WaitForTasks(); }

 private:
  std::atomic<bool> is_running_ = false;
  TaskGroup tasks_{GetSystemRuntime()};
};

}  // namespace coldpage
