#pragma once

#include <unordered_map>

#include "server/query/push_effects.h"
#include "server/query/pushed_change.h"

namespace coldpage {

// Keeps the rows of a trigger from being written twice by a push. Not thread-safe.
//
// The client sends some of the rows that its triggers have written, and marks none. So the
// database's triggers run, and each change that one could repeat is skipped: an insert into a table
// that it inserts into, or an update of a column that it accumulates. The push may commit only if
// the triggers have then written those values.
//
// The client sends REPLACE and some upserts as DELETE and INSERT. If the table has a DELETE trigger
// or an ON UPDATE action, that DELETE is skipped too, so the insert updates the row.
//
// kIoError means that the connection holds the error of a SQLite call.
class TriggerRowFilter {
 public:
  // Call it once, before the changes run. It adds a function and temporary triggers to
  // `connection`, which must run no statement once this object is destroyed.
  Status SelectChanges(sqlite3* connection, const PushEffects& effects,
                       std::span<const BoundStatement> changes);
  bool IsSkipped(size_t change_index) const { return is_skipped_[change_index]; }
  Status CheckSkippedRowsAreWritten() const;

 private:
  struct WatchedColumns {
    std::string table_name;
    std::string trigger_name;
  };

  Status ExpectRow(sqlite3* connection, PushedChange change, const std::string& trigger_name);
  // The SQL function. Its arguments are an index of `watched_columns_`, and their values.
  static void RecordWrittenRow(sqlite3_context* context, int argument_count,
                               sqlite3_value** arguments);

  std::vector<bool> is_skipped_;
  std::vector<WatchedColumns> watched_columns_;
  std::map<std::pair<std::string, std::string>, size_t> watch_indexes_;  // By table and columns.
  std::unordered_map<uint64_t, size_t> unwritten_rows_;  // The watch index, by a row's hash.
};

}  // namespace coldpage
