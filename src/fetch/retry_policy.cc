#include "fetch/retry_policy.h"

#include <algorithm>

#include "util/backoff.h"

namespace coldpage {
namespace {

using std::chrono::milliseconds;

constexpr Backoff kErrorBackoff{milliseconds(10), milliseconds(1000)};
constexpr Duration kMinQueryBackoffLimit = milliseconds(80);
constexpr int kElapsedTimePerQueryBackoff = 8;
constexpr int kMaxDoublingCount = 10;

constexpr Duration kMinReadStallTimeout = milliseconds(1000);
constexpr Duration kMinWriteStallTimeout = milliseconds(2000);
constexpr double kStallTimeoutOfHighLatency = 8;
constexpr uint64_t kMinUrgentBytesPerSecond = kMiB;
constexpr uint64_t kMinBytesPerSecond = 128 * kKiB;

Duration ComputeTransferTime(uint64_t byte_count, uint64_t bytes_per_second) {
  return milliseconds(std::min(byte_count, kMaxResponseBytes) * 1000 / bytes_per_second);
}

}  // namespace

Duration ComputeBackoff(int failure_count, uint64_t random_value) {
  return kErrorBackoff.ComputeDelay(failure_count, random_value);
}

Duration ComputeThrottledQueryBackoff(int failure_count, Duration elapsed_time,
                                      uint64_t random_value) {
  const Duration max_limit = std::clamp(elapsed_time / kElapsedTimePerQueryBackoff,
                                        kMinQueryBackoffLimit, kErrorBackoff.max_limit);
  return Backoff{kErrorBackoff.initial_limit, max_limit}.ComputeDelay(failure_count, random_value);
}

Duration ComputeStallTimeout(const LatencyModel& latency_model, StoreMethod method,
                             Priority priority, uint64_t byte_count, int stall_count) {
  Duration timeout = method == StoreMethod::kGet ? kMinReadStallTimeout : kMinWriteStallTimeout;
  if (latency_model.HasEstimate()) {
    const double timeout_ms = kStallTimeoutOfHighLatency * latency_model.GetQuantileMs(0.95);
    timeout = std::max<Duration>(timeout, milliseconds(static_cast<int64_t>(timeout_ms)));
  }
  timeout +=
      ComputeTransferTime(byte_count, priority <= Priority::kInteractive ? kMinUrgentBytesPerSecond
                                                                         : kMinBytesPerSecond);
  return timeout * (1 << std::min(stall_count, kMaxDoublingCount));
}

bool IsPromptReply(Duration latency) { return latency < kMinReadStallTimeout; }

Duration ComputeTimeoutExtension(uint64_t byte_count) {
  return ComputeTransferTime(byte_count - std::min(byte_count, kMiB), kMinBytesPerSecond);
}

}  // namespace coldpage
