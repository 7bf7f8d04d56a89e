#pragma once

#include <string>

#include "util/sqlite_api.h"
#include "util/status.h"

namespace coldpage {

// Receives the rows of SQL that runs on many databases. Thread-safe.
class RowSink {
 public:
  virtual ~RowSink() = default;

  virtual bool DiscardsRows() const { return false; }
  // Encodes the current row of `statement`. A `database_name` becomes its first column.
  virtual std::string FormatRow(sqlite3_stmt* statement, std::string_view database_name) const = 0;
  // Takes a result of FormatRow, once the commits that it derives from are saved.
  virtual void AddRow(std::string_view row) = 0;
  // Returns an error if any row could not be written.
  virtual Status FlushRows() = 0;
};

class DiscardingRowSink final : public RowSink {
 public:
  bool DiscardsRows() const override { return true; }
  std::string FormatRow(sqlite3_stmt*, std::string_view) const override { return {}; }
  void AddRow(std::string_view) override {}
  Status FlushRows() override { return {}; }
};

}  // namespace coldpage
