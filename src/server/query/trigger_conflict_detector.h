#pragma once

#include <map>
#include <memory>

#include "server/query/push_effects.h"

namespace coldpage {

// Detects that SQLite runs the statement of a TriggerConflict. It uses the connection's trace
// callback, so the connection must not be reused. Not thread-safe.
class TriggerConflictDetector {
 public:
  // Call it before the first change, and after each DDL statement, with the same `connection`.
  // kIoError means that `connection` holds the error of a SQLite call.
  Status WatchTriggers(sqlite3* connection, const PushedWrites& pushed);
  // Returns kUnsupported once such a statement has run.
  Status CheckFiredTriggers() const;

 private:
  // The connection shares it, because it can run a ROLLBACK after this object's destruction.
  struct State {
    std::map<std::string, TriggerConflict, std::less<>> conflicts;  // By the traced text.
    const TriggerConflict* fired_conflict = nullptr;
  };

  static int RecordStatement(unsigned event, void* state, void* statement, void* text);

  std::shared_ptr<State> state_;
};

}  // namespace coldpage
