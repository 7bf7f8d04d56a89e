#pragma once

#include "server/statement_actions.h"
#include "util/sqlite_api.h"

namespace coldpage {

// What a stream's PRAGMA foreign_keys statements have selected. Batons hold these numbers.
enum class ForeignKeySetting { kDefault = -1, kOff, kOn, kOnExceptRebuilds };

// Decides for each statement of a stream or a script whether SQLite enforces foreign keys. Not
// thread-safe.
//
// A migration rebuilds a table after PRAGMA foreign_keys=OFF, because DROP TABLE would otherwise
// cascade to the child rows. HTTP clients send that pragma inside a transaction, where SQLite
// ignores it, or on another stream. Three rules keep the rows (journal/foreign-keys.md):
//  1. Inside a transaction, OFF applies until ON or the end of the transaction.
//  2. A default of on does not apply to DROP TABLE, or to ALTER TABLE under legacy_alter_table,
//     which would redirect the references to the renamed table. The stream's own ON does.
//  3. ON after OFF does not apply to them either, because Drizzle's scripts rebuild more tables
//     after it.
class ForeignKeyPolicy {
 public:
  // With `is_transaction_implicit`, the transaction is not the user's, and pragmas act as they do
  // outside one.
  explicit ForeignKeyPolicy(bool is_on_by_default, bool is_transaction_implicit = false)
      : is_on_by_default_(is_on_by_default), is_transaction_implicit_(is_transaction_implicit) {}

  // The result of the stream's pragmas outside transactions.
  ForeignKeySetting GetStreamSetting() const { return stream_setting_; }
  void SetStreamSetting(sqlite3* connection, ForeignKeySetting setting);

  // Call these around the steps of each statement. After a change of the setting, SQLite prepares
  // every statement again at its next step.
  void BeginStatement(sqlite3* connection, const StatementActions& actions) const;
  void EndStatement(sqlite3* connection, const StatementActions& actions);

 private:
  bool IsEnforced(bool is_rebuild_step = false) const;

  const bool is_on_by_default_;
  const bool is_transaction_implicit_;
  ForeignKeySetting stream_setting_ = ForeignKeySetting::kDefault;
  // The result of the pragmas inside the open transaction. It can only reduce the enforcement.
  ForeignKeySetting transaction_setting_ = ForeignKeySetting::kOn;
};

}  // namespace coldpage
