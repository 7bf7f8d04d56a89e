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
  // adds temporary tables and triggers, which record the parent keys that `effects` can remove.
  Status WatchParentKeys(sqlite3* connection, const PushEffects& effects);
  Status RunActions(sqlite3* connection) const;

 private:
  struct ForeignKey;

  static Result<std::multimap<std::string, ForeignKey>> ListKeysWithActions(sqlite3* connection);
  Status WatchParentKey(sqlite3* connection, const ForeignKey& key, bool is_delete);

  std::vector<std::string> action_statements_;
};

}  // namespace coldpage
