#include "prefetch/interpreter/ephemeral_cursor.h"

#include <algorithm>
#include <bit>
#include <functional>

namespace coldpage {
namespace {

constexpr size_t kMaxRowCount = 20'000;
// A sorter with exact keys only appends, so it takes further rows while the values are this small.
constexpr size_t kMaxSorterValueBytes = 16 * kMiB;
constexpr size_t kMovedRowsPerStep = 32;
// Longer searches among rows of unknown order return an unknown result.
constexpr size_t kMaxLinearSearchRowCount = 256;
constexpr size_t kMaxPrefixSortRowCount = 1024;

// The join index chose a prefix to single out one key, so two identical prefixes are taken to be
// equal. Without that, a recursive UNION over a cycle of such keys would not end.
bool HaveSameValue(const Value& left, const Value& right) {
  return left == right && (left.IsExact() || !left.bytes.empty());
}

bool IsSortableKey(Key key) {
  return key[0].IsExact() || (key[0].is_prefix && !key[0].bytes.empty());
}

}  // namespace

EphemeralCursor::EphemeralCursor(PlanState& state, KeyInfo key_info, bool is_unique)
    : EphemeralCursor(state, std::make_shared<Table>(Table{std::move(key_info), is_unique})) {}

EphemeralCursor::EphemeralCursor(PlanState& state, std::shared_ptr<Table> table)
    : state_(state), table_(std::move(table)) {
  std::erase_if(table_->positions, [](const auto& position) { return position.expired(); });
  table_->positions.push_back(position_);
}

std::unique_ptr<EphemeralCursor> EphemeralCursor::Duplicate() const {
  return std::unique_ptr<EphemeralCursor>(new EphemeralCursor(state_, table_));
}

size_t EphemeralCursor::FindBound(Key key, bool is_after_equal) const {
  const auto bound = std::ranges::partition_point(table_->rows, [&](const StoredRow& row) {
    state_.budget.AddSteps(1);
    const auto order = state_.values.CompareKeys(row.key, key, table_->key_info);
    return std::is_lt(order) || (is_after_equal && std::is_eq(order));
  });
  return bound - table_->rows.begin();
}

// Each row has the last position that its key allows, so a shorter prefix follows a longer one.
size_t EphemeralCursor::ReserveSortedPosition(Key key) {
  if (!IsSortableKey(key)) return (*table_->unsortable_row_count)++;
  const auto is_before_key = [&](const StoredRow& row) {
    state_.budget.AddSteps(1);
    for (size_t column = 0; column < std::min(row.key.size(), key.size()); ++column) {
      const Register& value = row.key[column];
      const auto order =
          state_.values.CompareKeyColumn(value, key[column], table_->key_info, column);
      if (std::is_lt(order) || std::is_gt(order)) return std::is_lt(order);
      if (std::is_neq(order))
        return value.IsExact() ||
               (!key[column].IsExact() && value.bytes.size() >= key[column].bytes.size());
    }
    return true;
  };
  const auto first = table_->rows.begin() + static_cast<ptrdiff_t>(*table_->unsortable_row_count);
  return std::partition_point(first, table_->rows.end(), is_before_key) - table_->rows.begin();
}

// The join index cuts a long key, such as a timestamp, and most prefixes still have a known order.
bool EphemeralCursor::ExcludesKey(Key key) {
  Table& table = *table_;
  std::deque<StoredRow>& rows = table.rows;
  if (!table.unsortable_row_count) {
    table.unsortable_row_count = 0;
    for (const StoredRow& row : std::exchange(rows, {})) {
      state_.budget.AddSteps(rows.size() / kMovedRowsPerStep);
      const size_t index = ReserveSortedPosition(row.key);
      rows.insert(rows.begin() + static_cast<ptrdiff_t>(index), row);
    }
  }
  if (excess_row_count >= rows.size() || excess_row_count < *table.unsortable_row_count)
    return false;
  const Key last_key = rows[rows.size() - 1 - excess_row_count + *table.unsortable_row_count].key;
  const auto compare_last_key = [&](Key other) {
    state_.budget.AddSteps(1);
    return state_.values.CompareKeys(last_key, other, table.key_info);
  };
  for (; excess_row_count > *table.unsortable_row_count &&
         std::is_lt(compare_last_key(rows.back().key));
       --excess_row_count) {
    rows.pop_back();
  }
  return std::is_lteq(compare_last_key(key));
}

Truth EphemeralCursor::LoadRow() {
  position_->is_deleted = false;
  if (position_->index >= table_->rows.size()) return Truth::kFalse;
  row_ = table_->rows[position_->index];
  is_row_uncertain = row_.is_uncertain || is_seek_inexact_ || excess_row_count > 0;
  if (excess_row_count > 0) {
    uncertain_row_probability = std::max(
        1 - static_cast<double>(excess_row_count) / static_cast<double>(table_->rows.size()),
        1.0 / kMaxRowCount);
  }
  // Any row of a sorter whose order is unknown can be among the first.
  row_count = table_->is_ordered || table_->is_sorted_by_prefix ? 1 : 0;
  return Truth::kTrue;
}

void EphemeralCursor::SortAppendedRows() {
  Table& table = *table_;
  if (table.is_unique || !table.is_ordered || table.sorted_count == table.rows.size()) return;
  std::ranges::stable_sort(table.rows, [&](const StoredRow& left, const StoredRow& right) {
    return !state_.budget.IsExhausted() &&
           std::is_lt(state_.values.CompareKeys(left.key, right.key, table.key_info));
  });
  state_.budget.AddSteps(table.rows.size() * std::bit_width(table.rows.size()));
  table.sorted_count = table.rows.size();
}

// SQLite visits the values of an IN subquery in order, and that decides which rows a LIMIT reads.
void EphemeralCursor::SortByPrefix() {
  Table& table = *table_;
  if (table.is_ordered || table.sorted_count != 0 || table.unsortable_row_count ||
      table.rows.size() > kMaxPrefixSortRowCount) {
    return;
  }
  table.sorted_count = table.rows.size();
  if (!std::ranges::all_of(table.rows, IsSortableKey, &StoredRow::key)) return;
  const auto is_before = [&](const StoredRow& left, const StoredRow& right) {
    state_.budget.AddSteps(1);
    return std::is_lt(state_.values.CompareKeys(left.key, right.key, table.key_info));
  };
  std::ranges::stable_sort(table.rows, is_before);
  const auto is_duplicate = [&](const StoredRow& left, const StoredRow& right) {
    return table.is_unique && !left.is_uncertain &&
           std::ranges::equal(left.fields, right.fields, HaveSameValue);
  };
  table.rows.erase(std::unique(table.rows.begin(), table.rows.end(), is_duplicate),
                   table.rows.end());
  table.is_sorted_by_prefix =
      std::ranges::adjacent_find(table.rows, std::not_fn(is_before)) == table.rows.end();
}

Truth EphemeralCursor::Seek(const SeekRequest& request) {
  SortAppendedRows();
  if (request.key.empty()) SortByPrefix();
  is_seek_inexact_ = !request.key.empty() && (!table_->is_ordered || !IsExactKey(request.key));
  size_t index = request.is_backward ? table_->rows.size() : 0;
  if (!request.key.empty() && !is_seek_inexact_) {
    index = FindBound(request.key, request.is_backward == request.is_inclusive);
  }
  position_->index = request.is_backward ? index - 1 : index;
  return LoadRow();
}

Truth EphemeralCursor::Find(Key key) {
  is_seek_inexact_ = false;
  const std::deque<StoredRow>& rows = table_->rows;
  const bool is_key_exact = IsExactKey(key);
  const bool is_binary_search = table_->is_ordered && is_key_exact;
  const size_t first = is_binary_search ? FindBound(key, false) : 0;
  const size_t end = std::min(rows.size(), is_binary_search ? first + 1 : kMaxLinearSearchRowCount);
  bool is_possible = table_->is_truncated || (!is_binary_search && end < rows.size());
  // Only an exact key can be found with certainty.
  for (size_t index = first; index < end && (is_key_exact || !is_possible); ++index) {
    state_.budget.AddSteps(1);
    const auto order = state_.values.CompareKeys(rows[index].key, key, table_->key_info);
    is_possible = is_possible || order == std::partial_ordering::unordered;
    if (std::is_neq(order) && !std::ranges::equal(rows[index].key, key, HaveSameValue)) continue;
    position_->index = index;
    LoadRow();
    return row_.is_uncertain ? Truth::kUnknown : Truth::kTrue;
  }
  row_ = {};
  position_->index = rows.size();
  return is_possible ? Truth::kUnknown : Truth::kFalse;
}

Truth EphemeralCursor::Advance(bool is_backward) {
  if (is_backward || !position_->is_deleted) position_->index += is_backward ? -1 : 1;
  return LoadRow();
}

std::partial_ordering EphemeralCursor::CompareRow(Key key) {
  return state_.values.CompareKeys(row_.fields, key, table_->key_info);
}

Register EphemeralCursor::ReadColumn(int column) {
  if (row_.key.empty()) return Register::CreateUnknown(1);
  if (column == kRowidColumn) return table_->key_info.empty() ? row_.key[0] : row_.fields.back();
  if (static_cast<size_t>(column) < row_.fields.size()) return row_.fields[column];
  return Register::CreateUnknown(1);
}

Register EphemeralCursor::ReadRow() { return Register::CreateRecord(row_.fields); }

double EphemeralCursor::EstimateRemainingRowCount(bool is_backward, Key end_key) {
  size_t end_index = is_backward ? 0 : table_->rows.size();
  if (!end_key.empty() && IsOrdered()) end_index = FindBound(end_key, !is_backward);
  const double distance = static_cast<double>(end_index) -
                          static_cast<double>(std::min(position_->index, table_->rows.size()));
  return std::max(is_backward ? -distance : distance - 1, 0.0);
}

void EphemeralCursor::Insert(const Register* rowid, Key fields, bool is_uncertain) {
  Table& table = *table_;
  if (table.rows.size() >= kMaxRowCount &&
      (table.is_unique || !table.is_ordered ||
       state_.values.GetMemoryBytes() >= kMaxSorterValueBytes)) {
    table.is_truncated = true;
  }
  if (table.is_truncated || (rowid == nullptr && (fields.empty() || table.key_info.empty())))
    return;
  state_.budget.AddSteps(fields.size() / 4);
  StoredRow row{.fields = state_.values.CopyRecord(fields), .is_uncertain = is_uncertain};
  row.key = rowid != nullptr ? state_.values.CopyRecord(Key(rowid, 1))
                             : row.fields.first(std::min(fields.size(), table.key_info.size()));
  table.is_ordered = table.is_ordered && IsExactKey(row.key);
  table.is_sorted_by_prefix = false;
  // A sorter is read only after its last insertion.
  if (!table.is_unique) return table.rows.push_back(row);
  const size_t index = table.unsortable_row_count ? ReserveSortedPosition(row.key)
                       : table.is_ordered         ? FindBound(row.key, true)
                                                  : table.rows.size();
  // The sequence number of a top-N sorter follows its key, so whole rows are compared.
  if (table.is_ordered && index > 0) {
    StoredRow& previous = table.rows[index - 1];
    const auto order = rowid != nullptr
                           ? state_.values.CompareKeys(previous.key, row.key, {})
                           : state_.values.CompareKeys(previous.fields, fields, table.key_info);
    if (std::is_eq(order)) {
      row.is_uncertain = row.is_uncertain && previous.is_uncertain;
      previous = row;
      return;
    }
  }
  // The deque moves the rows on the shorter side, at most half of kMaxRowCount.
  state_.budget.AddSteps(std::min(index, table.rows.size() - index) / kMovedRowsPerStep);
  table.rows.insert(table.rows.begin() + static_cast<ptrdiff_t>(index), row);
  for (const auto& weak_position : table.positions) {
    const auto position = weak_position.lock();
    if (position && position->index + (position->is_deleted ? 0 : 1) > index) ++position->index;
  }
}

void EphemeralCursor::Delete() {
  const size_t index = position_->index;
  if (index >= table_->rows.size() || position_->is_deleted) return;
  table_->rows.erase(table_->rows.begin() + static_cast<ptrdiff_t>(index));
  table_->unsortable_row_count.reset();
  for (const auto& weak_position : table_->positions) {
    const auto position = weak_position.lock();
    if (position && position->index == index) position->is_deleted = true;
    if (position && position->index > index) --position->index;
  }
}

void EphemeralCursor::Clear() {
  excess_row_count = 0;
  table_->rows.clear();
  table_->is_ordered = true;
  table_->is_truncated = false;
  table_->last_rowid = 0;
  table_->sorted_count = 0;
  table_->unsortable_row_count.reset();
}

}  // namespace coldpage
