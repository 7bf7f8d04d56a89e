#pragma once

// Maps page numbers to positions in packing order. A lookup reads the encoded bytes directly, so a
// cold query decodes only what it touches and an open database keeps no expanded copy.

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "btree/page_source.h"

namespace coldpage {

inline constexpr uint32_t kPageMapBlockPageCount = 256;

struct PageMapEntry {
  PageNumber page_number = 0;
  uint32_t position = 0;
};

// `entries` is in ascending order of page number, and its positions are distinct.
std::string EncodePageMap(std::span<const PageMapEntry> entries);

// Thread-safe.
class PageMap {
 public:
  // `encoded` must outlive the result.
  static Result<PageMap> Parse(std::string_view encoded);

  // Returns nullopt if the map has no entry for the page.
  Result<std::optional<uint64_t>> FindPosition(PageNumber page_number) const;
  // Returns the pages that have an entry, in ascending order.
  Result<std::vector<PageNumber>> ListPages() const;
  // Appends those in the block of `page_number`.
  Status AppendBlockPages(PageNumber page_number, std::vector<PageNumber>& page_numbers) const;
  size_t GetMemoryBytes() const { return blocks_.capacity() * sizeof(Block); }

 private:
  struct Block {
    uint32_t number = 0;
    uint32_t offset = 0;  // In `data_`.
  };

  // Returns null if the block of `page_number` has no entry.
  const Block* FindBlock(PageNumber page_number) const;
  Status AppendPages(const Block& block, std::vector<PageNumber>& page_numbers) const;

  std::vector<Block> blocks_;  // In ascending order of number.
  std::string_view data_;
};

}  // namespace coldpage
