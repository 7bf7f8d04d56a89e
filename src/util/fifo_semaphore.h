#pragma once

#include <list>
#include <memory>

#include "util/mutex.h"
#include "util/runtime.h"

namespace coldpage {

// A semaphore whose permits can be held while blocking and released on any thread. A release wakes
// only the oldest waiter. Thread-safe.
class FifoSemaphore {
 public:
  struct Releaser {
    void operator()(FifoSemaphore* semaphore) const { semaphore->Release(); }
  };
  using Permit = std::unique_ptr<FifoSemaphore, Releaser>;

  FifoSemaphore(Runtime& runtime, size_t permit_count)
      : runtime_(runtime), free_count_(permit_count) {}

  // Returns null if `timeout` passes first, or if `should_stop`, which is polled, returns true.
  Permit Acquire(Duration timeout, const std::function<bool()>& should_stop = nullptr);
  // Waits as WaitForResource does.
  Result<Permit> AcquireUnlessCancelled(std::string_view resource_name);
  // Returns whether Acquire would wait.
  bool IsExhausted();
  size_t GetWaiterCount();

 private:
  struct Waiter {
    std::unique_ptr<Condition> condition;
    bool has_permit = false;
  };

  // If no permit is free, queues a Waiter for the duration of `wait(waiter, lock)`.
  template <typename WaitFunction>
  Permit AcquirePermit(const WaitFunction& wait);
  void Release();

  Runtime& runtime_;
  Mutex mutex_;
  size_t free_count_ GUARDED_BY(mutex_);
  std::list<Waiter*> waiters_ GUARDED_BY(mutex_);
};

}  // namespace coldpage
