#pragma once

#include <map>
#include <memory>

#include "server/query/push_effects.h"

namespace coldpage {

// Detects that SQLite, or the replica, runs the statement of a TriggerConflict. It uses the
// connection's trace callback, so the connection must not be reused. Not thread-safe.
//
// For these functions, kIoError means that `connection` holds the error of a SQLite call.
class TriggerConflictDetector {
 public:
  // Call it before the first change, and after each DDL statement, with the same `connection`.
  // `triggers` must exist until the next call.
  Status WatchTriggers(sqlite3* connection, std::span<const TriggerDefinition> triggers,
                       const PushedWrites& pushed);

  bool HasFiredTrigger() const { return state_ && state_->fired_statement_count > 0; }
  // Call it after a change for which HasFiredTrigger() holds, and that has not failed. It clears
  // that state if the trigger has only normalized values of `change`, to ones that it leaves as is.
  Status AcceptNormalization(sqlite3* connection, const PushedChange& change,
                             int64_t indirect_row_count);
  // Returns kUnsupported if HasFiredTrigger() holds.
  Status CheckFiredTriggers() const;
  // For an UPDATE or DELETE whose row the database lacks. Returns kUnsupported if it can have run
  // such a statement on the replica, whose rows would be saved without their cause.
  Status CheckMissingRow(const PushedChange& change) const;
  bool HasConflicts() const { return !conflicts_.empty(); }
  // Call it before `insert` runs. Returns kUnsupported if that can be the row of such a statement
  // on the replica, and would overwrite a row of the database.
  Status CheckInsertedKey(sqlite3* connection, const PushedChange& insert) const;

 private:
  // The connection shares it, because it can run a ROLLBACK after this object's destruction.
  struct State {
    std::map<std::string, size_t, std::less<>> conflict_indexes;  // By the traced text.
    size_t fired_statement_count = 0;
    size_t fired_index = 0;  // Of the first one.
  };

  static int RecordStatement(unsigned event, void* state, void* statement, void* text);

  std::vector<TriggerConflict> conflicts_;
  std::shared_ptr<State> state_;
};

}  // namespace coldpage
