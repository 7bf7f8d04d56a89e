#include "join_index/source_tree.h"

#include "btree/record.h"
#include "join_index/column_chunk.h"
#include "join_index/key_prefix.h"

namespace coldpage {
namespace {

constexpr uint32_t kMaxReadPayloadBytes = 256 * kKiB;

}  // namespace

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
  size_t cell_bytes = 0;  // Exceeds the page if cells overlap.
  for (size_t index = 0; index < page->GetCellCount(); ++index) {
    const std::optional<Cell> cell = page->GetCell(index);
    if (!cell || (cell_bytes += cell->bytes.size()) > usable_size)
      return MakeError(StatusCode::kCorrupt, "cell {} of page {} is malformed", index, page_number);
    leaf.cells.push_back(*cell);
  }
  return leaf;
}

bool HasOverflowColumns(const Cell& cell, int max_position) {
  if (cell.overflow_page_count == 0 || cell.payload_size > kMaxReadPayloadBytes) return false;
  RecordReader reader(cell.local_payload);
  int cut_count = 0;
  for (int position = 0; position <= max_position && reader.HasNext() && cut_count < 2; ++position)
    cut_count += reader.ReadNext().IsExact() ? 0 : 1;
  return cut_count == 2;
}

Status ReadOverflowColumns(PageSource& pages, uint32_t usable_size, int max_position,
                           LeafCells& leaf) {
  for (size_t index = 0; index < leaf.cells.size(); ++index) {
    if (!HasOverflowColumns(leaf.cells[index], max_position)) continue;
    ASSIGN_OR_RETURN(const std::string payload, ReadPayload(pages, usable_size, leaf.cells[index]));
    std::vector<Value>& values = leaf.overflow_values[index];
    for (RecordReader reader(payload); reader.HasNext() && std::ssize(values) <= max_position;) {
      Value& value = values.emplace_back(TruncateValue(reader.ReadNext(), kMaxSummaryValueBytes));
      if (value.HasBytes())
        value.bytes = leaf.overflow_strings.emplace_back(std::string(value.bytes)).view();
    }
  }
  return {};
}

void AppendColumnValues(const LeafCells& leaf, const SectionColumn& column,
                        bool uses_overflow_values, std::vector<Value>& values) {
  const size_t first_index = values.size();
  for (const Cell& cell : leaf.cells) {
    const Value value =
        ReadRecordColumn(cell.local_payload, column.position).value_or(Value{.is_missing = true});
    values.push_back(
        column.is_key || !value.HasBytes() ? value : TruncateValue(value, column.prefix_bytes));
  }
  for (const auto& [cell_index, row] : leaf.overflow_values) {
    if (!uses_overflow_values || column.is_key || column.position >= std::ssize(row)) continue;
    const Value& value = row[column.position];
    values[first_index + cell_index] =
        value.HasBytes() ? TruncateValue(value, column.prefix_bytes) : value;
  }
  if (column.is_key) TruncateKeys(std::span(values).subspan(first_index), column.prefix_bytes);
}

}  // namespace coldpage
