#include "fetch/load_monitor.h"

namespace coldpage {

LoadState LoadMonitor::GetState() const {
  if (is_throttled_) return LoadState::kThrottled;
  if (runtime_.GetTime() >= busy_end_time_.load()) return LoadState::kIdle;
  return GetBottleneck() == Bottleneck::kNone ? LoadState::kBusy : LoadState::kSaturated;
}

Bottleneck LoadMonitor::GetBottleneck() const {
  if (is_throttled_) return Bottleneck::kRequestRate;
  const TimePoint now = runtime_.GetTime();
  size_t index = saturated_end_times_.size();
  while (index > 0 && now >= saturated_end_times_[index - 1].load()) --index;
  return static_cast<Bottleneck>(index);
}

const TrafficBudget& LoadMonitor::GetBudget() const {
  switch (GetBottleneck()) {
    case Bottleneck::kLink:
      // Small gaps and duplicates quadruple the requests of a herd.
      return runtime_.GetTime() < request_saving_end_time_.load() ? kThrottledBudget
                                                                  : kFullLinkBudget;
    case Bottleneck::kCpu:
      return kFullCpuBudget;
    case Bottleneck::kRequestRate:
      return kThrottledBudget;
    case Bottleneck::kNone:
      break;
  }
  return GetState() == LoadState::kIdle ? kIdleBudget : kBusyBudget;
}

void LoadMonitor::ReportLoad(LoadState state, Bottleneck bottleneck) {
  if (state == LoadState::kIdle) return;
  const TimePoint now = runtime_.GetTime();
  const TimePoint end_time = now + std::chrono::seconds(1);
  if (state >= LoadState::kSaturated) {
    saturated_end_times_.at(static_cast<size_t>(bottleneck) - 1) = end_time;
  }
  if (busy_end_time_.exchange(end_time) <= now) on_load_start_();
}

void LoadMonitor::ReportThrottledReads() {
  request_saving_end_time_ = runtime_.GetTime() + std::chrono::minutes(1);
}

void LoadMonitor::ReportSurge() {
  if (GetBottleneck() == Bottleneck::kNone) surge_start_time_ = runtime_.GetTime();
  ReportLoad(LoadState::kSaturated, Bottleneck::kLink);
}

}  // namespace coldpage
