#include "btree/rowid_order.h"

#include <algorithm>
#include <set>

#include "btree/error_recording_source.h"
#include "btree/pointer_map.h"
#include "btree/tree.h"

namespace coldpage {
namespace {

class RowidOrderChecker {
 public:
  RowidOrderChecker(PageSource& pages, uint32_t usable_size,
                    std::span<const PageNumber> changed_pages)
      : pages_(pages), usable_size_(usable_size), changed_pages_(changed_pages) {}

  // Checks a table leaf, or the lower bounds of the changed leaves below an interior table page.
  Result<bool> IsOrdered(PageNumber page_number) {
    ASSIGN_OR_RETURN(const Bytes image, pages_.ReadPage(page_number));
    const auto page = BtreePage::Parse(image.view(), page_number, usable_size_);
    if (!page || !page->IsTable()) return true;
    std::optional<int64_t> previous_rowid;
    for (size_t index = 0; const std::optional<Cell> cell = page->GetCell(index); ++index) {
      if (std::exchange(previous_rowid, cell->rowid) >= cell->rowid) return false;
      if (page->IsLeaf()) continue;
      ASSIGN_OR_RETURN(const auto next_rowid, FindFirstRowid(page->GetChild(index + 1)));
      if (next_rowid && *next_rowid <= cell->rowid) return false;
    }
    return true;
  }

 private:
  // Returns nullopt unless the page is a changed table page with a cell.
  Result<std::optional<int64_t>> FindFirstRowid(PageNumber page_number) {
    if (!std::ranges::binary_search(changed_pages_, page_number)) return std::nullopt;
    ASSIGN_OR_RETURN(const Bytes image, pages_.ReadPage(page_number));
    const auto page = BtreePage::Parse(image.view(), page_number, usable_size_);
    const std::optional<Cell> cell = page && page->IsTable() ? page->GetCell(0) : std::nullopt;
    return cell ? std::optional(cell->rowid) : std::nullopt;
  }

  PageSource& pages_;
  const uint32_t usable_size_;
  const std::span<const PageNumber> changed_pages_;
};

// Returns the name of a table that has one of `page_numbers`.
Result<std::optional<std::string>> FindOwningTable(PageSource& pages, const DatabaseHeader& header,
                                                   const std::set<PageNumber>& page_numbers) {
  const auto is_listed = [&](PageNumber page_number) { return page_numbers.contains(page_number); };
  ASSIGN_OR_RETURN(const std::vector<SchemaEntry> schema, ReadSchema(pages, header));
  for (const SchemaEntry& entry : schema) {
    if (entry.type != "table" || entry.root_page == 0) continue;
    ASSIGN_OR_RETURN(const TreePages tree,
                     ListTreePages(pages, header.usable_size, entry.root_page));
    if (std::ranges::any_of(tree.interior_pages, is_listed) ||
        std::ranges::any_of(tree.leaves, is_listed, &TreeLeaf::page_number)) {
      return entry.name;
    }
  }
  return std::nullopt;
}

}  // namespace

Status CheckRowidOrder(PageSource& pages, std::span<const PageNumber> changed_pages) {
  if (changed_pages.empty()) return {};
  ASSIGN_OR_RETURN(const DatabaseHeader header, ReadDatabaseHeader(pages));
  RowidOrderChecker checker(pages, header.usable_size, changed_pages);
  std::set<PageNumber> unordered_pages;
  const std::vector<PageNumber> map_pages = ListPointerMapPages(header, pages.GetPageCount());
  for (const PageNumber page_number : changed_pages) {
    if (std::ranges::binary_search(map_pages, page_number)) continue;
    ASSIGN_OR_RETURN(const bool is_ordered, checker.IsOrdered(page_number));
    if (!is_ordered) unordered_pages.insert(page_number);
  }
  if (unordered_pages.empty()) return {};
  // A free page can keep its old cells.
  const auto find_table = [&](PageSource& source) {
    return FindOwningTable(source, header, unordered_pages);
  };
  ASSIGN_OR_RETURN(const auto table_name, ReadUnlessMalformed(pages, find_table));
  if (!table_name) return {};
  return MakeError(
      StatusCode::kUnsupported,
      "the transaction was not saved, because table {:?} would have rowids out of "
      "order. SQLite before 3.55 causes that in an upsert of several rows whose BEFORE "
      "UPDATE trigger deletes a row, so insert one row per statement. If the table is "
      "already damaged, copy its rows to a new one",
      *table_name);
}

}  // namespace coldpage
