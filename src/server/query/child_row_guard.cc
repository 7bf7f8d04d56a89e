#include "server/query/child_row_guard.h"

#include <algorithm>

#include "execution/foreign_key_policy.h"
#include "execution/table_queries.h"
#include "sql/tokenizer.h"
#include "util/exceptions.h"

namespace coldpage {
namespace {

uint64_t HashRow(const std::string& table_name, std::span<const SqlValue> values) {
  uint64_t hash = HashPushedValue(table_name, 0);
  for (const SqlValue& value : values) hash = HashPushedValue(value, hash);
  return hash;
}

// Returns nullopt unless `change` names each of `column_names`.
std::optional<std::vector<SqlValue>> ReadRowKey(const PushedChange& change,
                                                const std::vector<std::string>& column_names) {
  const auto& columns = change.kind == PushedChange::Kind::kInsert ? change.values : change.key;
  std::vector<SqlValue> values;
  for (const std::string& name : column_names) {
    const auto column = columns.find(name);
    if (column == columns.end()) return std::nullopt;
    values.push_back(*column->second);
  }
  return values;
}

Result<bool> HasParentRow(sqlite3* connection, const KeyWithAction& key,
                          std::span<const SqlValue> values) {
  RowQuery query(key.parent_table_name, "parent");
  for (size_t index = 0; index < values.size(); ++index) {
    query.AppendEquality(key.parent_columns[index], values[index]);
  }
  return query.HasRow(connection);
}

bool AssignsForeignKey(const KeyWithAction& key, const PushedChange& change) {
  return std::ranges::any_of(key.child_columns,
                             [&](const std::string& name) { return change.values.contains(name); });
}

// The push can have renamed the columns of one table in between.
bool IsSameForeignKey(const KeyWithAction& earlier, const KeyWithAction& later) {
  return earlier.parent_table_name == later.parent_table_name &&
         earlier.child_table_name == later.child_table_name &&
         earlier.parent_columns.size() == later.parent_columns.size() &&
         (earlier.child_columns == later.child_columns ||
          earlier.parent_columns == later.parent_columns);
}

}  // namespace

void ChildRowGuard::IndexChanges() {
  row_changes_.clear();
  for (size_t index = 0; index < changes_.size(); ++index) {
    const std::optional<PushedChange>& change = changes_[index];
    if (!change) continue;
    const auto primary_key = primary_keys_.find(change->table_name);
    if (primary_key == primary_keys_.end() || primary_key->second.empty()) continue;
    const auto values = ReadRowKey(*change, primary_key->second);
    // Several rows can have the same key with a NULL.
    if (values && std::ranges::count(*values, SqlValue()) == 0) {
      row_changes_[HashRow(change->table_name, *values)].push_back(index);
    }
  }
}

std::span<const size_t> ChildRowGuard::FindRowChanges(const std::string& table_name,
                                                      std::span<const SqlValue> primary_key) const {
  const auto row = row_changes_.find(HashRow(table_name, primary_key));
  if (row == row_changes_.end()) return {};
  return {std::ranges::lower_bound(row->second, running_index_), row->second.end()};
}

Status ChildRowGuard::CreateTriggers(sqlite3* connection,
                                     std::span<const TriggerDefinition> triggers,
                                     const PushedWrites& pushed) {
  ASSIGN_OR_RETURN(auto keys, ListKeysWithActions(connection, triggers, pushed));
  keys_.clear();
  if (keys.empty()) return {};
  if (changes_.empty()) {
    for (const BoundStatement& statement : statements_) {
      changes_.push_back(ParsePushedChange(statement));
    }
    if (sqlite3_create_function(connection, "coldpage_record_action", -1, SQLITE_UTF8, this,
                                EvaluateChild, nullptr, nullptr) != SQLITE_OK) {
      return {StatusCode::kIoError, sqlite3_errmsg(connection)};
    }
  }
  const auto previous_primary_keys = primary_keys_;
  for (KeyWithAction& key : keys) {
    ASSIGN_OR_RETURN(primary_keys_[key.child_table_name],
                     ListPrimaryKeyColumns(connection, key.child_table_name));
    RETURN_IF_ERROR(CreateTrigger(connection, key, keys_.size()));
    keys_.push_back(std::make_shared<KeyWithAction>(std::move(key)));
  }
  if (primary_keys_ != previous_primary_keys) IndexChanges();
  return {};
}

Status ChildRowGuard::CreateTrigger(sqlite3* connection, const KeyWithAction& key,
                                    size_t key_index) {
  std::string event = key.deletes_child ? "DELETE" : "UPDATE OF ";
  std::string arguments = std::to_string(key_index);
  std::string is_child;
  std::string is_parent = "1";
  for (size_t index = 0; index < key.child_columns.size(); ++index) {
    const std::string name = QuoteIdentifier(key.child_columns[index]);
    if (!key.deletes_child) event += (index == 0 ? "" : ", ") + name;
    arguments += ", old." + name;
    is_child += fmt::format("old.{} NOTNULL AND ", name);
    is_parent +=
        fmt::format(" AND parent.{} = old.{}", QuoteIdentifier(key.parent_columns[index]), name);
  }
  for (const std::string& name : key.child_columns) {
    arguments += (key.deletes_child ? ", old." : ", new.") + QuoteIdentifier(name);
  }
  for (const std::string& name : primary_keys_[key.child_table_name]) {
    arguments += ", old." + QuoteIdentifier(name);
  }
  // SQLite fires temporary triggers first, and runs an action after it has changed the parent.
  const std::string sql = fmt::format(
      "CREATE TEMP TRIGGER coldpage_push_{} BEFORE {} ON main.{} WHEN {}NOT EXISTS (SELECT 1 FROM "
      "main.{} AS parent WHERE {}) BEGIN SELECT coldpage_record_action({}); END",
      trigger_count_, event, QuoteIdentifier(key.child_table_name), is_child,
      QuoteIdentifier(key.parent_table_name), is_parent, arguments);
  RETURN_IF_ERROR(QueryFirstColumn(connection, sql));
  ++trigger_count_;
  return {};
}

Status ChildRowGuard::DropTriggers(sqlite3* connection) {
  while (trigger_count_ > 0) {
    RETURN_IF_ERROR(QueryFirstColumn(
        connection, fmt::format("DROP TRIGGER temp.coldpage_push_{}", --trigger_count_)));
  }
  return {};
}

bool ChildRowGuard::AssignsNewKey(const KeyWithAction& key, const ChildRow& row,
                                  const PushedChange& change) {
  for (size_t column = 0; column < key.child_columns.size(); ++column) {
    const auto value = change.values.find(key.child_columns[column]);
    const SqlValue& result =
        value == change.values.end() ? row.old_foreign_key[column] : *value->second;
    if (HashPushedValue(result, 0) != HashPushedValue(row.new_foreign_key[column], 0)) return false;
  }
  return AssignsForeignKey(key, change);
}

bool ChildRowGuard::DependsOnAssignment(const KeyWithAction& key, const ChildRow& row,
                                        std::span<const size_t> indexes) const {
  // Without the action, that trigger can have kept the row from becoming an orphan.
  if (key.has_competing_trigger) return true;
  // The action changes the primary key by which those changes select the row.
  const std::vector<std::string>& primary_key = primary_keys_.at(key.child_table_name);
  if (std::ranges::find_first_of(primary_key, key.child_columns) != primary_key.end()) {
    return !indexes.empty();
  }
  for (const size_t index : indexes) {
    const PushedChange& change = *changes_[index];
    // This is the replica's own record of the action, so it fires the same triggers again.
    if (AssignsNewKey(key, row, change)) return !key.is_trigger_idempotent;
    for (const TriggerDefinition& trigger : key.reading_triggers) {
      if (trigger.MatchesChange(change)) return true;
    }
    // No change undoes the writes of the action's triggers.
    if (change.kind == PushedChange::Kind::kDelete || AssignsForeignKey(key, change)) {
      return key.fires_update_trigger;
    }
  }
  return false;
}

bool ChildRowGuard::DependsOnCascade(const KeyWithAction& key,
                                     std::span<const size_t> indexes) const {
  bool is_updated = false;
  for (const size_t index : indexes) {
    const PushedChange& change = *changes_[index];
    // An insert can be an upsert or a REPLACE, which fire other triggers than a cascade and INSERT.
    // An upsert also keeps the columns that the replica lacks.
    if (change.kind == PushedChange::Kind::kInsert &&
        (key.child_has_triggers || change.values.size() < key.child_table_column_count)) {
      return true;
    }
    // The cascade fires the DELETE triggers with the values from before the update.
    if (change.kind == PushedChange::Kind::kDelete && is_updated && key.child_has_triggers) {
      return true;
    }
    is_updated |= change.kind == PushedChange::Kind::kUpdate;
  }
  return false;
}

std::optional<std::vector<SqlValue>> ChildRowGuard::ComputeKeyWithoutAction(
    const KeyWithAction& key, const ChildRow& row, std::span<const size_t> indexes) const {
  if ((key.has_observing_trigger && !indexes.empty()) ||
      (key.deletes_child ? DependsOnCascade(key, indexes)
                         : DependsOnAssignment(key, row, indexes))) {
    return std::vector<SqlValue>();
  }
  const size_t column_count = key.child_columns.size();
  std::vector<SqlValue> key_values(row.old_foreign_key.begin(), row.old_foreign_key.end());
  std::set<size_t> assigned_columns;
  for (const size_t index : indexes) {
    const PushedChange& next = *changes_[index];
    if (next.kind != PushedChange::Kind::kUpdate) return std::nullopt;
    for (size_t column = 0; column < column_count; ++column) {
      const auto value = next.values.find(key.child_columns[column]);
      if (value == next.values.end()) continue;
      key_values[column] = *value->second;
      assigned_columns.insert(column);
    }
    if (!key.deletes_child && assigned_columns.size() == column_count) return std::nullopt;
  }
  if (std::ranges::count(key_values, SqlValue()) > 0) key_values.clear();
  return key_values;
}

void ChildRowGuard::HandleAction(size_t key_index, std::span<const SqlValue> values) {
  const KeyWithAction& key = *keys_[key_index];
  const std::optional<PushedChange>& change = changes_[running_index_];
  const size_t column_count = key.child_columns.size();
  // A statement that the option transform has given another form is the program's own SQL.
  if (!change || values.size() < 2 * column_count) return;
  const ChildRow row{values.first(column_count), values.subspan(column_count, column_count),
                     values.subspan(2 * column_count)};
  auto indexes = FindRowChanges(key.child_table_name, row.primary_key);
  if (!indexes.empty() && indexes.front() == running_index_ &&
      change->kind != PushedChange::Kind::kDelete) {
    // This is the change's own write of a row without a parent, or an action that follows it.
    if (!key.deletes_child && AssignsNewKey(key, row, *change)) return;
    indexes = indexes.subspan(1);
  }
  if (auto parent_values = ComputeKeyWithoutAction(key, row, indexes)) {
    const uint64_t hash = HashRow(fmt::format("{} {}", running_index_, key_index), *parent_values);
    unconfirmed_actions_[hash] = {running_index_, keys_[key_index], std::move(*parent_values)};
  }
}

Result<bool> ChildRowGuard::IsAmbiguous(sqlite3* connection, const KeyWithAction& key,
                                        const UnconfirmedAction& action) const {
  if (action.parent_values.empty()) return true;
  // An update that arrives as DELETE and INSERT can have moved the children to other values. It has
  // also kept them for later changes, whose references are now violations that fail the commit.
  const bool can_move_children =
      key.has_update_action && changes_[action.change_index]->table_name == key.parent_table_name;
  if ((can_move_children || HasDeferredViolations(connection)) &&
      IsReplacement(statements_, action.change_index, /*unique_key_count=*/1)) {
    return true;
  }
  return HasParentRow(connection, key, action.parent_values);
}

Status ChildRowGuard::CheckActions(sqlite3* connection, const PushedWrites& pushed) const {
  if (unconfirmed_actions_.empty()) return {};
  ASSIGN_OR_RETURN(const auto triggers, ListTriggers(connection));
  ASSIGN_OR_RETURN(const auto keys, ListKeysWithActions(connection, triggers, pushed));
  for (const KeyWithAction& key : keys) {
    for (const auto& [hash, action] : unconfirmed_actions_) {
      if (!IsSameForeignKey(*action.key, key)) continue;
      ASSIGN_OR_RETURN(const bool is_ambiguous, IsAmbiguous(connection, key, action));
      if (!is_ambiguous) continue;
      return MakeAmbiguousChangeError(
          *changes_[action.change_index],
          fmt::format("the foreign key action of table {:?}", key.child_table_name));
    }
  }
  return {};
}

void ChildRowGuard::EvaluateChild(sqlite3_context* context, int argument_count,
                                  sqlite3_value** arguments) {
  auto& self = *static_cast<ChildRowGuard*>(sqlite3_user_data(context));
  const Status status = CatchExceptions([&] {
    // The batch's own SQL can call this function too.
    const size_t key_index = argument_count == 0
                                 ? self.keys_.size()
                                 : static_cast<size_t>(sqlite3_value_int64(arguments[0]));
    std::vector<SqlValue> values;
    for (int index = 1; index < argument_count; ++index) {
      values.push_back(CopySqliteValue(arguments[index]));
    }
    if (key_index < self.keys_.size() && !self.is_paused_) self.HandleAction(key_index, values);
    return Status();
  });
  if (!status.ok()) sqlite3_result_error_nomem(context);
}

}  // namespace coldpage
