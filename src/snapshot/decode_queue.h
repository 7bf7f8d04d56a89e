#pragma once

#include <cstdint>
#include <map>
#include <memory>

#include "snapshot/frame_extent.h"

namespace coldpage {

// Chooses the frames to decompress before SQLite reads them: those within a window around its last
// read, and speculative ones only once it has read such frames densely. Not thread-safe.
class DecodeQueue {
 public:
  void AddExtent(const std::shared_ptr<FrameExtent>& extent);
  void SetWindow(uint64_t read_position, uint64_t window_bytes);
  uint64_t GetReadPosition() const { return read_position_; }
  // Reports that most frames of a speculative extent have been read.
  void RecordDenseRead();

  // Returns the number of extents that TakeExtent would return, or `max_count` if that is lower.
  size_t CountDueExtents(size_t max_count) const;
  // Returns the nearest extent, preferably one after the last read, or null if none is due.
  std::shared_ptr<FrameExtent> TakeExtent();

 private:
  using ExtentMap = std::map<uint64_t, std::weak_ptr<FrameExtent>>;  // By position.

  size_t CountInWindow(const ExtentMap& extents, size_t max_count) const;
  std::shared_ptr<FrameExtent> TakeFromWindow(ExtentMap& extents) const;

  ExtentMap exact_extents_;
  ExtentMap speculative_extents_;
  uint64_t window_start_ = 0;
  uint64_t read_position_ = 0;
  uint64_t window_end_ = 0;
  size_t speculative_budget_ = 0;  // In extents.
};

}  // namespace coldpage
