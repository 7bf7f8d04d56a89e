#include "util/event_loop_pool.h"

#include <sys/eventfd.h>

#include <array>
#include <bit>
#include <span>

#include "util/exceptions.h"

namespace coldpage {
namespace {

// Also the number of tasks after which a loop polls although more are queued.
constexpr size_t kMaxEventBatchCount = 64;
// A backlog of tasks that all block would otherwise wait for one thread's start after another.
constexpr size_t kMaxStartingLoopCount = 16;
constexpr size_t kMaxLoopCountPerHandOff = 2;

}  // namespace

constinit thread_local EventLoopPool::Thread* EventLoopPool::loop_thread = nullptr;

void HandOffEventLoop() {
  EventLoopPool::Thread* const thread = std::exchange(EventLoopPool::loop_thread, nullptr);
  if (thread == nullptr) return;
  const MutexLock lock(thread->pool.mutex_);
  thread->pool.HandOffLoop(*thread);
}

bool IsOnEventLoop() { return EventLoopPool::loop_thread != nullptr; }

EventLoopPool::EventLoopPool(size_t max_loop_count, Runtime& runtime)
    : max_loop_count_(max_loop_count),
      runtime_(runtime),
      epoll_(epoll_create1(EPOLL_CLOEXEC)),
      wake_event_(eventfd(0, EFD_CLOEXEC)) {}

EventLoopPool::~EventLoopPool() { Stop(); }

Status EventLoopPool::Start() {
  epoll_event event{.events = EPOLLIN | EPOLLET, .data = {.u64 = UINT64_MAX}};
  if (epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, wake_event_.get(), &event) != 0) {
    return MakeErrnoError("create the event loops");
  }
  const MutexLock lock(mutex_);
  StartLoop();
  return {};
}

void EventLoopPool::Stop() {
  MutexLock lock(mutex_);
  is_stopping_ = true;
  eventfd_write(wake_event_.get(), 1);
  while (!threads_.empty() || starting_loop_count_ != 0 || is_watchdog_started_) {
    thread_ended_.wait(lock);
  }
}

bool EventLoopPool::WatchDescriptor(int descriptor, uint32_t events, Task task,
                                    TimePoint deadline) {
  WatchId watch_id{static_cast<uint32_t>(descriptor)};
  MutexLock lock(mutex_);
  if (watches_.size() <= watch_id.descriptor) watches_.resize(watch_id.descriptor + 1);
  watches_[watch_id.descriptor].task.swap(task);
  watch_id.generation = ++watches_[watch_id.descriptor].generation;
  lock.unlock();
  epoll_event event{.events = events | EPOLLONESHOT,
                    .data = {.u64 = std::bit_cast<uint64_t>(watch_id)}};
  const bool is_watched = epoll_ctl(epoll_.get(), EPOLL_CTL_MOD, descriptor, &event) == 0 ||
                          epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, descriptor, &event) == 0;
  if (is_watched && deadline == kNoDeadline) return true;
  Task failed_task;
  lock.lock();
  if (!is_watched) {
    failed_task.swap(watches_[watch_id.descriptor].task);
    return false;
  }
  // Any earlier, the task could close the descriptor before epoll_ctl.
  LogExceptions([&]() NO_THREAD_SAFETY_ANALYSIS { deadlines_.emplace_back(deadline, watch_id); });
  StartWatchdog();
  return true;
}

bool EventLoopPool::IsWatchPending(WatchId watch_id) const {
  return watch_id.descriptor < watches_.size() && watches_[watch_id.descriptor].task &&
         watches_[watch_id.descriptor].generation == watch_id.generation;
}

void EventLoopPool::QueueWatchTask(WatchId watch_id) {
  if (!IsWatchPending(watch_id)) return;
  LogExceptions([&]() NO_THREAD_SAFETY_ANALYSIS {
    tasks_.emplace_back().swap(watches_[watch_id.descriptor].task);
  });
}

void EventLoopPool::PostTask(Task task) {
  const MutexLock lock(mutex_);
  tasks_.push_back(std::move(task));
  // A loop that posts a task usually runs it next.
  if (loop_thread == nullptr && waiting_loop_count_ != 0) {
    eventfd_write(wake_event_.get(), 1);
  } else {
    StartWatchdog();
  }
}

void EventLoopPool::RunThread() {
  Thread thread(*this);
  MutexLock lock(mutex_);
  threads_.push_back(thread);
  --starting_loop_count_;
  RunLoop(thread);
  loop_count_ -= thread.runs_loop ? 1 : 0;
  threads_.erase(threads_.iterator_to(thread));
  if (!is_stopping_) return;
  eventfd_write(wake_event_.get(), 1);  // Each write wakes one loop.
  thread_ended_.notify_all();
}

