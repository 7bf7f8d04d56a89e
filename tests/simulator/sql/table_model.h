#pragma once

#include "tests/simulator/recorder.h"
#include "tests/simulator/sql/request.h"

namespace coldpage::simulator {

// The rows of the table that the store holds, and how many of them are acknowledged.
class TableModel {
 public:
  explicit TableModel(Recorder& recorder) : recorder_(recorder) {}

  const std::vector<Row>& GetSavedRows() const { return saved_rows_; }
  size_t GetAcknowledgedRowCount() const { return acknowledged_row_count_; }

  // Called with the rows of each manifest that the store applies. Reports a row that is lost or
  // saved twice.
  void RecordPublication(const std::vector<Row>& rows);
  // Called after each reply to `stream` that has no unknown outcome.
  void RecordAcknowledgement(const StreamRecord& stream);

 private:
  Recorder& recorder_;
  std::vector<Row> saved_rows_;
  std::map<Token, size_t> row_indexes_;
  size_t acknowledged_row_count_ = 0;
};

}  // namespace coldpage::simulator
