#pragma once

#include <array>
#include <functional>
#include <map>

#include "sqlite_file/page_changes.h"
#include "vfs/files/spill_file.h"

namespace coldpage {

// The database file as a write transaction sees it: a base version with the transaction's writes.
//
// It is addressed by byte offset, because a VACUUM that changes the page size writes in units of
// the old size. Not thread-safe, except that PageChanges can be read concurrently after Finish.
class WriteBuffer final : public PageChanges {
 public:
  // Reads a byte range that lies inside the base version.
  using BaseReader = std::function<Status(uint64_t offset, std::span<char> output)>;

  // `block_size` is the page size of the base, or any page size if the base is empty.
  WriteBuffer(uint32_t block_size, uint64_t base_size, BaseReader read_base,
              std::shared_ptr<TemporarySpace> space);

  uint64_t GetSize() const { return size_; }
  // Requires that the range ends at or before GetSize().
  Status Read(uint64_t offset, std::span<char> output) const;
  Status Write(uint64_t offset, std::string_view bytes);
  void Truncate(uint64_t size);

  // Takes the page size from the database header, and checks the header against the file size.
  // PageChanges then reads unchanged bytes with `read_base`, which must be thread-safe.
  Status Finish(BaseReader read_base);

  uint32_t GetPageSize() const override { return page_size_; }
  uint32_t GetPageCount() const override { return static_cast<uint32_t>(size_ / page_size_); }
  Result<Bytes> ReadPage(PageNumber page_number) override;
  std::vector<PageNumber> ListChangedPages() const override;

 private:
  static constexpr uint64_t kBlocksPerChunk = 128;
  // For each block, its position in `file_` counted from 1, or zero if it was not written.
  using SlotChunk = std::array<uint32_t, kBlocksPerChunk>;

  uint32_t FindSlot(uint64_t block_index) const;
  uint64_t GetSlotOffset(uint32_t slot) const { return uint64_t{slot - 1} * block_size_; }
  Status ReadWithinBlock(uint64_t offset, std::span<char> output) const;
  Status WriteWithinBlock(uint64_t offset, std::string_view bytes);

  const uint32_t block_size_;
  const uint64_t base_size_;
  BaseReader read_base_;
  uint64_t visible_base_size_;  // Base bytes past a truncation read as zeros.
  uint64_t size_;
  uint32_t page_size_;
  std::map<uint64_t, SlotChunk> slot_chunks_;
  uint32_t slot_count_ = 0;
  SpillFile file_;
};

}  // namespace coldpage
