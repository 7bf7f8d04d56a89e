#include <sys/random.h>

#include <condition_variable>
#include <ctime>
#include <map>
#include <unordered_map>

#include "util/event_loop_pool.h"
#include "util/exceptions.h"
#include "util/fork_safety.h"
#include "util/process_limits.h"
#include "util/runtime.h"
#include "util/thread_pool.h"

namespace coldpage {
namespace {

TimePoint GetBootTime() {
  timespec time{};
  clock_gettime(CLOCK_BOOTTIME, &time);
  return TimePoint(std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec));
}

class SystemCondition final : public Condition {
 public:
  bool WaitUntil(std::unique_lock<std::mutex>& lock, TimePoint deadline) override {
    const Duration remaining = deadline == kNoDeadline ? Duration::max() : deadline - GetBootTime();
    if (remaining <= Duration::zero()) return false;
    HandOffEventLoop();
    {
      const ForkGuard fork_guard(/*is_active=*/false);
      if (deadline == kNoDeadline) {
        condition_.wait(lock);
      } else {
        condition_.wait_for(lock, remaining);
      }
      // A ForkGuard precedes every mutex in the lock order.
      if (fork_guard.IsInsideActiveGuard()) lock.unlock();
    }
    if (!lock.owns_lock()) lock.lock();
    return deadline == kNoDeadline || GetBootTime() < deadline;
  }

  void NotifyAll() override { condition_.notify_all(); }

 private:
  std::condition_variable condition_;
};

// Runs timer tasks on one thread, which starts with the first timer. If the system refuses that
// thread, the next timer tries again.
class TimerQueue {
 public:
  TimerId StartTimer(Duration delay, Task task) {
    const MutexLock lock(mutex_);
    if (!has_thread_) has_thread_ = StartDetachedThread([this] { RunTimers(); });
    const TimerId timer = next_timer_++;
    const TimePoint deadline = GetBootTime() + delay;
    deadlines_.emplace(timer, deadline);
    tasks_.emplace(std::pair(deadline, timer), std::move(task));
    if (deadline < wake_time_) timer_added_.NotifyAll();
    return timer;
  }

  bool CancelTimer(TimerId timer) {
    decltype(tasks_)::node_type cancelled;  // Destroyed after the lock is released.
    const MutexLock lock(mutex_);
    const auto deadline = deadlines_.extract(timer);
    if (!deadline) return false;
    cancelled = tasks_.extract({deadline.mapped(), timer});
    return true;
  }

 private:
  void RunTimers() {
    MutexLock lock(mutex_);
    for (;;) {
      wake_time_ = tasks_.empty() ? kNoDeadline : tasks_.begin()->first.first;
      if (wake_time_ > GetBootTime()) {
        timer_added_.WaitUntil(lock, wake_time_);
        continue;
      }
      auto due = tasks_.extract(tasks_.begin());
      deadlines_.erase(due.key().second);
      lock.unlock();
      const ForkGuard fork_guard;
      LogExceptions(due.mapped());
      due = {};
      lock.lock();
    }
  }

  Mutex mutex_;
  SystemCondition timer_added_;
  bool has_thread_ GUARDED_BY(mutex_) = false;
  TimerId next_timer_ GUARDED_BY(mutex_) = 1;
  TimePoint wake_time_ GUARDED_BY(mutex_) = kNoDeadline;
  std::map<std::pair<TimePoint, TimerId>, Task> tasks_ GUARDED_BY(mutex_);
  std::unordered_map<TimerId, TimePoint> deadlines_ GUARDED_BY(mutex_);
};

class SystemRuntime final : public Runtime {
 public:
  TimePoint GetTime() override { return GetBootTime(); }
  WallTime GetWallTime() override { return std::chrono::system_clock::now(); }

  // Identifiers must differ between processes, forked ones included, so no state is kept.
  uint64_t GenerateRandom() override {
    uint64_t value = 0;
    COLDPAGE_CHECK(getrandom(&value, sizeof(value), 0) == sizeof(value));
    return value;
  }

  std::unique_ptr<Condition> CreateCondition() override {
    return std::make_unique<SystemCondition>();
  }
  void Spawn(Task task) override { thread_pool_.Spawn(std::move(task)); }
  bool TrySpawn(Task task) override { return thread_pool_.TrySpawn(std::move(task)); }
  void ReserveThreads(size_t thread_count) override {
    timers_.StartTimer({}, [] {});  // Starts the thread of the timers.
    thread_pool_.ReserveThreads(thread_count);
  }
  // One CPU is for the thread that runs SQLite.
  size_t GetIdleCpuCount() override { return cpu_count_ - 1; }
  TimerId StartTimer(Duration delay, Task task) override {
    return timers_.StartTimer(delay, std::move(task));
  }
  bool CancelTimer(TimerId timer) override { return timers_.CancelTimer(timer); }

 private:
  const size_t cpu_count_ = GetAvailableCpuCount();
  ThreadPool thread_pool_{*this};
  TimerQueue timers_;
};

}  // namespace

Runtime& GetSystemRuntime() { return GetProcessInstance<SystemRuntime>(); }

}  // namespace coldpage
