#pragma once

#include <functional>
#include <map>
#include <string_view>

#include "execution/kept_rows.h"
#include "execution/orphan_check.h"
#include "execution/statement_actions.h"

namespace coldpage {

// A stream's value of PRAGMA foreign_keys. Batons hold these numbers. Only a node of store format 2
// issues kOnAfterOff, which acts as kOn.
enum class ForeignKeySetting { kDefault = -1, kOff, kOn, kOnAfterOff };

struct StatementCallbacks {
  // Steps a statement to its end. After an error, it records the error and returns false.
  std::function<bool(sqlite3_stmt*)> step_statement;
  // Records the connection's last error.
  std::function<void()> record_sqlite_error;
  // Records a constraint error.
  std::function<void(std::string message)> record_violation;
  // Returns the extended result code if the last stepped statement has failed a constraint, and
  // otherwise SQLITE_OK. Only SetRefusesNewOrphans requires it.
  std::function<int()> get_constraint_code;
};

bool HasDeferredViolations(sqlite3* connection);

// Returns whether an authorizer must ignore this action. PRAGMA defer_foreign_keys=OFF discards
// SQLite's count of deferred violations while it is prepared, which would let them commit.
bool DiscardsDeferredViolations(sqlite3* connection, int action, const char* first,
                                const char* second);

// Runs the statements of a stream or a script so that, with foreign keys on, a table rebuild keeps
// the child rows and commits no orphan. Not thread-safe.
//
// SQLite's DROP TABLE deletes every row first, which cascades. Migrations prevent that with PRAGMA
// foreign_keys=OFF, but HTTP clients send it inside a transaction, where SQLite ignores it, or on
// another stream. There are two differences from SQLite (journal/foreign-keys.md):
//  1. Inside a transaction, OFF applies until ON or the end of the transaction.
//  2. DROP TABLE runs no ON DELETE action. The commit is refused if the child rows have
//     no parent row by then. KeptRows refuses SQL that can expect their deletion.
class ForeignKeyPolicy {
 public:
  // With `is_transaction_implicit`, the transaction is not the user's, and pragmas act as they do
  // outside one.
  explicit ForeignKeyPolicy(bool is_on_by_default, bool is_transaction_implicit = false)
      : is_on_by_default_(is_on_by_default), is_transaction_implicit_(is_transaction_implicit) {}

  // Starts a stream on `connection`. Without it, the first statement starts one with kDefault.
  void SetStreamSetting(sqlite3* connection, ForeignKeySetting setting);
  // Returns the setting that applies outside a transaction.
  ForeignKeySetting GetStreamSetting() const;
  // As GetStreamSetting, but kDefault if it is on and so is the default. In a baton, kOn makes DROP
  // TABLE cascade on a node of store format 2.
  ForeignKeySetting GetBatonSetting() const;
  // Runs the rest of the implicit transaction as libSQL's migrate() does: with foreign keys off,
  // whatever its pragmas say. Unlike there, its commit is refused if it leaves new orphans.
  void DisableActions();
  // While it is true, and foreign keys are on by default, a change of rows with foreign keys off
  // cannot commit new orphans.
  void SetRefusesNewOrphans(bool refuses_new_orphans) {
    refuses_new_orphans_ = refuses_new_orphans;
  }
  // Returns whether that applies to the next change of rows.
  bool ChecksUnenforcedChanges() const {
    return refuses_new_orphans_ && is_on_by_default_ && !IsEnforced();
  }

  // Runs `statement`, or refuses it. A later recorded error replaces an earlier one.
  // `remaining_sql` is the rest of the script, if any, and is followed by a NUL character. Outside
  // a transaction, DROP TABLE and a following statement that renames another table to its name
  // commit together; that statement is then removed from `remaining_sql`.
  void RunStatement(sqlite3_stmt* statement, const StatementActions& actions,
                    std::string_view& remaining_sql, const StatementCallbacks& callbacks);
  // Call it after each single statement or script of a stream, also a failed one.
  void EndScript();
  // Returns false, and records the error, if the open transaction must not commit. It is needed
  // only before a commit that bypasses RunStatement.
  bool CheckCommit(const StatementCallbacks& callbacks, std::string_view remaining_sql = {});

 private:
  bool IsEnforced() const;
  void SetEnforcement(bool is_enforced);
  void ClearEndedTransaction();
  Status ApplyPragmaInTransaction(bool value);
  Status VerifyNoNewOrphans();
  Status VerifyCommit(std::string_view remaining_sql);
  Status PrepareRowChange();
  Status PrepareUnenforcedChange();
  // For SetRefusesNewOrphans.
  void RunCheckedChange(sqlite3_stmt* statement, const StatementCallbacks& callbacks);
  void RunRelease(sqlite3_stmt* statement, std::string_view remaining_sql,
                  const StatementCallbacks& callbacks);
  bool RunDropInTransaction(sqlite3_stmt* statement, const QualifiedTableName& table,
                            bool was_turned_off, const StatementCallbacks& callbacks);
  void RunDropInAutocommit(sqlite3_stmt* statement, const QualifiedTableName& table,
                           std::string_view& remaining_sql, const StatementCallbacks& callbacks);
  // drizzle-kit's push drops NAME on one stream, and renames its copy __new_NAME on the next. If
  // the child rows need that copy, this makes it their parent in between.
  bool MoveReferencesToCopy(const QualifiedTableName& dropped_table,
                            const StatementCallbacks& callbacks);
  // Runs the first statement of `sql`, and removes it from `sql`.
  bool RunFirstStatement(std::string_view& sql, const StatementCallbacks& callbacks);

  const bool is_on_by_default_;
  const bool is_transaction_implicit_;
  sqlite3* connection_ = nullptr;
  bool refuses_new_orphans_ = false;
  bool was_turned_off_ = false;  // By a pragma of this transaction or script.

  // The state of the open transaction.
  bool is_suspended_ = false;                         // By rule 1.
  std::map<std::string, OrphanCheck> orphan_checks_;  // For rule 2, by the schema's name.
  std::optional<OrphanCheck> change_check_;           // For SetRefusesNewOrphans.
  KeptRows kept_rows_;
  bool may_have_new_orphans_ = false;
  bool are_actions_disabled_ = false;
  bool is_savepoint_transaction_ = false;  // It began with SAVEPOINT, so a RELEASE can commit it.
};

}  // namespace coldpage
