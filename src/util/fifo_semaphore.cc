#include "util/fifo_semaphore.h"

#include "util/cancellation.h"

namespace coldpage {

template <typename WaitFunction>
FifoSemaphore::Permit FifoSemaphore::AcquirePermit(const WaitFunction& wait) {
  MutexLock lock(mutex_);
  if (free_count_ > 0) {
    --free_count_;
    return Permit(this);
  }
  Waiter waiter{runtime_.CreateCondition()};
  const auto position = waiters_.insert(waiters_.end(), &waiter);
  wait(waiter, lock);
  if (waiter.has_permit) return Permit(this);
  waiters_.erase(position);
  return nullptr;
}

FifoSemaphore::Permit FifoSemaphore::Acquire(Duration timeout,
                                             const std::function<bool()>& should_stop) {
  constexpr Duration kStopPollInterval = std::chrono::milliseconds(100);
  return AcquirePermit([&](Waiter& waiter, MutexLock& lock) {
    const TimePoint now = runtime_.GetTime();
    const TimePoint deadline = timeout < kNoDeadline - now ? now + timeout : kNoDeadline;
    for (TimePoint poll_time = now; poll_time < deadline;) {
      poll_time =
          should_stop ? std::min(deadline, runtime_.GetTime() + kStopPollInterval) : deadline;
      if (waiter.condition->WaitUntil(lock, poll_time, [&] { return waiter.has_permit; })) return;
      if (should_stop && should_stop()) return;
    }
  });
}

Result<FifoSemaphore::Permit> FifoSemaphore::AcquireUnlessCancelled(
    std::string_view resource_name) {
  Status status;
  Permit permit = AcquirePermit([&](Waiter& waiter, MutexLock& lock) {
    status = WaitForResource(runtime_, *waiter.condition, lock, resource_name,
                             [&] { return waiter.has_permit; });
  });
  RETURN_IF_ERROR(status);
  return permit;
}

bool FifoSemaphore::IsExhausted() {
  const MutexLock lock(mutex_);
  return free_count_ == 0;
}

size_t FifoSemaphore::GetWaiterCount() {
  const MutexLock lock(mutex_);
  return waiters_.size();
}

void FifoSemaphore::Release() {
  const MutexLock lock(mutex_);
  if (waiters_.empty()) {
    ++free_count_;
    return;
  }
  Waiter& waiter = *waiters_.front();
  waiters_.pop_front();
  waiter.has_permit = true;
  waiter.condition->NotifyAll();
}

}  // namespace coldpage
