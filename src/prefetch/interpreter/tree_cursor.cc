#include "prefetch/interpreter/tree_cursor.h"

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
constexpr size_t kMaxSkippedRowCount = 4096;
constexpr size_t kParsedCellsPerStep = 4;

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

// Returns whether the leaf has every rowid within its bounds, `rowid` among them.
bool HasConsecutiveRowids(const LeafAddress& leaf, size_t cell_count, const Register& rowid) {
  return rowid.IsInteger() && leaf.min_rowid <= rowid.integer && rowid.integer <= leaf.max_rowid &&
         cell_count > 0 &&
         static_cast<uint64_t>(leaf.max_rowid) - static_cast<uint64_t>(leaf.min_rowid) ==
             cell_count - 1;
}

bool HasOverflowCell(const BtreePage& page) {
  for (size_t index = 0; index < page.GetCellCount(); ++index) {
    const std::optional<Cell> cell = page.GetCell(index);
    if (cell && cell->first_overflow_page != 0) return true;
  }
  return false;
}

}  // namespace

TreeCursor::TreeCursor(PlanState& state, PageNumber root_page, KeyInfo key_info, bool needs_cells)
    : state_(state),
      root_page_(root_page),
      key_info_(std::move(key_info)),
      needs_cells_(needs_cells),
      path_(state.reader, root_page) {}

std::partial_ordering TreeCursor::ComparePayload(std::string_view payload, Key key) const {
  RecordReader reader(payload);
  for (size_t column = 0; column < key.size(); ++column) {
    if (!reader.HasNext()) return std::partial_ordering::unordered;
    const auto order =
        state_.values.CompareKeyColumn(reader.ReadNext(), key[column], key_info_, column);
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
      state_.budget.AddSteps(1);
      const Cell cell = page.GetCell(index).value_or(Cell{});
      if (IsTable()) {
        const auto order =
            state_.values.Compare(Value::CreateInteger(cell.rowid), key[0], Collation::kBinary);
        return IsBeforeKey(order, false, is_upper_bound);
      }
      if (cell.first_overflow_page != 0) state_.prediction.PredictCellOverflow(root_page_, cell);
      return IsBeforeKey(ComparePayload(cell.local_payload, key), is_after_equal, is_upper_bound);
    });
  });
}

void TreeCursor::LoadLeaf(bool decodes_cells) {
  const LeafAddress& leaf = path_.GetLeaf();
  state_.prediction.PredictPage(root_page_, leaf.leaf_page);
  // Such a plan is made so that other threads decompress the leaves of its tables.
  const bool is_absent =
      state_.prediction.IsAllAbsent() && IsTable() && !state_.reader.IsTreeEmbedded(root_page_);
  page_ =
      decodes_cells && !is_absent ? state_.reader.FindLeaf(leaf.leaf_page, leaf_buffer_) : nullptr;
  // A search and a range test read the overflow pages of the index entries that they compare. The
  // join index is slow for a leaf that many commits changed, so a resident leaf is checked first.
  if (!IsTable() && !key_.empty() && state_.reader.GetJoinIndex().MayHaveOverflowChains(leaf)) {
    if (page_ != nullptr) state_.budget.AddSteps(page_->GetCellCount() / kParsedCellsPerStep);
    if (page_ == nullptr || HasOverflowCell(*page_))
      state_.prediction.PredictOverflow(leaf, std::nullopt, INT_MAX);
  }
  summary_ = decodes_cells && page_ == nullptr ? state_.reader.FindLeafSummary(leaf) : nullptr;
  cell_count_ = page_ != nullptr      ? page_->GetCellCount()
                : summary_ != nullptr ? summary_->GetCellCount()
                                      : 0;
}

void TreeCursor::EnterLeaf(bool decodes_cells) {
  const LoadedLeaf leaf{path_.GetLeaf().leaf_page, decodes_cells, !key_.empty()};
  if (std::exchange(loaded_leaf_, leaf) != leaf) LoadLeaf(decodes_cells);
  ++entered_leaf_count_;
  position_ = page_ != nullptr || summary_ != nullptr ? Position::kCell : Position::kOpaqueLeaf;
  predicted_column_ = -1;
  row_round_count_ = 1;
}

// An underestimate, so that a LIMIT does not end the loop early. The rowids of a table can have
// gaps of any size, so its separators give none.
double TreeCursor::EstimateLeafRowCount() const {
  const double half_page_bytes = state_.reader.GetHeader().usable_size / 2.0;
  const std::optional<Cell> cell = IsTable() ? std::nullopt : path_.GetSeparator(false);
  return cell ? std::max(1.0, half_page_bytes / static_cast<double>(cell->bytes.size())) : 1;
}

double TreeCursor::CountRows() {
  if (position_ != Position::kOpaqueLeaf || !IsTable() || row_count < 1) return row_count;
  const LeafSummary* summary = state_.reader.FindLeafSummary(path_.GetLeaf());
  return summary == nullptr ? row_count
                            : std::max(static_cast<double>(summary->GetCellCount()), 1.0);
}

