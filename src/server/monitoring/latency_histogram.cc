#include "server/monitoring/latency_histogram.h"

#include <algorithm>
#include <bit>

namespace coldpage {
namespace {

// The durations of one bucket agree in this many leading bits.
constexpr int kSignificantBitCount = 4;

}  // namespace

void LatencyHistogram::AddBucket(const Bucket& bucket) {
  const int shift =
      std::max(static_cast<int>(std::bit_width(bucket.max_nanoseconds)) - kSignificantBitCount, 0);
  const uint64_t prefix = bucket.max_nanoseconds >> shift;
  const auto position =
      std::ranges::lower_bound(buckets_, prefix << shift, {}, &Bucket::max_nanoseconds);
  if (position != buckets_.end() && position->max_nanoseconds >> shift == prefix) {
    position->max_nanoseconds = std::max(position->max_nanoseconds, bucket.max_nanoseconds);
    position->count += bucket.count;
  } else {
    buckets_.insert(position, bucket);
  }
  count_ += bucket.count;
}

uint64_t LatencyHistogram::GetP99Nanoseconds() const {
  uint64_t tail_count = 0;
  for (auto bucket = buckets_.rbegin(); bucket != buckets_.rend(); ++bucket) {
    tail_count += bucket->count;
    if (tail_count > count_ / 100) return bucket->max_nanoseconds;
  }
  return 0;
}

}  // namespace coldpage
