#include "vfs/files/write_buffer.h"

#include <algorithm>

#include "btree/database_header.h"

namespace coldpage {
namespace {

// SQLite never uses the page that contains this offset.
constexpr uint64_t kLockByteOffset = kGiB;

}  // namespace

WriteBuffer::WriteBuffer(uint32_t block_size, uint64_t base_size, BaseReader read_base,
                         std::shared_ptr<TemporarySpace> space)
    : block_size_(block_size),
      base_size_(base_size),
      read_base_(std::move(read_base)),
      visible_base_size_(base_size),
      size_(base_size),
      page_size_(block_size),
      file_(std::move(space)) {}

uint32_t WriteBuffer::FindSlot(uint64_t block_index) const {
  const auto chunk = slot_chunks_.find(block_index / kBlocksPerChunk);
  return chunk == slot_chunks_.end() ? 0 : chunk->second[block_index % kBlocksPerChunk];
}

Status WriteBuffer::Read(uint64_t offset, std::span<char> output) const {
  while (!output.empty()) {
    const size_t length = std::min<uint64_t>(output.size(), block_size_ - offset % block_size_);
    RETURN_IF_ERROR(ReadWithinBlock(offset, output.first(length)));
    output = output.subspan(length);
    offset += length;
  }
  return {};
}

Status WriteBuffer::ReadWithinBlock(uint64_t offset, std::span<char> output) const {
  if (const uint32_t slot = FindSlot(offset / block_size_); slot != 0) {
    return file_.Read(GetSlotOffset(slot) + offset % block_size_, output);
  }
  const size_t base_length =
      std::min<uint64_t>(output.size(), visible_base_size_ - std::min(offset, visible_base_size_));
  std::ranges::fill(output.subspan(base_length), 0);
  return base_length == 0 ? Status() : read_base_(offset, output.first(base_length));
}

Status WriteBuffer::Write(uint64_t offset, std::string_view bytes) {
  while (!bytes.empty()) {
    const size_t length = std::min<uint64_t>(bytes.size(), block_size_ - offset % block_size_);
    RETURN_IF_ERROR(WriteWithinBlock(offset, bytes.substr(0, length)));
    bytes.remove_prefix(length);
    offset += length;
    size_ = std::max(size_, offset);
  }
  return {};
}

Status WriteBuffer::WriteWithinBlock(uint64_t offset, std::string_view bytes) {
  const uint64_t block_index = offset / block_size_;
  uint32_t& slot = slot_chunks_[block_index / kBlocksPerChunk][block_index % kBlocksPerChunk];
  if (slot != 0) return file_.Write(GetSlotOffset(slot) + offset % block_size_, bytes);

  std::string merged_block;
  if (bytes.size() < block_size_) {
    merged_block.resize(block_size_);
    RETURN_IF_ERROR(ReadWithinBlock(block_index * block_size_, merged_block));
    merged_block.replace(offset % block_size_, bytes.size(), bytes);
    bytes = merged_block;
  }
  RETURN_IF_ERROR(file_.Write(GetSlotOffset(slot_count_ + 1), bytes));
  slot = ++slot_count_;
  return {};
}

void WriteBuffer::Truncate(uint64_t size) {
  size_ = size;
  visible_base_size_ = std::min(visible_base_size_, size);
  const uint64_t block_count = (size + block_size_ - 1) / block_size_;
  const uint64_t last_chunk_index = block_count / kBlocksPerChunk;
  slot_chunks_.erase(slot_chunks_.upper_bound(last_chunk_index), slot_chunks_.end());
  if (const auto chunk = slot_chunks_.find(last_chunk_index); chunk != slot_chunks_.end()) {
    std::ranges::fill(std::span(chunk->second).subspan(block_count % kBlocksPerChunk), 0);
  }
}

Status WriteBuffer::Finish(BaseReader read_base) {
  read_base_ = std::move(read_base);
  if (size_ == 0) return {};
  std::array<char, kDatabaseHeaderSize> header_bytes{};
  RETURN_IF_ERROR(Read(0, header_bytes));
  ASSIGN_OR_RETURN(const DatabaseHeader header,
                   ParseDatabaseHeader({header_bytes.data(), header_bytes.size()}));
  page_size_ = header.page_size;
  // The backup of an empty database truncates page 1 to the page size of its source.
  size_ = std::max<uint64_t>(size_, page_size_);
  if (header.page_count > GetPageCount()) {
    return MakeError(StatusCode::kCorrupt, "the header has a page count of {}, but the file has {}",
                     header.page_count, GetPageCount());
  }
  return {};
}

Result<Bytes> WriteBuffer::ReadPage(PageNumber page_number) {
  std::string page(page_size_, '\0');
  const uint64_t offset = uint64_t{page_number - 1} * page_size_;
  if (offset != kLockByteOffset) RETURN_IF_ERROR(Read(offset, page));
  return Bytes(std::move(page));
}

std::vector<PageNumber> WriteBuffer::ListChangedPages() const {
  std::vector<PageNumber> pages;
  const uint32_t page_count = GetPageCount();
  if (page_size_ != block_size_) {
    for (PageNumber page = 1; page <= page_count; ++page) pages.push_back(page);
    return pages;
  }
  for (const auto& [chunk_index, slots] : slot_chunks_) {
    for (uint64_t index = 0; index < kBlocksPerChunk; ++index) {
      const uint64_t block_index = chunk_index * kBlocksPerChunk + index;
      if (slots[index] != 0 && block_index < page_count) pages.push_back(block_index + 1);
    }
  }
  // Base pages that were truncated, and that a later write past them brought back as zeros.
  const uint64_t end_block_index = std::min(base_size_, size_) / block_size_;
  for (uint64_t index = visible_base_size_ / block_size_; index < end_block_index; ++index) {
    if (FindSlot(index) == 0) pages.push_back(index + 1);
  }
  std::ranges::sort(pages);
  return pages;
}

}  // namespace coldpage
