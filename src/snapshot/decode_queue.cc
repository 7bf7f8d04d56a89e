#include "snapshot/decode_queue.h"

#include <algorithm>

namespace coldpage {
namespace {

// Extents that are never read stay queued. This limits their memory to a few hundred kilobytes.
constexpr size_t kMaxQueuedExtentCount = 2048;
// One range that a scan has read then pays for all the ranges that have arrived with it.
constexpr size_t kExtentsPerDenseRead = 32;

}  // namespace

void DecodeQueue::AddExtent(const std::shared_ptr<FrameExtent>& extent) {
  ExtentMap& extents = extent->is_speculative ? speculative_extents_ : exact_extents_;
  extents.emplace(extent->position, extent);
  while (extents.begin()->second.expired()) extents.erase(extents.begin());
  if (extents.size() <= kMaxQueuedExtentCount) return;
  const bool is_first_passed = extents.begin()->first < read_position_;
  extents.erase(is_first_passed ? extents.begin() : std::prev(extents.end()));
}

// A join reads several trees at once, so the window also extends backwards.
void DecodeQueue::SetWindow(uint64_t read_position, uint64_t window_bytes) {
  window_start_ = read_position - std::min(read_position, window_bytes);
  read_position_ = read_position;
  window_end_ = read_position + window_bytes;
}

void DecodeQueue::RecordDenseRead() {
  speculative_budget_ = std::min(speculative_budget_ + kExtentsPerDenseRead, kMaxQueuedExtentCount);
}

size_t DecodeQueue::CountDueExtents(size_t max_count) const {
  const size_t exact_count = CountInWindow(exact_extents_, max_count);
  return exact_count + CountInWindow(speculative_extents_,
                                     std::min(max_count - exact_count, speculative_budget_));
}

std::shared_ptr<FrameExtent> DecodeQueue::TakeExtent() {
  if (auto extent = TakeFromWindow(exact_extents_)) return extent;
  auto extent = speculative_budget_ > 0 ? TakeFromWindow(speculative_extents_) : nullptr;
  if (extent) --speculative_budget_;
  return extent;
}

size_t DecodeQueue::CountInWindow(const ExtentMap& extents, size_t max_count) const {
  size_t count = 0;
  for (auto entry = extents.lower_bound(window_start_);
       count < max_count && entry != extents.end() && entry->first < window_end_; ++entry) {
    ++count;
  }
  return count;
}

std::shared_ptr<FrameExtent> DecodeQueue::TakeFromWindow(ExtentMap& extents) const {
  while (CountInWindow(extents, 1) > 0) {
    auto entry = extents.lower_bound(read_position_);
    if (entry == extents.end() || entry->first >= window_end_) --entry;
    if (auto extent = extents.extract(entry).mapped().lock()) return extent;
  }
  return nullptr;
}

}  // namespace coldpage
