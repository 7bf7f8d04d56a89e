#include "fetch/silence_detector.h"

namespace coldpage {
namespace {

constexpr uint64_t kMinUnansweredCount = 3;
// The reply to a larger upload, a listing or a copy can take longer than that to a GET.
constexpr uint64_t kMaxCountedUploadBytes = 256 * kKiB;
// A higher quantile would follow a heavy tail, which several requests at once rarely all reach.
constexpr double kMinSilenceOfP90Latency = 1.5;
constexpr double kMinSilenceWithoutEstimateMs = 1000;

}  // namespace

void SilenceDetector::RecordRequest(const StoreRequest& request, TimePoint now) {
  const bool is_counted =
      request.method == StoreMethod::kGet ||
      (request.method == StoreMethod::kPut && request.body.size() <= kMaxCountedUploadBytes);
  if (is_counted && ++unanswered_count_ == kMinUnansweredCount) start_time_ = now;
}

Duration SilenceDetector::GetSilenceDuration(const LatencyModel& latency_model,
                                             TimePoint now) const {
  if (unanswered_count_ < kMinUnansweredCount) return Duration::zero();
  const double min_silence_ms = latency_model.HasEstimate()
                                    ? kMinSilenceOfP90Latency * latency_model.GetQuantileMs(0.9)
                                    : kMinSilenceWithoutEstimateMs;
  const Duration silence = now - start_time_;
  return ToMilliseconds(silence) < min_silence_ms ? Duration::zero() : silence;
}

}  // namespace coldpage
