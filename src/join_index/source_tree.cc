#include "join_index/source_tree.h"

#include "btree/record.h"
#include "join_index/key_prefix.h"

namespace coldpage {

Result<LeafCells> ReadLeafCells(PageSource& pages, uint32_t usable_size, PageNumber page_number,
                                bool is_table) {
  LeafCells leaf;
  ASSIGN_OR_RETURN(leaf.image, pages.ReadPage(page_number));
  const std::optional<BtreePage> page =
      BtreePage::Parse(leaf.image.view(), page_number, usable_size);
  if (!page || !page->IsLeaf() || page->IsTable() != is_table) {
    return MakeError(StatusCode::kCorrupt, "page {} is not a leaf of its B-tree", page_number);
  }
  leaf.cells.reserve(page->GetCellCount());
  for (size_t index = 0; index < page->GetCellCount(); ++index) {
    const std::optional<Cell> cell = page->GetCell(index);
    if (!cell)
      return MakeError(StatusCode::kCorrupt, "cell {} of page {} is malformed", index, page_number);
    leaf.cells.push_back(*cell);
  }
  return leaf;
}

void AppendColumnValues(const LeafCells& leaf, const SectionColumn& column,
                        std::vector<Value>& values) {
  const size_t first_index = values.size();
  for (const Cell& cell : leaf.cells) {
    const Value value =
        ReadRecordColumn(cell.local_payload, column.position).value_or(Value{.is_missing = true});
    values.push_back(
        column.is_key || !value.HasBytes() ? value : TruncateValue(value, column.prefix_bytes));
  }
  if (column.is_key) TruncateKeys(std::span(values).subspan(first_index), column.prefix_bytes);
}

}  // namespace coldpage
