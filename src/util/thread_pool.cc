#include "util/thread_pool.h"

#include <pthread.h>

#include <utility>

#include "util/bytes.h"
#include "util/exceptions.h"
#include "util/fork_safety.h"
#include "util/signal_mask.h"

namespace coldpage {
namespace {

constexpr Duration kThreadRetryDelay = std::chrono::milliseconds(50);

void* RunThreadTask(void* task) {
  const std::unique_ptr<Task> owned_task(static_cast<Task*>(task));
  (*owned_task)();
  return nullptr;
}

}  // namespace

bool StartDetachedThread(Task task) {
  pthread_attr_t attributes;
  pthread_attr_init(&attributes);
  pthread_attr_setstacksize(&attributes, kThreadStackBytes);
  pthread_attr_setdetachstate(&attributes, PTHREAD_CREATE_DETACHED);
  auto* const thread_task = new Task(std::move(task));
  pthread_t thread{};
  const ScopedWorkerSignalMask signal_mask;
  const bool is_started = pthread_create(&thread, &attributes, RunThreadTask, thread_task) == 0;
  pthread_attr_destroy(&attributes);
  if (!is_started) delete thread_task;
  return is_started;
}

void ThreadPool::Spawn(Task task) {
  MutexLock lock(mutex_);
  if (!HasSpareThread()) StartThread();
  tasks_.push_back(std::move(task));
  StartThreadsForQueuedTasks();
  lock.unlock();
  task_added_.notify_one();
}

bool ThreadPool::TrySpawn(Task task) {
  MutexLock lock(mutex_);
  while (!HasSpareThread()) {
    if (!StartThread()) {
      // Meanwhile, Spawn can have counted the refused thread as idle.
      StartThreadsForQueuedTasks();
      return false;
    }
  }
  tasks_.push_back(std::move(task));
  lock.unlock();
  task_added_.notify_one();
  return true;
}

void ThreadPool::ReserveThreads(size_t thread_count) {
  const MutexLock lock(mutex_);
  reserved_thread_count_ = thread_count;
  while (!HasSpareThread()) {
    if (!StartThread()) return;
  }
}

bool ThreadPool::StartThread() {
  ++idle_thread_count_;
  bool is_started = false;
  try {
    const ScopedUnlock unlock(mutex_);
    is_started = start_thread_([this] { RunTasks(); });
  } catch (const std::bad_alloc&) {
    is_started = false;
  }
  if (!is_started) --idle_thread_count_;
  return is_started;
}

void ThreadPool::StartThreadsForQueuedTasks() {
  while (tasks_.size() > idle_thread_count_ && !is_retry_scheduled_) {
    if (StartThread() || std::exchange(is_retry_scheduled_, true)) continue;
    try {
      runtime_.StartTimer(kThreadRetryDelay, [this] {
        const MutexLock lock(mutex_);
        is_retry_scheduled_ = false;
        StartThreadsForQueuedTasks();
      });
    } catch (const std::bad_alloc&) {
      // Spawn must not throw for a task that is queued. The next Spawn retries.
      is_retry_scheduled_ = false;
      return;
    }
  }
}

// A timeout for each thread would never expire, because periodic tasks wake the threads in turn.
bool ThreadPool::TakeSurplusThread() {
  if (const auto now = std::chrono::steady_clock::now(); now >= interval_end_time_) {
    surplus_thread_count_ = min_spare_thread_count_;
    min_spare_thread_count_ = CountSpareThreads();
    interval_end_time_ = now + idle_interval_;
  }
  surplus_thread_count_ = std::min(surplus_thread_count_, CountSpareThreads());
  if (surplus_thread_count_ == 0) return false;
  --surplus_thread_count_;
  --idle_thread_count_;
  min_spare_thread_count_ = std::min(min_spare_thread_count_, CountSpareThreads());
  if (surplus_thread_count_ > 0) task_added_.notify_one();
  return true;
}

void ThreadPool::RunTasks() {
  MutexLock lock(mutex_);
  while (!tasks_.empty() || !TakeSurplusThread()) {
    if (tasks_.empty()) {
      task_added_.wait_for(lock, idle_interval_);
      continue;
    }
    Task task = std::move(tasks_.front());
    tasks_.pop_front();
    --idle_thread_count_;
    min_spare_thread_count_ = std::min(min_spare_thread_count_, CountSpareThreads());
    lock.unlock();
    const ForkGuard fork_guard;
    LogExceptions(task);
    task = nullptr;
    lock.lock();
    ++idle_thread_count_;
  }
}

}  // namespace coldpage
