#pragma once

#include <vector>

#include "server/query/push_effects.h"

namespace coldpage {

// Runs the ON DELETE and ON UPDATE actions of a push at its commit, and only for the child rows
// that have no parent row by then. Not thread-safe.
//
// The client sends REPLACE and some upserts as DELETE and INSERT, which must keep the child rows.
// But it sends only some of the rows that its own actions have changed.
//
// kIoError means that the connection holds the error of a SQLite call.
class DeferredKeyActions {
 public:
  // Call it once, in a transaction in which SQLite runs no action and defers all foreign keys. It
  // adds temporary tables and triggers, which record the removed parent keys.
  Status WatchParentKeys(sqlite3* connection, std::span<const KeyWithAction> keys);
  Status RunActions(sqlite3* connection) const;

 private:
  struct Action {
    std::string condition_sql;  // Without a row, `sql` would scan the child table for nothing.
    std::string sql;
  };

  std::vector<Action> actions_;
};

}  // namespace coldpage
