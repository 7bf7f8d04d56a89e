#include "btree/pointer_map.h"

#include "btree/sqlite_coding.h"

namespace coldpage {
namespace {

constexpr PageNumber kFirstPointerMapPage = 2;
constexpr uint32_t kPointerMapEntryBytes = 5;  // The page's type, and its parent.
constexpr uint32_t kPendingByteOffset = 1U << 30;

// A pointer map page is followed by the pages that it describes.
uint32_t GetPointerMapInterval(const DatabaseHeader& header) {
  return header.usable_size / kPointerMapEntryBytes + 1;
}

}  // namespace

PageNumber FindPointerMapPage(const DatabaseHeader& header, PageNumber page_number) {
  if (!header.is_auto_vacuum || page_number < kFirstPointerMapPage) return 0;
  const PageNumber map_page =
      page_number - (page_number - kFirstPointerMapPage) % GetPointerMapInterval(header);
  const bool is_lock_byte_page = map_page == kPendingByteOffset / header.page_size + 1;
  return is_lock_byte_page ? map_page + 1 : map_page;
}

std::vector<PageNumber> ListPointerMapPages(const DatabaseHeader& header, uint32_t page_count) {
  std::vector<PageNumber> map_pages;
  for (uint64_t page = kFirstPointerMapPage; header.is_auto_vacuum && page < page_count;
       page += GetPointerMapInterval(header)) {
    map_pages.push_back(FindPointerMapPage(header, page));
  }
  return map_pages;
}

PageNumber ReadParentPage(const DatabaseHeader& header, std::string_view map_image,
                          PageNumber page_number) {
  const PageNumber map_page = FindPointerMapPage(header, page_number);
  const uint64_t entry_end = uint64_t{page_number - map_page} * kPointerMapEntryBytes;
  if (page_number <= map_page || entry_end > map_image.size()) return 0;
  return LoadBigEndian32(map_image.data() + entry_end - sizeof(PageNumber));
}

}  // namespace coldpage
