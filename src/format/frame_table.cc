#include "format/frame_table.h"

#include <algorithm>

#include "format/bit_packing.h"

namespace coldpage {
namespace {

// Bounds the lengths that a lookup adds up.
constexpr size_t kMaxExtentFrameCount = 64;
// Set in the frame count of an extent that an object identity follows.
constexpr uint8_t kNewObjectFlag = 0x80;

void AppendExtentBody(std::string& output, std::span<const FrameLocation> frames) {
  std::vector<uint64_t> lengths;
  for (const FrameLocation& frame : frames) lengths.push_back(frame.length);
  const uint64_t min_length = *std::min_element(lengths.begin(), lengths.end());
  for (uint64_t& length : lengths) length -= min_length;
  const unsigned bit_width = std::bit_width(*std::max_element(lengths.begin(), lengths.end()));
  AppendVarint(output, frames.front().offset);
  AppendVarint(output, min_length);
  output.push_back(static_cast<char>(bit_width));
  AppendPacked(output, lengths, bit_width);
}

struct ExtentHeader {
  explicit ExtentHeader(ByteReader& reader)
      : offset(reader.ReadVarint()),
        min_length(reader.ReadVarint()),
        bit_width(reader.ReadFixed<uint8_t>()) {}

  uint64_t offset;
  uint64_t min_length;
  unsigned bit_width;
};

}  // namespace

std::string EncodeFrameTable(std::span<const FrameLocation> frames) {
  std::string encoded;
  for (size_t start = 0, end = 1; end <= frames.size(); ++end) {
    const FrameLocation& last = frames[end - 1];
    if (end < frames.size() && end - start < kMaxExtentFrameCount &&
        frames[end].object_identity == last.object_identity &&
        frames[end].offset == last.offset + last.length) {
      continue;
    }
    const bool is_new_object =
        start == 0 || frames[start - 1].object_identity != last.object_identity;
    encoded.push_back(static_cast<char>((end - start) | (is_new_object ? kNewObjectFlag : 0)));
    if (is_new_object) AppendFixed(encoded, last.object_identity);
    AppendExtentBody(encoded, frames.subspan(start, end - start));
    start = end;
  }
  return encoded;
}

Result<FrameTable> FrameTable::Parse(std::string_view encoded) {
  FrameTable table;
  table.encoded_ = encoded;
  ByteReader reader(encoded);
  if (encoded.size() > UINT32_MAX) reader.SetFailed();
  uint64_t object_identity = 0;
  while (!reader.IsAtEnd()) {
    const auto flagged_count = reader.ReadFixed<uint8_t>();
    const size_t frame_count = flagged_count & ~kNewObjectFlag;
    if ((flagged_count & kNewObjectFlag) != 0) object_identity = reader.ReadFixed<uint64_t>();
    table.extents_.push_back(
        {object_identity, static_cast<uint32_t>(table.frame_count_),
         static_cast<uint32_t>(encoded.size() - reader.GetRemaining().size())});
    const ExtentHeader header(reader);
    reader.ReadBytes(GetPackedSize(frame_count, header.bit_width));
    table.frame_count_ += frame_count;
    if (header.bit_width > kMaxBitWidth || table.frame_count_ > UINT32_MAX) reader.SetFailed();
  }
  if (!reader.ok()) return Status(StatusCode::kCorrupt, "malformed frame table");
  return table;
}

Result<FrameLocation> FrameTable::GetLocation(uint64_t frame_index) const {
  if (frame_index >= frame_count_) {
    return MakeError(StatusCode::kCorrupt, "frame_index={} is not below frame_count={}",
                     frame_index, frame_count_);
  }
  const Extent& extent =
      *std::prev(std::partition_point(extents_.begin(), extents_.end(), [&](const Extent& other) {
        return other.first_frame_index <= frame_index;
      }));
  ByteReader reader(encoded_.substr(extent.encoded_offset));
  const ExtentHeader header(reader);
  const std::string_view lengths = reader.GetRemaining();
  const size_t index_in_extent = frame_index - extent.first_frame_index;
  uint64_t offset = header.offset + index_in_extent * header.min_length;
  for (size_t index = 0; index < index_in_extent; ++index) {
    offset += ReadPacked(lengths, index, header.bit_width);
  }
  const uint64_t length =
      header.min_length + ReadPacked(lengths, index_in_extent, header.bit_width);
  return FrameLocation{extent.object_identity, offset, static_cast<uint32_t>(length)};
}

}  // namespace coldpage
