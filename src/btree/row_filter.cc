#include "btree/row_filter.h"

#include "btree/record.h"
#include "btree/sqlite_coding.h"
#include "btree/text_encoding.h"
#include "btree/tree.h"

namespace coldpage {
namespace {

// Returns a copy of `image` that has only `cells`, which point into it.
// The result is a leaf if `right_child` is zero.
Bytes CopyPageWithCells(const Bytes& image, PageNumber page_number, std::span<const Cell> cells,
                        PageNumber right_child) {
  std::string copy(image.view());
  char* const header = copy.data() + (page_number == 1 ? kDatabaseHeaderSize : 0);
  const bool is_leaf = right_child == 0;
  header[0] = static_cast<char>(is_leaf ? PageType::kTableLeaf : PageType::kTableInterior);
  StoreBigEndian16(header + kCellCountOffset, cells.size());
  if (!is_leaf) StoreBigEndian32(header + kLeafHeaderSize, right_child);
  char* pointer = header + (is_leaf ? kLeafHeaderSize : kInteriorHeaderSize);
  for (const Cell& cell : cells) {
    StoreBigEndian16(pointer, cell.bytes.data() - image.data());
    pointer += kCellPointerSize;
  }
  return Bytes(std::move(copy));
}

class TreeFilter {
 public:
  TreeFilter(PageSource& pages, const DatabaseHeader& header, const RowFilter& filter)
      : pages_(pages), header_(header), filter_(filter) {}

  // Returns whether the subtree remains in the tree. SQLite
  // treats a page without cells as corrupt, unless it is a root leaf or page 1.
  Result<bool> FilterSubtree(PageNumber page_number, size_t depth) {
    if (page_number == 0 || page_number > pages_.GetPageCount() || depth == kMaxTreeDepth ||
        !TryConsumeBytes(header_.page_size)) {
      return MakeFilterError(page_number);
    }
    ASSIGN_OR_RETURN(const Bytes image, pages_.ReadPage(page_number));
    const auto page = BtreePage::Parse(image.view(), page_number, header_.usable_size);
    if (!page || !page->IsTable()) return MakeFilterError(page_number);
    std::vector<Cell> cells;
    for (size_t index = 0; index < page->GetCellCount() + (page->IsLeaf() ? 0 : 1); ++index) {
      const std::optional<Cell> cell = index < page->GetCellCount()
                                           ? page->GetCell(index)
                                           : Cell{.left_child = page->GetChild(index)};
      if (!cell) return MakeFilterError(page_number);
      ASSIGN_OR_RETURN(const bool is_kept, page->IsLeaf()
                                               ? IsRowKept(*cell)
                                               : FilterSubtree(cell->left_child, depth + 1));
      if (is_kept) cells.push_back(*cell);
    }
    if (cells.empty() && depth > 0) return false;
    PageNumber right_child = 0;
    if (!page->IsLeaf() && !cells.empty()) {
      right_child = cells.back().left_child;
      cells.pop_back();
    }
    const bool is_replaced_by_child = right_child != 0 && cells.empty() && page_number != 1;
    overlay_[page_number] = is_replaced_by_child
                                ? overlay_[right_child]
                                : CopyPageWithCells(image, page_number, cells, right_child);
    return true;
  }

  PageOverlay TakeOverlay() { return std::move(overlay_); }

 private:
  static Status MakeFilterError(PageNumber page_number) {
    return MakeError(StatusCode::kCorrupt,
                     "page {} is malformed, or its table exceeds the limit of {} bytes",
                     page_number, kMaxSchemaBytes);
  }

  bool TryConsumeBytes(uint64_t byte_count) {
    read_bytes_ += byte_count;
    return read_bytes_ <= kMaxSchemaBytes;
  }

  Result<bool> IsRowKept(const Cell& cell) {
    std::optional<Value> value = ReadRecordColumn(cell.local_payload, filter_.column);
    std::string payload;
    if (cell.overflow_page_count > 0 && (!value || !value->IsExact())) {
      if (!TryConsumeBytes(cell.payload_size)) return MakeFilterError(cell.first_overflow_page);
      ASSIGN_OR_RETURN(payload, ReadPayload(pages_, header_.usable_size, cell));
      value = ReadRecordColumn(payload, filter_.column);
    }
    if (!value) return false;
    // Consecutive rows often have the same text, such as the samples of one index.
    if (!is_last_row_kept_ || value->bytes != last_text_) {
      last_text_ = value->bytes;
      is_last_row_kept_ = filter_.is_kept(ConvertToUtf8(last_text_, header_.encoding));
    }
    return *is_last_row_kept_;
  }

  PageSource& pages_;
  const DatabaseHeader& header_;
  const RowFilter& filter_;
  uint64_t read_bytes_ = 0;
  PageOverlay overlay_;
  std::string last_text_;  // In the encoding of the database.
  std::optional<bool> is_last_row_kept_;
};

}  // namespace

Result<PageOverlay> FilterTableRows(PageSource& pages, const DatabaseHeader& header,
                                    PageNumber root_page, const RowFilter& filter) {
  TreeFilter tree_filter(pages, header, filter);
  RETURN_IF_ERROR(tree_filter.FilterSubtree(root_page, 0));
  return tree_filter.TakeOverlay();
}

}  // namespace coldpage
