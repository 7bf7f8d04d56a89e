#pragma once

#include <optional>
#include <vector>

#include "btree/page_source.h"

namespace coldpage {

struct FrameLocation {
  uint64_t object_identity = 0;
  uint64_t offset = 0;
  uint32_t length = 0;

  auto operator<=>(const FrameLocation&) const = default;
};

// The decompressed pages of one frame.
struct Frame {
  std::vector<PageNumber> page_numbers;
  Bytes pages;  // Concatenated in the order of `page_numbers`.

  // Returns an empty range if the frame does not hold `page_number`.
  Bytes FindPage(PageNumber page_number) const;
};

// Checks the frame's checksum, which is bound to `location` and to its page numbers, without
// decompressing it. Returns kCorrupt on a mismatch.
Status VerifyFrame(std::string_view stored_bytes, const FrameLocation& location);
// Verifies and decompresses a frame.
Result<Frame> DecodeFrame(std::string_view stored_bytes, const FrameLocation& location);

}  // namespace coldpage
