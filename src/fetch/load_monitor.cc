#include "fetch/load_monitor.h"

namespace coldpage {

LoadState LoadMonitor::GetState() const {
  if (is_throttled_) return LoadState::kThrottled;
  const TimePoint now = runtime_.GetTime();
  if (now < saturated_end_time_.load()) return LoadState::kSaturated;
  return now < busy_end_time_.load() ? LoadState::kBusy : LoadState::kIdle;
}

void LoadMonitor::ReportLoad(LoadState state) {
  if (state == LoadState::kIdle) return;
  const TimePoint now = runtime_.GetTime();
  const TimePoint end_time = now + std::chrono::seconds(1);
  if (state >= LoadState::kSaturated) saturated_end_time_ = end_time;
  if (busy_end_time_.exchange(end_time) <= now) on_load_start_();
}

}  // namespace coldpage
