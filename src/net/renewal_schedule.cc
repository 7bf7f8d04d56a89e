#include "net/renewal_schedule.h"

#include <algorithm>
#include <utility>

namespace coldpage {
namespace {

constexpr Duration kMinIdleTime = std::chrono::seconds(2);
// A close is seen up to one interval late, and so is an expiry. The third is for the network.
constexpr Duration kServerTimeoutMargin = 3 * RenewalSchedule::kInterval;
// A renewal starts in the last interval before an expiry. Its handshake gets another one.
constexpr Duration kRenewalLeadTime = 2 * RenewalSchedule::kInterval;
// The highest rate of renewals, as a multiple of the mean rate of an unused pool.
constexpr int kPeakRateFactor = 2;
// Renewals stop while handshakes have taken more than 5% of a core.
constexpr int kElapsedTimePerCpuTime = 20;
constexpr Duration kCpuTimeWindow = std::chrono::seconds(15);

}  // namespace

void RenewalSchedule::RecordLongestIdleTime(Duration idle_time, bool has_server_closed_any) {
  const Duration safe_time =
      std::clamp(idle_time - kServerTimeoutMargin, kMinIdleTime, kMaxIdleTime);
  max_idle_time_ = has_server_closed_any ? std::min(max_idle_time_, safe_time)
                                         : std::max(max_idle_time_, safe_time);
}

// Each renewal starts as late as the peak rate allows, because a request can make it unnecessary.
size_t RenewalSchedule::CountDueRenewals(TimePoint now, Duration cpu_time, size_t connection_count,
                                         std::vector<Duration> idle_times) {
  const Duration added_cpu_time = cpu_time - std::exchange(last_cpu_time_, cpu_time);
  cpu_repayment_time_ = std::min(
      std::max(cpu_repayment_time_, now - kCpuTimeWindow) + kElapsedTimePerCpuTime * added_cpu_time,
      now + kCpuTimeWindow);
  if (now < std::max(resume_time_, cpu_repayment_time_)) return 0;

  // A missing connection counts as expired, and the oldest of a surplus need no renewal.
  std::ranges::sort(idle_times);
  idle_times.resize(connection_count, max_idle_time_);
  const int64_t peak_count = 1 + kPeakRateFactor * connection_count * kInterval / max_idle_time_;
  int64_t expiring_count = connection_count;  // No later than the one of `idle_time`.
  int64_t due_count = 0;
  for (const Duration idle_time : idle_times) {
    const Duration remaining_time = max_idle_time_ - kRenewalLeadTime - idle_time;
    const int64_t later_interval_count = (remaining_time + kInterval) / kInterval;
    due_count = std::max(
        due_count, expiring_count-- - std::max<int64_t>(later_interval_count, 0) * peak_count);
  }
  return std::min(due_count, peak_count);
}

}  // namespace coldpage
