#pragma once

#include "server/statement_actions.h"
#include "util/sqlite_api.h"

namespace coldpage {

// Decides for each statement of a stream whether SQLite enforces foreign keys. Not thread-safe.
//
// A migration rebuilds a table after PRAGMA foreign_keys=OFF, because DROP TABLE would otherwise
// cascade to the child rows. HTTP clients send that pragma inside a transaction, where SQLite
// ignores it, or on another stream. Three rules keep the rows (journal/foreign-keys.md):
//  1. Inside a transaction, PRAGMA foreign_keys=OFF applies until the transaction ends.
//  2. The node's default does not apply to DROP TABLE, or to ALTER TABLE under legacy_alter_table,
//     which would redirect the references to the renamed table. The stream's own pragma does.
//  3. ON after OFF restores a default of on, because Drizzle's scripts rebuild more tables after
//  it.
class ForeignKeyPolicy {
 public:
  explicit ForeignKeyPolicy(bool default_setting) : default_setting_(default_setting) {}

  // The value of the stream's last PRAGMA foreign_keys outside a transaction.
  std::optional<bool> GetStreamSetting() const { return stream_setting_; }
  void SetStreamSetting(sqlite3* connection, std::optional<bool> setting);

  // Call these around the steps of each statement. After a change of the setting, SQLite prepares
  // every statement again at its next step.
  void BeginStatement(sqlite3* connection, const StatementActions& actions) const;
  void EndStatement(sqlite3* connection, const StatementActions& actions);

 private:
  bool IsEnforced() const;

  const bool default_setting_;
  std::optional<bool> stream_setting_;
  bool is_off_in_transaction_ = false;
};

}  // namespace coldpage
