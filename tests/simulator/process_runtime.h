#pragma once

#include "tests/simulator/scheduler.h"

namespace coldpage::simulator {

struct ProcessClock {
  double rate = 1;  // Of the monotonic clock, relative to the scheduler's.
  Duration boot_offset{0};
  Duration wall_offset{0};
};

// One process's view of the scheduler.
class ProcessRuntime final : public Runtime {
 public:
  ProcessRuntime(Scheduler& scheduler, Random& random, const ProcessClock& clock = {})
      : scheduler_(scheduler), random_(random), clock_(clock) {}

  TimePoint GetTime() override;
  WallTime GetWallTime() override;
  uint64_t GenerateRandom() override { return random_.DrawBits(); }
  std::unique_ptr<Condition> CreateCondition() override;
  void Spawn(Task task) override { scheduler_.SpawnFiber(std::move(task), group_); }
  TimerId StartTimer(Duration delay, Task task) override;
  bool CancelTimer(TimerId timer) override { return scheduler_.CancelTimer(timer); }

  // Lets the scheduler stall and preempt this process's fibers.
  void EnableSchedulingFaults() { group_.has_faults = true; }
  // Suspends every fiber and timer while the clocks go on, as SIGSTOP does.
  void PauseFor(Duration duration);
  double GetClockRate() const { return clock_.rate; }
  void StepWallClock(Duration step) { clock_.wall_offset += step; }

 private:
  class FiberCondition;

  // Rounds up, so that no timer runs before its deadline on this process's clock.
  Duration ToSchedulerDuration(Duration duration) const;

  Scheduler& scheduler_;
  Random& random_;
  ProcessClock clock_;
  SchedulingGroup group_{.runtime = this};
};

}  // namespace coldpage::simulator
