#include "fetch/retry_policy.h"

#include <algorithm>

namespace coldpage {
namespace {

using std::chrono::milliseconds;

constexpr Duration kInitialBackoff = milliseconds(10);
constexpr Duration kInitialThrottledBackoff = milliseconds(50);
constexpr Duration kMaxBackoff = milliseconds(1000);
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

Duration ComputeBackoff(int failure_count, StatusCode code, uint64_t random_value) {
  const Duration initial =
      code == StatusCode::kThrottled ? kInitialThrottledBackoff : kInitialBackoff;
  const Duration limit =
      std::min(initial * (1 << std::min(failure_count - 1, kMaxDoublingCount)), kMaxBackoff);
  return limit / 2 + Duration(random_value % (limit.count() / 2));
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

Duration ComputeTimeoutExtension(uint64_t byte_count) {
  return ComputeTransferTime(byte_count - std::min(byte_count, kMiB), kMinBytesPerSecond);
}

}  // namespace coldpage
