#include "db/size_limit.h"

#include <algorithm>
#include <set>

#include "btree/virtual_table_definition.h"

namespace coldpage {
namespace {

constexpr uint64_t kDeleteAllowanceFactor = 2;

uint64_t GetFileBytes(const PageSource& pages) {
  return uint64_t{pages.GetPageCount()} * pages.GetPageSize();
}

Result<uint64_t> ReadUsedBytes(PageSource& pages) {
  if (pages.GetPageCount() == 0) return uint64_t{0};
  ASSIGN_OR_RETURN(const DatabaseHeader header, ReadDatabaseHeader(pages));
  const uint64_t free_page_count = std::min(header.freelist_page_count, pages.GetPageCount());
  return GetFileBytes(pages) - free_page_count * pages.GetPageSize();
}

// Returns the pages of all trees but full-text indexes, in ascending order.
Result<std::vector<PageNumber>> ListRowPages(PageSource& pages) {
  std::vector<PageNumber> page_numbers;
  if (pages.GetPageCount() == 0) return page_numbers;
  ASSIGN_OR_RETURN(const DatabaseHeader header, ReadDatabaseHeader(pages));
  ASSIGN_OR_RETURN(std::vector<SchemaEntry> schema, ReadSchema(pages, header));
  std::set<std::string> full_text_tables;
  for (const SchemaEntry& entry : schema) {
    if (!IsVirtualTable(entry) || !VirtualTableDefinition(entry).IsFullText()) continue;
    for (const char* suffix : {"_data", "_idx", "_segments", "_segdir", "_stat"}) {
      full_text_tables.insert(entry.name + suffix);
    }
  }
  schema.push_back({.root_page = 1});
  for (const SchemaEntry& entry : schema) {
    if (entry.root_page == 0 || full_text_tables.contains(entry.name)) continue;
    ASSIGN_OR_RETURN(const TreePages tree,
                     ListTreePages(pages, header.usable_size, entry.root_page));
    page_numbers.insert(page_numbers.end(), tree.interior_pages.begin(), tree.interior_pages.end());
    for (const TreeLeaf& leaf : tree.leaves) page_numbers.push_back(leaf.page_number);
    if (page_numbers.size() > pages.GetPageCount()) {
      return MakeError(StatusCode::kCorrupt, "{:?} shares pages with another tree", entry.name);
    }
  }
  std::ranges::sort(page_numbers);
  return page_numbers;
}

// Omits the pages that are in `other_page_numbers` too and not in `changed_page_numbers`.
Result<uint64_t> SumDifferingPayloadBytes(PageSource& pages, std::vector<PageNumber> page_numbers,
                                          const std::vector<PageNumber>& other_page_numbers,
                                          const std::vector<PageNumber>& changed_page_numbers) {
  std::erase_if(page_numbers, [&](PageNumber page_number) {
    return std::ranges::binary_search(other_page_numbers, page_number) &&
           !std::ranges::binary_search(changed_page_numbers, page_number);
  });
  uint64_t byte_count = 0;
  if (page_numbers.empty()) return byte_count;
  ASSIGN_OR_RETURN(const DatabaseHeader header, ReadDatabaseHeader(pages));
  RETURN_IF_ERROR(pages.ReadPages(page_numbers, [&](PageNumber page_number, const Bytes& image) {
    const auto page = BtreePage::Parse(image.view(), page_number, header.usable_size);
    for (size_t index = 0; page && index < page->GetCellCount(); ++index) {
      byte_count += page->GetCell(index).value_or(Cell()).payload_size;
    }
    return Status();
  }));
  return byte_count;
}

Result<bool> FreesRowBytes(PageSource& base, PageChanges& changes) {
  ASSIGN_OR_RETURN(const auto base_pages, ListRowPages(base));
  ASSIGN_OR_RETURN(const auto new_pages, ListRowPages(changes));
  const std::vector<PageNumber> changed_pages = changes.ListChangedPages();
  ASSIGN_OR_RETURN(const uint64_t removed_bytes,
                   SumDifferingPayloadBytes(base, base_pages, new_pages, changed_pages));
  ASSIGN_OR_RETURN(const uint64_t added_bytes,
                   SumDifferingPayloadBytes(changes, new_pages, base_pages, changed_pages));
  return added_bytes < removed_bytes;
}

}  // namespace

Status CheckSizeLimit(const std::string& database_name, uint64_t max_bytes, PageSource& base,
                      PageChanges& changes) {
  const uint64_t file_bytes = GetFileBytes(changes);
  if (max_bytes == 0 || file_bytes <= max_bytes) return {};
  const bool grows_file = file_bytes > GetFileBytes(base);
  ASSIGN_OR_RETURN(const uint64_t base_used_bytes, ReadUsedBytes(base));
  ASSIGN_OR_RETURN(const uint64_t used_bytes, ReadUsedBytes(changes));
  if (!grows_file && used_bytes <= std::max(base_used_bytes, max_bytes)) return {};
  if (!grows_file || file_bytes <= kDeleteAllowanceFactor * max_bytes) {
    if (used_bytes < base_used_bytes) return {};
    ASSIGN_OR_RETURN(const bool frees_row_bytes, FreesRowBytes(base, changes));
    if (frees_row_bytes) return {};
  }
  return MakeError(StatusCode::kLimitExceeded,
                   "database {:?} would grow to {} bytes, above its size limit of {}",
                   database_name, grows_file ? file_bytes : used_bytes, max_bytes);
}

}  // namespace coldpage
