#include "fetch/congestion_controller.h"

#include <algorithm>

#include "util/bytes.h"

namespace coldpage {
namespace {

// The time of a smaller transfer shows scheduling noise rather than bandwidth.
constexpr uint64_t kMinSampleBytes = 128 * kKiB;
constexpr double kSlowdownRatio = 2;
constexpr double kSlowdownMarginSeconds = 0.005;
// Three slow transfers or three throttled replies in a row pass these thresholds.
constexpr double kSlowSampleWeight = 0.25;
constexpr double kMaxSlowFraction = 0.5;
// One stall of a transfer thread, as for a few handshakes, makes all of its transfers slow at once.
constexpr Duration kMinSlowDuration = std::chrono::milliseconds(40);
constexpr double kReplySampleWeight = 1.0 / 16;
constexpr double kMaxThrottledFraction = 0.15;

constexpr Duration kMinReductionInterval = std::chrono::milliseconds(50);
constexpr double kRecoveryPerSecond = 0.5;
constexpr double kRateDecayPerReduction = 0.99;

// A shorter interval would show which transfers happened to end together.
constexpr Duration kMinNodeRateInterval = std::chrono::milliseconds(40);
constexpr size_t kMaxRecentTransferCount = 128;
constexpr double kSaturatedNodeFraction = 2.0 / 3;
constexpr double kNodeRateSampleWeight = 1.0 / 32;

}  // namespace

void CongestionController::RecordReply(bool is_throttled, TimePoint now) {
  throttled_fraction_ += kReplySampleWeight * (is_throttled - throttled_fraction_);
  if (is_throttled && throttled_fraction_ > kMaxThrottledFraction) ReduceCapacity(now);
}

void CongestionController::RecordTransfer(uint64_t byte_count, Duration transfer_time,
                                          size_t concurrent_count, TimePoint now) {
  if (byte_count < kMinSampleBytes) return;
  const double seconds = std::max(ToSeconds(transfer_time), byte_count / kNominalBytesPerSecond);
  const bool is_slow = seconds > kSlowdownRatio * byte_count / uncongested_bytes_per_second_ +
                                     kSlowdownMarginSeconds;
  uncongested_bytes_per_second_ = std::max(uncongested_bytes_per_second_, byte_count / seconds);
  recent_transfers_.push_front({now, byte_count});
  if (recent_transfers_.size() > kMaxRecentTransferCount) recent_transfers_.pop_back();
  const double node_rate = MeasureNodeRate(std::max(transfer_time, kMinNodeRateInterval), now);
  UpdateNodeRate(node_rate, is_slow);
  // A wide round slows its own transfers, which says nothing about the store or about a connection.
  if (is_slow && std::max(node_rate, concurrent_count * byte_count / seconds) >
                     kSaturatedNodeFraction * kNominalNodeBytesPerSecond) {
    return;
  }
  recent_seconds_per_byte_ += kSlowSampleWeight * (seconds / byte_count - recent_seconds_per_byte_);
  slow_fraction_ += kSlowSampleWeight * (is_slow - slow_fraction_);
  first_slow_time_ = is_slow ? std::min(first_slow_time_, now) : kNoDeadline;
  if (slow_fraction_ <= kMaxSlowFraction || first_slow_time_ > now - kMinSlowDuration) return;
  ReduceCapacity(now);
  // Transfers that stay slow although this process has yielded show the normal rate of the link.
  if (reduction_time_ == now && reduced_factor_ < 4 * kMinCapacityFactor) {
    uncongested_bytes_per_second_ *= kRateDecayPerReduction;
  }
}

double CongestionController::GetCapacityFactor(TimePoint now) const {
  if (reduced_factor_ == 1) return 1;
  return std::min(reduced_factor_ + kRecoveryPerSecond * ToSeconds(now - reduction_time_), 1.0);
}

double CongestionController::MeasureNodeRate(Duration interval, TimePoint now) const {
  uint64_t byte_count = 0;
  for (const Transfer& transfer : recent_transfers_) {
    if (transfer.end_time <= now - interval) break;
    byte_count += transfer.byte_count;
  }
  return byte_count / ToSeconds(interval);
}

// Unless transfers are slow, the measured rate is only a lower bound, and a low estimate returns to
// the prior.
void CongestionController::UpdateNodeRate(double measured_bytes_per_second, bool is_saturated) {
  const double sample = is_saturated ? measured_bytes_per_second
                                     : std::max(node_bytes_per_second_, kNominalNodeBytesPerSecond);
  node_bytes_per_second_ = std::max(
      measured_bytes_per_second, std::lerp(node_bytes_per_second_, sample, kNodeRateSampleWeight));
}

void CongestionController::ReduceCapacity(TimePoint now) {
  if (now < reduction_time_ + kMinReductionInterval) return;
  reduced_factor_ = std::max(GetCapacityFactor(now) / 2, kMinCapacityFactor);
  reduction_time_ = now;
}

}  // namespace coldpage
