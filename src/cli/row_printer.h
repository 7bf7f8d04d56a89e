#pragma once

#include <string>

#include "server/migration/row_sink.h"
#include "util/mutex.h"

namespace coldpage {

// Prints rows as they arrive: as lines of values separated by '|', or as one JSON array of objects.
// Thread-safe.
class RowPrinter final : public RowSink {
 public:
  explicit RowPrinter(bool prints_json) : prints_json_(prints_json) {}

  bool PrintsJson() const { return prints_json_; }
  std::string FormatRow(sqlite3_stmt* statement, std::string_view database_name) const override;
  void AddRow(std::string_view row) override { PrintRow(row); }
  Status FlushRows() override;
  void PrintRow(std::string_view row);
  // Ends the JSON array. After a failure with no rows, it prints nothing.
  void Finish(bool has_succeeded);

 private:
  const bool prints_json_;
  Mutex mutex_;
  bool has_rows_ GUARDED_BY(mutex_) = false;
};

}  // namespace coldpage
