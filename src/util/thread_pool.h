#pragma once

#include <condition_variable>
#include <deque>

#include "util/runtime.h"

namespace coldpage {

// Runs `task` on a new detached thread. Returns false if the system refuses the thread.
bool StartDetachedThread(Task task);

// Starts a thread whenever none is idle, so that a blocked task never delays another. It implements
// Runtime::Spawn and Runtime::TrySpawn. Thread-safe. It must never be destroyed.
class ThreadPool {
 public:
  // The timers of `runtime` repeat a call of `start_thread` that has failed.
  explicit ThreadPool(Runtime& runtime,
                      std::function<bool(Task)> start_thread = StartDetachedThread)
      : runtime_(runtime), start_thread_(std::move(start_thread)) {}

  void Spawn(Task task);
  bool TrySpawn(Task task);
  // Keeps `thread_count` idle threads that Spawn can use, and TrySpawn cannot.
  void ReserveThreads(size_t thread_count);

 private:
  bool StartThread() REQUIRES(mutex_);
  void StartThreadsForQueuedTasks() REQUIRES(mutex_);
  bool HasSpareThread() const REQUIRES(mutex_) {
    return idle_thread_count_ > tasks_.size() + reserved_thread_count_;
  }
  void RunTasks();

  Runtime& runtime_;
  const std::function<bool(Task)> start_thread_;
  Mutex mutex_;
  std::condition_variable task_added_;
  std::deque<Task> tasks_ GUARDED_BY(mutex_);
  size_t idle_thread_count_ GUARDED_BY(mutex_) = 0;  // Includes the threads that are starting.
  size_t reserved_thread_count_ GUARDED_BY(mutex_) = 0;
  bool is_retry_scheduled_ GUARDED_BY(mutex_) = false;
};

}  // namespace coldpage
