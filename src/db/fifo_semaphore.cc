#include "db/fifo_semaphore.h"

namespace coldpage {

FifoSemaphore::Permit FifoSemaphore::Acquire(Duration timeout) {
  MutexLock lock(mutex_);
  if (free_count_ > 0) {
    --free_count_;
    return Permit(this);
  }
  const TimePoint now = runtime_.GetTime();
  const TimePoint deadline = timeout < kNoDeadline - now ? now + timeout : kNoDeadline;
  Waiter waiter{runtime_.CreateCondition()};
  const auto position = waiters_.insert(waiters_.end(), &waiter);
  if (waiter.condition->WaitUntil(lock, deadline, [&] { return waiter.has_permit; })) {
    return Permit(this);
  }
  waiters_.erase(position);
  return nullptr;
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
