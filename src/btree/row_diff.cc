#include "btree/row_diff.h"

#include <algorithm>
#include <cmath>

namespace coldpage {
namespace {

constexpr uint64_t kCursorBatchBytes = 2 * kMiB;
constexpr size_t kPrefetchedBatchCount = 3;
constexpr uint32_t kAllCells = UINT32_MAX;

// A leaf, or one cell of an interior page.
struct CellRange {
  PageNumber page_number = 0;
  uint32_t cell_index = kAllCells;
};

Status MakeMalformedPageError(PageNumber page_number) {
  return MakeError(StatusCode::kCorrupt, "page {} is not a valid page of its table", page_number);
}

// The interior pages of a WITHOUT ROWID table have rows too, between those of their children.
class KeyOrderLister {
 public:
  KeyOrderLister(const ComparedVersion& version, std::span<const PageNumber> page_numbers)
      : version_(version),
        is_selected_(size_t{version.pages.GetPageCount()} + 1),
        is_interior_(is_selected_.size()) {
    for (const PageNumber page_number : page_numbers) is_selected_[page_number] = true;
  }

  Result<std::vector<CellRange>> ListRanges(PageNumber root_page) && {
    ASSIGN_OR_RETURN(const TreePages tree,
                     ListTreePages(version_.pages, version_.header.usable_size, root_page));
    for (const PageNumber page_number : tree.interior_pages) is_interior_[page_number] = true;
    RETURN_IF_ERROR(AddSubtree(root_page));
    return std::move(ranges_);
  }

 private:
  // ListTreePages has checked each child, and bounded the depth.
  Status AddSubtree(PageNumber page_number) {  // NOLINT(misc-no-recursion)
    if (!is_interior_[page_number]) {
      if (is_selected_[page_number]) ranges_.push_back({page_number});
      return {};
    }
    ASSIGN_OR_RETURN(const Bytes image, version_.pages.ReadPage(page_number));
    const auto page = BtreePage::Parse(image.view(), page_number, version_.header.usable_size);
    if (!page) return MakeMalformedPageError(page_number);
    for (uint32_t index = 0; index <= page->GetCellCount(); ++index) {
      RETURN_IF_ERROR(AddSubtree(page->GetChild(index)));
      if (index < page->GetCellCount() && is_selected_[page_number]) {
        ranges_.push_back({page_number, index});
      }
    }
    return {};
  }

  const ComparedVersion& version_;
  std::vector<bool> is_selected_;  // These two by page number.
  std::vector<bool> is_interior_;
  std::vector<CellRange> ranges_;
};

Result<std::vector<CellRange>> ListCellRanges(const ComparedVersion& version,
                                              const TableLayout& layout, PageNumber root_page,
                                              std::span<const PageNumber> page_numbers) {
  if (layout.is_without_rowid && !page_numbers.empty()) {
    return KeyOrderLister(version, page_numbers).ListRanges(root_page);
  }
  std::vector<CellRange> ranges;
  for (const PageNumber page_number : page_numbers) ranges.push_back({page_number});
  return ranges;
}

// Iterates over the rows of some ranges. It reads them in batches, and decodes a row on demand.
class RowCursor {
 public:
  RowCursor(const ComparedVersion& version, const TableLayout& layout,
            std::span<const CellRange> ranges, const RowChangeVisitor& visitor)
      : version_(version), layout_(layout), visitor_(visitor), remaining_ranges_(ranges) {}

  // Moves to the next row. The first call moves to the first one.
  Status AdvanceRow() {
    is_decoded_ = false;
    ++cell_index_;
    while (IsAtEnd() && !remaining_ranges_.empty()) RETURN_IF_ERROR(ReadBatch());
    return {};
  }
  bool IsAtEnd() const { return cell_index_ >= cells_.size(); }
  const Cell& GetCell() const { return cells_[cell_index_]; }

  Result<const TableRow*> ReadRow() {
    if (is_decoded_) return &row_;
    const Cell& cell = GetCell();
    std::string_view record = cell.local_payload;
    if (cell.overflow_page_count > 0) {
      RETURN_IF_ERROR(visitor_.reserve_memory(cell.payload_size));
      RETURN_IF_ERROR(PrefetchChains());
      ASSIGN_OR_RETURN(long_record_, ReadPayload(version_.pages, GetUsableSize(), cell));
      record = long_record_;
    }
    row_.rowid = cell.rowid;
    RETURN_IF_ERROR(layout_.DecodeRecord(record, cell.rowid, row_.values));
    is_decoded_ = true;
    return &row_;
  }

