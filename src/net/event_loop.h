#pragma once

#include <thread>
#include <vector>

#include "util/file_descriptor.h"
#include "util/runtime.h"

namespace coldpage {

// A thread that waits for sockets and posted tasks. A subclass must call Stop before it is
// destroyed. The thread blocks asynchronous signals, SIGPIPE included.
class EventLoop {
 public:
  EventLoop();
  virtual ~EventLoop() = default;

  Status Start(const char* thread_name);
  // Runs the remaining tasks, and joins the thread.
  void Stop();
  // Thread-safe. Tasks run in order.
  void PostTask(Task task);
  // Posts `task` and blocks until it has run.
  void RunTask(const Task& task);

 protected:
  // Changes the epoll(7) events of `descriptor` from `current_events`, which it updates, to
  // `events`. Zero means not registered.
  void SetEvents(int descriptor, uint64_t socket_id, uint32_t& current_events,
                 uint32_t events) const;

 private:
  // `socket_id` is not zero. It can be that of a socket which is no longer registered.
  virtual void HandleEvent(uint64_t socket_id) = 0;
  // Called before each wait. Returns the deadline of that wait.
  virtual TimePoint PrepareWait(TimePoint now) = 0;

  void RunLoop();

  const FileDescriptor epoll_descriptor_;
  const FileDescriptor interrupt_descriptor_;
  Mutex mutex_;
  std::vector<Task> tasks_ GUARDED_BY(mutex_);
  bool is_waiting_ GUARDED_BY(mutex_) = false;
  bool is_stopping_ = false;
  std::thread thread_;
};

}  // namespace coldpage
