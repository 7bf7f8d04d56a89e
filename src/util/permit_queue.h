#pragma once

#include <list>

#include "util/fifo_semaphore.h"
#include "util/task_group.h"

namespace coldpage {

// Callbacks that wait for the permits of a semaphore in arrival order. Together they use one task
// of `tasks`, and none while the queue is empty. Thread-safe.
class PermitQueue {
 public:
  // Must not block. A null permit means that the callback was cancelled.
  using Callback = std::function<void(FifoSemaphore::Permit)>;

  PermitQueue(FifoSemaphore& permits, TaskGroup& tasks) : permits_(permits), tasks_(tasks) {}

  // Unless this throws, `callback` runs exactly once, and never inside this call.
  void PushCallback(const void* owner, Callback callback);
  // Runs the waiting callbacks of `owner` with a null permit, and destroys them.
  void CancelCallbacks(const void* owner);

 private:
  struct Entry {
    const void* owner;
    Callback callback;
  };

  void DispatchCallbacks();
  // Returns null if the queue is empty.
  Callback PopCallback();

  FifoSemaphore& permits_;
  TaskGroup& tasks_;
  Mutex mutex_;
  std::list<Entry> entries_ GUARDED_BY(mutex_);
  bool is_dispatching_ GUARDED_BY(mutex_) = false;
};

}  // namespace coldpage
