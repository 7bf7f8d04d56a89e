#include "fetch/range_merger.h"

#include <algorithm>
#include <utility>

namespace coldpage {
namespace {

// The limits that are tried are the powers of two between these. A gap below the minimum always
// costs less than a request, and one above the maximum gains too little for its traffic.
constexpr uint64_t kMinGapBytes = 16 * kKiB;
constexpr uint64_t kMaxGapBytes = 512 * kKiB;
constexpr uint64_t kMinRequestBytes = 512 * kKiB;
constexpr uint64_t kMaxRequestBytes = 4 * kMiB;

struct MergeLimits {
  uint64_t max_gap_bytes = 0;
  uint64_t max_request_bytes = 0;  // Exceeded only by one range, or by ranges that overlap.
};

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

std::vector<ObjectRange> MergeRangesByCost(std::vector<ObjectRange> ranges,
                                           const CostModel& cost_model, Priority priority,
                                           Duration request_surcharge) {
  const auto get_sort_key = [](const ObjectRange& entry) {
    return std::tuple(entry.object_id, entry.range.offset, entry.range.length);
  };
  if (!std::ranges::is_sorted(ranges, {}, get_sort_key))
    std::ranges::sort(ranges, {}, get_sort_key);
  // This leaves few ranges for the search, even of a scan.
  ranges = MergeSortedRanges(ranges, {kMinGapBytes, kMinRequestBytes / 4});
  // Nothing waits for a single round of background work.
  const auto get_cost = [&](const std::vector<ObjectRange>& requests) {
    const FetchSize size = GetFetchSize(requests);
    return std::ssize(requests) * request_surcharge + (priority >= Priority::kBackground
                                                           ? cost_model.GetPrice(size)
                                                           : cost_model.EstimateFetchCost(size));
  };
  std::vector<ObjectRange> best_requests = ranges;
  Duration best_cost = get_cost(ranges);
  for (uint64_t gap_bytes = kMinGapBytes; gap_bytes <= kMaxGapBytes; gap_bytes *= 2) {
    size_t previous_count = ranges.size();
    for (uint64_t bytes = kMinRequestBytes; bytes <= kMaxRequestBytes; bytes *= 2) {
      std::vector<ObjectRange> requests = MergeSortedRanges(ranges, {gap_bytes, bytes});
      if (std::exchange(previous_count, requests.size()) == requests.size()) continue;
      if (const Duration cost = get_cost(requests); cost < best_cost) {
        best_cost = cost;
        best_requests = std::move(requests);
      }
    }
  }
  return best_requests;
}

}  // namespace coldpage
