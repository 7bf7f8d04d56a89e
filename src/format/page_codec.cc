#include "format/page_codec.h"

#include "format/interior_codec.h"
#include "util/checksum.h"
#include "util/coding.h"
#include "util/compression.h"

namespace coldpage {
namespace {

enum class PageCodec : char { kZstd = 0, kDiff = 1, kInterior = 2 };

constexpr int kCompressionLevel = 3;

uint32_t ComputePageChecksum(std::string_view page) {
  return static_cast<uint32_t>(ComputeChecksum(page));
}

Result<std::string> DecodeDiff(ByteReader& reader, uint32_t page_size, std::string_view base_page) {
  const auto checksum = reader.ReadFixed<uint32_t>();
  ASSIGN_OR_RETURN(std::string page, Decompress(reader.GetRemaining(), page_size, base_page));
  if (ComputePageChecksum(page) != checksum) {
    return Status(StatusCode::kCorrupt, "the result of a page diff does not match its checksum");
  }
  return page;
}

Result<std::string> DecodePageOfAnySize(std::string_view encoded_page, uint32_t page_size,
                                        std::string_view base_page) {
  ByteReader reader(encoded_page);
  switch (reader.ReadFixed<PageCodec>()) {
    case PageCodec::kZstd:
      return Decompress(reader.GetRemaining(), page_size);
    case PageCodec::kDiff:
      return DecodeDiff(reader, page_size, base_page);
    case PageCodec::kInterior:
      return DecodeInteriorPage(reader.GetRemaining(), page_size);
  }
  return Status(StatusCode::kCorrupt, "unknown page codec");
}

}  // namespace

std::string EncodePage(std::string_view page) {
  const std::string compressed = Compress(page, kCompressionLevel);
  const std::optional<std::string> columnar = EncodeInteriorPage(page);
  if (columnar && columnar->size() < compressed.size()) {
    return static_cast<char>(PageCodec::kInterior) + *columnar;
  }
  return static_cast<char>(PageCodec::kZstd) + compressed;
}

std::string EncodePageDiff(std::string_view page, std::string_view base_page) {
  std::string encoded(1, static_cast<char>(PageCodec::kDiff));
  AppendFixed(encoded, ComputePageChecksum(page));
  return encoded + Compress(page, kCompressionLevel, base_page);
}

bool IsPageDiff(std::string_view encoded_page) {
  return encoded_page.starts_with(static_cast<char>(PageCodec::kDiff));
}

Result<std::string> DecodePage(std::string_view encoded_page, uint32_t page_size,
                               std::string_view base_page) {
  ASSIGN_OR_RETURN(std::string page, DecodePageOfAnySize(encoded_page, page_size, base_page));
  if (page.size() != page_size) {
    return MakeError(StatusCode::kCorrupt, "decoded page has {} bytes, expected page_size={}",
                     page.size(), page_size);
  }
  return page;
}

}  // namespace coldpage
