#include "server/wake_limiter.h"

namespace coldpage {
namespace {

// A burst may queue for long. A backlog that persists is overload, and its queue is kept short.
constexpr Duration kMaxBurstDuration = std::chrono::seconds(1);
constexpr size_t kBurstQueueFactor = 3;

}  // namespace

Result<FifoSemaphore::Permit> WakeLimiter::AcquirePermit(const Task& wait_for_turn) {
  MutexLock lock(mutex_);
  const TimePoint now = runtime_.GetTime();
  if (waiting_count_ == 0) backlog_start_time_ = now;
  const size_t max_waiting_count = now - backlog_start_time_ <= kMaxBurstDuration
                                       ? max_wake_count_ * kBurstQueueFactor
                                       : max_wake_count_;
  if (waiting_count_ >= max_waiting_count) {
    return MakeError(StatusCode::kOverloaded, "{} cold databases are opening, and {} more wait",
                     max_wake_count_, waiting_count_);
  }
  ++waiting_count_;
  lock.unlock();
  wait_for_turn();
  FifoSemaphore::Permit permit = permits_.Acquire(Duration::max());
  lock.lock();
  --waiting_count_;
  return permit;
}

}  // namespace coldpage
