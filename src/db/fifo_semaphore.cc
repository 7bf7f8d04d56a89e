#include "db/fifo_semaphore.h"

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

FifoSemaphore::Permit FifoSemaphore::Acquire(Duration timeout) {
  return AcquirePermit([&](Waiter& waiter, MutexLock& lock) {
    const TimePoint now = runtime_.GetTime();
    const TimePoint deadline = timeout < kNoDeadline - now ? now + timeout : kNoDeadline;
    waiter.condition->WaitUntil(lock, deadline, [&] { return waiter.has_permit; });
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
