#include "server/admission/request_rate_limiter.h"

#include <algorithm>

#include "util/checksum.h"

namespace coldpage {

RequestRateLimiter::Shard& RequestRateLimiter::GetShard(const std::string& database_name) {
  return shards_[ComputeChecksum(database_name) % shards_.size()];
}

RequestRateLimiter::Decision RequestRateLimiter::AcquireToken(const std::string& database_name,
                                                              bool can_be_refused, TimePoint now) {
  constexpr Duration kSecond = std::chrono::seconds(1);
  Shard& shard = GetShard(database_name);
  if (shard.is_empty.load(std::memory_order_relaxed)) return {};
  const MutexLock lock(shard.mutex);
  const auto entry = shard.buckets.find(database_name);
  if (entry == shard.buckets.end()) return {};
  Bucket& bucket = entry->second;
  const TimePoint full_time = std::max(bucket.full_time, now) + kSecond / bucket.max_rate;
  const Duration delay = std::clamp<Duration>(full_time - now - kSecond, Duration::zero(), kSecond);
  if (delay > Duration::zero() && can_be_refused) {
    return {.max_rate = bucket.max_rate, .is_refused = true};
  }
  bucket.full_time = std::min(full_time, now + 2 * kSecond);
  return {.max_rate = bucket.max_rate, .delay = delay};
}

bool RequestRateLimiter::HasLimit(const std::string& database_name) {
  Shard& shard = GetShard(database_name);
  if (shard.is_empty.load(std::memory_order_relaxed)) return false;
  const MutexLock lock(shard.mutex);
  return shard.buckets.contains(database_name);
}

void RequestRateLimiter::SetLimit(const std::string& database_name, uint32_t max_rate) {
  Shard& shard = GetShard(database_name);
  const MutexLock lock(shard.mutex);
  if (max_rate == 0) {
    shard.buckets.erase(database_name);
  } else if (Bucket& bucket = shard.buckets[database_name]; bucket.max_rate != max_rate) {
    bucket = {max_rate};
  }
  shard.is_empty = shard.buckets.empty();
}

void RequestRateLimiter::RemoveIdleBuckets(TimePoint idle_since) {
  for (Shard& shard : shards_) {
    const MutexLock lock(shard.mutex);
    std::erase_if(shard.buckets,
                  [idle_since](const auto& entry) { return entry.second.full_time < idle_since; });
    shard.is_empty = shard.buckets.empty();
  }
}

}  // namespace coldpage