 private:
  uint32_t GetUsableSize() const { return version_.header.usable_size; }

  Status ReadBatch() {
    const auto batch = remaining_ranges_.first(
        std::min<size_t>(remaining_ranges_.size(), kCursorBatchBytes / GetUsableSize()));
    remaining_ranges_ = remaining_ranges_.subspan(batch.size());
    std::vector<PageNumber> page_numbers;
    for (const CellRange& range : batch) page_numbers.push_back(range.page_number);
    std::vector<PageNumber> following_pages;
    for (const CellRange& range : remaining_ranges_.first(
             std::min(remaining_ranges_.size(), kPrefetchedBatchCount * batch.size()))) {
      following_pages.push_back(range.page_number);
    }
    version_.pages.PrefetchPages(following_pages);
    images_.clear();
    cells_.clear();
    cell_index_ = prefetch_end_index_ = 0;
    return version_.pages.ReadPages(page_numbers, [&](PageNumber, const Bytes& image) {
      const CellRange& range = batch[images_.size()];
      return AddCells(range, images_.emplace_back(image).view());
    });
  }

  Status AddCells(const CellRange& range, std::string_view image) {
    const auto page = BtreePage::Parse(image, range.page_number, GetUsableSize());
    const bool is_leaf = range.cell_index == kAllCells;
    if (!page || page->IsTable() == layout_.is_without_rowid || page->IsLeaf() != is_leaf) {
      return MakeMalformedPageError(range.page_number);
    }
    const size_t end_index = is_leaf ? page->GetCellCount() : range.cell_index + 1;
    for (size_t index = is_leaf ? 0 : range.cell_index; index < end_index; ++index) {
      const std::optional<Cell> cell = page->GetCell(index);
      if (!cell) return MakeMalformedPageError(range.page_number);
      cells_.push_back(*cell);
    }
    return {};
  }

  // Otherwise each long row would take rounds of its own. One changed row needs only its own chain,
  // so the window starts there, and grows.
  Status PrefetchChains() {
    if (cell_index_ < prefetch_end_index_) return {};
    uint64_t byte_count = 0;
    for (prefetch_end_index_ = cell_index_;
         prefetch_end_index_ < cells_.size() && byte_count <= prefetch_bytes_;
         ++prefetch_end_index_) {
      byte_count += uint64_t{cells_[prefetch_end_index_].overflow_page_count} * GetUsableSize();
    }
    prefetch_bytes_ = std::min(8 * byte_count, kPageBatchBytes / 2);
    if (prefetch_end_index_ == cell_index_ + 1 || byte_count > kPageBatchBytes) return {};
    ASSIGN_OR_RETURN(
        const auto chains,
        ListOverflowChains(version_.pages,
                           std::span(cells_).first(prefetch_end_index_).subspan(cell_index_)));
    std::vector<PageNumber> last_pages;  // ListOverflowChains has read the others.
    for (const std::vector<PageNumber>& chain : chains) {
      if (!chain.empty()) last_pages.push_back(chain.back());
    }
    version_.pages.PrefetchPages(last_pages);
    return {};
  }

  const ComparedVersion& version_;
  const TableLayout& layout_;
  const RowChangeVisitor& visitor_;
  std::span<const CellRange> remaining_ranges_;
  std::vector<Bytes> images_;
  std::vector<Cell> cells_;  // They point into `images_`.
  size_t cell_index_ = 0;
  size_t prefetch_end_index_ = 0;
  uint64_t prefetch_bytes_ = 0;
  std::string long_record_;
  TableRow row_;
  bool is_decoded_ = false;
};

bool IsSameValue(const Value& left, const Value& right) {
  return left == right && std::signbit(left.real) == std::signbit(right.real);
}

// Pairs the rows of two versions of a table. Correctness needs no order: a row that is not paired
// with its counterpart is a delete and an insert. So a key with an unknown collation works too.
class RowMerger {
 public:
  RowMerger(const TreeDiff& diff, const TableLayout& layout, const RowChangeVisitor& visitor,
            std::span<const CellRange> base_ranges, std::span<const CellRange> next_ranges)
      : diff_(diff),
        layout_(layout),
        visitor_(visitor),
        base_(diff.GetBase(), layout, base_ranges, visitor),
        next_(diff.GetNext(), layout, next_ranges, visitor) {}

