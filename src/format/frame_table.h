#pragma once

// Maps entry indexes to frame locations. Like the page map, it is read without being expanded.

#include <span>
#include <string>
#include <vector>

#include "format/frame.h"

namespace coldpage {

// The result is smallest if frames that are adjacent in an object are adjacent in `frames`.
// Consecutive entries can have the same frame.
std::string EncodeFrameTable(std::span<const FrameLocation> frames);

// Thread-safe.
class FrameTable {
 public:
  // `encoded` must outlive the result.
  static Result<FrameTable> Parse(std::string_view encoded);

  struct Entry {
    FrameLocation frame;
    uint32_t repeat_count = 1;  // The entries of its extent that have this frame.
  };

  Result<Entry> GetEntry(uint64_t frame_index) const;
  size_t GetMemoryBytes() const { return extents_.capacity() * sizeof(Extent); }

 private:
  // Adjacent frames of one object.
  struct Extent {
    uint64_t object_identity = 0;
    uint32_t first_frame_index = 0;
    uint32_t encoded_offset = 0;
  };

  std::vector<Extent> extents_;
  uint64_t frame_count_ = 0;
  std::string_view encoded_;
};

}  // namespace coldpage
