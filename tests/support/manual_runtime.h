#pragma once

#include <algorithm>
#include <map>
#include <random>

#include "util/runtime.h"

namespace coldpage {

// A Runtime on virtual time for one thread. Waiting runs the timers that are due, in order.
class ManualRuntime final : public Runtime {
 public:
  TimePoint GetTime() override { return now_; }
  WallTime GetWallTime() override { return WallTime(now_.time_since_epoch()); }
  uint64_t GenerateRandom() override { return generator_(); }
  std::unique_ptr<Condition> CreateCondition() override {
    return std::make_unique<ManualCondition>(*this);
  }
  void Spawn(Task task) override { StartTimer({}, std::move(task)); }

  TimerId StartTimer(Duration delay, Task task) override {
    deadlines_[next_timer_] = now_ + delay;
    tasks_[{now_ + delay, next_timer_}] = std::move(task);
    return next_timer_++;
  }
  bool CancelTimer(TimerId timer) override {
    const auto deadline = deadlines_.extract(timer);
    return deadline && tasks_.erase({deadline.mapped(), timer}) == 1;
  }

 private:
  class ManualCondition final : public Condition {
   public:
    explicit ManualCondition(ManualRuntime& runtime) : runtime_(runtime) {}
    bool WaitUntil(std::unique_lock<std::mutex>& lock, TimePoint deadline) override {
      lock.unlock();
      const bool has_run_timer = runtime_.RunNextTimer(deadline);
      lock.lock();
      return has_run_timer;
    }
    void NotifyAll() override {}

   private:
    ManualRuntime& runtime_;
  };

  bool RunNextTimer(TimePoint deadline) {
    if (tasks_.empty() || tasks_.begin()->first.first > deadline) {
      COLDPAGE_CHECK(deadline != kNoDeadline);  // Nothing can end the wait.
      now_ = std::max(now_, deadline);
      return false;
    }
    const auto due = tasks_.extract(tasks_.begin());
    deadlines_.erase(due.key().second);
    now_ = std::max(now_, due.key().first);
    due.mapped()();
    return true;
  }

  TimePoint now_{std::chrono::hours(1)};
  std::mt19937_64 generator_;
  TimerId next_timer_ = 1;
  std::map<TimerId, TimePoint> deadlines_;
  std::map<std::pair<TimePoint, TimerId>, Task> tasks_;
};

}  // namespace coldpage
