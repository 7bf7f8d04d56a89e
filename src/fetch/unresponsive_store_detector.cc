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
constexpr double kMinUnresponsiveWithoutEstimateMs = 1000;

}  // namespace

void UnresponsiveStoreDetector::RecordRequest(const StoreRequest& request, TimePoint now) {
  const bool is_counted =
      request.method == StoreMethod::kGet ||
      (request.method == StoreMethod::kPut && request.body.size() <= kMaxCountedUploadBytes);
  if (is_counted && ++unanswered_count_ == kMinUnansweredCount) start_time_ = now;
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
  const double min_duration_ms =
      latency_model_.HasEstimate()
          ? kMinUnresponsiveOfP90Latency *
                std::min(latency_model_.GetQuantileMs(0.9),
                         ToMilliseconds(std::ranges::max(recent_latencies_)))
          : kMinUnresponsiveWithoutEstimateMs;
  const Duration silence = now - start_time_;
  return ToMilliseconds(silence) < min_duration_ms ? Duration::zero() : silence;
}

}  // namespace coldpage
