#include "sqlite_file/wal_pages.h"

#include <cstring>

#include "btree/sqlite_coding.h"
#include "format/frame.h"

namespace coldpage {
namespace {

constexpr uint32_t kLittleEndianWalMagic = 0x377f0682;
constexpr uint32_t kWalFormatVersion = 3007000;

// Covers the WAL's header and all frames so far.
class WalChecksum {
 public:
  void AddBytes(std::string_view bytes) {
    for (size_t offset = 0; offset < bytes.size(); offset += 8) {
      first_ += __builtin_bswap32(LoadBigEndian32(&bytes[offset])) + second_;
      second_ += __builtin_bswap32(LoadBigEndian32(&bytes[offset + 4])) + first_;
    }
  }

  bool MatchesField(const char* field) const {
    return LoadBigEndian32(field) == first_ && LoadBigEndian32(field + 4) == second_;
  }

 private:
  uint32_t first_ = 0;
  uint32_t second_ = 0;
};

}  // namespace

std::optional<WalPages> ParseWalPages(const Bytes& wal) {
  // Magic, version, page size, checkpoint sequence, two salts and two checksums.
  const std::string_view header = wal.view().substr(0, kWalHeaderSize);
  if (header.size() < kWalHeaderSize) return std::nullopt;
  WalPages result{.page_size = LoadBigEndian32(&header[8])};
  WalChecksum checksum;
  checksum.AddBytes(header.substr(0, 24));
  if (LoadBigEndian32(header.data()) != kLittleEndianWalMagic ||
      LoadBigEndian32(&header[4]) != kWalFormatVersion || !IsValidPageSize(result.page_size) ||
      !checksum.MatchesField(&header[24])) {
    return std::nullopt;
  }
  std::vector<std::pair<PageNumber, Bytes>> uncommitted_pages;
  const size_t frame_size = kWalFrameHeaderSize + result.page_size;
  for (size_t offset = kWalHeaderSize; offset + frame_size <= wal.size(); offset += frame_size) {
    // Page number, page count if it ends a commit, two salts, two checksums and the page.
    const std::string_view frame = wal.view().substr(offset, frame_size);
    const std::string_view page = frame.substr(kWalFrameHeaderSize);
    const PageNumber page_number = LoadBigEndian32(frame.data());
    checksum.AddBytes(frame.substr(0, 8));
    checksum.AddBytes(page);
    if (page_number == 0 || frame.substr(8, 8) != header.substr(16, 8) ||
        !checksum.MatchesField(&frame[16])) {
      break;
    }
    uncommitted_pages.emplace_back(page_number, wal.Slice(page));
    if (const uint32_t page_count = LoadBigEndian32(&frame[4]); page_count != 0) {
      result.page_count = page_count;
      result.committed_bytes = offset + frame_size;
      for (auto& [number, image] : uncommitted_pages) result.pages[number] = std::move(image);
      uncommitted_pages.clear();
    }
  }
  return result;
}

std::optional<WalPages> ParseIndexedWalPages(const Bytes& wal, std::string_view index_header) {
  constexpr size_t kFrameCountOffset = 16;
  constexpr size_t kSaltOffset = 32;
  if (index_header.size() != kWalIndexHeaderSize || wal.size() < kWalHeaderSize)
    return std::nullopt;
  // The header has two copies, which differ while a writer updates them.
  const std::string_view header = index_header.substr(kWalIndexHeaderSize / 2);
  if (!index_header.starts_with(header) ||
      header.substr(kSaltOffset, 8) != wal.view().substr(16, 8)) {
    return std::nullopt;
  }
  uint32_t frame_count = 0;  // In native byte order.
  std::memcpy(&frame_count, &header[kFrameCountOffset], sizeof(frame_count));
  const size_t committed_bytes =
      kWalHeaderSize + frame_count * (kWalFrameHeaderSize + LoadBigEndian32(&wal.view()[8]));
  std::optional<WalPages> result = ParseWalPages(wal.Slice(wal.view().substr(0, committed_bytes)));
  if (result && result->committed_bytes != committed_bytes) return std::nullopt;
  return result;
}

}  // namespace coldpage
