#pragma once

#include "prefetch/interpreter/plan_state.h"

namespace coldpage {

// Any value between zero and one would do: a LIMIT takes such a row to be behind an unknown filter.
inline constexpr double kUncertainRowCount = 0.5;

struct SeekRequest {
  Key key;  // Empty for the first or last row.
  bool is_backward = false;
  bool is_inclusive = true;
  bool is_equality = false;    // The loop ends at the first row that differs from `key`.
  bool is_single_row = false;  // No loop follows, so the first row must cover all candidates.
};

// A cursor of the interpreter. A function that moves it returns whether it is on a row, or kUnknown
// if it is on a row that may not exist. This base class stands for data that cannot be followed: it
// has one row of unknown values.
class Cursor {
 public:
  virtual ~Cursor() = default;

  virtual Truth Seek(const SeekRequest& /*request*/) { return Truth::kUnknown; }
  // The last column of `key` is a prefix. Returns the one value that the rows have for it, or
  // nullopt if that is not known. It can move the cursor.
  virtual std::optional<Register> CompletePrefix(Key /*key*/) { return std::nullopt; }
  // Moves to the row with the rowid or key prefix `key`.
  virtual Truth Find(Key /*key*/) { return Truth::kUnknown; }
  // Starts a loop over a virtual table. The parameters are those of xFilter.
  virtual Truth Filter(int /*plan_flags*/, std::string_view /*plan*/, Key /*arguments*/) {
    return Truth::kUnknown;
  }
  virtual Truth Advance(bool /*is_backward*/) { return Truth::kFalse; }
  // Orders the row's leading columns against `key`.
  virtual std::partial_ordering CompareRow(Key /*key*/) { return std::partial_ordering::unordered; }

  // For a top-N sorter whose keys are not all exact. Drops the rows that are certain not to be
  // among the first N, and returns whether a row with `key` is certain not to be either.
  virtual bool ExcludesKey(Key /*key*/) { return false; }

  // Returns a value without predicting overflow pages. `column` can be kRowidColumn.
  virtual Register ReadColumn(int /*column*/) { return Register::CreateUnknown(1); }
  // Returns the row as a record.
  virtual Register ReadRow() { return Register::CreateUnknown(1); }
  // Predicts the pages that reading the columns up to `column` needs besides the leaf.
  virtual void PredictColumn(int /*column*/) {}
  // As PredictColumn, for a read of that column without those before it.
  virtual void PredictValue(int column) { PredictColumn(column); }
  // Returns `row_count`, or the exact count if that is an estimate and the join index has it.
  virtual double CountRows() { return row_count; }
  // Returns about how often Advance will find a row up to `end_key`, which can be empty.
  virtual double EstimateRemainingRowCount(bool /*is_backward*/, Key /*end_key*/) {
    return static_cast<double>(loop_iteration_count - 1);
  }

  // Returns the result of a function, such as bm25(), whose first argument is this virtual table.
  virtual Register CallFunction(std::string_view /*name*/, Key arguments) {
    return Register::CreateUnknown(GetRoundCount(arguments));
  }

  // `rowid` is null for an index. An uncertain row exists on some execution paths only.
  virtual void Insert(const Register* /*rowid*/, Key /*fields*/, bool /*is_uncertain*/) {}
  virtual void Delete() {}
  // Removes the index entry `key` of the table row `rowid`.
  virtual void DeleteEntry(Key key, const Register& /*rowid*/, bool is_uncertain) {
    if (Find(key) == Truth::kTrue && !is_uncertain) Delete();
  }
  virtual void Clear() {}
  virtual Register CreateRowid() { return Register::CreateUnknown(1); }
  // False if the rows are not returned in key order, because some key is not known.
  virtual bool IsOrdered() const { return true; }

  // The rows that the current one stands for: more than one in an absent leaf without a summary,
  // zero if it may precede the start of the range, and kUncertainRowCount if it may not match.
  double row_count = 1;
  bool is_row_uncertain = false;  // It may not be one of the rows that SQLite sees.
  uint64_t loop_start_step = 0;   // The budget's step count at the start of the running loop.
  double loop_start_probability = 0;
  uint64_t loop_iteration_count = 1;
  double uncertain_row_probability = 0.5;
  // Of a top-N sorter: the rows that it kept beyond N, because their order is not known.
  size_t excess_row_count = 0;
  bool is_null_row = false;
  bool has_equality_seeks = false;
  int record_register = 0;  // Of a pseudo-table: the register that holds its one row.
  int64_t sequence_number = 0;
  // Set by DeferredSeek: the index cursor whose row this table cursor moves to on the next read.
  int deferred_cursor = -1;
  const std::vector<int>* deferred_columns = nullptr;
};

}  // namespace coldpage
