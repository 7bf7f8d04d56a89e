// The functions of TreeCursor that predict what a write reads. See journal/write-prediction.md.

#include <algorithm>
#include <bit>
#include <climits>

#include "prefetch/interpreter/tree_cursor.h"

namespace coldpage {
namespace {

constexpr size_t kMaxWrittenRowCount = 1000;
constexpr int64_t kMaxCreatedRowid = INT64_MAX - INT32_MAX;  // Leaves room for the additions.
constexpr size_t kMaxWrittenEntryCount = 64;  // In one index. Each seek compares with all of them.
// Decoding and comparing the rowid of one index entry.
constexpr Duration kEntrySearchTime = std::chrono::nanoseconds(2);
// An entry whose key confines it to this many leaves is not searched for by its rowid.
constexpr double kMaxUnsearchedLeafCount = 3;
// A split puts new pages beside a leaf, and each merge brings a further stored one next to it.
constexpr size_t kMaxSplitDistance = 2;
constexpr size_t kMaxMergeDistance = 6;
// Upper estimates. A row can fill a leaf, and an index leaf has dozens of entries.
constexpr double kPagesPerTableRow = 1;
constexpr double kPagesPerIndexEntry = 1.0 / 8;

}  // namespace

// The free space of an absent leaf is not known, so any write can split or merge it.
void TreeCursor::PredictRebalance(std::optional<size_t> inserted_bytes) {
  const size_t overflow_page_count =
      inserted_bytes.value_or(0) / state_.reader.GetHeader().usable_size;
  state_.writes.allocations.PredictAllocation(root_page_,
                                              static_cast<double>(overflow_page_count + 1));
  // Speculation fetches a range of candidates whole, without the siblings at its ends.
  if (position_ == Position::kUnknownLeaf && (!last_candidate_ || key_[0].IsUnknown())) return;
  const size_t max_distance = inserted_bytes ? kMaxSplitDistance : kMaxMergeDistance;
  PredictSiblings(path_, max_distance);
  // Its predecessor replaces an entry of an interior page, so the same key returns to the next
  // leaf.
  if (TreePath next = path_; position_ == Position::kSeparator && next.Advance(false))
    PredictSiblings(next, max_distance);
  if (last_candidate_ && last_candidate_->GetLeaf().leaf_page != path_.GetLeaf().leaf_page)
    PredictSiblings(*last_candidate_, max_distance);
}

// A rebalance gives a leaf other siblings, which a later write to it reads, even under another
// parent page. It takes many writes to fill or to empty a leaf again, so the distance grows slowly.
void TreeCursor::PredictSiblings(const TreePath& path, size_t max_distance) {
  std::vector<PageNumber> siblings = path.ListSiblings();
  std::map<PageNumber, size_t>& write_counts = state_.writes.write_counts;
  size_t write_count = 0;
  for (const PageNumber sibling : siblings)
    write_count = std::max(write_count, write_counts[sibling]);
  write_counts[path.GetLeaf().leaf_page] = ++write_count;
  const size_t distance =
      write_count == 1 ? 0 : std::min<size_t>(std::bit_width(write_count), max_distance);
  for (const bool is_backward : {false, true}) {
    TreePath neighbor = path;
    for (size_t count = 0; count < distance && neighbor.Advance(is_backward); ++count)
      siblings.push_back(neighbor.GetLeaf().leaf_page);
  }
  for (const PageNumber sibling : siblings) {
    state_.prediction.PredictPage(root_page_, sibling);
    state_.prediction.PredictPointerMapEntry(root_page_, sibling);
  }
}

void TreeCursor::PredictRemoval() {
  const size_t page_count = state_.prediction.GetOverflowPageCount();
  predicted_column_ = -1;
  PredictColumn(INT_MAX);
  state_.writes.allocations.PredictDeallocation(
      root_page_, static_cast<double>(state_.prediction.GetOverflowPageCount() - page_count) +
                      kPagesPerTableRow);
}

void TreeCursor::Insert(const Register* rowid, Key fields, bool is_uncertain) {
  const Key key =
      rowid != nullptr ? Key(rowid, 1) : fields.first(std::min(fields.size(), key_info_.size()));
  if (key.empty() || IsTable() != (rowid != nullptr)) return;
  // The cursor can be in a loop, whose position the write keeps.
  TreeCursor writer(state_, root_page_, key_info_, false);
  const Truth has_row =
      writer.SeekStoredRow({.key = key, .is_equality = true, .is_single_row = true});
  const std::partial_ordering order = writer.CompareRow(key);
  const bool holds_rows = IsTable() || fields.size() > key.size() + 1;
  if (holds_rows && has_row != Truth::kFalse && !std::is_lt(order) && !std::is_gt(order))
    writer.PredictRemoval();
  size_t payload_bytes = 0;
  for (const Register& field : fields)
    payload_bytes += field.IsUnknown() ? kMaxPlannedValueBytes : field.bytes.size();
  writer.PredictRebalance(payload_bytes);
  if (!fields.empty()) RecordWrittenRow(rowid, fields, is_uncertain);
}

// A written table row replaces the stored one, so it must be certain. A written index entry is
// visited in addition to the stored ones.
void TreeCursor::RecordWrittenRow(const Register* rowid, Key fields, bool is_uncertain) {
  PlannedWrites& writes = state_.writes;
  if (rowid == nullptr) {
    std::vector<Key>& entries = writes.index_entries[root_page_];
    if (entries.size() < kMaxWrittenEntryCount) entries.push_back(state_.values.CopyRecord(fields));
  } else if (rowid->IsInteger() && !is_uncertain &&
             writes.table_rows.size() < kMaxWrittenRowCount) {
    writes.table_rows[{root_page_, rowid->integer}] = state_.values.CopyRecord(fields);
  }
}

bool TreeCursor::FindWrittenRow(Key key) {
  if (!IsTable() || !key[0].IsInteger()) return false;
  const auto& rows = state_.writes.table_rows;
  const auto row = rows.find({root_page_, key[0].integer});
  if (row == rows.end()) return false;
  key_.assign(1, key[0]);
  last_candidate_.reset();
  DescendToKey(path_, key, false, false);
  written_row_ = row->second;
  position_ = Position::kWrittenRow;
  is_key_known_ = true;
  return true;
}

// Newest first, because a lookup of one row sees only the first match.
bool TreeCursor::FindWrittenEntry(size_t end_index) {
  const auto& index_entries = state_.writes.index_entries;
  const auto entries = index_entries.find(root_page_);
  if (entries == index_entries.end() || !is_equality_) return false;
  for (size_t index = std::min(end_index, entries->second.size()); index-- > 0;) {
    state_.budget.AddSteps(1);
    if (std::is_neq(state_.values.CompareKeys(entries->second[index], key_, key_info_))) continue;
    written_row_ = entries->second[index];
    written_entry_index_ = index;
    position_ = Position::kWrittenRow;
    is_key_known_ = false;
    row_count = 0;  // It is visited out of order, so it must not fill a LIMIT.
    return true;
  }
  return false;
}

Truth TreeCursor::AdvanceFromWrittenEntry() {
  if (FindWrittenEntry(written_entry_index_)) return Truth::kTrue;
  const std::vector<Register> key = key_;
  return SeekStoredRow({.key = key, .is_backward = is_backward_, .is_equality = true});
}

void TreeCursor::Delete() {
  PredictRemoval();
  PredictRebalance(std::nullopt);
}

void TreeCursor::DeleteEntry(Key key, const Register& rowid, bool /*is_uncertain*/) {
  key = key.first(std::min(key.size(), key_info_.size()));
  if (key.empty()) return;
  state_.writes.allocations.PredictDeallocation(root_page_, kPagesPerIndexEntry);
  TreeCursor writer(state_, root_page_, key_info_, false);
  if (!IsExactKey(key) && rowid.IsInteger() && writer.FindRowidLeaf(key, rowid.integer)) {
    state_.prediction.PredictPage(root_page_, writer.path_.GetLeaf().leaf_page);
    state_.prediction.PredictOverflow(writer.path_.GetLeaf(), std::nullopt, INT_MAX);
  } else {
    writer.SeekStoredRow({.key = key, .is_equality = true, .is_single_row = true});
  }
  writer.PredictRebalance(std::nullopt);
}

// The search alternates between both ends of the candidates, because the newest and the oldest rows
// change most often, and an index on a time has them there. All searches together may take as long
// as the round that they save.
bool TreeCursor::FindRowidLeaf(Key key, int64_t rowid) {
  std::array<TreePath, 2> ends = {path_, path_};
  DescendToKey(ends[0], key, false, false);
  DescendToKey(ends[1], key, true, true);
  if (!state_.reader.UsesJoinIndex() ||
      ends[0].EstimateDistance(ends[1]) < kMaxUnsearchedLeafCount) {
    return false;
  }
  const CostModel& model = state_.policy.GetCostModel();
  const size_t max_entry_count =
      model.EstimateRoundTime() / model.EstimateCpuTime(kEntrySearchTime);
  size_t& entry_count = state_.writes.searched_entry_count;
  for (bool is_backward = true; entry_count < max_entry_count; is_backward = !is_backward) {
    TreePath& path = ends[is_backward ? 1 : 0];
    const bool is_last = ends[0].GetLeaf().leaf_page == ends[1].GetLeaf().leaf_page;
    LeafSummary* summary = state_.reader.GetJoinIndex().FindLeafSummary(path.GetLeaf());
    if (summary == nullptr) return false;
    entry_count += summary->GetCellCount();
    if (summary->HasRowid(rowid)) {
      path_ = path;
      return true;
    }
    const std::optional<Cell> separator = path.GetSeparator(false);
    if (separator && ReadCellColumn(*separator, kRowidColumn) == Value::CreateInteger(rowid)) {
      path_ = path;
      return true;
    }
    if (is_last || !path.Advance(is_backward)) break;
  }
  return false;
}

Register TreeCursor::CreateRowid() {
  TreeCursor reader(state_, root_page_, {}, true);
  int64_t rowid = 0;
  if (reader.Seek({.is_backward = true}) != Truth::kFalse) {
    const Register last = reader.ReadColumn(kRowidColumn);
    // Any rowid above the stored ones reaches the same leaves.
    const int64_t min_rowid = std::clamp<int64_t>(last.integer, 0, kMaxCreatedRowid);
    rowid = last.IsInteger() ? min_rowid : min_rowid + state_.reader.GetHeader().page_size;
  }
  const auto& written_rows = state_.writes.table_rows;
  if (auto row = written_rows.lower_bound({root_page_, INT64_MAX});
      row != written_rows.begin() && (--row)->first.first == root_page_) {
    rowid = std::max(rowid, row->first.second);
  }
  return Value::CreateInteger(rowid + 1);
}

}  // namespace coldpage
