#pragma once

#include <condition_variable>
#include <deque>
#include <list>
#include <map>
#include <random>
#include <thread>

#include "util/runtime.h"

namespace coldpage {

// A deterministic Runtime for code whose tasks block. Tasks are threads of which one runs at a
// time, starting with the creating thread, and time advances only when all of them wait.
class VirtualTimeRuntime final : public Runtime {
 public:
  ~VirtualTimeRuntime() override {
    while (JoinFinishedTasks() > 0) SleepFor(std::chrono::seconds(1));
  }

  TimePoint GetTime() override { return now_; }
  WallTime GetWallTime() override { return WallTime(now_.time_since_epoch() + wall_offset_); }
  void AdvanceWallTime(Duration duration) { wall_offset_ += duration; }
  uint64_t GenerateRandom() override { return generator_(); }
  std::unique_ptr<Condition> CreateCondition() override {
    return std::make_unique<VirtualCondition>(*this);
  }

  void Spawn(Task task) override {
    JoinFinishedTasks();
    TaskState& state = tasks_.emplace_back();
    ready_tasks_.push_back(&state);
    state.thread = std::thread([this, &state, task = std::move(task)]() mutable {
      state.Suspend();
      task();
      task = nullptr;
      SelectNextTask();
      state.is_finished = true;
      running_task_->Resume();
    });
  }

  TimerId StartTimer(Duration delay, Task task) override {
    const TimePoint deadline = now_ + std::max(delay, Duration::zero());
    deadlines_[next_timer_] = deadline;
    timers_[{deadline, next_timer_}] = std::move(task);
    return next_timer_++;
  }
  bool CancelTimer(TimerId timer) override {
    const auto deadline = deadlines_.extract(timer);
    return deadline && timers_.erase({deadline.mapped(), timer}) == 1;
  }

 private:
  struct TaskState {
    void Resume() {
      const std::lock_guard lock(mutex);
      can_run = true;
      resumed.notify_one();
    }
    void Suspend() {
      std::unique_lock lock(mutex);
      resumed.wait(lock, [&] { return can_run; });
      can_run = false;
    }

    std::mutex mutex;
    std::condition_variable resumed;
    bool can_run = false;
    std::thread thread;
    bool is_finished = false;
  };

  class VirtualCondition final : public Condition {
   public:
    explicit VirtualCondition(VirtualTimeRuntime& runtime) : runtime_(runtime) {}

    bool WaitUntil(std::unique_lock<std::mutex>& lock, TimePoint deadline) override {
      if (deadline <= runtime_.now_) return false;
      TaskState* const task = runtime_.running_task_;
      waiters_.push_back(task);
      TimerId timer = 0;
      if (deadline != kNoDeadline) {
        timer = runtime_.StartTimer(deadline - runtime_.now_, [this, task] {
          if (std::erase(waiters_, task) == 1) runtime_.ready_tasks_.push_back(task);
        });
      }
      lock.unlock();
      runtime_.SelectNextTask();
      runtime_.running_task_->Resume();
      task->Suspend();
      runtime_.CancelTimer(timer);
      lock.lock();
      return runtime_.now_ < deadline;
    }

    void NotifyAll() override {
      for (TaskState* task : waiters_) runtime_.ready_tasks_.push_back(task);
      waiters_.clear();
    }

   private:
    VirtualTimeRuntime& runtime_;
    std::vector<TaskState*> waiters_;
  };

  // Runs timers until a task is ready.
  void SelectNextTask() {
    while (ready_tasks_.empty()) {
      COLDPAGE_CHECK(!timers_.empty());  // Deadlock.
      const auto due = timers_.extract(timers_.begin());
      deadlines_.erase(due.key().second);
      now_ = due.key().first;
      due.mapped()();
    }
    running_task_ = ready_tasks_.front();
    ready_tasks_.pop_front();
  }

  // Returns the number of unfinished tasks.
  size_t JoinFinishedTasks() {
    tasks_.remove_if([](TaskState& state) {
      if (state.is_finished) state.thread.join();
      return state.is_finished;
    });
    return tasks_.size();
  }

  TimePoint now_{std::chrono::hours(1)};
  Duration wall_offset_ = std::chrono::hours(24 * 365 * 60);
  std::mt19937_64 generator_;
  TaskState main_task_;
  TaskState* running_task_ = &main_task_;
  std::list<TaskState> tasks_;
  std::deque<TaskState*> ready_tasks_;
  TimerId next_timer_ = 1;
  std::map<TimerId, TimePoint> deadlines_;
  std::map<std::pair<TimePoint, TimerId>, Task> timers_;
};

}  // namespace coldpage
