#include "tests/simulator/process_runtime.h"

namespace coldpage::simulator {
namespace {

constexpr WallTime kStartTime = std::chrono::sys_days(std::chrono::year(2030) / 1 / 1);

}  // namespace

class ProcessRuntime::FiberCondition final : public Condition {
 public:
  explicit FiberCondition(ProcessRuntime& runtime) : runtime_(runtime) {}

  bool WaitUntil(std::unique_lock<std::mutex>& lock, TimePoint deadline) override {
    const TimePoint now = runtime_.GetTime();
    if (deadline <= now) return false;
    std::optional<Duration> timeout;
    if (deadline != kNoDeadline) timeout = runtime_.ToSchedulerDuration(deadline - now);
    lock.unlock();
    runtime_.scheduler_.SuspendFiber(waiters_, timeout);
    lock.lock();
    return runtime_.GetTime() < deadline;
  }

  void NotifyAll() override { runtime_.scheduler_.WakeFibers(waiters_); }

 private:
  ProcessRuntime& runtime_;
  std::vector<Fiber*> waiters_;
};

TimePoint ProcessRuntime::GetTime() {
  return TimePoint(clock_.boot_offset +
                   std::chrono::duration_cast<Duration>(scheduler_.GetTime() * clock_.rate));
}

WallTime ProcessRuntime::GetWallTime() {
  return kStartTime + scheduler_.GetTime() + clock_.wall_offset;
}

std::unique_ptr<Condition> ProcessRuntime::CreateCondition() {
  return std::make_unique<FiberCondition>(*this);
}

TimerId ProcessRuntime::StartTimer(Duration delay, Task task) {
  return scheduler_.StartTimer(ToSchedulerDuration(delay), std::move(task), &group_);
}

void ProcessRuntime::PauseFor(Duration duration) {
  group_.resume_time = std::max(group_.resume_time, scheduler_.GetTime() + duration);
}

Duration ProcessRuntime::ToSchedulerDuration(Duration duration) const {
  return std::chrono::ceil<Duration>((duration + Duration(2)) / clock_.rate);
}

}  // namespace coldpage::simulator
