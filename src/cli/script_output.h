#pragma once

#include <deque>

#include "cli/row_printer.h"
#include "vfs/connection.h"

namespace coldpage {

// Prints each row of a script once the commits that it derives from are saved. Not thread-safe.
class ScriptOutput {
 public:
  ScriptOutput(Connection& connection, RowPrinter& printer)
      : connection_(connection), printer_(printer) {}

  void AddRow(sqlite3_stmt* statement);
  // Call it after each successful statement. Fails if a row could not be written.
  Status FinishStatement();
  // Call it after the request has ended.
  void PrintSavedRows();
  bool HasPrintedRows() const { return has_printed_rows_; }

 private:
  struct BufferedRow {
    std::string text;
    uint64_t required_commit_count = 0;
  };

  void BufferRow(std::string text);

  Connection& connection_;
  RowPrinter& printer_;
  std::deque<std::string> returning_rows_;  // Of a running statement that commits at its end.
  std::deque<BufferedRow> buffered_rows_;
  uint64_t buffered_bytes_ = 0;
  bool has_printed_rows_ = false;
  bool waits_for_output_ = false;
};

}  // namespace coldpage
