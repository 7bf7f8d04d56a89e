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
  for (size_t index = 0; index < frames.size(); ++index) {
    const bool is_repeated = index > 0 && frames[index] == frames[index - 1];
    lengths.push_back(is_repeated ? 0 : frames[index].length);
  }
  const uint64_t min_length = *std::min_element(lengths.begin(), lengths.end());
  for (uint64_t& length : lengths) length -= min_length;
  const unsigned bit_width = std::bit_width(*std::max_element(lengths.begin(), lengths.end()));
  AppendVarint(output, frames.front().offset);
  AppendVarint(output, min_length);
  output.push_back(static_cast<char>(bit_width));
  AppendPacked(output, lengths, bit_width);
}

// Returns how many of the first entries form an extent. The entries of one frame stay together if
// they fit an extent.
size_t CountExtentEntries(std::span<const FrameLocation> frames) {
  size_t frame_start = 0;
  for (size_t count = 1; count < frames.size(); ++count) {
    const FrameLocation& last = frames[count - 1];
    const FrameLocation& next = frames[count];
    if (next != last) {
      if (next.object_identity != last.object_identity ||
          next.offset != last.offset + last.length) {
        return count;
      }
      frame_start = count;
    }
    if (count == kMaxExtentFrameCount) return frame_start > 0 ? frame_start : count;
  }
  return frames.size();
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
  for (size_t start = 0, end = 0; start < frames.size(); start = end) {
    end = start + CountExtentEntries(frames.subspan(start));
    const FrameLocation& last = frames[end - 1];
    const bool is_new_object =
        start == 0 || frames[start - 1].object_identity != last.object_identity;
    encoded.push_back(static_cast<char>((end - start) | (is_new_object ? kNewObjectFlag : 0)));
    if (is_new_object) AppendFixed(encoded, last.object_identity);
    AppendExtentBody(encoded, frames.subspan(start, end - start));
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
    if (frame_count > kMaxExtentFrameCount || header.bit_width > kMaxBitWidth ||
        table.frame_count_ > UINT32_MAX) {
      reader.SetFailed();
    }
  }
  if (!reader.ok()) return Status(StatusCode::kCorrupt, "malformed frame table");
  return table;
}

Result<FrameTable::Entry> FrameTable::GetEntry(uint64_t frame_index) const {
  if (frame_index >= frame_count_) {
    return MakeError(StatusCode::kCorrupt, "frame_index={} is not below frame_count={}",
                     frame_index, frame_count_);
  }
  // The limit on the size of an extent leaves few candidates, because most extents are full.
  const auto first = extents_.begin() + frame_index / kMaxExtentFrameCount;
  const auto last = extents_.end() - (frame_count_ - 1 - frame_index) / kMaxExtentFrameCount;
  const auto next_extent = std::partition_point(
      first, last, [&](const Extent& other) { return other.first_frame_index <= frame_index; });
  const Extent& extent = *std::prev(next_extent);
  const size_t entry_count =
      (next_extent == extents_.end() ? frame_count_ : next_extent->first_frame_index) -
      extent.first_frame_index;
  ByteReader reader(encoded_.substr(extent.encoded_offset));
  const ExtentHeader header(reader);
  const std::string_view lengths = reader.GetRemaining();
  const auto get_length = [&](size_t index) {
    return header.min_length + ReadPacked(lengths, index, header.bit_width);
  };
  size_t start = frame_index - extent.first_frame_index;
  size_t end = start + 1;
  while (header.min_length == 0 && start > 0 && get_length(start) == 0) --start;
  while (header.min_length == 0 && end < entry_count && get_length(end) == 0) ++end;
  const uint64_t offset =
      header.offset + start * header.min_length + SumPacked(lengths, start, header.bit_width);
  return Entry{{extent.object_identity, offset, static_cast<uint32_t>(get_length(start))},
               static_cast<uint32_t>(end - start)};
}

}  // namespace coldpage
