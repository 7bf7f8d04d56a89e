#pragma once

#include <algorithm>
#include <condition_variable>
#include <deque>

#include "util/bytes.h"
#include "util/runtime.h"

namespace coldpage {

// SQLite runs on these threads, and the depth that it may reach must not depend on `ulimit -s`.
inline constexpr size_t kThreadStackBytes = 4 * kMiB;

// Runs `task` on a new detached thread. Returns false if the system refuses the thread.
bool StartDetachedThread(Task task);

// Starts a thread whenever none is idle, so that a blocked task never delays another. Ends as many
// threads as were spare throughout an `idle_interval`. It implements Runtime::Spawn and
// Runtime::TrySpawn. Thread-safe. It must never be destroyed.
class ThreadPool {
 public:
  // The timers of `runtime` repeat a call of `start_thread` that has failed.
  explicit ThreadPool(Runtime& runtime,
                      std::function<bool(Task)> start_thread = StartDetachedThread,
                      Duration idle_interval = std::chrono::seconds(30))
      : runtime_(runtime), start_thread_(std::move(start_thread)), idle_interval_(idle_interval) {}

  void Spawn(Task task);
  bool TrySpawn(Task task);
  // Keeps `thread_count` idle threads that Spawn can use, and TrySpawn cannot.
  void ReserveThreads(size_t thread_count);

 private:
  bool StartThread() REQUIRES(mutex_);
  void StartThreadsForQueuedTasks() REQUIRES(mutex_);
  size_t CountSpareThreads() const REQUIRES(mutex_) {
    return idle_thread_count_ -
           std::min(idle_thread_count_, tasks_.size() + reserved_thread_count_);
  }
  bool HasSpareThread() const REQUIRES(mutex_) { return CountSpareThreads() > 0; }
  // Returns whether the calling idle thread must end.
  bool TakeSurplusThread() REQUIRES(mutex_);
  void RunTasks();

  Runtime& runtime_;
  const std::function<bool(Task)> start_thread_;
  const Duration idle_interval_;
  Mutex mutex_;
  std::condition_variable task_added_;
  std::deque<Task> tasks_ GUARDED_BY(mutex_);
  size_t idle_thread_count_ GUARDED_BY(mutex_) = 0;  // Includes the threads that are starting.
  size_t reserved_thread_count_ GUARDED_BY(mutex_) = 0;
  std::chrono::steady_clock::time_point interval_end_time_ GUARDED_BY(mutex_);
  size_t min_spare_thread_count_ GUARDED_BY(mutex_) = 0;  // In the current interval.
  size_t surplus_thread_count_ GUARDED_BY(mutex_) = 0;    // Threads that have yet to end.
  bool is_retry_scheduled_ GUARDED_BY(mutex_) = false;
};

}  // namespace coldpage
