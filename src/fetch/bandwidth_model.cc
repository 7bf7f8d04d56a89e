#include "fetch/bandwidth_model.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "util/bytes.h"

namespace coldpage {
namespace {

// The time of a smaller transfer shows scheduling noise rather than bandwidth.
constexpr uint64_t kMinSampleBytes = 128 * kKiB;
// Rates within this factor of an estimate are ordinary variation.
constexpr double kRateTolerance = 2;
constexpr int kRateWindowCount = 32;
// For each sample. A body that was read late shows any rate.
constexpr double kMaxPeakRateGrowth = 1.25;
// Bytes a second. Slower transfers count as congested, or more of them would reach stall timeouts.
constexpr double kMinPeakRate = 2e6;
// Transfers that together are this late show congestion.
constexpr Duration kMaxExcessTime = std::chrono::milliseconds(30);
// RecordProgress is stricter, because a cancellation costs less than congestion. The node's rate is
// a sum over connections, so it varies less than that of one connection.
constexpr Duration kMaxProgressDelay = std::chrono::milliseconds(20);
constexpr double kNodeRateTolerance = 1.25;
// A transfer that is further behind than this was already slow before its next report.
constexpr Duration kMaxDelayBeforeStall = kMaxProgressDelay / 4;
// Bytes a second, of concurrent transfers. Such a link delivers 64 MiB in about one round.
constexpr double kMinFastLinkRate = 400e6;
// A herd can fill a shared link at any time, so only recent transfers show that it is fast.
constexpr Duration kFastLinkValidity = std::chrono::seconds(2);

}  // namespace

// A geometric mean. A body that was read late, from a full socket buffer, shows any rate.
void BandwidthModel::RateEstimate::AddSample(double sample_bytes_per_second) {
  sample_count = std::min(sample_count + 1, kRateWindowCount);
  bytes_per_second *= std::pow(
      std::clamp(sample_bytes_per_second / bytes_per_second, 1 / kRateTolerance, kRateTolerance),
      1.0 / sample_count);
}

BandwidthModel::Transfer BandwidthModel::StartTransfer(TimePoint now) {
  SetTransferCount(transfer_count_ + 1, now);
  return {now, connection_seconds_};
}

LoadState BandwidthModel::EndTransfer(const Transfer& transfer, uint64_t byte_count,
                                      bool reports_progress, TimePoint now, bool is_link_full) {
  SetTransferCount(transfer_count_ - 1, now);
  if (byte_count < kMinSampleBytes || now == transfer.start_time) return LoadState::kIdle;
  const double concurrency = GetMeanConcurrency(transfer, now);
  // One stall of a transfer thread delays all of its transfers, and counts once.
  const double excess_seconds = GetExcessSeconds(transfer, byte_count, now) / concurrency;

  const double rate = byte_count / ToSeconds(now - transfer.start_time);
  if (excess_seconds > 0) {
    fast_link_expiry_time_ = TimePoint::min();
  } else if (concurrency * std::min(rate, GetConnectionBytesPerSecond()) >= kMinFastLinkRate) {
    fast_link_expiry_time_ = now + kFastLinkValidity;
  }
  peak_rate_ = peak_rate_ ? std::clamp(rate, *peak_rate_, *peak_rate_ * kMaxPeakRateGrowth)
                          : std::max(rate, kMinPeakRate);
  const bool is_congested = is_link_full && rate * kRateTolerance < *peak_rate_;
  const bool exceeds_node_rate =
      concurrency * GetConnectionBytesPerSecond() > GetNodeBytesPerSecond();
  const bool is_slow = rate * kRateTolerance < GetConnectionBytesPerSecond();
  const bool is_limited_by_node = concurrency > kRateTolerance && (exceeds_node_rate || is_slow);
  if ((is_limited_by_node && (reports_progress || !is_congested)) ||
      concurrency * rate > GetNodeBytesPerSecond()) {
    node_rate_.AddSample(concurrency * rate);
  }
  if (!is_limited_by_node) connection_rate_.AddSample(rate);
  if (reports_progress) return LoadState::kIdle;

  const double busy_seconds = ToSeconds(kMaxExcessTime);
  const double saturated_seconds = 2 * busy_seconds;
  excess_seconds_ = std::clamp(excess_seconds_ + excess_seconds, 0.0, saturated_seconds);
  if (excess_seconds <= 0) excess_seconds_ /= 2;
  if (excess_seconds_ == saturated_seconds) return LoadState::kSaturated;
  return excess_seconds_ > busy_seconds ? LoadState::kBusy : LoadState::kIdle;
}

LoadState BandwidthModel::RecordProgress(Transfer& transfer, uint64_t received_bytes,
                                         TimePoint now) const {
  const double min_rate =
      std::min(GetConnectionBytesPerSecond() / kRateTolerance,
               GetNodeBytesPerSecond() / kNodeRateTolerance / GetMeanConcurrency(transfer, now));
  const double previous_delay_seconds = std::exchange(
      transfer.delay_seconds, ToSeconds(now - transfer.start_time) - received_bytes / min_rate);
  if (transfer.delay_seconds - transfer.stall_seconds <= ToSeconds(kMaxProgressDelay)) {
    return LoadState::kIdle;
  }
  if (transfer.stall_seconds > 0 || previous_delay_seconds > ToSeconds(kMaxDelayBeforeStall)) {
    return LoadState::kSaturated;
  }
  // Congestion delays every report. A retransmission or a preempted thread delays only one.
  transfer.stall_seconds = transfer.delay_seconds;
  return LoadState::kIdle;
}

double BandwidthModel::ComputeSlowdown(const Transfer& transfer, uint64_t byte_count,
                                       TimePoint now) const {
  const double unshared_rate =
      std::min(GetConnectionBytesPerSecond(), peak_rate_.value_or(INFINITY));
  return ToSeconds(now - transfer.start_time) * unshared_rate /
         std::max(byte_count, kMinSampleBytes);
}

double BandwidthModel::GetConnectionSeconds(TimePoint now) const {
  return connection_seconds_ + transfer_count_ * ToSeconds(now - update_time_);
}

double BandwidthModel::GetMeanConcurrency(const Transfer& transfer, TimePoint now) const {
  if (now == transfer.start_time) return 1;
  return std::max(1.0, (GetConnectionSeconds(now) - transfer.start_connection_seconds) /
                           ToSeconds(now - transfer.start_time));
}

double BandwidthModel::GetExcessSeconds(const Transfer& transfer, uint64_t byte_count,
                                        TimePoint now) const {
  const double expected_rate = std::min(
      GetConnectionBytesPerSecond(), GetNodeBytesPerSecond() / GetMeanConcurrency(transfer, now));
  return ToSeconds(now - transfer.start_time) - kRateTolerance * byte_count / expected_rate;
}

void BandwidthModel::SetTransferCount(size_t transfer_count, TimePoint now) {
  connection_seconds_ = GetConnectionSeconds(now);
  update_time_ = now;
  transfer_count_ = transfer_count;
}

}  // namespace coldpage
