#pragma once

#include <atomic>
#include <cstdint>
#include <map>
#include <memory>
#include <vector>

#include "snapshot/reservation_queue.h"

namespace coldpage {

struct CachedFrame;

// Frames of one reply that SQLite is expected to read at about the same time. Their cache entries
// own it, so it ends when they have all been evicted.
struct DecodeBatch {
  // The bytes of the pages that were requested before its first one. They give the read order.
  uint64_t position = 0;
  bool is_speculative = false;
  std::vector<std::weak_ptr<CachedFrame>> frames;
  std::atomic<size_t> read_frame_count = 0;
  std::weak_ptr<ReservationQueue::Reservation> frame_memory;
  std::atomic<uint64_t> pinned_bytes = 0;  // Its part of `frame_memory`, until it is unpinned.
};

// Chooses the frames to decompress before SQLite reads them: those within a window around its last
// read, and speculative ones only once it has read such frames densely. Not thread-safe.
class DecodeQueue {
 public:
  void AddBatch(const std::shared_ptr<DecodeBatch>& batch);
  void SetWindow(uint64_t read_position, uint64_t window_bytes);
  // Reports that most frames of a speculative batch have been read.
  void RecordDenseRead();

  // Returns the number of batches that TakeBatch would return, or `max_count` if that is lower.
  size_t CountDueBatches(size_t max_count) const;
  // Returns the nearest batch, preferably one after the last read, or null if none is due.
  std::shared_ptr<DecodeBatch> TakeBatch();

 private:
  using BatchMap = std::map<uint64_t, std::weak_ptr<DecodeBatch>>;  // By position.

  size_t CountInWindow(const BatchMap& batches, size_t max_count) const;
  std::shared_ptr<DecodeBatch> TakeFromWindow(BatchMap& batches) const;

  BatchMap exact_batches_;
  BatchMap speculative_batches_;
  uint64_t window_start_ = 0;
  uint64_t read_position_ = 0;
  uint64_t window_end_ = 0;
  size_t speculative_budget_ = 0;  // In batches.
};

}  // namespace coldpage
