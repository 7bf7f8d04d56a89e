#include "fetch/unresponsive_store_detector.h"

#include <algorithm>
#include <utility>

namespace coldpage {
namespace {

constexpr uint64_t kMinUnansweredCount = 3;
// The reply to a larger upload, a listing or a copy can take longer than that to a GET.
constexpr uint64_t kMaxCountedUploadBytes = 256 * kKiB;
// A higher quantile would follow a heavy tail, which several requests at once rarely all reach.
constexpr double kMinUnresponsiveOfP90Latency = 1.5;
// A wake sends at least this many. They all exceed the 90th percentile once in a million times.
constexpr uint64_t kMinUnansweredBurstCount = 6;
constexpr double kMinUnansweredBurstOfP90Latency = 1.1;
constexpr double kMinUnresponsiveWithoutEstimateMs = 1000;

}  // namespace

void UnresponsiveStoreDetector::RecordRequest(const StoreRequest& request, TimePoint now) {
  const bool is_counted =
      request.method == StoreMethod::kGet ||
      (request.method == StoreMethod::kPut && request.body.size() <= kMaxCountedUploadBytes);
  if (!is_counted) return;
  if (++unanswered_count_ == kMinUnansweredCount) start_time_ = now;
  if (unanswered_count_ == kMinUnansweredBurstCount) burst_time_ = now;
}

void UnresponsiveStoreDetector::RecordReply(TimePoint now) {
  if (GetUnresponsiveDuration(now) > Duration::zero()) {
    end_time_ = now;
    has_delayed_sample_ = false;
  }
  unanswered_count_ = 0;
}

void UnresponsiveStoreDetector::RecordLatency(TimePoint send_time, TimePoint now) {
  if (send_time < end_time_ && std::exchange(has_delayed_sample_, true)) return;
  latency_model_.AddSample(now - send_time);
  recent_latencies_[sample_count_++ % recent_latencies_.size()] = now - send_time;
}

Duration UnresponsiveStoreDetector::GetUnresponsiveDuration(TimePoint now) const {
  if (unanswered_count_ < kMinUnansweredCount) return Duration::zero();
  const Duration silence = now - start_time_;
  if (!latency_model_.HasEstimate()) {
    return ToMilliseconds(silence) < kMinUnresponsiveWithoutEstimateMs ? Duration::zero() : silence;
  }
  const double p90_ms = std::min(latency_model_.GetQuantileMs(0.9),
                                 ToMilliseconds(std::ranges::max(recent_latencies_)));
  const bool is_unresponsive =
      ToMilliseconds(silence) >= kMinUnresponsiveOfP90Latency * p90_ms ||
      (unanswered_count_ >= kMinUnansweredBurstCount &&
       ToMilliseconds(now - burst_time_) >= kMinUnansweredBurstOfP90Latency * p90_ms);
  return is_unresponsive ? silence : Duration::zero();
}

}  // namespace coldpage
