#include "cluster/load_meter.h"

#include <algorithm>
#include <utility>

namespace coldpage {
namespace {

// An outlier's delay is above this multiple of the median of the other members.
constexpr int kOutlierFactor = 4;
// Only the newest reports count. In a large cluster, the others precede a delay that all share.
constexpr size_t kMaxComparedLoadCount = 7;
// A process that uses more of its CPUs causes its own delay, which would move with its databases.
constexpr double kMaxSlowCpuFraction = 0.8;
// At most one in this many members is slow, so that the others can take the load.
constexpr size_t kMembersPerSlowNode = 4;
constexpr double kStealWindowCount = 12;
// A few ticks of an idle machine say little.
constexpr double kPriorBusyTicks = 20;
constexpr double kMaxStealSlowdown = 100;

// One slow peer delays only its own probes, and this node's network delays all of them.
Duration EstimateNetworkDelay(const std::vector<Duration>& probe_delays) {
  return probe_delays.size() < 2 ? Duration::zero() : std::ranges::min(probe_delays);
}

bool IsOutlier(Duration delay, std::vector<NodeLoad> peer_loads) {
  if (delay < LoadMeter::kMinSlowDelay || peer_loads.empty()) return false;
  peer_loads.resize(std::min(peer_loads.size(), kMaxComparedLoadCount));
  const auto median = peer_loads.begin() + std::ssize(peer_loads) / 2;
  std::ranges::nth_element(peer_loads, median, {}, &NodeLoad::delay);
  return delay > kOutlierFactor * median->delay;
}

}  // namespace

bool LoadMeter::AddSample(const LoadSample& sample) {
  last_sample_ = sample;
  if (!interval_start_) {
    interval_start_ = sample;
    return false;
  }
  ++sample_count_;
  busy_fraction_sum_ += sample.busy_cpu_fraction;
  return sample.time >= interval_start_->time + kReportInterval;
}

NodeLoad LoadMeter::FinishInterval(const PeerObservations& peers) {
  const Duration elapsed_time = last_sample_.time - interval_start_->time;
  // The process's CPU time omits what other processes take from it, and the busy fraction omits
  // transfers and background work.
  const double cpu_fraction =
      ToSeconds(last_sample_.process_cpu_time - interval_start_->process_cpu_time) /
      (ToSeconds(elapsed_time) * static_cast<double>(cpu_count_));
  const double utilization = std::max(cpu_fraction, busy_fraction_sum_ / sample_count_);
  cpu_utilization_ += kUtilizationWeight * (std::min(utilization, 1.0) - cpu_utilization_);
  const Duration timer_delay = elapsed_time / sample_count_ - kSampleInterval;
  const Duration delay = std::max(timer_delay, EstimateNetworkDelay(peers.probe_delays));
  const size_t slow_count = std::ranges::count_if(peers.loads, &NodeLoad::IsSlow);
  UpdateSlowState(cpu_fraction < kMaxSlowCpuFraction && IsOutlier(delay, peers.loads),
                  slow_count < std::max<size_t>(1, (peers.loads.size() + 1) / kMembersPerSlowNode));
  interval_start_ = last_sample_;
  sample_count_ = 0;
  busy_fraction_sum_ = 0;
  return {.cpu_utilization = cpu_utilization_,
          .delay = delay,
          .slow_duration = std::max(slow_end_time_, last_sample_.time) - last_sample_.time};
}

double LoadMeter::UpdateStealSlowdown(const CpuTicks& ticks) {
  const CpuTicks previous = std::exchange(last_ticks_, ticks);
  // A failed read has zeros, and the migration of a virtual machine can lower its counters.
  if (previous.busy_count != 0 && ticks.busy_count >= previous.busy_count &&
      ticks.steal_count >= previous.steal_count) {
    recent_busy_ticks_ += static_cast<double>(ticks.busy_count - previous.busy_count) -
                          recent_busy_ticks_ / kStealWindowCount;
    recent_steal_ticks_ += static_cast<double>(ticks.steal_count - previous.steal_count) -
                           recent_steal_ticks_ / kStealWindowCount;
  }
  const double stretch = 1 + recent_steal_ticks_ / (recent_busy_ticks_ + kPriorBusyTicks);
  // The square predicts the latency best: a herd raises the steal. See journal/declined-wakes.md.
  return std::min(stretch * stretch, kMaxStealSlowdown);
}

void LoadMeter::UpdateSlowState(bool is_outlier, bool has_slow_quota) {
  const TimePoint now = last_sample_.time;
  outlier_count_ = is_outlier ? outlier_count_ + 1 : 0;
  if (outlier_count_ < kMinSlowIntervalCount) return;
  if (now >= slow_end_time_) {
    if (!has_slow_quota) return;
    const bool is_relapse = now < slow_end_time_ + kMaxSlowDuration;
    slow_duration_ = is_relapse ? std::min(2 * slow_duration_, kMaxSlowDuration) : kMinSlowDuration;
  }
  slow_end_time_ = now + slow_duration_;
}

}  // namespace coldpage
