#include "tests/simulator/scheduler.h"

#include <boost/context/fiber.hpp>
#include <boost/context/protected_fixedsize_stack.hpp>
#include <utility>

#include "tests/simulator/thread_local_storage.h"

namespace coldpage::simulator {

// Runs one task after another, so that its stack is allocated once.
struct Fiber {
  static constexpr size_t kStackBytes = size_t{512} * 1024;

  Fiber()
      : context(std::allocator_arg, boost::context::protected_fixedsize_stack(kStackBytes),
                [this](boost::context::fiber&& caller) -> boost::context::fiber {
                  scheduler_context = std::move(caller);
                  for (;;) {
                    task();
                    task = nullptr;
                    is_finished = true;
                    SwitchToScheduler();
                  }
                }) {}

  void SwitchToScheduler() { scheduler_context = std::move(scheduler_context).resume(); }

  boost::context::fiber context;
  boost::context::fiber scheduler_context;
  ThreadLocalStorage thread_local_storage;
  Task task;
  bool is_finished = false;
  const SchedulingGroup* group = nullptr;
  TimerId timeout_timer = 0;
};

namespace {

constexpr Duration kMaxWakeDelay = std::chrono::microseconds(50);
constexpr Duration kMinStallDuration = std::chrono::milliseconds(1);
constexpr uint64_t kMaxEventCount = 2'000'000;

Scheduler* running_scheduler = nullptr;
Runtime* running_runtime = nullptr;
int held_mutex_count = 0;

std::vector<Fiber*>& GetIdleFibers() {
  static auto* const fibers = new std::vector<Fiber*>;
  return *fibers;
}

}  // namespace

TimerId Scheduler::StartTimer(Duration delay, Task task, const SchedulingGroup* group) {
  if (free_timer_indexes_.empty()) {
    free_timer_indexes_.push_back(timers_.size());
    timers_.emplace_back();
  }
  const uint32_t index = free_timer_indexes_.back();
  free_timer_indexes_.pop_back();
  Timer& timer = timers_[index];
  timer.task = std::move(task);
  timer.group = group;
  const TimerId id = uint64_t{timer.generation} << 32 | index;
  events_.push({now_ + std::max(delay, Duration::zero()), ++event_count_, id});
  return id;
}

Scheduler::Timer* Scheduler::FindTimer(TimerId timer) {
  Timer& entry = timers_[static_cast<uint32_t>(timer)];
  return entry.generation == timer >> 32 ? &entry : nullptr;
}

Task Scheduler::RemoveTimer(TimerId timer) {
  Timer* const entry = FindTimer(timer);
  if (entry == nullptr) return nullptr;
  ++entry->generation;
  free_timer_indexes_.push_back(static_cast<uint32_t>(timer));
  return std::exchange(entry->task, nullptr);
}

bool Scheduler::CancelTimer(TimerId timer) { return RemoveTimer(timer) != nullptr; }

void Scheduler::SpawnFiber(Task task, const SchedulingGroup& group) {
  std::vector<Fiber*>& idle_fibers = GetIdleFibers();
  if (idle_fibers.empty()) idle_fibers.push_back(new Fiber);
  Fiber& fiber = *idle_fibers.back();
  idle_fibers.pop_back();
  fiber.task = std::move(task);
  fiber.is_finished = false;
  fiber.group = &group;
  ++fiber_count_;
  ScheduleFiber(fiber, kMaxWakeDelay);
}

void Scheduler::ScheduleFiber(Fiber& fiber, Duration max_delay) {
  Duration delay = random_.DrawUniform(max_delay);
  if (fiber.group->has_faults && random_.DrawChance(faults_.stall_probability)) {
    delay = random_.DrawLogUniform(kMinStallDuration, faults_.max_stall_duration);
    recorder_.CountEvent("fault: thread stall");
    recorder_.LogEvent("a thread stalls for {:.3f} ms", ToMilliseconds(delay));
  }
  StartTimer(
      delay, [this, &fiber] { ResumeFiber(fiber); }, fiber.group);
}

void Scheduler::ResumeFiber(Fiber& fiber) {
  running_fiber_ = &fiber;
  fiber.thread_local_storage.SwapWithThread();
  fiber.context = std::move(fiber.context).resume();
  fiber.thread_local_storage.SwapWithThread();
  running_fiber_ = nullptr;
  if (!fiber.is_finished) return;
  --fiber_count_;
  GetIdleFibers().push_back(&fiber);
}

void Scheduler::SuspendFiber(std::vector<Fiber*>& waiters, std::optional<Duration> timeout) {
  if (running_fiber_ == nullptr) recorder_.ReportViolation("Runtime", "a timer task blocks");
  if (held_mutex_count > 0) recorder_.ReportViolation("Runtime", "a task blocks under a mutex");
  Fiber& fiber = *running_fiber_;
  waiters.push_back(&fiber);
  fiber.timeout_timer = 0;
  if (timeout) {
    fiber.timeout_timer = StartTimer(*timeout, [&waiters, &fiber] {
      std::erase(waiters, &fiber);
      running_scheduler->ScheduleFiber(fiber, kMaxWakeDelay);
    });
  }
  fiber.SwitchToScheduler();
}

void Scheduler::WakeFibers(std::vector<Fiber*>& waiters) {
  for (Fiber* const fiber : waiters) {
    CancelTimer(fiber->timeout_timer);
    ScheduleFiber(*fiber, kMaxWakeDelay);
  }
  waiters.clear();
}

void Scheduler::PreemptFiberByChance() {
  if (running_fiber_ == nullptr || !running_fiber_->group->has_faults ||
      !random_.DrawChance(faults_.preemption_probability)) {
    return;
  }
  recorder_.CountEvent("fault: preemption");
  ScheduleFiber(*running_fiber_, faults_.max_preemption_duration);
  running_fiber_->SwitchToScheduler();
}

void Scheduler::RunEvents() {
  Scheduler* const outer_scheduler = std::exchange(running_scheduler, this);
  Runtime* const outer_runtime = running_runtime;
  while (!events_.empty()) {
    const Event event = events_.top();
    events_.pop();
    const Timer* const timer = FindTimer(event.timer);
    if (timer == nullptr) continue;
    if (timer->group != nullptr && timer->group->resume_time > event.time) {
      events_.push({timer->group->resume_time, ++event_count_, event.timer});
      continue;
    }
    now_ = event.time;
    if (outer_scheduler == nullptr) recorder_.SetTime(now_);
    recorder_.AddToHash(now_.count());
    if (event_count_ > kMaxEventCount) {
      recorder_.ReportViolation("progress", "the schedule exceeds {} events", kMaxEventCount);
    }
    running_runtime = timer->group != nullptr ? timer->group->runtime : nullptr;
    RemoveTimer(event.timer)();
  }
  if (fiber_count_ > 0) recorder_.ReportViolation("progress", "{} tasks deadlock", fiber_count_);
  running_scheduler = outer_scheduler;
  running_runtime = outer_runtime;
}

// The linker's --wrap option redirects the program's calls to these.
// NOLINTBEGIN(bugprone-reserved-identifier)
extern "C" int __real_pthread_mutex_unlock(pthread_mutex_t* mutex);

extern "C" int __wrap_pthread_mutex_lock(pthread_mutex_t* mutex) {
  if (held_mutex_count == 0 && running_scheduler != nullptr) {
    running_scheduler->PreemptFiberByChance();
  }
  // No suspended fiber holds a mutex, so the caller would deadlock with itself.
  COLDPAGE_CHECK(pthread_mutex_trylock(mutex) == 0);
  ++held_mutex_count;
  return 0;
}

extern "C" int __wrap_pthread_mutex_unlock(pthread_mutex_t* mutex) {
  --held_mutex_count;
  return __real_pthread_mutex_unlock(mutex);
}

// GetSystemRuntime, by its mangled name.
Runtime& GetRealRuntime() asm("__real__ZN8coldpage16GetSystemRuntimeEv");
Runtime& GetRunningRuntime() asm("__wrap__ZN8coldpage16GetSystemRuntimeEv");

Runtime& GetRunningRuntime() {
  return running_runtime != nullptr ? *running_runtime : GetRealRuntime();
}
// NOLINTEND(bugprone-reserved-identifier)

}  // namespace coldpage::simulator
