#pragma once

#include <deque>
#include <memory>

#include "prefetch/interpreter/cursor.h"

namespace coldpage {

// A cursor on a sorter, transient table, automatic index or row set. Once a key that is not exact
// has been inserted, the order is unknown and every row that a seek cannot exclude is returned.
class EphemeralCursor : public Cursor {
 public:
  // `key_info` is empty for a table with rowids. Without `is_unique`, equal keys are all kept.
  EphemeralCursor(PlanState& state, KeyInfo key_info, bool is_unique);

  // Returns another cursor on the same rows.
  std::unique_ptr<EphemeralCursor> Duplicate() const;

  Truth Seek(const SeekRequest& request) override;
  Truth Find(Key key) override;
  Truth Advance(bool is_backward) override;
  std::partial_ordering CompareRow(Key key) override;
  bool ExcludesKey(Key key) override;
  Register ReadColumn(int column) override;
  Register ReadRow() override;
  double EstimateRemainingRowCount(bool is_backward, Key end_key) override;
  void Insert(const Register* rowid, Key fields, bool is_uncertain) override;
  void Delete() override;
  void Clear() override;
  Register CreateRowid() override { return Value::CreateInteger(++table_->last_rowid); }
  bool IsOrdered() const override { return table_->is_ordered && !is_seek_inexact_; }

 private:
  struct StoredRow {
    Key key;
    Key fields;
    bool is_uncertain = false;
  };

  struct Position {
    size_t index = 0;
    bool is_deleted = false;  // The row at `index` is the one after the deleted row.
  };

  struct Table {
    KeyInfo key_info;
    bool is_unique = false;
    bool is_ordered = true;
    // Not `is_ordered`, but the prefixes of the keys have put the rows in SQLite's order.
    bool is_sorted_by_prefix = false;
    size_t sorted_count = 0;    // Of a sorter: the rows before those that were only appended.
    bool is_truncated = false;  // Rows past the limit were dropped.
    // Set by ExcludesKey. This many rows have an unknown first column, and the others follow them
    // in the order of what is known of their keys.
    std::optional<size_t> unsortable_row_count;
    int64_t last_rowid = 0;
    std::deque<StoredRow> rows;
    std::vector<std::weak_ptr<Position>> positions;
  };

  EphemeralCursor(PlanState& state, std::shared_ptr<Table> table);
  size_t FindBound(Key key, bool is_after_equal) const;
  // Returns the position of a new row in a table that has `unsortable_row_count`.
  size_t ReserveSortedPosition(Key key);
  Truth LoadRow();
  void SortAppendedRows();
  void SortByPrefix();

  PlanState& state_;
  std::shared_ptr<Table> table_;
  std::shared_ptr<Position> position_ = std::make_shared<Position>();
  StoredRow row_;
  bool is_seek_inexact_ = false;
};

}  // namespace coldpage
