#pragma once

// Clocks, randomness, threads and blocking, behind one interface.
//
// The simulator implements Runtime with fibers on one thread. Code in src/fetch through src/db, and
// all that HranaEndpoint calls, therefore follows three rules:
//  1. It blocks only in Condition::WaitUntil, in Future and SleepFor, which are built on it, or on
//     a Socket.
//  2. It holds no Mutex while it blocks, other than the one that it passes to WaitUntil.
//  3. Its behavior depends on no other clock, random source or pointer value.

#include <chrono>
#include <cstdint>
#include <functional>
#include <memory>

#include "util/mutex.h"
#include "util/status.h"

namespace coldpage {

using Duration = std::chrono::nanoseconds;
// Time since boot (CLOCK_BOOTTIME). Not comparable between processes on different machines.
using TimePoint = std::chrono::time_point<std::chrono::steady_clock, Duration>;
using WallTime = std::chrono::system_clock::time_point;
using Task = std::function<void()>;
using TimerId = uint64_t;

inline constexpr TimePoint kNoDeadline = TimePoint::max();

inline double ToMilliseconds(Duration duration) {
  return std::chrono::duration<double, std::milli>(duration).count();
}

inline double ToSeconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}

// A condition variable. Wake-ups can be spurious.
class Condition {
 public:
  virtual ~Condition() = default;
  // Returns false if `deadline` has passed.
  virtual bool WaitUntil(std::unique_lock<std::mutex>& lock, TimePoint deadline) = 0;
  virtual void NotifyAll() = 0;

  // As WaitUntil, by default without a deadline.
  bool WaitOnce(std::unique_lock<std::mutex>& lock, TimePoint deadline = kNoDeadline);

  // Waits until `is_ready()` is true or `deadline` passes, and returns `is_ready()`.
  template <typename Predicate>
  bool WaitUntil(std::unique_lock<std::mutex>& lock, TimePoint deadline,
                 Predicate is_ready) NO_THREAD_SAFETY_ANALYSIS {
    while (!is_ready()) {
      if (!WaitOnce(lock, deadline)) return is_ready();
    }
    return true;
  }
};

// Thread-safe.
class Runtime {
 public:
  virtual ~Runtime() = default;

  virtual TimePoint GetTime() = 0;
  virtual WallTime GetWallTime() = 0;
  virtual uint64_t GenerateRandom() = 0;
  virtual std::unique_ptr<Condition> CreateCondition() = 0;

  // Runs `task` concurrently. The task may block. Callers bound their task count. It is queued only
  // while the system refuses another thread.
  virtual void Spawn(Task task) = 0;
  // As Spawn, for optional concurrency. Returns false instead of queueing `task`.
  virtual bool TrySpawn(Task task) {
    Spawn(std::move(task));
    return true;
  }
  // Also returns false if an allocation fails, so a caller has one path that undoes its state.
  template <typename Function>
  bool TrySpawn(Function&& function) try {
    return TrySpawn(Task(std::forward<Function>(function)));
  } catch (const std::bad_alloc&) {
    return false;
  }
  // Keeps `thread_count` threads from TrySpawn, so that Spawn makes progress at a thread limit.
  virtual void ReserveThreads(size_t /*thread_count*/) {}
  // Returns the number of CPUs that no query is known to use, and that optional work may share.
  virtual size_t GetIdleCpuCount() { return 0; }
  // Runs `task` after `delay`. The task must not block.
  virtual TimerId StartTimer(Duration delay, Task task) = 0;
  // Returns true if the timer's task will not run. Does not wait for a running task.
  virtual bool CancelTimer(TimerId timer) = 0;

  void SleepFor(Duration duration);
};

// Returns the runtime of real threads and clocks. It is never destroyed.
Runtime& GetSystemRuntime();

// Calls `run_item(index)` for each index below `item_count`, on at most `concurrency` tasks, the
// caller included. After an error no further item starts, and the first error is returned.
Status RunInParallel(Runtime& runtime, size_t item_count, size_t concurrency,
                     const std::function<Status(size_t)>& run_item);

}  // namespace coldpage
