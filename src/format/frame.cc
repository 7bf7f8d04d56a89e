#include "format/frame.h"

#include <algorithm>

#include "format/cell_pointers.h"
#include "util/checksum.h"
#include "util/coding.h"
#include "util/compression.h"

namespace coldpage {
namespace {

constexpr size_t kChecksumBytes = sizeof(uint64_t);
constexpr uint64_t kEncodedPointersFlag = 256;  // Added to the page count.
static_assert(kMaxFramePageCount < kEncodedPointersFlag);
// A frame decodes about 10% faster than with zstd's 4, for the same size (journal/frame-size.md).
constexpr int kMinMatchBytes = 5;

uint64_t ComputeFrameChecksum(std::string_view payload, uint64_t object_identity, uint64_t offset) {
  const std::string_view offset_bytes(reinterpret_cast<const char*>(&offset), sizeof(offset));
  return ComputeChecksum(payload, ComputeChecksum(offset_bytes, object_identity));
}

Status MakeFrameError(const FrameLocation& location, std::string_view problem) {
  return MakeError(StatusCode::kCorrupt, "frame at offset {} of object {:016x} {}", location.offset,
                   location.object_identity, problem);
}

// Returns the start of the zstd frame in `bytes`, which starts with a stored frame, or an empty
// range if that is malformed.
std::string_view SkipFrameHeader(std::string_view bytes, uint64_t& page_count) {
  ByteReader reader(bytes);
  reader.ReadBytes(kChecksumBytes);
  page_count = reader.ReadVarint() & ~kEncodedPointersFlag;
  if (page_count > kMaxFramePageCount) return {};
  for (uint64_t index = 0; index < page_count; ++index) reader.ReadVarint();
  return reader.ok() ? reader.GetRemaining() : std::string_view();
}

}  // namespace

Bytes Frame::FindPage(PageNumber page_number) const {
  const auto found = std::find(page_numbers.begin(), page_numbers.end(), page_number);
  if (found == page_numbers.end()) return {};
  const size_t page_size = pages.size() / page_numbers.size();
  return pages.Slice((found - page_numbers.begin()) * page_size, page_size);
}

std::string EncodeFramePayload(std::span<const PageNumber> page_numbers, std::string_view pages,
                               int compression_level) {
  COLDPAGE_CHECK(!page_numbers.empty() && page_numbers.size() <= kMaxFramePageCount);
  std::string encoded_pages(pages);
  const size_t page_size = pages.size() / page_numbers.size();
  uint64_t flags = 0;
  for (size_t index = 0; index < page_numbers.size(); ++index) {
    if (EncodeCellPointers(std::span(encoded_pages).subspan(index * page_size, page_size))) {
      flags = kEncodedPointersFlag;
    }
  }
  std::string payload;
  AppendVarint(payload, page_numbers.size() | flags);
  int64_t previous_page_number = 0;
  for (const PageNumber page_number : page_numbers) {
    AppendVarint(payload, EncodeZigzag(page_number - previous_page_number));
    previous_page_number = page_number;
  }
  payload += CompressWithMinMatch(encoded_pages, compression_level, kMinMatchBytes);
  return payload;
}

FrameLocation AppendFrame(std::string& object_body, uint64_t object_identity,
                          std::string_view payload) {
  const uint64_t offset = object_body.size();
  AppendFixed(object_body, ComputeFrameChecksum(payload, object_identity, offset));
  object_body += payload;
  return {object_identity, offset, static_cast<uint32_t>(kChecksumBytes + payload.size())};
}

std::vector<FrameLocation> SplitFrames(std::string_view bytes, uint64_t object_identity,
                                       uint64_t offset) {
  std::vector<FrameLocation> locations;
  while (bytes.size() > kChecksumBytes) {
    uint64_t page_count = 0;
    const std::string_view compressed = SkipFrameHeader(bytes, page_count);
    const size_t compressed_size = FindCompressedSize(compressed);
    if (compressed_size == 0) break;
    const size_t length = bytes.size() - compressed.size() + compressed_size;
    locations.push_back({object_identity, offset, static_cast<uint32_t>(length)});
    offset += length;
    bytes.remove_prefix(length);
  }
  return locations;
}

Status VerifyFrame(std::string_view stored_bytes, const FrameLocation& location) {
  ByteReader reader(stored_bytes);
  const auto checksum = reader.ReadFixed<uint64_t>();
  if (!reader.ok() || stored_bytes.size() != location.length ||
      checksum !=
          ComputeFrameChecksum(reader.GetRemaining(), location.object_identity, location.offset)) {
    return MakeFrameError(location, "does not match its checksum");
  }
  return {};
}

size_t GetFramePageBytes(std::string_view stored_bytes) {
  uint64_t page_count = 0;
  const uint64_t byte_count = GetDecompressedSize(SkipFrameHeader(stored_bytes, page_count));
  return page_count <= kMaxFramePageCount && byte_count <= page_count * kMaxPageSize ? byte_count
                                                                                     : 0;
}

Result<Frame> DecodeFrame(std::string_view stored_bytes, const FrameLocation& location) {
  const size_t byte_count = GetFramePageBytes(stored_bytes);
  const auto buffer = std::make_shared_for_overwrite<char[]>(byte_count);
  return DecodeFrame(stored_bytes, location, {buffer.get(), byte_count}, buffer);
}

Result<Frame> DecodeFrame(std::string_view stored_bytes, const FrameLocation& location,
                          std::span<char> output, std::shared_ptr<const void> owner) {
  RETURN_IF_ERROR(VerifyFrame(stored_bytes, location));
  ByteReader reader(stored_bytes.substr(kChecksumBytes));
  const uint64_t flagged_count = reader.ReadVarint();
  const uint64_t page_count = flagged_count & ~kEncodedPointersFlag;
  if (page_count == 0 || page_count > kMaxFramePageCount) {
    return MakeFrameError(location, "has an invalid page count");
  }
  Frame frame;
  frame.page_numbers.resize(page_count);
  PageNumber previous_page_number = 0;
  for (PageNumber& page_number : frame.page_numbers) {
    page_number = previous_page_number + static_cast<PageNumber>(DecodeZigzag(reader.ReadVarint()));
    previous_page_number = page_number;
  }
  const size_t page_size = output.size() / page_count;
  if (output.size() % page_count != 0 || !IsValidPageSize(page_size)) {
    return MakeFrameError(location, "has an invalid page size");
  }
  RETURN_IF_ERROR(Decompress(reader.GetRemaining(), output));
  for (size_t index = 0; flagged_count != page_count && index < page_count; ++index) {
    DecodeCellPointers(output.subspan(index * page_size, page_size));
  }
  frame.pages = Bytes(std::move(owner), {output.data(), output.size()});
  return frame;
}

}  // namespace coldpage
