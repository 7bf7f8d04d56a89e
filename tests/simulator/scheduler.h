#pragma once

// Runs fibers and timers on one thread, in the order of a virtual clock. A fiber is suspended where
// it waits on a Condition. It can also be preempted before it locks a mutex, unless it holds one.

#include <queue>
#include <tuple>
#include <vector>

#include "tests/simulator/random.h"
#include "tests/simulator/recorder.h"

namespace coldpage::simulator {

struct SchedulingFaults {
  double preemption_probability = 0;  // For each mutex acquisition.
  Duration max_preemption_duration{0};
  double stall_probability = 0;  // For each start, wake-up and preemption of a fiber.
  Duration max_stall_duration{0};
};

// The fibers and timers of one simulated process.
struct SchedulingGroup {
  Duration resume_time{0};  // None of them runs earlier.
  bool has_faults = false;
  Runtime* runtime = nullptr;  // What GetSystemRuntime returns to them.
};

struct Fiber;

// Times count from the start of the schedule.
class Scheduler {
 public:
  Scheduler(Random& random, Recorder& recorder) : random_(random), recorder_(recorder) {}

  Duration GetTime() const { return now_; }
  void SetFaults(const SchedulingFaults& faults) { faults_ = faults; }

  // `task` must not block. Without a `group`, no pause delays it.
  TimerId StartTimer(Duration delay, Task task, const SchedulingGroup* group = nullptr);
  bool CancelTimer(TimerId timer);
  void SpawnFiber(Task task, const SchedulingGroup& group);

  // Blocks the running fiber until WakeFibers(waiters), or for at most `timeout`.
  void SuspendFiber(std::vector<Fiber*>& waiters, std::optional<Duration> timeout);
  void WakeFibers(std::vector<Fiber*>& waiters);
  void PreemptFiberByChance();

  // Runs until no event is left. A timer of another scheduler may call it.
  void RunEvents();

 private:
  struct Timer {
    Task task;
    const SchedulingGroup* group = nullptr;
    uint32_t generation = 1;
  };

  struct Event {
    Duration time;
    uint64_t sequence;
    TimerId timer;

    bool operator>(const Event& other) const {
      return std::tie(time, sequence) > std::tie(other.time, other.sequence);
    }
  };

  // Returns null if the timer has run or was cancelled.
  Timer* FindTimer(TimerId timer);
  Task RemoveTimer(TimerId timer);
  void ScheduleFiber(Fiber& fiber, Duration max_delay);
  void ResumeFiber(Fiber& fiber);

  Random& random_;
  Recorder& recorder_;
  SchedulingFaults faults_;
  Duration now_{0};
  uint64_t event_count_ = 0;
  std::priority_queue<Event, std::vector<Event>, std::greater<>> events_;
  std::vector<Timer> timers_;
  std::vector<uint32_t> free_timer_indexes_;
  Fiber* running_fiber_ = nullptr;
  size_t fiber_count_ = 0;
};

}  // namespace coldpage::simulator
