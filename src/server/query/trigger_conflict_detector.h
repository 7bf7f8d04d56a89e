#pragma once

#include <map>
#include <memory>

#include "server/query/push_effects.h"

namespace coldpage {

// Detects that the write of a TriggerConflict can be applied twice: SQLite or the replica runs its
// statement, and a pushed change of that kind has an effect on its table, in either order. It uses
// the connection's trace callback, so the connection must not be reused. Not thread-safe.
//
// For these functions, kIoError means that `connection` holds the error of a SQLite call.
class TriggerConflictDetector {
 public:
  // Call it before the first change, and after each DDL statement, with the same `connection`.
  // `triggers` must exist until the next call.
  Status WatchTriggers(sqlite3* connection, std::span<const TriggerDefinition> triggers,
                       const PushedWrites& pushed);

  // Returns whether `change` can be the replica's write of such a statement.
  bool WatchesChange(const PushedChange& change) const { return FindConflict(change) != nullptr; }
  // Call it before such a change runs. Returns kUnsupported if it would overwrite another row.
  Status BeginWrite(sqlite3* connection, const PushedChange& change);
  // For a statement to which the option transform has given another form.
  void RecordUnknownWrite() { has_unknown_write_ = true; }

  // These two concern the running change.
  bool HasFiredTrigger() const { return state_ && state_->fired_statement_count > 0; }
  void ClearFiredStatements();
  // Call it after a change for which HasFiredTrigger() holds, and that has not failed. It clears
  // that state if the trigger has only normalized values of `change`, to ones that it leaves as is.
  Status AcceptNormalization(sqlite3* connection, const PushedChange& change,
                             int64_t indirect_row_count);
  // Call it after each change that has not failed.
  void EndChange(const PushedChange& change, int64_t direct_row_count, int64_t indirect_row_count);
  // Call it last for each statement. Returns kUnsupported if a write can be applied twice.
  Status CheckConflicts() const;

 private:
  // The connection shares it, because it can run a ROLLBACK after this object's destruction.
  struct State {
    std::map<std::string, size_t, std::less<>> conflict_indexes;  // By the traced text.
    size_t fired_statement_count = 0;
    std::vector<bool> has_fired;  // By the conflict's index.
    size_t fired_index = 0;       // Of the first one.
  };

  static int RecordStatement(unsigned event, void* state, void* statement, void* text);

  const TriggerConflict* FindConflict(const PushedChange& change) const;
  Status BeginInsert(sqlite3* connection, const PushedChange& insert);

  std::span<const TriggerDefinition> triggers_;
  std::vector<TriggerConflict> conflicts_;
  std::shared_ptr<State> state_;
  // These outlast a DDL statement.
  std::map<std::string, Status> errors_;  // By the table that a fired statement writes.
  std::set<std::string> written_tables_;  // Those on which a watched change has had an effect.
  bool has_unknown_write_ = false;
};

}  // namespace coldpage
