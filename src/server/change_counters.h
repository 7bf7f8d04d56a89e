#pragma once

#include "util/sqlite_api.h"
#include "util/status.h"

namespace coldpage {

// The values of last_insert_rowid(), changes() and total_changes().
struct ChangeCounts {
  int64_t last_insert_rowid = 0;
  int64_t change_count = 0;
  int64_t total_change_count = 0;
};

// Makes those functions follow a stream instead of a connection. SQLite has no setter for the last
// two, so they are replaced. It must outlive the connection's statements. Not thread-safe.
class ChangeCounters {
 public:
  ChangeCounters() = default;
  ChangeCounters(const ChangeCounters&) = delete;
  ChangeCounters& operator=(const ChangeCounters&) = delete;

  Status Install(sqlite3* connection);
  ChangeCounts GetCounts(sqlite3* connection) const;
  void SetCounts(sqlite3* connection, const ChangeCounts& counts);
  // Call it after each INSERT, UPDATE and DELETE. One that changes no row leaves no other trace.
  void RecordWriteStatement() { initial_counts_.change_count = 0; }

 private:
  ChangeCounts initial_counts_;
  int64_t earlier_change_count_ = 0;  // SQLite's total at the time of SetCounts.
};

}  // namespace coldpage
