#pragma once

#include "server/query/push_effects.h"
#include "server/query/replacement_trial.h"

namespace coldpage {

// The client sends three programs as DELETE and INSERT, and each fires other triggers: those two
// statements, REPLACE, and an upsert that assigns an INTEGER PRIMARY KEY. This class refuses such a
// pair if a trigger writes in one of those readings and not in another, unless a trial shows that
// they leave the same rows. Not thread-safe.
//
// For these functions, kIoError means that `connection` holds the error of a SQLite call.
class ReplacementGuard {
 public:
  explicit ReplacementGuard(std::span<const BoundStatement> statements) : statements_(statements) {}

  // Call it before the first change, and after each DDL statement. `triggers` must exist until the
  // next call.
  Status AnalyzeTables(sqlite3* connection, std::span<const TriggerDefinition> triggers,
                       const PushedWrites& pushed);
  // Returns whether the next two functions apply to `change`.
  bool WatchesChange(const PushedChange& change) const {
    return change.kind != PushedChange::Kind::kUpdate && tables_.contains(change.table_name);
  }
  // Call it before `change`, which is the DELETE at `index`, runs. It can write rows, and rolls
  // them back.
  Status BeginDelete(sqlite3* connection, const PushedChange& change, size_t index);
  // `indirect_row_count` counts the rows that its triggers and foreign key actions have written.
  Status CheckChange(const PushedChange& change, size_t index, int64_t direct_row_count,
                     int64_t indirect_row_count);

 private:
  // A table from which the push deletes, and into which it inserts.
  struct WatchedTable {
    std::vector<UniqueKey> unique_keys;
    bool has_rowid_key = false;
    std::set<PushedChange::Kind> trigger_events;  // Of its triggers that write.
  };

  Result<bool> CanBeReplaced(sqlite3* connection, const PushedChange& change, size_t index) const;
  bool CanBeUpsert(const WatchedTable& table, size_t index) const;

  const std::span<const BoundStatement> statements_;
  std::optional<ReplacementTrial> trial_;
  std::map<std::string, WatchedTable> tables_;  // Only those with such triggers.
  bool can_be_replaced_ = false;                // The row of the running DELETE.
  bool has_equal_readings_ = false;             // The running DELETE and its insert.
  std::optional<size_t> upsert_index_;          // Of an insert that can end an upsert's pair.
};

}  // namespace coldpage
