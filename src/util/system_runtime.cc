#include <sys/random.h>

#include <condition_variable>
#include <ctime>
#include <deque>
#include <map>
#include <thread>
#include <unordered_map>

#include "util/runtime.h"

namespace coldpage {
namespace {

constexpr Duration kIdleThreadTimeout = std::chrono::seconds(60);

TimePoint GetBootTime() {
  timespec time{};
  clock_gettime(CLOCK_BOOTTIME, &time);
  return TimePoint(std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec));
}

class SystemCondition final : public Condition {
 public:
  bool WaitUntil(std::unique_lock<std::mutex>& lock, TimePoint deadline) override {
    if (deadline == kNoDeadline) {
      condition_.wait(lock);
      return true;
    }
    const Duration remaining = deadline - GetBootTime();
    if (remaining <= Duration::zero()) return false;
    condition_.wait_for(lock, remaining);
    return GetBootTime() < deadline;
  }

  void NotifyAll() override { condition_.notify_all(); }

 private:
  std::condition_variable condition_;
};

// Starts a thread whenever none is idle, so that a blocked task never delays another.
class ElasticThreadPool {
 public:
  void Spawn(Task task) {
    MutexLock lock(mutex_);
    tasks_.push_back(std::move(task));
    const bool has_idle_thread = tasks_.size() <= idle_thread_count_;
    lock.unlock();
    if (has_idle_thread) {
      task_added_.notify_one();
    } else {
      std::thread([this] { RunTasks(); }).detach();
    }
  }

 private:
  void RunTasks() {
    MutexLock lock(mutex_);
    for (;;) {
      ++idle_thread_count_;
      const bool has_task =
          task_added_.wait_for(lock, kIdleThreadTimeout, [&] { return !tasks_.empty(); });
      --idle_thread_count_;
      if (!has_task) return;
      Task task = std::move(tasks_.front());
      tasks_.pop_front();
      lock.unlock();
      task();
      task = nullptr;
      lock.lock();
    }
  }

  Mutex mutex_;
  std::condition_variable task_added_;
  std::deque<Task> tasks_;
  size_t idle_thread_count_ = 0;
};

// Runs timer tasks on one thread, which starts with the first timer.
class TimerQueue {
 public:
  TimerId StartTimer(Duration delay, Task task) {
    const MutexLock lock(mutex_);
    if (next_timer_ == 1) std::thread([this] { RunTimers(); }).detach();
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
      due.mapped()();
      due = {};
      lock.lock();
    }
  }

  Mutex mutex_;
  SystemCondition timer_added_;
  TimerId next_timer_ = 1;
  TimePoint wake_time_ = kNoDeadline;
  std::map<std::pair<TimePoint, TimerId>, Task> tasks_;
  std::unordered_map<TimerId, TimePoint> deadlines_;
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
  TimerId StartTimer(Duration delay, Task task) override {
    return timers_.StartTimer(delay, std::move(task));
  }
  bool CancelTimer(TimerId timer) override { return timers_.CancelTimer(timer); }

 private:
  ElasticThreadPool thread_pool_;
  TimerQueue timers_;
};

}  // namespace

Runtime& GetSystemRuntime() {
  static auto* const runtime = new SystemRuntime;
  return *runtime;
}

}  // namespace coldpage
