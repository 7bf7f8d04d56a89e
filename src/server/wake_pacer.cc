#include "server/wake_pacer.h"

#include <algorithm>

namespace coldpage {
namespace {

// This many wakes may arrive together without being a burst.
constexpr int kUnpacedWakeCount = 8;
// The time in which the other wakes of a burst finish their two rounds.
constexpr Duration kScanDelay = std::chrono::milliseconds(400);
constexpr Duration kMaxBacklog = std::chrono::milliseconds(500);
// Under lasting load, a delay would only limit the throughput.
constexpr Duration kMaxPacingDuration = std::chrono::seconds(1);

}  // namespace

WakePacer::Schedule WakePacer::ScheduleWake(CostClass cost_class, TimePoint now) {
  const MutexLock lock(mutex_);
  if (backlog_end_time_ <= now) backlog_start_time_ = backlog_end_time_ = now;
  const Duration delay = backlog_end_time_ - now - kUnpacedWakeCount * interval_;
  backlog_end_time_ = std::min(backlog_end_time_ + interval_, now + kMaxBacklog);
  if (delay < Duration::zero()) return {};
  if (cost_class == CostClass::kLookup || now - backlog_start_time_ > kMaxPacingDuration) {
    return {.is_in_burst = true};
  }
  return {cost_class == CostClass::kScan ? delay + kScanDelay : delay, true};
}

}  // namespace coldpage