  // Visits either the deletes, or the other changes.
  Status MergeRows(bool visits_deletes) {
    RETURN_IF_ERROR(base_.AdvanceRow());
    RETURN_IF_ERROR(next_.AdvanceRow());
    while (!(visits_deletes ? base_ : next_).IsAtEnd()) {
      ASSIGN_OR_RETURN(const std::partial_ordering order, CompareRows());
      const bool has_base = !std::is_gt(order);
      const bool has_next = std::is_gteq(order);
      if (has_base && has_next) {
        RETURN_IF_ERROR(VisitPair(visits_deletes));
      } else if (has_base == visits_deletes) {
        RETURN_IF_ERROR(VisitUnpairedRow(visits_deletes));
      }
      if (has_base) RETURN_IF_ERROR(base_.AdvanceRow());
      if (has_next) RETURN_IF_ERROR(next_.AdvanceRow());
    }
    return {};
  }

 private:
  Result<std::partial_ordering> CompareRows() {
    if (base_.IsAtEnd()) return std::partial_ordering::greater;
    if (next_.IsAtEnd()) return std::partial_ordering::less;
    if (!layout_.is_without_rowid) {
      return std::partial_ordering(base_.GetCell().rowid <=> next_.GetCell().rowid);
    }
    if (diff_.IsSameCell(base_.GetCell(), next_.GetCell())) {
      return std::partial_ordering::equivalent;
    }
    ASSIGN_OR_RETURN(const TableRow* before, base_.ReadRow());
    ASSIGN_OR_RETURN(const TableRow* after, next_.ReadRow());
    for (const TableLayout::KeyColumn& key : layout_.primary_key) {
      const Value& left = (key.is_descending ? after : before)->values[key.column_index];
      const Value& right = (key.is_descending ? before : after)->values[key.column_index];
      const auto order = CompareValues(left, right, key.collation, diff_.GetNext().header.encoding);
      if (!std::is_eq(order)) return order;
    }
    return std::partial_ordering::equivalent;
  }

  Status VisitUnpairedRow(bool is_delete) {
    ASSIGN_OR_RETURN(const TableRow* row, (is_delete ? base_ : next_).ReadRow());
    return is_delete ? visitor_.visit_change(row, nullptr) : visitor_.visit_change(nullptr, row);
  }

  Status VisitPair(bool visits_deletes) {
    const bool is_keyed_by_rowid = layout_.has_rowid_alias || layout_.primary_key.empty();
    if ((visits_deletes && is_keyed_by_rowid) ||
        diff_.IsSameCell(base_.GetCell(), next_.GetCell())) {
      return {};
    }
    ASSIGN_OR_RETURN(const TableRow* before, base_.ReadRow());
    ASSIGN_OR_RETURN(const TableRow* after, next_.ReadRow());
    if (!std::ranges::all_of(layout_.primary_key, [&](const TableLayout::KeyColumn& key) {
          return IsSameValue(before->values[key.column_index], after->values[key.column_index]);
        })) {
      return VisitUnpairedRow(visits_deletes);
    }
    if (visits_deletes || std::ranges::equal(before->values, after->values, IsSameValue)) return {};
    return visitor_.visit_change(before, after);
  }

  const TreeDiff& diff_;
  const TableLayout& layout_;
  const RowChangeVisitor& visitor_;
  RowCursor base_;
  RowCursor next_;
};

}  // namespace

Status VisitRowChanges(const TreeDiff& diff, const ComparedTable& table,
                       const RowChangeVisitor& visitor) {
  ASSIGN_OR_RETURN(
      const auto base_ranges,
      ListCellRanges(diff.GetBase(), table.layout, table.base_root_page, table.pages.base_pages));
  ASSIGN_OR_RETURN(
      const auto next_ranges,
      ListCellRanges(diff.GetNext(), table.layout, table.next_root_page, table.pages.next_pages));
  if (!base_ranges.empty()) {
    RETURN_IF_ERROR(RowMerger(diff, table.layout, visitor, base_ranges, next_ranges)
                        .MergeRows(/*visits_deletes=*/true));
  }
  return RowMerger(diff, table.layout, visitor, base_ranges, next_ranges)
      .MergeRows(/*visits_deletes=*/false);
}

}  // namespace coldpage
