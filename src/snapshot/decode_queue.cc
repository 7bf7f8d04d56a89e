#include "snapshot/decode_queue.h"

#include <algorithm>

namespace coldpage {
namespace {

// Batches that are never read stay queued. This limits their memory to a few hundred kilobytes.
constexpr size_t kMaxQueuedBatchCount = 2048;
// One range that a scan has read then pays for all the ranges that have arrived with it.
constexpr size_t kBatchesPerDenseRead = 32;

}  // namespace

void DecodeQueue::AddBatch(const std::shared_ptr<DecodeBatch>& batch) {
  BatchMap& batches = batch->is_speculative ? speculative_batches_ : exact_batches_;
  batches.emplace(batch->position, batch);
  while (batches.begin()->second.expired()) batches.erase(batches.begin());
  if (batches.size() <= kMaxQueuedBatchCount) return;
  const bool is_first_passed = batches.begin()->first < read_position_;
  batches.erase(is_first_passed ? batches.begin() : std::prev(batches.end()));
}

// A join reads several trees at once, so the window also extends backwards.
void DecodeQueue::SetWindow(uint64_t read_position, uint64_t window_bytes) {
  window_start_ = read_position - std::min(read_position, window_bytes);
  read_position_ = read_position;
  window_end_ = read_position + window_bytes;
}

void DecodeQueue::RecordDenseRead() {
  speculative_budget_ = std::min(speculative_budget_ + kBatchesPerDenseRead, kMaxQueuedBatchCount);
}

size_t DecodeQueue::CountDueBatches(size_t max_count) const {
  const size_t exact_count = CountInWindow(exact_batches_, max_count);
  return exact_count + CountInWindow(speculative_batches_,
                                     std::min(max_count - exact_count, speculative_budget_));
}

std::shared_ptr<DecodeBatch> DecodeQueue::TakeBatch() {
  if (auto batch = TakeFromWindow(exact_batches_)) return batch;
  auto batch = speculative_budget_ > 0 ? TakeFromWindow(speculative_batches_) : nullptr;
  if (batch) --speculative_budget_;
  return batch;
}

size_t DecodeQueue::CountInWindow(const BatchMap& batches, size_t max_count) const {
  size_t count = 0;
  for (auto entry = batches.lower_bound(window_start_);
       count < max_count && entry != batches.end() && entry->first < window_end_; ++entry) {
    ++count;
  }
  return count;
}

std::shared_ptr<DecodeBatch> DecodeQueue::TakeFromWindow(BatchMap& batches) const {
  while (CountInWindow(batches, 1) > 0) {
    auto entry = batches.lower_bound(read_position_);
    if (entry == batches.end() || entry->first >= window_end_) --entry;
    if (auto batch = batches.extract(entry).mapped().lock()) return batch;
  }
  return nullptr;
}

}  // namespace coldpage
