#include "prefetch/tree_cursor.h"

#include <algorithm>
#include <climits>
#include <cmath>

#include "btree/record.h"

namespace coldpage {
namespace {

// A loop that needs no cell values counts rows exactly in this many leaves.
constexpr size_t kCountedLeafCount = 8;
// A key that is not exact but confined to this many leaves has them predicted as exact.
constexpr double kMaxCandidateLeafCount = 3;
// A loop whose key is a prefix is followed if the prefix matches at most this many leaves.
constexpr double kMaxPrefixLeafCount = 256;
// Ends a recursive query whose keys are all unknown.
constexpr int kMaxRoundCount = 12;
constexpr size_t kMaxUnknownRangeCount = 1024;
constexpr size_t kMaxWrittenRowCount = 1000;
constexpr size_t kMaxSkippedRowCount = 4096;
constexpr double kMinTableCellBytes = 32;

// Returns the first index below `count` for which `is_before` is false, or `count`.
template <typename Predicate>
size_t FindPartitionPoint(size_t count, Predicate is_before) {
  size_t low = 0;
  while (low < count) {
    const size_t middle = (low + count - 1) / 2;  // The cells that SQLite compares.
    if (is_before(middle)) {
      low = middle + 1;
    } else {
      count = middle;
    }
  }
  return low;
}

// An entry of unknown order is before the key only in a search for an upper bound.
bool IsBeforeKey(std::partial_ordering order, bool is_after_equal, bool is_upper_bound) {
  if (order == std::partial_ordering::unordered) return is_upper_bound;
  return std::is_lt(order) || (is_after_equal && std::is_eq(order));
}

Register ReadPayloadColumn(std::string_view payload, int column) {
  if (column == kRowidColumn) return ReadLastRecordColumn(payload);
  return ReadRecordColumn(payload, column).value_or(Value{.is_missing = true});
}

bool HasOverflowCell(const BtreePage& page) {
  for (size_t index = 0; index < page.GetCellCount(); ++index) {
    const std::optional<Cell> cell = page.GetCell(index);
    if (cell && cell->first_overflow_page != 0) return true;
  }
  return false;
}

}  // namespace

TreeCursor::TreeCursor(PageView& view, PageNumber root_page, KeyInfo key_info, bool needs_cells)
    : view_(view),
      root_page_(root_page),
      key_info_(std::move(key_info)),
      needs_cells_(needs_cells),
      path_(view, root_page) {}

std::partial_ordering TreeCursor::ComparePayload(std::string_view payload, Key key) const {
  RecordReader reader(payload);
  for (size_t column = 0; column < key.size(); ++column) {
    if (!reader.HasNext()) return std::partial_ordering::unordered;
    const auto order =
        view_.GetValues().CompareKeyColumn(reader.ReadNext(), key[column], key_info_, column);
    if (std::is_neq(order)) return order;
  }
  return std::partial_ordering::equivalent;
}

void TreeCursor::DescendToKey(TreePath& path, Key key, bool is_after_equal, bool is_upper_bound) {
  const LeafAddress& leaf = path.GetLeaf();
  if (IsTable() && key[0].IsInteger() && leaf.leaf_page != 0 && leaf.min_rowid <= key[0].integer &&
      key[0].integer <= leaf.max_rowid) {
    return;
  }
  path.Descend([&](const BtreePage& page) {
    if (IsTable() && key[0].IsInteger()) return page.FindRowidLowerBound(key[0].integer);
    return FindPartitionPoint(page.GetCellCount(), [&](size_t index) {
      view_.AddSteps(1);
      const Cell cell = page.GetCell(index).value_or(Cell{});
      if (IsTable()) {
        const auto order =
            view_.GetValues().Compare(Value::CreateInteger(cell.rowid), key[0], Collation::kBinary);
        return IsBeforeKey(order, false, is_upper_bound);
      }
      if (cell.first_overflow_page != 0) view_.PredictCellOverflow(root_page_, cell);
      return IsBeforeKey(ComparePayload(cell.local_payload, key), is_after_equal, is_upper_bound);
    });
  });
}

void TreeCursor::EnterLeaf(bool decodes_cells) {
  const LeafAddress& leaf = path_.GetLeaf();
  view_.PredictPage(root_page_, leaf.leaf_page);
  ++entered_leaf_count_;
  page_ = decodes_cells ? view_.FindLeaf(leaf.leaf_page, leaf_buffer_) : nullptr;
  // A search and a range test read the overflow pages of the index entries that they compare. The
  // join index is slow for a leaf that many commits changed, so a resident leaf is checked first.
  if (!IsTable() && !key_.empty() && (page_ == nullptr || HasOverflowCell(*page_))) {
    view_.PredictOverflow(leaf, std::nullopt, INT_MAX);
  }
  summary_ = decodes_cells && page_ == nullptr ? view_.FindLeafSummary(leaf) : nullptr;
  cell_count_ = page_ != nullptr      ? page_->GetCellCount()
                : summary_ != nullptr ? summary_->GetCellCount()
                                      : 0;
  position_ = page_ != nullptr || summary_ != nullptr ? Position::kCell : Position::kOpaqueLeaf;
  predicted_column_ = -1;
  row_round_count_ = 1;
}

// An underestimate, so that a LIMIT does not end the loop early.
double TreeCursor::EstimateLeafRowCount() const {
  const double half_page_bytes = view_.GetHeader().usable_size / 2.0;
  const LeafAddress& leaf = path_.GetLeaf();
  if (!IsTable()) {
    const std::optional<Cell> cell = path_.GetSeparator(false);
    return cell ? std::max(1.0, half_page_bytes / static_cast<double>(cell->bytes.size())) : 1;
  }
  const double span = static_cast<double>(leaf.max_rowid) - static_cast<double>(leaf.min_rowid);
  return span * kMinTableCellBytes > 8 * half_page_bytes ? 1 : std::max(1.0, span * 0.75);
}

void TreeCursor::CheckRangeStart() {
  is_row_uncertain = false;
  row_count = position_ == Position::kOpaqueLeaf ? EstimateLeafRowCount() : 1;
  if (!is_start_pending_) return;
  if (CompareRow(key_) != std::partial_ordering::unordered) {
    is_start_pending_ = is_equality_ && !IsExactKey(key_);
    return;
  }
  if (!is_equality_) {
    row_count = 0;
  } else if (position_ == Position::kOpaqueLeaf ||
             ReadColumn(static_cast<int>(key_.size()) - 1).IsUnknown()) {
    // A prefix that matches is taken as equal, and a column that is not known as a filter.
    row_count = kUncertainRowCount;
  }
}

Truth TreeCursor::Seek(const SeekRequest& request) {
  key_.assign(request.key.begin(), request.key.end());
  is_equality_ = request.is_equality;
  is_backward_ = request.is_backward;
  is_key_known_ = false;
  is_start_pending_ = !key_.empty();
  entered_leaf_count_ = 0;
  last_candidate_.reset();
  row_count = 1;
  if (view_.IsReadDeferred() && !view_.IsTreeEmbedded(root_page_)) {
    position_ = Position::kUnknownLeaf;
    unknown_seeks_ = nullptr;
    return Truth::kUnknown;
  }
  if (key_.empty()) {
    path_.DescendToEnd(request.is_backward);
    return SeekInLeaf(request);
  }
  if (!IsExactKey(key_)) return SeekUnknownKey(request);
  DescendToKey(path_, key_, request.is_backward == request.is_inclusive, request.is_backward);
  return SeekInLeaf(request);
}

Truth TreeCursor::SeekInLeaf(const SeekRequest& request) {
  EnterLeaf(needs_cells_ || !request.is_single_row || !IsTable());
  if (position_ == Position::kOpaqueLeaf) {
    CheckRangeStart();
    is_key_known_ = request.is_single_row && request.is_equality && !key_.empty();
    return key_.empty() ? Truth::kTrue : Truth::kUnknown;
  }
  const bool is_after_equal = request.is_backward == request.is_inclusive;
  size_t index = request.is_backward ? cell_count_ : 0;
  if (!key_.empty()) {
    index = FindPartitionPoint(cell_count_, [&](size_t middle) {
      view_.AddSteps(1);
      cell_index_ = middle;
      return IsBeforeKey(CompareRow(key_), is_after_equal, request.is_backward);
    });
  }
  // Starts one cell early, which can be outside the leaf.
  cell_index_ = request.is_backward ? index : index - 1;
  const Truth has_row = Advance(request.is_backward);
  if (has_row != Truth::kTrue || !request.is_single_row || !is_start_pending_ ||
      position_ != Position::kCell || CompareRow(key_) != std::partial_ordering::unordered) {
    return has_row;
  }
  const size_t first_candidate = cell_index_;
  do {
    cell_index_ += request.is_backward ? -1 : 1;
  } while (cell_index_ < cell_count_ && IsRowExcluded());
  if (cell_index_ < cell_count_ && CompareRow(key_) == std::partial_ordering::unordered) {
    position_ = Position::kOpaqueLeaf;
  }
  is_key_known_ = request.is_equality && (position_ == Position::kOpaqueLeaf || IsExactKey(key_));
  cell_index_ = first_candidate;
  return Truth::kUnknown;
}

bool TreeCursor::IsRowExcluded() {
  if (!is_equality_ || key_.size() < 2) return false;
  view_.AddSteps(1);
  bool is_order_unknown = false;
  for (size_t column = 0; column < key_.size(); ++column) {
    const auto order = view_.GetValues().CompareKeyColumn(ReadColumn(static_cast<int>(column)),
                                                          key_[column], key_info_, column);
    if (std::is_lt(order) || std::is_gt(order)) return is_order_unknown;
    is_order_unknown = is_order_unknown || std::is_neq(order);
  }
  return false;
}

Truth TreeCursor::SeekUnknownKey(const SeekRequest& request) {
  const int round_count = std::max(GetRoundCount(key_), 1);
  position_ = Position::kNoRow;
  if (round_count > kMaxRoundCount) return Truth::kFalse;
  TreePath& last = last_candidate_.emplace(path_);
  DescendToKey(path_, key_, false, false);
  DescendToKey(last, key_, true, true);
  // A prefix was chosen by the join index to single out one value. A loop whose leading column is
  // known can also be followed over all of its few rows.
  const bool has_prefix = std::ranges::none_of(key_, &Register::IsUnknown);
  const bool is_loop = !request.is_single_row;
  const double max_distance = has_prefix && is_loop ? kMaxPrefixLeafCount : kMaxCandidateLeafCount;
  if (path_.EstimateDistance(last) < max_distance &&
      (has_prefix || (is_loop && !key_[0].IsUnknown()))) {
    if (request.is_single_row && key_.size() > 1) RecordUnknownSeek(round_count);
    if (request.is_backward) path_ = last;
    return SeekInLeaf(request);
  }
  const bool needs_round = RecordUnknownSeek(round_count);
  position_ = Position::kUnknownLeaf;
  is_key_known_ = request.is_equality;
  is_row_uncertain = false;
  if (!request.is_single_row) row_count = kUncertainRowCount;

  row_round_count_ = round_count + (needs_round ? 1 : 0);
  return Truth::kUnknown;
}

bool TreeCursor::RecordUnknownSeek(int round_count) {
  UnknownSeeks& seeks = view_.GetUnknownSeeks()[{round_count, root_page_}];
  unknown_seeks_ = &seeks;
  if (!last_candidate_ || view_.IsTreeEmbedded(root_page_)) return false;
  const PageNumber last_page = last_candidate_->GetLeaf().leaf_page;
  if (path_.EstimateDistance(*last_candidate_) < kMaxCandidateLeafCount) {
    TreePath path = path_;
    for (int count = 0; count <= 2 * kMaxCandidateLeafCount; ++count) {
      view_.PredictPage(root_page_, path.GetLeaf().leaf_page);
      if (path.GetLeaf().leaf_page == last_page || !path.Advance(false)) break;
    }
    return false;
  }
  seeks.is_too_large = seeks.is_too_large || seeks.ranges.size() >= kMaxUnknownRangeCount;
  if (seeks.is_too_large) return true;
  LeafRange& range = seeks.ranges[{path_.GetLeaf().leaf_page, last_page}];
  if (!range.first)
    range = {std::make_shared<TreePath>(path_), std::make_shared<TreePath>(*last_candidate_)};
  return true;
}

Truth TreeCursor::Find(Key key) {
  if (IsTable() && key[0].IsInteger()) {
    const auto row = view_.GetWrittenRows().find({root_page_, key[0].integer});
    if (row != view_.GetWrittenRows().end()) {
      key_.assign(1, key[0]);
      DescendToKey(path_, key, false, false);
      written_row_ = row->second;
      position_ = Position::kWrittenRow;
      is_key_known_ = true;
      return Truth::kTrue;
    }
  }
  const Truth has_row = Seek({.key = key, .is_equality = true, .is_single_row = true});
  if (has_row != Truth::kTrue) return has_row;
  const std::partial_ordering order = CompareRow(key);
  return order == std::partial_ordering::unordered ? Truth::kUnknown : ToTruth(std::is_eq(order));
}

Truth TreeCursor::Advance(bool is_backward) {
  Truth has_row = AdvanceOneRow(is_backward);
  for (size_t count = 0; count < kMaxSkippedRowCount && has_row == Truth::kTrue && IsRowExcluded();
       ++count) {
    has_row = AdvanceOneRow(is_backward);
  }
  return has_row;
}

Truth TreeCursor::AdvanceOneRow(bool is_backward) {
  is_key_known_ = false;
  predicted_column_ = -1;
  if (position_ == Position::kCell) {
    cell_index_ += is_backward ? -1 : 1;
    if (cell_index_ < cell_count_) {
      CheckRangeStart();
      return Truth::kTrue;
    }
  }
  return EnterAdjacentLeaf(is_backward);
}

Truth TreeCursor::EnterAdjacentLeaf(bool is_backward) {
  const Position position = std::exchange(position_, Position::kNoRow);
  if (position == Position::kNoRow || position >= Position::kUnknownLeaf) return Truth::kFalse;
  if (!IsTable() && position != Position::kSeparator) {
    // Interior pages of an index hold entries that are in no leaf.
    const std::optional<Cell> separator = path_.GetSeparator(is_backward);
    if (!separator) return Truth::kFalse;
    if (is_backward) path_.Advance(true);
    separator_ = *separator;
    position_ = Position::kSeparator;
    if (!key_.empty()) view_.PredictCellOverflow(root_page_, separator_);
  } else {
    const bool is_on_leaf = position == Position::kSeparator && is_backward;
    if (!is_on_leaf && !path_.Advance(is_backward)) return Truth::kFalse;
    EnterLeaf(needs_cells_ || entered_leaf_count_ < kCountedLeafCount);
    if (position_ == Position::kCell && cell_count_ == 0) position_ = Position::kOpaqueLeaf;
    cell_index_ = is_backward ? cell_count_ - 1 : 0;
  }
  CheckRangeStart();
  return Truth::kTrue;
}

std::partial_ordering TreeCursor::CompareRow(Key key) {
  if (position_ == Position::kUnknownLeaf) return std::partial_ordering::unordered;
  for (size_t column = 0; column < key.size(); ++column) {
    const Register value = ReadColumn(IsTable() ? kRowidColumn : static_cast<int>(column));
    const auto order = view_.GetValues().CompareKeyColumn(value, key[column], key_info_, column);
    if (std::is_neq(order)) return order;
  }
  return std::partial_ordering::equivalent;
}

// The separators around a leaf bound its rowids, and fix the key columns in which they agree.
Register TreeCursor::ReadOpaqueColumn(int column) const {
  const Register unknown = Register::CreateUnknown(1);
  if (IsTable()) {
    const LeafAddress& leaf = path_.GetLeaf();
    return column == kRowidColumn ? Register::CreateBounded(leaf.min_rowid, leaf.max_rowid, 1)
                                  : unknown;
  }
  const std::optional<Cell> before = path_.GetSeparator(true);
  const std::optional<Cell> after = path_.GetSeparator(false);
  if (!before || !after) return unknown;
  RecordReader before_reader(before->local_payload);
  RecordReader after_reader(after->local_payload);
  for (int index = 0; before_reader.HasNext() && after_reader.HasNext(); ++index) {
    const Register first = before_reader.ReadNext();
    const Register last = after_reader.ReadNext();
    const bool is_target = column == kRowidColumn ? !before_reader.HasNext() : index == column;
    if (is_target && first.IsInteger() && last.IsInteger()) {
      const auto [min_integer, max_integer] = std::minmax(first.integer, last.integer);
      return Register::CreateBounded(min_integer, max_integer, 1);
    }
    if (std::is_neq(view_.GetValues().CompareKeyColumn(first, last, key_info_, index))) break;
    if (is_target) return first;
  }
  return unknown;
}

Register TreeCursor::ReadCellColumn(const Cell& cell, int column) {
  const Register value = ReadPayloadColumn(cell.local_payload, column);
  if (value.IsExact() || cell.first_overflow_page == 0) return value;
  const std::string_view payload = view_.FindPayload(cell);
  return payload.empty() ? value : ReadPayloadColumn(payload, column);
}

Register TreeCursor::ReadColumn(int column) {
  const int key_index = IsTable() ? (column == kRowidColumn ? 0 : -1) : column;
  if (is_key_known_ && key_index >= 0 && static_cast<size_t>(key_index) < key_.size()) {
    return key_[key_index];
  }
  switch (position_) {
    case Position::kCell: {
      if (summary_ != nullptr) return summary_->GetColumn(cell_index_, column);
      const std::optional<Cell> cell = page_->GetCell(cell_index_);
      if (!cell) return Register::CreateUnknown(1);
      if (IsTable() && column == kRowidColumn) return Value::CreateInteger(cell->rowid);
      Register value = ReadCellColumn(*cell, column);
      if (leaf_buffer_.page && value.HasBytes())
        value.bytes = view_.GetValues().CreateBlob(value.bytes).bytes;
      return value;
    }
    case Position::kSeparator:
      return ReadCellColumn(separator_, column);
    case Position::kOpaqueLeaf:
      return ReadOpaqueColumn(column);
    case Position::kWrittenRow:
      if (static_cast<size_t>(column) < written_row_.size()) return written_row_[column];
      return Value::CreateNull();
    default:
      return Register::CreateUnknown(row_round_count_);
  }
}

void TreeCursor::PredictColumn(int column) {
  if (position_ == Position::kUnknownLeaf && unknown_seeks_ != nullptr) {
    unknown_seeks_->max_column = std::max(unknown_seeks_->max_column, column);
  }
  if (column <= predicted_column_) return;
  predicted_column_ = column;
  if (position_ == Position::kSeparator) {
    if (separator_.first_overflow_page != 0) view_.PredictCellOverflow(root_page_, separator_);
    return;
  }
  if (position_ != Position::kCell && position_ != Position::kOpaqueLeaf) return;
  std::optional<Cell> cell;
  if (position_ == Position::kCell && page_ != nullptr) {
    cell = page_->GetCell(cell_index_);
    if (!cell || cell->first_overflow_page == 0 ||
        static_cast<size_t>(column) < CountLocalColumns(cell->local_payload)) {
      return;
    }
  }
  const Register rowid = IsTable() ? ReadColumn(kRowidColumn) : Register();
  predicted_column_ = view_.PredictOverflow(
      path_.GetLeaf(), rowid.IsInteger() ? std::optional(rowid.integer) : std::nullopt, column);
  if (cell && !view_.GetPredictedPages().contains(cell->first_overflow_page)) {
    view_.PredictCellOverflow(root_page_, *cell);
  }
}

std::optional<LeafRange> TreeCursor::GetRemainingLeaves(bool is_backward, Key end_key) {
  if (position_ == Position::kNoRow || position_ >= Position::kUnknownLeaf) return std::nullopt;
  const auto start = std::make_shared<TreePath>(path_);
  const auto end = std::make_shared<TreePath>(path_);
  if (end_key.empty()) {
    end->DescendToEnd(!is_backward);
  } else {
    DescendToKey(*end, end_key, !is_backward, !is_backward);
    end->Advance(is_backward);  // The row that fails the end test can be in the next leaf.
  }
  const LeafRange range = is_backward ? LeafRange{end, start} : LeafRange{start, end};
  return range.first->EstimateDistance(*range.last) < 0 ? LeafRange{start, start} : range;
}

double TreeCursor::EstimateRemainingRowCount(bool is_backward, Key end_key) {
  const std::optional<LeafRange> leaves = GetRemainingLeaves(is_backward, end_key);
  if (!leaves) return 0;
  const size_t rows_per_leaf = needs_cells_ ? std::max<size_t>(cell_count_, 1) : 1;
  double row_count =
      leaves->first->EstimateDistance(*leaves->last) * static_cast<double>(rows_per_leaf);
  if (position_ != Position::kCell) return row_count;
  const size_t current_index = cell_index_;
  while ((cell_index_ += is_backward ? -1 : 1) < cell_count_) {
    view_.AddSteps(1);
    const std::partial_ordering order = CompareRow(end_key);
    if (is_backward ? std::is_lt(order) : std::is_gt(order)) break;
    ++row_count;
  }
  cell_index_ = current_index;
  return row_count;
}

// The free space of an absent leaf is not known, so any write can split or merge it.
void TreeCursor::PredictRebalance() {
  view_.PredictAllocation(root_page_, path_.GetLeaf().leaf_page);
  // Speculation fetches a short range of candidates whole, without the siblings at its ends.
  const bool has_candidates =
      last_candidate_ && path_.EstimateDistance(*last_candidate_) < kMaxPrefixLeafCount;
  if (position_ == Position::kUnknownLeaf && !has_candidates) return;
  for (const PageNumber sibling : path_.ListSiblings()) view_.PredictPage(root_page_, sibling);
  if (!has_candidates) return;
  for (const PageNumber sibling : last_candidate_->ListSiblings())
    view_.PredictPage(root_page_, sibling);
}

void TreeCursor::Insert(const Register* rowid, Key fields, bool is_uncertain) {
  const Key key =
      rowid != nullptr ? Key(rowid, 1) : fields.first(std::min(fields.size(), key_info_.size()));
  if (key.empty() || IsTable() != (rowid != nullptr)) return;
  // The cursor can be in a loop, whose position the write keeps.
  TreeCursor writer(view_, root_page_, key_info_, false);
  writer.Seek({.key = key, .is_equality = true, .is_single_row = true});
  if (IsTable()) writer.PredictColumn(INT_MAX);
  writer.PredictRebalance();
  if (rowid != nullptr && rowid->IsInteger() && !is_uncertain && !fields.empty() &&
      view_.GetWrittenRows().size() < kMaxWrittenRowCount) {
    view_.GetWrittenRows()[{root_page_, rowid->integer}] = view_.GetValues().CopyRecord(fields);
  }
}

void TreeCursor::Delete() {
  PredictColumn(INT_MAX);
  PredictRebalance();
}

// Removing an entry reads the same pages as inserting it.
void TreeCursor::DeleteEntry(Key key, const Register& rowid, bool is_uncertain) {
  if (!IsTable() && !key.empty() && key[0].IsUnknown() && rowid.IsInteger()) {
    TreeCursor writer(view_, root_page_, key_info_, false);
    if (writer.FindRowidLeaf(rowid.integer)) {
      view_.PredictPage(root_page_, writer.path_.GetLeaf().leaf_page);
      view_.PredictOverflow(writer.path_.GetLeaf(), std::nullopt, INT_MAX);
      return writer.PredictRebalance();
    }
  }
  Insert(nullptr, key, is_uncertain);
}

// Backward, because recent rows change most often and an index on a time has them at its end.
bool TreeCursor::FindRowidLeaf(int64_t rowid) {
  if (!view_.StartRowidSearch(root_page_)) return false;
  path_.DescendToEnd(true);
  // The page count bounds the search in a malformed tree.
  for (size_t count = 0; count < view_.GetSnapshot().GetPageCount(); ++count) {
    LeafSummary* summary = view_.GetJoinIndex().FindLeafSummary(path_.GetLeaf());
    if (summary == nullptr) return false;
    if (summary->HasRowid(rowid)) return true;
    const std::optional<Cell> separator = path_.GetSeparator(true);
    if (!separator || !path_.Advance(true)) return false;
    const Register separator_rowid = ReadCellColumn(*separator, kRowidColumn);
    if (separator_rowid.IsInteger() && separator_rowid.integer == rowid) return true;
  }
  return false;
}

Register TreeCursor::CreateRowid() {
  TreeCursor reader(view_, root_page_, {}, true);
  int64_t rowid = 0;
  if (reader.Seek({.is_backward = true}) != Truth::kFalse) {
    const Register last = reader.ReadColumn(kRowidColumn);
    // Any rowid above the stored ones reaches the same leaves.
    const int64_t min_rowid = std::clamp<int64_t>(last.integer, 0, INT64_MAX / 2);
    rowid = last.IsInteger() ? min_rowid : min_rowid + view_.GetHeader().page_size;
  }
  const auto& written_rows = view_.GetWrittenRows();
  if (auto row = written_rows.upper_bound({root_page_, INT64_MAX / 2});
      row != written_rows.begin() && (--row)->first.first == root_page_) {
    rowid = std::max(rowid, row->first.second);
  }
  return Value::CreateInteger(rowid + 1);
}

void TreeCursor::PredictRange(Key first_key, Key last_key, size_t max_leaf_count) {
  TreePath path = path_;
  TreePath last = path_;
  DescendToKey(path, first_key, false, false);
  DescendToKey(last, last_key, true, true);
  for (size_t count = 0; count < max_leaf_count; ++count) {
    view_.PredictPage(root_page_, path.GetLeaf().leaf_page);
    view_.PredictOverflow(path.GetLeaf(), std::nullopt, INT_MAX);
    if (path.GetLeaf().leaf_page == last.GetLeaf().leaf_page || !path.Advance(false)) break;
  }
}

}  // namespace coldpage
