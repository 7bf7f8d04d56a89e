#pragma once

#include <sys/epoll.h>

#include <boost/intrusive/list.hpp>
#include <condition_variable>
#include <deque>
#include <vector>

#include "util/file_descriptor.h"
#include "util/runtime.h"

namespace coldpage {

// If the calling thread runs an event loop, another thread continues that loop, and the caller's
// task keeps this one. Call it before a wait or a long computation. Does not block.
void HandOffEventLoop();
// Returns whether the caller is a task of an event loop that has not called HandOffEventLoop.
bool IsOnEventLoop();

// Event loops that share one epoll set and one task queue. Thread-safe.
//
// A task runs on the thread that has received its event, so a short one costs no context switch.
// A task may also block, or compute for long. Its loop then moves to another thread: at once if it
// calls HandOffEventLoop, as each wait on a Condition does, and otherwise within two
// kWatchdogInterval (journal/event-loops.md). Tasks run concurrently, even with one loop.
class EventLoopPool {
 public:
  static constexpr Duration kWatchdogInterval = std::chrono::milliseconds(4);

  // A loop starts only when all others are busy, up to `max_loop_count`.
  explicit EventLoopPool(size_t max_loop_count, Runtime& runtime = GetSystemRuntime());
  // Calls Stop.
  ~EventLoopPool();

  Status Start();
  // Waits for the running tasks. No others start.
  void Stop();

  // Runs `task` once, when `descriptor` has one of the epoll(7) `events`, or within
  // kWatchdogInterval after `deadline`. It replaces the descriptor's previous watch. A descriptor
  // can be closed while it is watched, and its task can then still run. Returns false after a
  // failure.
  bool WatchDescriptor(int descriptor, uint32_t events, Task task,
                       TimePoint deadline = kNoDeadline);
  void PostTask(Task task);
  // Posts `task` only if the caller runs a loop that has queued tasks. Responses that are deferred
  // in this way are sent in succession, so their receiver wakes once for several of them.
  template <typename Function>
  bool TryDeferTask(Function function) try {
    if (loop_thread == nullptr) return false;
    const MutexLock lock(mutex_);
    if (tasks_.empty()) return false;
    tasks_.emplace_back(std::move(function));
    return true;
  } catch (const std::bad_alloc&) {
    return false;
  }

 private:
  friend void HandOffEventLoop();
  friend bool IsOnEventLoop();

  struct Thread : boost::intrusive::list_base_hook<> {
    explicit Thread(EventLoopPool& pool) : pool(pool) {}

    EventLoopPool& pool;
    bool runs_loop = true;
    bool runs_task = false;
    bool is_task_overdue = false;  // The watchdog has seen the running task.
  };

  struct Watch {
    Task task;
    uint32_t generation = 0;  // Distinguishes the events of a descriptor's earlier watches.
  };

  // The data of an epoll event.
  struct WatchId {
    uint32_t descriptor = 0;
    uint32_t generation = 0;
  };

  bool IsWatchPending(WatchId watch_id) const REQUIRES(mutex_);
  // Does nothing unless the watch is pending.
  void QueueWatchTask(WatchId watch_id) REQUIRES(mutex_);
  void RunThread();
  void RunLoop(Thread& thread) REQUIRES(mutex_);
  // Waits only if no task is queued.
  void ReceiveEvents() REQUIRES(mutex_);
  void HandOffLoop(Thread& thread) REQUIRES(mutex_);
  // Returns whether an event or a queued task could wait for a running task.
  bool NeedsLoop() const REQUIRES(mutex_);
  // Releases `mutex_` meanwhile.
  void StartLoop() REQUIRES(mutex_);
  void StartWatchdog() REQUIRES(mutex_);
  void RunWatchdog();

  static constinit thread_local Thread* loop_thread;  // Null after HandOffEventLoop.

  const size_t max_loop_count_;
  Runtime& runtime_;
  const FileDescriptor epoll_;
  const FileDescriptor wake_event_;

  Mutex mutex_;
  std::condition_variable thread_ended_;
  std::deque<Task> tasks_ GUARDED_BY(mutex_);
  std::vector<Watch> watches_ GUARDED_BY(mutex_);  // By descriptor.
  // The watchdog also removes those of the watches that have ended.
  std::vector<std::pair<TimePoint, WatchId>> deadlines_ GUARDED_BY(mutex_);
  boost::intrusive::list<Thread> threads_ GUARDED_BY(mutex_);
  size_t loop_count_ GUARDED_BY(mutex_) = 0;
  size_t starting_loop_count_ GUARDED_BY(mutex_) = 0;  // Among the loops.
  size_t waiting_loop_count_ GUARDED_BY(mutex_) = 0;   // Those in epoll_wait.
  size_t task_count_since_poll_ GUARDED_BY(mutex_) = 0;
  bool is_watchdog_started_ GUARDED_BY(mutex_) = false;
  bool is_watchdog_needed_ GUARDED_BY(mutex_) = false;  // Since its last check.
  bool is_stopping_ GUARDED_BY(mutex_) = false;
};

}  // namespace coldpage
