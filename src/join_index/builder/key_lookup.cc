#include "join_index/builder/key_lookup.h"

#include <map>

#include "btree/record.h"
#include "btree/tree.h"

namespace coldpage {
namespace {

// Returns the index of the child that can hold `key`, or nullopt if `page` itself holds it.
std::optional<size_t> SearchPage(const BtreePage& page, const Value& key, const TreeSchema& tree,
                                 TextEncoding encoding) {
  size_t low = 0;
  for (size_t high = page.GetCellCount(); low < high;) {
    const size_t middle = (low + high) / 2;
    const Cell cell = page.GetCell(middle).value_or(Cell{});
    const Value cell_key = page.IsTable()
                               ? Value::CreateInteger(cell.rowid)
                               : ReadRecordColumn(cell.local_payload, 0).value_or(Value{});
    const auto order = CompareValues(cell_key, key, tree.leading_collation, encoding);
    // The separator in an interior page of a table is only a bound.
    if (std::is_eq(order) && page.GetType() != PageType::kTableInterior) return std::nullopt;
    if (tree.is_leading_key_descending ? std::is_gt(order) : std::is_lt(order)) {
      low = middle + 1;
    } else {
      high = middle;
    }
  }
  return low;
}

}  // namespace

std::vector<size_t> FindExistingKeys(PageSource& pages, const DatabaseHeader& header,
                                     const TreeSchema& tree, std::span<const Value> keys) {
  std::vector<size_t> found_indexes;
  std::map<PageNumber, std::vector<size_t>> key_indexes_by_page;
  for (size_t index = 0; index < keys.size(); ++index)
    key_indexes_by_page[tree.root_page].push_back(index);
  for (size_t depth = 0; depth < kMaxTreeDepth && !key_indexes_by_page.empty(); ++depth) {
    std::vector<PageNumber> page_numbers;
    page_numbers.reserve(key_indexes_by_page.size());
    for (const auto& entry : key_indexes_by_page) page_numbers.push_back(entry.first);
    const auto level = std::exchange(key_indexes_by_page, {});
    const auto search_page = [&](PageNumber page_number, const Bytes& image) {
      const auto page = BtreePage::Parse(image.view(), page_number, header.usable_size);
      if (!page) return Status();
      for (const size_t index : level.at(page_number)) {
        const auto child_index = SearchPage(*page, keys[index], tree, header.encoding);
        if (!child_index) {
          found_indexes.push_back(index);
        } else if (const PageNumber child = page->GetChild(*child_index);
                   child != 0 && child <= pages.GetPageCount()) {
          key_indexes_by_page[child].push_back(index);
        }
      }
      return Status();
    };
    if (!pages.ReadPages(page_numbers, search_page).ok()) break;
  }
  return found_indexes;
}

}  // namespace coldpage
