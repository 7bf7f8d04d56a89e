#include "vfs/files/empty_database.h"

#include <algorithm>

#include "btree/page.h"
#include "btree/sqlite_coding.h"
#include "format/frame.h"
#include "util/sqlite_api.h"

namespace coldpage {

void StorePageSize(std::span<char> header, uint32_t page_size) {
  header[kPageSizeOffset] = static_cast<char>(page_size >> 8);
  header[kPageSizeOffset + 1] = static_cast<char>(page_size >> 16);  // 65,536 is stored as 1.
}

bool ApplyLayoutPragma(const char* pragma_name, const char* value, DatabaseHeader& header) {
  const auto number = static_cast<uint64_t>(std::strtoll(value, nullptr, 10));
  if (sqlite3_stricmp(pragma_name, "auto_vacuum") == 0) {
    header.is_incremental_vacuum = number == 2 || sqlite3_stricmp(value, "incremental") == 0;
    header.is_auto_vacuum =
        header.is_incremental_vacuum || number == 1 || sqlite3_stricmp(value, "full") == 0;
    return true;
  }
  if (sqlite3_stricmp(pragma_name, "page_size") != 0 || !IsValidPageSize(number)) return false;
  header.page_size = number;
  return true;
}

void FormatEmptyDatabase(std::span<char> page, bool is_auto_vacuum, bool is_incremental_vacuum) {
  // The write and read versions, the reserved byte count, and the three payload fractions.
  constexpr std::string_view kFixedFields("\1\1\0\x40\x20\x20", 6);
  constexpr size_t kLargestRootPageOffset = 52;
  constexpr size_t kIncrementalVacuumOffset = 64;
  constexpr size_t kCellContentStartOffset = kDatabaseHeaderSize + 5;

  std::ranges::fill(page, 0);
  std::ranges::copy(kDatabaseMagic, page.begin());
  StorePageSize(page, page.size());
  std::ranges::copy(kFixedFields, &page[kPageSizeOffset + 2]);
  StoreBigEndian32(&page[kPageCountOffset], 1);
  StoreBigEndian32(&page[kLargestRootPageOffset], is_auto_vacuum ? 1 : 0);
  StoreBigEndian32(&page[kIncrementalVacuumOffset], is_incremental_vacuum ? 1 : 0);
  page[kDatabaseHeaderSize] = static_cast<char>(PageType::kTableLeaf);
  page[kCellContentStartOffset] = static_cast<char>(page.size() >> 8);  // 65,536 is stored as 0.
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
