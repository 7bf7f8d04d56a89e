#pragma once

#include <unordered_map>

#include "server/query/push_effects.h"
#include "server/query/pushed_change.h"

namespace coldpage {

// A push does not say whether its changes have run foreign key actions on the replica: keys are off
// there by default, some updates arrive as DELETE and INSERT, and the client omits rows of actions.
// So the actions run, and a push is refused if its result would be another valid one without them.
//
// Temporary triggers on the child tables observe the actions, and change nothing. Not thread-safe.
// The connection must write no row once this object is destroyed.
class ChildRowGuard {
 public:
  explicit ChildRowGuard(std::span<const BoundStatement> statements) : statements_(statements) {}

  // For these functions, kIoError means that `connection` holds the error of a SQLite call.
  Status CreateTriggers(sqlite3* connection, std::span<const TriggerDefinition> triggers,
                        const PushedWrites& pushed);
  Status DropTriggers(sqlite3* connection);
  // Call it after the last change. Returns kUnsupported if the push does not overwrite the effect
  // of an action on a row, and that row would be no orphan without the action.
  Status CheckActions(sqlite3* connection, const PushedWrites& pushed) const;

  bool HasTriggers() const { return trigger_count_ > 0; }
  // Call it before the statement with that index runs.
  void BeginChange(size_t index) { running_index_ = index; }
  // While it is paused, it ignores all actions.
  void SetPaused(bool is_paused) { is_paused_ = is_paused; }

 private:
  // An action whose effect on a child row no later change of the push overwrites.
  struct UnconfirmedAction {
    size_t change_index = 0;
    std::shared_ptr<const KeyWithAction> key;
    // The row's last foreign key without the action. Empty if that result needs no parent row.
    std::vector<SqlValue> parent_values;
  };

  struct ChildRow {
    std::span<const SqlValue> old_foreign_key;
    std::span<const SqlValue> new_foreign_key;  // The old one, if the row is deleted.
    std::span<const SqlValue> primary_key;
  };

  void IndexChanges();
  Status CreateTrigger(sqlite3* connection, const KeyWithAction& key, size_t key_index);
  // Returns the indexes of that row's changes, from the running one on.
  std::span<const size_t> FindRowChanges(const std::string& table_name,
                                         std::span<const SqlValue> primary_key) const;
  // Returns whether `change`, an update or upsert of `row`, assigns the foreign key that it gets.
  static bool AssignsNewKey(const KeyWithAction& key, const ChildRow& row,
                            const PushedChange& change);
  // These return whether a child row's later changes, at `indexes`, or a trigger have other effects
  // after the action, which has assigned the row's foreign key or deleted the row.
  bool DependsOnAssignment(const KeyWithAction& key, const ChildRow& row,
                           std::span<const size_t> indexes) const;
  bool DependsOnCascade(const KeyWithAction& key, std::span<const size_t> indexes) const;
  // Returns the value of UnconfirmedAction::parent_values, or nullopt if the changes at `indexes`
  // overwrite the action's effect.
  std::optional<std::vector<SqlValue>> ComputeKeyWithoutAction(
      const KeyWithAction& key, const ChildRow& row, std::span<const size_t> indexes) const;
  // `values` are the fields of ChildRow, in order.
  void HandleAction(size_t key_index, std::span<const SqlValue> values);
  Result<bool> IsAmbiguous(sqlite3* connection, const KeyWithAction& key,
                           const UnconfirmedAction& action) const;
  // An SQL function. It gets the arguments of HandleAction.
  static void EvaluateChild(sqlite3_context* context, int argument_count,
                            sqlite3_value** arguments);

  const std::span<const BoundStatement> statements_;
  std::vector<std::optional<PushedChange>> changes_;  // Empty until an action concerns the push.
  std::vector<std::shared_ptr<const KeyWithAction>> keys_;
  std::map<std::string, std::vector<std::string>> primary_keys_;   // Of the child tables.
  std::unordered_map<uint64_t, std::vector<size_t>> row_changes_;  // Of their rows, by HashRow.
  std::map<uint64_t, UnconfirmedAction> unconfirmed_actions_;      // By a hash of their fields.
  size_t trigger_count_ = 0;
  size_t running_index_ = 0;
  bool is_paused_ = false;
};

}  // namespace coldpage
