#include "fetch/range_merger.h"

#include <algorithm>

namespace coldpage {
namespace {

constexpr double kMinGapBytes = 32 * kKiB;
constexpr double kMaxGapBytes = 256 * kKiB;
// Another request delays a round of n by about spread / n^2. This is the value for n = 5.
constexpr double kRequestDelayOfSpread = 1.0 / 25;
constexpr uint64_t kMaxUrgentRequestBytes = kMiB;
constexpr uint64_t kMaxBulkRequestBytes = 4 * kMiB;
constexpr size_t kMaxSmallRoundRequestCount = 4;
// Above this, one request less gains little, and the bytes of the gaps cost more.
constexpr uint64_t kMaxWideGapRoundBytes = 2 * kMiB;

uint64_t GetEndOffset(const ByteRange& range) {
  return range.offset + std::min(range.length, UINT64_MAX - range.offset);
}

// Overlapping ranges are merged whatever the `limits`.
std::vector<ObjectRange> MergeSortedRanges(const std::vector<ObjectRange>& ranges,
                                           const MergeLimits& limits) {
  std::vector<ObjectRange> requests;
  for (const ObjectRange& next : ranges) {
    if (!requests.empty() && requests.back().object_id == next.object_id) {
      ByteRange& last = requests.back().range;
      const uint64_t last_end = GetEndOffset(last);
      const uint64_t end = std::max(last_end, GetEndOffset(next.range));
      if (next.range.offset < last_end || (next.range.offset - last_end <= limits.max_gap_bytes &&
                                           end - last.offset <= limits.max_request_bytes)) {
        last.length = end == UINT64_MAX ? ByteRange::kToEnd : end - last.offset;
        continue;
      }
    }
    requests.push_back(next);
  }
  return requests;
}

}  // namespace

MergeLimits ChooseMergeLimits(const LatencyModel& latency_model, double bytes_per_second,
                              Priority priority) {
  double gap_bytes = kMaxGapBytes;
  if (latency_model.HasEstimate()) {
    const double spread_ms = latency_model.GetQuantileMs(0.95) - latency_model.GetQuantileMs(0.05);
    gap_bytes = bytes_per_second * spread_ms / 1000 * kRequestDelayOfSpread;
  }
  return {static_cast<uint64_t>(std::clamp(gap_bytes, kMinGapBytes, kMaxGapBytes)),
          priority == Priority::kBackground ? kMaxBulkRequestBytes : kMaxUrgentRequestBytes};
}

std::vector<ObjectRange> MergeRangesWithinLimits(std::vector<ObjectRange> ranges,
                                                 const MergeLimits& limits) {
  std::ranges::sort(ranges, {}, [](const ObjectRange& entry) {
    return std::tuple(entry.object_id, entry.range.offset, entry.range.length);
  });
  std::vector<ObjectRange> requests = MergeSortedRanges(ranges, limits);
  if (requests.size() <= kMaxSmallRoundRequestCount) {
    return MergeSortedRanges(requests, {2 * limits.max_gap_bytes, limits.max_request_bytes});
  }
  uint64_t byte_count = 0;
  for (const ObjectRange& request : requests) byte_count += std::min(request.range.length, kGiB);
  if (byte_count <= kMaxWideGapRoundBytes) return requests;
  return MergeSortedRanges(ranges, {limits.max_gap_bytes / 2, limits.max_request_bytes});
}

}  // namespace coldpage
