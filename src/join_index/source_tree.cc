#include "join_index/source_tree.h"

#include "btree/record.h"
#include "btree/sqlite_coding.h"
#include "join_index/column_chunk.h"
#include "join_index/json_projection.h"
#include "join_index/key_prefix.h"

namespace coldpage {
namespace {

// Reads a payload of any size at ascending offsets, with about one page in memory.
class PayloadScanner {
 public:
  PayloadScanner(PageSource& pages, uint32_t usable_size, const Cell& cell)
      : pages_(pages),
        usable_size_(usable_size),
        window_(cell.local_payload),
        next_page_(cell.first_overflow_page),
        remaining_page_count_(std::min(cell.overflow_page_count, pages.GetPageCount())) {}

  // Returns at most `size` bytes, which are valid until the next call.
  Result<std::string_view> ReadBytes(uint64_t offset, size_t size) {
    while (true) {
      const size_t skipped_bytes = std::min<uint64_t>(offset - window_offset_, window_.size());
      window_.erase(0, skipped_bytes);
      window_offset_ += skipped_bytes;
      if (window_.size() >= size || remaining_page_count_ == 0)
        return std::string_view(window_).substr(0, size);
      RETURN_IF_ERROR(AppendNextPage());
    }
  }

 private:
  Status AppendNextPage() {
    if (next_page_ == 0 || next_page_ > pages_.GetPageCount()) {
      return MakeError(StatusCode::kCorrupt, "overflow page {} exceeds page_count={}", next_page_,
                       pages_.GetPageCount());
    }
    ASSIGN_OR_RETURN(const Bytes image, pages_.ReadPage(next_page_));
    if (image.size() < usable_size_)
      return MakeError(StatusCode::kCorrupt, "page {} has {} bytes", next_page_, image.size());
    window_.append(image.view().substr(sizeof(PageNumber), usable_size_ - sizeof(PageNumber)));
    next_page_ = LoadBigEndian32(image.data());
    --remaining_page_count_;
    return {};
  }

  PageSource& pages_;
  uint32_t usable_size_;
  std::string window_;
  uint64_t window_offset_ = 0;  // In the payload.
  PageNumber next_page_;
  uint32_t remaining_page_count_;
};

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
  if (cell.overflow_page_count == 0) return false;
  RecordReader reader(cell.local_payload);
  for (int position = 0; position <= max_position && reader.HasNext(); ++position) {
    const Value value = reader.ReadNext();
    if (!value.IsExact() && value.bytes.size() < kMaxSummaryValueBytes) return true;
  }
  return false;
}

Status ReadOverflowColumns(PageSource& pages, uint32_t usable_size, int max_position,
                           LeafCells& leaf) {
  for (size_t index = 0; index < leaf.cells.size(); ++index) {
    if (!HasOverflowColumns(leaf.cells[index], max_position)) continue;
    PayloadScanner payload(pages, usable_size, leaf.cells[index]);
    RecordReader reader(leaf.cells[index].local_payload);
    std::vector<Value>& values = leaf.overflow_values[index];
    while (reader.HasNext() && std::ssize(values) <= max_position) {
      ASSIGN_OR_RETURN(const std::string_view body,
                       payload.ReadBytes(reader.GetNextOffset(), kMaxSummaryValueBytes));
      Value& value = values.emplace_back(reader.DecodeNext(body));
      if (value.HasBytes())
        value.bytes = leaf.strings.emplace_back(std::string(value.bytes)).view();
    }
  }
  return {};
}

void AppendColumnValues(LeafCells& leaf, const SectionColumn& column, bool uses_overflow_values,
                        std::vector<Value>& values) {
  const size_t first_index = values.size();
  for (const Cell& cell : leaf.cells) {
    values.push_back(
        ReadRecordColumn(cell.local_payload, column.position).value_or(Value{.is_missing = true}));
  }
  const std::span<Value> leaf_values = std::span(values).subspan(first_index);
  for (const auto& [cell_index, row] : leaf.overflow_values) {
    if (uses_overflow_values && column.position < std::ssize(row) &&
        row[column.position].bytes.size() >= leaf_values[cell_index].bytes.size()) {
      leaf_values[cell_index] = row[column.position];
    }
  }
  if (column.is_key) return TruncateKeys(leaf_values, column.prefix_bytes);
  const auto filter_member = [&](std::string_view name, const Value& member) {
    const bool is_kept = (column.json_member_mask & GetJsonMemberBit(name)) != 0;
    return is_kept ? std::optional(TruncateValue(member, column.prefix_bytes)) : std::nullopt;
  };
  for (Value& value : leaf_values) {
    if (!value.HasBytes()) continue;
    value = column.json_member_mask != 0 && value.type == ValueType::kText &&
                    value.bytes.starts_with('{')
                ? CreateProjectionValue(
                      leaf.strings.emplace_back(ProjectJson(value, filter_member)).view())
                : TruncateValue(value, column.prefix_bytes);
  }
}

}  // namespace coldpage
