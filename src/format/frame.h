#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "btree/page_source.h"

namespace coldpage {

inline constexpr uint32_t kMinPageSize = 512;
inline constexpr uint32_t kMaxPageSize = 65536;
inline constexpr uint32_t kMaxFramePageCount = 128;

inline bool IsValidPageSize(uint64_t page_size) {
  return page_size >= kMinPageSize && page_size <= kMaxPageSize &&
         (page_size & (page_size - 1)) == 0;
}

struct FrameLocation {
  uint64_t object_identity = 0;
  uint64_t offset = 0;
  uint32_t length = 0;

  // NOLINTNEXTLINE(modernize-use-nullptr): clang-tidy 14 reports the implicit comparison with 0.
  auto operator<=>(const FrameLocation&) const = default;
};

// The decompressed pages of one frame.
struct Frame {
  std::vector<PageNumber> page_numbers;
  Bytes pages;  // Concatenated in the order of `page_numbers`.

  // Returns an empty range if the frame does not hold `page_number`.
  Bytes FindPage(PageNumber page_number) const;
};

// Returns the part of a stored frame that does not depend on its location. `pages` is concatenated
// in the order of `page_numbers`.
std::string EncodeFramePayload(std::span<const PageNumber> page_numbers, std::string_view pages,
                               int compression_level);
// Appends a frame to `object_body`, and returns its location.
FrameLocation AppendFrame(std::string& object_body, uint64_t object_identity,
                          std::string_view payload);

// Returns the complete frames in `bytes`, which starts with the frame at `offset` of its object.
// They are not verified.
std::vector<FrameLocation> SplitFrames(std::string_view bytes, uint64_t object_identity,
                                       uint64_t offset);

// Checks the frame's checksum, which is bound to `location` and to its page numbers, without
// decompressing it. Returns kCorrupt on a mismatch.
Status VerifyFrame(std::string_view stored_bytes, const FrameLocation& location);
// Verifies and decompresses a frame.
Result<Frame> DecodeFrame(std::string_view stored_bytes, const FrameLocation& location);
// Returns the size of the pages of a frame, which is not verified, or zero if it is malformed.
size_t GetFramePageBytes(std::string_view stored_bytes);
// As DecodeFrame, into `output`, which has the size that GetFramePageBytes returns. `owner` keeps
// it valid.
Result<Frame> DecodeFrame(std::string_view stored_bytes, const FrameLocation& location,
                          std::span<char> output, std::shared_ptr<const void> owner);

}  // namespace coldpage
