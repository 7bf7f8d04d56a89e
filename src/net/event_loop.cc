#include "net/event_loop.h"

#include <sys/epoll.h>
#include <sys/eventfd.h>

#include <array>

#include "util/exceptions.h"
#include "util/fork_safety.h"
#include "util/future.h"
#include "util/signal_mask.h"

namespace coldpage {

EventLoop::EventLoop()
    : epoll_descriptor_(epoll_create1(EPOLL_CLOEXEC)),
      interrupt_descriptor_(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)) {}

Status EventLoop::Start(const char* thread_name) {
  if (!epoll_descriptor_.IsOpen() || !interrupt_descriptor_.IsOpen()) {
    return MakeErrnoError("create an epoll instance");
  }
  // Each write is an edge, so the counter is never read.
  uint32_t interrupt_events = 0;
  SetEvents(interrupt_descriptor_.get(), 0, interrupt_events, EPOLLIN | EPOLLET);
  const ScopedWorkerSignalMask signal_mask;
  return CatchExceptions([&] {
    thread_ = std::thread([this, thread_name] {
      pthread_setname_np(pthread_self(), thread_name);
      RunLoop();
    });
  });
}

void EventLoop::Stop() {
  if (!thread_.joinable()) return;
  PostTask([this] { is_stopping_ = true; });
  thread_.join();
}

void EventLoop::PostTask(Task task) {
  MutexLock lock(mutex_);
  tasks_.push_back(std::move(task));
  const bool should_interrupt = std::exchange(is_waiting_, false);
  lock.unlock();
  if (should_interrupt) eventfd_write(interrupt_descriptor_.get(), 1);
}

void EventLoop::RunTask(const Task& task) {
  if (!thread_.joinable()) return task();
  const Future<bool> completion(GetSystemRuntime());
  PostTask([&task, completion] {
    task();
    completion.SetValue(true);
  });
  completion.WaitUntil(kNoDeadline);
}

void EventLoop::SetEvents(int descriptor, uint64_t socket_id, uint32_t& current_events,
                          uint32_t events) const {
  if (events == current_events) return;
  const int operation = std::exchange(current_events, events) == 0 ? EPOLL_CTL_ADD : EPOLL_CTL_MOD;
  epoll_event event{.events = events, .data = {.u64 = socket_id}};
  epoll_ctl(epoll_descriptor_.get(), events == 0 ? EPOLL_CTL_DEL : operation, descriptor, &event);
}

void EventLoop::RunLoop() {
  std::array<epoll_event, 64> events{};
  for (std::vector<Task> tasks;; tasks.clear()) {
    std::optional<ForkGuard> fork_guard(std::in_place);
    const TimePoint now = GetSystemRuntime().GetTime();
    TimePoint deadline = std::max(PrepareWait(now), now);
    {
      const MutexLock lock(mutex_);
      if (tasks_.empty() && is_stopping_) return;
      if (!tasks_.empty()) deadline = now;
      is_waiting_ = deadline > now;
    }
    const int timeout_ms =
        deadline == kNoDeadline
            ? -1
            : std::chrono::ceil<std::chrono::milliseconds>(deadline - now).count();
    fork_guard.reset();
    const int event_count =
        epoll_wait(epoll_descriptor_.get(), events.data(), events.size(), timeout_ms);
    fork_guard.emplace();
    {
      const MutexLock lock(mutex_);
      is_waiting_ = false;
      tasks.swap(tasks_);
    }
    for (Task& task : tasks) std::exchange(task, nullptr)();
    for (int index = 0; index < event_count; ++index) {
      if (events[index].data.u64 != 0) HandleEvent(events[index].data.u64);
    }
  }
}

}  // namespace coldpage
