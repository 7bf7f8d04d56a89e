#include "tools/store/bandwidth.h"

#include <algorithm>
#include <limits>

namespace coldpage::rig {
namespace {

constexpr double kUnlimited = std::numeric_limits<double>::infinity();

double GetLimit(double mb_per_s) { return mb_per_s > 0 ? mb_per_s : kUnlimited; }

}  // namespace

BandwidthAllocator::Transfer::Transfer(BandwidthAllocator& allocator, std::string_view user_agent)
    : allocator_(allocator) {
  const std::lock_guard lock(allocator_.mutex_);
  node_ = allocator_.transfer_counts_.emplace(user_agent, 0).first;
  ++node_->second;
  ++allocator_.total_transfer_count_;
}

BandwidthAllocator::Transfer::~Transfer() {
  const std::lock_guard lock(allocator_.mutex_);
  --allocator_.total_transfer_count_;
  if (--node_->second == 0) allocator_.transfer_counts_.erase(node_);
}

double BandwidthAllocator::Transfer::GetRate(const Profile& profile) const {
  const double node_limit = GetLimit(profile.node_mb_per_s);
  const double shared_limit = GetLimit(profile.shared_mb_per_s);
  const std::lock_guard lock(allocator_.mutex_);
  const double rate = std::min(GetLimit(profile.connection_mb_per_s), node_limit / node_->second);
  const double transfer_count =
      allocator_.total_transfer_count_ + allocator_.remote_transfer_count_;
  if (rate * transfer_count <= shared_limit) return rate;
  return std::min(rate, allocator_.ComputeSharedRate(node_limit, shared_limit));
}

double BandwidthAllocator::GetWeightedTransferCount(const Profile& profile) {
  const double node_limit = GetLimit(profile.node_mb_per_s);
  const std::lock_guard lock(mutex_);
  if (total_transfer_count_ == 0 || profile.shared_mb_per_s <= 0) return 0;
  const double rate = std::min({GetLimit(profile.connection_mb_per_s), profile.shared_mb_per_s,
                                ComputeSharedRate(node_limit, profile.shared_mb_per_s)});
  double weighted_count = 0;
  for (const auto& [user_agent, transfer_count] : transfer_counts_) {
    weighted_count += std::min<double>(transfer_count, node_limit / rate);
  }
  return weighted_count;
}

void BandwidthAllocator::SetRemoteTransferCount(double transfer_count,
                                                std::optional<TimePoint> request_time) {
  const std::lock_guard lock(mutex_);
  remote_transfer_count_ = transfer_count;
  remote_transfer_count_time_ = request_time;
}

Duration BandwidthAllocator::GetRemoteTransferCountAge(TimePoint now) {
  const std::lock_guard lock(mutex_);
  return now - remote_transfer_count_time_.value_or(now);
}

double BandwidthAllocator::ComputeSharedRate(double node_limit, double shared_limit) const {
  // Water-filling: what the nodes at their own limit cannot use goes to the other transfers.
  double rate = shared_limit / (total_transfer_count_ + remote_transfer_count_);
  while (true) {
    double remaining_bandwidth = shared_limit;
    double remaining_count = total_transfer_count_ + remote_transfer_count_;
    for (const auto& [user_agent, transfer_count] : transfer_counts_) {
      if (rate * transfer_count <= node_limit) continue;
      remaining_bandwidth -= node_limit;
      remaining_count -= transfer_count;
    }
    if (remaining_count == 0) return kUnlimited;
    if (remaining_bandwidth / remaining_count <= rate) return rate;
    rate = remaining_bandwidth / remaining_count;
  }
}

}  // namespace coldpage::rig
