// Reads the row that a TreeCursor is on.

#include <algorithm>

#include "btree/record.h"
#include "prefetch/interpreter/tree_cursor.h"

namespace coldpage {
namespace {

Register ReadPayloadColumn(std::string_view payload, int column) {
  if (column == kRowidColumn) return ReadLastRecordColumn(payload);
  return ReadRecordColumn(payload, column).value_or(Value{.is_missing = true});
}

// SQLite reads NULL, 0, 1 and empty strings from the record header, without any overflow page.
bool HasNoStoredBytes(const Value& value) {
  if (value.type == ValueType::kInteger) return value.integer == 0 || value.integer == 1;
  return value.type == ValueType::kNull ||
         (value.HasBytes() && value.IsExact() && value.bytes.empty());
}

}  // namespace

std::partial_ordering TreeCursor::CompareRow(Key key) {
  if (position_ == Position::kUnknownLeaf) return std::partial_ordering::unordered;
  if (position_ == Position::kCell && page_ != nullptr && !IsTable() && !is_key_known_) {
    const std::optional<Cell> cell = page_->GetCell(cell_index_);
    if (cell && cell->first_overflow_page == 0) return ComparePayload(cell->local_payload, key);
  }
  for (size_t column = 0; column < key.size(); ++column) {
    const Register value = ReadColumn(IsTable() ? kRowidColumn : static_cast<int>(column));
    const auto order = state_.values.CompareKeyColumn(value, key[column], key_info_, column);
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
    if (std::is_neq(state_.values.CompareKeyColumn(first, last, key_info_, index))) break;
    if (is_target) return first;
  }
  return unknown;
}

Register TreeCursor::ReadCellColumn(const Cell& cell, int column) {
  const Register value = ReadPayloadColumn(cell.local_payload, column);
  if (value.IsExact() || cell.first_overflow_page == 0) return value;
  const std::string_view payload = state_.reader.FindPayload(cell);
  return payload.empty() ? value : ReadPayloadColumn(payload, column);
}

Register TreeCursor::ReadSummaryColumn(int column) {
  Register value = summary_->GetColumn(cell_index_, column);
  if (value.IsUnknown()) {
    value.max_integer = static_cast<int64_t>(uint64_t{path_.GetLeaf().leaf_page} << 32 |
                                             cell_index_ << 16 | static_cast<uint16_t>(column));
  }
  return value;
}

Register TreeCursor::ReadColumn(int column) {
  const int key_index = IsTable() ? (column == kRowidColumn ? 0 : -1) : column;
  if (is_key_known_ && key_index >= 0 && static_cast<size_t>(key_index) < key_.size()) {
    return key_[key_index];
  }
  switch (position_) {
    case Position::kCell: {
      if (summary_ != nullptr) return ReadSummaryColumn(column);
      const std::optional<Cell> cell = page_->GetCell(cell_index_);
      if (!cell) return Register::CreateUnknown(1);
      if (IsTable() && column == kRowidColumn) return Value::CreateInteger(cell->rowid);
      Register value = ReadCellColumn(*cell, column);
      if (leaf_buffer_.page && value.HasBytes())
        value.bytes = state_.values.CreateBlob(value.bytes).bytes;
      return value;
    }
    case Position::kSeparator:
      return ReadCellColumn(separator_, column);
    case Position::kOpaqueLeaf:
      return ReadOpaqueColumn(column);
    case Position::kWrittenRow:
      if (column == kRowidColumn && !IsTable()) return written_row_.back();
      if (static_cast<size_t>(column) < written_row_.size()) return written_row_[column];
      return Value::CreateNull();
    default:
      return Register::CreateUnknown(row_round_count_);
  }
}

int TreeCursor::PredictRowOverflow(int column) {
  const Register rowid = IsTable() ? ReadColumn(kRowidColumn) : Register();
  return state_.prediction.PredictOverflow(
      path_.GetLeaf(), rowid.IsInteger() ? std::optional(rowid.integer) : std::nullopt, column);
}

bool TreeCursor::IsColumnEmpty(int column) {
  if (position_ == Position::kCell && page_ != nullptr) {
    const std::optional<Cell> cell = page_->GetCell(cell_index_);
    return cell && HasNoStoredBytes(ReadPayloadColumn(cell->local_payload, column));
  }
  if (position_ == Position::kCell)
    return HasNoStoredBytes(summary_->GetColumn(cell_index_, column));
  LeafSummary* summary = state_.reader.FindLeafSummary(path_.GetLeaf());
  if (summary == nullptr) return false;
  for (size_t index = 0; index < summary->GetCellCount(); ++index) {
    state_.budget.AddSteps(1);
    if (!HasNoStoredBytes(summary->GetColumn(index, column))) return false;
  }
  return true;
}

void TreeCursor::PredictValue(int column) {
  if (IsTable() && (position_ == Position::kCell || position_ == Position::kOpaqueLeaf)) {
    if (predicted_column_ < 0 && page_ == nullptr) predicted_column_ = PredictRowOverflow(-1);
    if (column <= predicted_column_ || IsColumnEmpty(column)) return;
  }
  PredictColumn(column);
}

void TreeCursor::PredictColumn(int column) {
  if (position_ == Position::kUnknownLeaf && unknown_seeks_ != nullptr) {
    unknown_seeks_->max_column = std::max(unknown_seeks_->max_column, column);
  }
  if (column <= predicted_column_) return;
  predicted_column_ = column;
  if (position_ == Position::kSeparator) {
    if (separator_.first_overflow_page != 0)
      state_.prediction.PredictCellOverflow(root_page_, separator_);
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
  predicted_column_ = PredictRowOverflow(column);
  if (cell && !state_.prediction.GetPredictedPages().contains(cell->first_overflow_page)) {
    state_.prediction.PredictCellOverflow(root_page_, *cell);
  }
}

}  // namespace coldpage
