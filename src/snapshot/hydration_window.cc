#include "snapshot/hydration_window.h"

#include <algorithm>
#include <cmath>

#include "fetch/cost_model.h"

namespace coldpage {
namespace {

// From this limit on, the process has seen no congestion recently.
constexpr uint64_t kUncongestedLimitBytes = 32 * kMiB;
// The time of a smaller transfer shows scheduling noise rather than bandwidth.
constexpr uint64_t kMinTimedTransferBytes = 256 * kKiB;
// A transfer is slow if its rate is below the unloaded one by this factor.
constexpr double kMaxTransferSlowdown = 2;
// The limit is stable if about 5% of the bytes are in slow transfers.
constexpr double kGrowthPerTimelyByte = 0.03;
constexpr double kDecreasePerSlowByte = 0.6;
constexpr double kCancellationFactor = 0.4;
// One report of load cancels all requests in flight, and refuses the waiting ones.
constexpr Duration kMinCancellationInterval = std::chrono::milliseconds(500);
// A process that hydrates little has no samples that could raise the limit.
constexpr Duration kLimitDoublingTime = std::chrono::seconds(10);
// The unloaded rate starts as the maximum of this many samples. The two factors then move it to
// their 75th percentile, more slowly than the limit ends a congestion.
constexpr uint64_t kInitialRateSampleCount = 16;
constexpr double kRateIncreaseFactor = 1.02;
constexpr double kRateDecreaseFactor = 0.993;
// Each limit's worth of queued bytes takes about one round.
constexpr double kMaxQueuedLimitCount = 32;

}  // namespace

uint64_t HydrationWindow::GetLimitBytes() {
  const MutexLock lock(mutex_);
  ChangeLimit(0);
  return limit_bytes_;
}

bool HydrationWindow::AdmitsWake(uint64_t byte_count) {
  return GetLimitBytes() >= std::min(byte_count, kUncongestedLimitBytes);
}

uint64_t HydrationWindow::GetQueueSpace(uint64_t rank) {
  const MutexLock lock(mutex_);
  double space_bytes = kMaxQueuedLimitCount * limit_bytes_;
  for (const auto& [waiter_rank, waiter] : waiters_) {
    if (waiter_rank > rank) break;
    space_bytes -= waiter.byte_count;
  }
  return std::max(space_bytes, 0.0);
}

bool HydrationWindow::AcquireBytes(uint64_t byte_count, uint64_t rank, Task on_granted) {
  const MutexLock lock(mutex_);
  if ((waiters_.empty() || rank < waiters_.begin()->first) && HasRoom(byte_count)) {
    granted_bytes_ += byte_count;
    return true;
  }
  waiters_.emplace(rank, Waiter{byte_count, std::move(on_granted)});
  return false;
}

void HydrationWindow::ReleaseBytes(uint64_t byte_count) {
  const MutexLock lock(mutex_);
  granted_bytes_ -= byte_count;
  while (!waiters_.empty() && HasRoom(waiters_.begin()->second.byte_count)) {
    Waiter waiter = std::move(waiters_.extract(waiters_.begin()).mapped());
    granted_bytes_ += waiter.byte_count;
    runtime_.StartTimer({}, std::move(waiter.on_granted));
  }
}

void HydrationWindow::RecordTransfer(uint64_t byte_count, Duration transfer_time) {
  if (byte_count < kMinTimedTransferBytes) return;
  // A body that was read late, from a full socket buffer, shows any rate.
  const double rate = std::min(byte_count / ToSeconds(transfer_time + Duration(1)),
                               CostInputs().connection_bytes_per_second);
  const MutexLock lock(mutex_);
  double& unloaded_rate = unloaded_bytes_per_second_;
  unloaded_rate = ++sample_count_ <= kInitialRateSampleCount
                      ? std::max(rate, unloaded_rate)
                      : std::clamp(rate, unloaded_rate * kRateDecreaseFactor,
                                   unloaded_rate * kRateIncreaseFactor);
  const bool is_slow = rate * kMaxTransferSlowdown < unloaded_rate;
  ChangeLimit((is_slow ? -kDecreasePerSlowByte : kGrowthPerTimelyByte) * byte_count);
}

void HydrationWindow::RecordCancellation() {
  const MutexLock lock(mutex_);
  const TimePoint now = runtime_.GetTime();
  if (now < next_cancellation_time_) return;
  next_cancellation_time_ = now + kMinCancellationInterval;
  ChangeLimit(0);
  ChangeLimit((kCancellationFactor - 1) * limit_bytes_);
}

void HydrationWindow::ResetLimit() {
  const MutexLock lock(mutex_);
  limit_bytes_ = kMaxLimitBytes;
}

void HydrationWindow::ChangeLimit(double added_bytes) {
  const Duration elapsed_time = runtime_.GetTime() - update_time_;
  update_time_ += elapsed_time;
  const double grown_bytes = std::min<double>(
      limit_bytes_ * std::exp2(ToSeconds(elapsed_time) / ToSeconds(kLimitDoublingTime)),
      kMaxLimitBytes);
  limit_bytes_ = std::clamp<double>(grown_bytes + added_bytes, kMinLimitBytes, kMaxLimitBytes);
}

bool HydrationWindow::HasRoom(uint64_t byte_count) const {
  return granted_bytes_ == 0 || granted_bytes_ + byte_count <= limit_bytes_;
}

}  // namespace coldpage