void TreeCursor::CheckRangeStart() {
  is_row_uncertain = false;
  row_count = position_ == Position::kOpaqueLeaf ? EstimateLeafRowCount() : 1;
  if (!is_start_pending_) return;
  if (CompareRow(key_) != std::partial_ordering::unordered) {
    is_start_pending_ = is_equality_ && !IsExactKey(key_);
    return;
  }
  if (is_equality_ && (position_ == Position::kOpaqueLeaf ||
                       ReadColumn(static_cast<int>(key_.size()) - 1).IsUnknown())) {
    // A prefix that matches is taken as equal, and a column that is not known as a filter.
    row_count = kUncertainRowCount;
  } else if (!is_equality_) {
    row_count = 0;
  }
}

Truth TreeCursor::Seek(const SeekRequest& request) {
  const Truth has_row = SeekStoredRow(request);
  return FindWrittenEntry(SIZE_MAX) ? Truth::kTrue : has_row;
}

Truth TreeCursor::SeekStoredRow(const SeekRequest& request) {
  key_.assign(request.key.begin(), request.key.end());
  is_equality_ = request.is_equality;
  is_backward_ = request.is_backward;
  is_key_known_ = false;
  is_start_pending_ = !key_.empty();
  entered_leaf_count_ = 0;
  last_candidate_.reset();
  row_count = 1;
  if (state_.prediction.IsReadDeferred() && !state_.reader.IsTreeEmbedded(root_page_)) {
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
  // A rowid is taken to exist, unless the test is cheap or that assumption may have failed.
  EnterLeaf(needs_cells_ || !request.is_single_row || !IsTable() ||
            state_.policy.GetHistory().failed_pass_count > 0 ||
            state_.reader.IsTreeEmbedded(root_page_));
  if (position_ == Position::kOpaqueLeaf) {
    CheckRangeStart();
    is_key_known_ = request.is_single_row && request.is_equality && !key_.empty();
    return key_.empty() ? Truth::kTrue : Truth::kUnknown;
  }
  const bool is_after_equal = request.is_backward == request.is_inclusive;
  size_t index = request.is_backward ? cell_count_ : 0;
  if (!key_.empty() && IsTable() && HasConsecutiveRowids(path_.GetLeaf(), cell_count_, key_[0])) {
    index = key_[0].integer - path_.GetLeaf().min_rowid + (is_after_equal ? 1 : 0);
  } else if (!key_.empty()) {
    index = FindPartitionPoint(cell_count_, [&](size_t middle) {
      state_.budget.AddSteps(1);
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
  if (!ChooseCandidateRow()) position_ = Position::kOpaqueLeaf;
  is_key_known_ = request.is_equality && (position_ == Position::kOpaqueLeaf || IsExactKey(key_));
  return Truth::kUnknown;
}

std::optional<size_t> TreeCursor::CountMatchedBytes() {
  state_.budget.AddSteps(1);
  size_t byte_count = 0;
  for (size_t column = 0; column < key_.size(); ++column) {
    const Register value = ReadColumn(IsTable() ? kRowidColumn : static_cast<int>(column));
    const auto order = state_.values.CompareKeyColumn(value, key_[column], key_info_, column);
    if (std::is_lt(order) || std::is_gt(order)) return std::nullopt;
    byte_count += std::min(value.bytes.size(), key_[column].bytes.size());
  }
  return byte_count;
}

// A prefix tells a key only from the neighbors that it had at the last compaction. A key that was
// inserted since can share that prefix, and then matches in more bytes.
bool TreeCursor::ChooseCandidateRow() {
  size_t best_index = cell_index_;
  std::optional<size_t> best_byte_count = CountMatchedBytes();
  while ((cell_index_ += is_backward_ ? -1 : 1) < cell_count_) {
    const std::partial_ordering order = CompareRow(key_);
    if (is_backward_ ? std::is_lt(order) : std::is_gt(order)) break;
    const std::optional<size_t> byte_count = CountMatchedBytes();
    if (byte_count == best_byte_count) return false;
    if (byte_count < best_byte_count) continue;
    best_index = cell_index_;
    best_byte_count = byte_count;
  }
  // The inserted key can also have moved to the parent page.
  const bool is_at_end = std::exchange(cell_index_, best_index) >= cell_count_;
  const auto separator = is_at_end && !IsTable() ? path_.GetSeparator(is_backward_) : std::nullopt;
  if (!separator) return true;
  separator_ = *separator;
  position_ = Position::kSeparator;
  const bool is_separator_better = CountMatchedBytes() > best_byte_count;
  position_ = Position::kCell;
  if (is_separator_better) EnterAdjacentLeaf(is_backward_);
  return true;
}

bool TreeCursor::IsRowExcluded() {
  if (!is_equality_ || key_.size() < 2) return false;
  state_.budget.AddSteps(1);
  bool is_order_unknown = false;
  for (size_t column = 0; column < key_.size(); ++column) {
    const auto order = state_.values.CompareKeyColumn(ReadColumn(static_cast<int>(column)),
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
  // known can also be followed over all of its few rows, if they or their leaves matter.
  const bool has_prefix = std::ranges::none_of(key_, &Register::IsUnknown);
  const bool is_loop = !request.is_single_row;
  const double max_distance = has_prefix && is_loop ? kMaxPrefixLeafCount : kMaxCandidateLeafCount;
  if (path_.EstimateDistance(last) < max_distance &&
      (has_prefix || (is_loop && !key_[0].IsUnknown() &&
                      (needs_cells_ || !state_.reader.IsTreeEmbedded(root_page_))))) {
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
  UnknownSeeks& seeks = state_.prediction.GetUnknownSeeks()[{round_count, root_page_}];
  unknown_seeks_ = &seeks;
  if (!last_candidate_ || state_.reader.IsTreeEmbedded(root_page_)) return false;
  const PageNumber last_page = last_candidate_->GetLeaf().leaf_page;
  if (path_.EstimateDistance(*last_candidate_) < kMaxCandidateLeafCount) {
    TreePath path = path_;
    for (int count = 0; count <= 2 * kMaxCandidateLeafCount; ++count) {
      state_.prediction.PredictPage(root_page_, path.GetLeaf().leaf_page);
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

// Interior pages have whole keys, and so has a section for a key that many rows repeat.
std::optional<Register> TreeCursor::CompletePrefix(Key key) {
  TreePath first = path_;
  TreePath last = path_;
  DescendToKey(first, key, false, false);
  DescendToKey(last, key, true, true);
  const int column = static_cast<int>(key.size()) - 1;
  const auto read_end_value = [&](bool is_backward) {
    if (first.GetLeaf().leaf_page != last.GetLeaf().leaf_page) {
      const std::optional<Cell> cell = (is_backward ? last : first).GetSeparator(is_backward);
      return cell ? ReadCellColumn(*cell, column) : Register::CreateUnknown(1);
    }
    const bool has_row =
        SeekStoredRow({.key = key, .is_backward = is_backward, .is_equality = true}) ==
            Truth::kTrue &&
        CompareRow(key) == std::partial_ordering::unordered;
    return has_row ? ReadColumn(column) : Register::CreateUnknown(1);
  };
  const Register value = read_end_value(false);
  if (!value.IsExact() || value != read_end_value(true)) return std::nullopt;
  return value;
}

Truth TreeCursor::Find(Key key) {
  if (FindWrittenRow(key)) return Truth::kTrue;
  const Truth has_row = Seek({.key = key, .is_equality = true, .is_single_row = true});
  if (has_row != Truth::kTrue) return has_row;
  const std::partial_ordering order = CompareRow(key);
  return order == std::partial_ordering::unordered ? Truth::kUnknown : ToTruth(std::is_eq(order));
}

Truth TreeCursor::Advance(bool is_backward) {
  if (position_ == Position::kWrittenRow && !IsTable()) return AdvanceFromWrittenEntry();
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
    if (!key_.empty()) state_.prediction.PredictCellOverflow(root_page_, separator_);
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
  double leaf_row_count = 0;
  if (position_ == Position::kCell) {
    const size_t current_index = cell_index_;
    while ((cell_index_ += is_backward ? -1 : 1) < cell_count_) {
      state_.budget.AddSteps(1);
      const std::partial_ordering order = CompareRow(end_key);
      if (is_backward ? std::is_lt(order) : std::is_gt(order)) break;
      ++leaf_row_count;
    }
    // Nested loops multiply their errors, so one that ends in this leaf is counted exactly.
    if (std::exchange(cell_index_, current_index) < cell_count_) return leaf_row_count;
  }
  const std::optional<LeafRange> leaves = GetRemainingLeaves(is_backward, end_key);
  if (!leaves) return 0;
  const size_t rows_per_leaf = needs_cells_ ? std::max<size_t>(cell_count_, 1) : 1;
  // With an end key, the range has one more leaf than the loop, which ends within the leaf before.
  const double leaf_count =
      leaves->first->EstimateDistance(*leaves->last) - (end_key.empty() ? 0 : 2);
  return leaf_row_count + std::max(leaf_count * static_cast<double>(rows_per_leaf), 1.0);
}

void TreeCursor::PredictRange(Key first_key, Key last_key, size_t max_leaf_count) {
  TreePath path = path_;
  TreePath last = path_;
  DescendToKey(path, first_key, false, false);
  DescendToKey(last, last_key, true, true);
  for (size_t count = 0; count < max_leaf_count; ++count) {
    state_.prediction.PredictPage(root_page_, path.GetLeaf().leaf_page);
    state_.prediction.PredictOverflow(path.GetLeaf(), std::nullopt, INT_MAX);
    if (path.GetLeaf().leaf_page == last.GetLeaf().leaf_page || !path.Advance(false)) break;
  }
}

}  // namespace coldpage
