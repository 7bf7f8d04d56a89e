#include "vfs/empty_database.h"

#include <algorithm>

#include "btree/database_header.h"
#include "btree/page.h"
#include "btree/sqlite_coding.h"

namespace coldpage {

void FormatEmptyDatabase(std::span<char> page, bool is_auto_vacuum, bool is_incremental_vacuum) {
  // The write and read versions, the reserved byte count, and the three payload fractions.
  constexpr std::string_view kFixedFields("\1\1\0\x40\x20\x20", 6);
  constexpr size_t kLargestRootPageOffset = 52;
  constexpr size_t kIncrementalVacuumOffset = 64;
  constexpr size_t kCellContentStartOffset = kDatabaseHeaderSize + 5;

  std::ranges::fill(page, 0);
  std::ranges::copy(kDatabaseMagic, page.begin());
  // A size of 65,536 is stored as 1 in the database header, and as 0 in the page header.
  page[kPageSizeOffset] = static_cast<char>(page.size() >> 8);
  page[kPageSizeOffset + 1] = static_cast<char>(page.size() >> 16);
  std::ranges::copy(kFixedFields, &page[kPageSizeOffset + 2]);
  StoreBigEndian32(&page[kPageCountOffset], 1);
  StoreBigEndian32(&page[kLargestRootPageOffset], is_auto_vacuum ? 1 : 0);
  StoreBigEndian32(&page[kIncrementalVacuumOffset], is_incremental_vacuum ? 1 : 0);
  page[kDatabaseHeaderSize] = static_cast<char>(PageType::kTableLeaf);
  page[kCellContentStartOffset] = static_cast<char>(page.size() >> 8);
}

void FormatPlaceholderPage(std::span<char> page, bool is_auto_vacuum, bool is_incremental_vacuum) {
  constexpr size_t kRightChildOffset = kDatabaseHeaderSize + 8;

  FormatEmptyDatabase(page, is_auto_vacuum, is_incremental_vacuum);
  StoreBigEndian32(&page[kPageCountOffset], 2);
  StoreBigEndian32(&page[kSchemaCookieOffset], uint32_t{1} << 31);
  page[kDatabaseHeaderSize] = static_cast<char>(PageType::kTableInterior);
  StoreBigEndian32(&page[kRightChildOffset], 2);
}

}  // namespace coldpage
