#pragma once

#include "util/exceptions.h"
#include "util/future.h"

namespace coldpage {

// Tasks that their owner waits for before it is destroyed. Thread-safe.
class TaskGroup {
 public:
  explicit TaskGroup(Runtime& runtime)
      : runtime_(runtime), task_finished_(runtime.CreateCondition()) {}

  void Spawn(Task task) {
    AddTask();
    try {
      runtime_.Spawn([this, task = std::move(task)]() mutable {
        LogExceptions(task);
        task = nullptr;  // Its captures can refer to the owner.
        FinishTask();
      });
    } catch (const std::bad_alloc&) {
      FinishTask();
      throw;
    }
  }

  // These count a task that another group runs.
  void AddTask() {
    const MutexLock lock(mutex_);
    ++task_count_;
  }
  void FinishTask() {
    const MutexLock lock(mutex_);
    if (--task_count_ == 0) task_finished_->NotifyAll();
  }

  void WaitForTasks() {
    MutexLock lock(mutex_);
    task_finished_->WaitUntil(lock, kNoDeadline,
                              [&]() REQUIRES(mutex_) { return task_count_ == 0; });
  }

 private:
  Runtime& runtime_;
  Mutex mutex_;
  const std::unique_ptr<Condition> task_finished_;
  size_t task_count_ GUARDED_BY(mutex_) = 0;
};

// Ends background loops. Thread-safe.
class StopSignal {
 public:
  explicit StopSignal(Runtime& runtime) : runtime_(runtime), is_set_(runtime) {}

  void Set() { is_set_.SetValue(true); }
  bool IsSet() const { return is_set_.IsReady(); }
  // These return false, early, if the signal is set.
  bool SleepUntil(TimePoint deadline) const { return !is_set_.WaitUntil(deadline); }
  bool SleepFor(Duration duration) const { return SleepUntil(runtime_.GetTime() + duration); }

 private:
  Runtime& runtime_;
  Future<bool> is_set_;
};

}  // namespace coldpage