void EventLoopPool::RunLoop(Thread& thread) {
  while (!is_stopping_) {
    if (!thread.runs_loop) {
      if (loop_count_ >= max_loop_count_) return;
      thread.runs_loop = true;
      ++loop_count_;
    }
    if (tasks_.empty() || task_count_since_poll_ >= kMaxEventBatchCount) {
      if (loop_count_ > max_loop_count_) return;
      ReceiveEvents();
      continue;
    }
    Task task = std::move(tasks_.front());
    tasks_.pop_front();
    ++task_count_since_poll_;
    thread.runs_task = true;
    thread.is_task_overdue = false;
    if (NeedsLoop() && loop_count_ < max_loop_count_) StartLoop();
    if (NeedsLoop()) StartWatchdog();
    {
      const ScopedUnlock unlock(mutex_);
      loop_thread = &thread;
      LogExceptions(std::exchange(task, nullptr));
      loop_thread = nullptr;
    }
    thread.runs_task = false;
  }
}

void EventLoopPool::ReceiveEvents() {
  std::array<epoll_event, kMaxEventBatchCount> events;
  const bool waits = tasks_.empty();
  task_count_since_poll_ = 0;
  waiting_loop_count_ += waits ? 1 : 0;
  int event_count = 0;
  {
    const ScopedUnlock unlock(mutex_);
    event_count = epoll_wait(epoll_.get(), events.data(), events.size(), waits ? -1 : 0);
  }
  waiting_loop_count_ -= waits ? 1 : 0;
  for (const epoll_event& event : std::span(events).first(std::max(event_count, 0))) {
    QueueWatchTask(std::bit_cast<WatchId>(uint64_t{event.data.u64}));
  }
}

void EventLoopPool::HandOffLoop(Thread& thread) {
  if (!std::exchange(thread.runs_loop, false)) return;
  --loop_count_;
  for (size_t count = 0; count < kMaxLoopCountPerHandOff && NeedsLoop(); ++count) StartLoop();
}

bool EventLoopPool::NeedsLoop() const {
  return !is_stopping_ && starting_loop_count_ < kMaxStartingLoopCount &&
         (tasks_.size() > starting_loop_count_ || waiting_loop_count_ + starting_loop_count_ == 0);
}

void EventLoopPool::StartLoop() {
  ++loop_count_;
  ++starting_loop_count_;
  {
    const ScopedUnlock unlock(mutex_);
    if (runtime_.TrySpawn([this] { RunThread(); })) return;
  }
  --loop_count_;
  --starting_loop_count_;
  StartWatchdog();  // It repeats the attempt.
  thread_ended_.notify_all();
}

void EventLoopPool::StartWatchdog() {
  is_watchdog_needed_ = true;
  if (is_watchdog_started_ || is_stopping_) return;
  is_watchdog_started_ = CatchExceptions([this] {
                           runtime_.StartTimer(kWatchdogInterval, [this] { RunWatchdog(); });
                         }).ok();
}

void EventLoopPool::RunWatchdog() {
  const MutexLock lock(mutex_);
  const TimePoint now = runtime_.GetTime();
  std::erase_if(deadlines_, [&](const auto& entry) NO_THREAD_SAFETY_ANALYSIS {
    if (entry.first <= now) QueueWatchTask(entry.second);
    return !IsWatchPending(entry.second);
  });
  if (!tasks_.empty() && waiting_loop_count_ != 0) eventfd_write(wake_event_.get(), 1);
  bool has_running_task = false;
  bool has_overdue_task = false;
  for (Thread& thread : threads_) {
    if (!thread.runs_loop || !thread.runs_task) continue;
    if (std::exchange(thread.is_task_overdue, true)) {
      thread.runs_loop = false;
      --loop_count_;
      has_overdue_task = true;
    } else {
      has_running_task = true;
    }
  }
  // The tasks behind a slow one are often slow too, and each would take two more intervals.
  size_t start_count = loop_count_ < max_loop_count_ ? 1 : 0;
  if (has_overdue_task) start_count = tasks_.size() + 1;
  for (; start_count > 0 && NeedsLoop(); --start_count) StartLoop();
  is_watchdog_started_ = false;
  if (is_watchdog_needed_ || has_running_task || !deadlines_.empty()) StartWatchdog();
  is_watchdog_needed_ = false;
  if (is_stopping_) thread_ended_.notify_all();
}

}  // namespace coldpage
