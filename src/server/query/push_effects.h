#pragma once

// What the statements of a push, the database's triggers and its foreign key actions can write.
// All names of tables and columns are in lower case.

#include <span>

#include "server/query/trigger_definition.h"

namespace coldpage {

// The writes that the statements of a push make themselves.
struct PushedWrites {
  std::set<std::string> inserted_tables;
  std::set<std::string> deleted_tables;
  std::map<std::string, std::set<std::string>> updated_columns;  // By their table.

  bool operator==(const PushedWrites&) const = default;
};

// A statement of a trigger that is not idempotent, and whose effect can be in the push too.
struct TriggerConflict {
  const TriggerDefinition* trigger = nullptr;
  const WriteStatement* write = nullptr;
  std::vector<std::string> column_names;  // Accumulated ones. Empty for an insert.
  bool writes_own_row = false;            // It updates only the row that has fired the trigger.
  bool has_pushed_cause = false;  // It is an insert, and the push has its trigger's event too.
};

// A foreign key whose action deletes or updates child rows.
struct KeyWithAction {
  std::string parent_table_name;
  std::string child_table_name;
  bool deletes_child = false;  // Otherwise the action assigns `child_columns`.
  bool has_update_action = false;
  bool child_has_triggers = false;
  size_t child_table_column_count = 0;  // Without generated columns.
  std::vector<std::string> child_columns;
  std::vector<std::string> parent_columns;
  bool has_observing_trigger = false;  // Another table's trigger reads the child after the action.
  // The other fields concern an action that assigns them, and only the triggers that write.
  bool fires_update_trigger = false;
  bool is_trigger_idempotent = true;                // Each trigger that the action fires is.
  std::vector<TriggerDefinition> reading_triggers;  // The child's that read those columns.
  bool has_competing_trigger = false;  // One of the parent's deletes or moves child rows too.
};

struct UniqueKeyColumn {
  std::string name;  // Empty for an expression or a generated column.
  std::string collation;
};
using UniqueKey = std::vector<UniqueKeyColumn>;

PushedWrites ListPushedWrites(std::span<const BoundStatement> changes);

// For these functions, kIoError means that `connection` holds the error of a SQLite call.
// The results point to `triggers`.
Result<std::vector<TriggerConflict>> ListTriggerConflicts(
    sqlite3* connection, std::span<const TriggerDefinition> triggers, const PushedWrites& pushed);
// Returns the keys whose ON DELETE or ON UPDATE action the push can run, also through another
// action or a trigger. A key that can both delete and update its child rows has two entries.
Result<std::vector<KeyWithAction>> ListKeysWithActions(sqlite3* connection,
                                                       std::span<const TriggerDefinition> triggers,
                                                       const PushedWrites& pushed);
Result<std::vector<std::string>> ListPrimaryKeyColumns(sqlite3* connection,
                                                       const std::string& table_name);
// Returns the columns to which a trigger assigns the current time, also through a default.
Result<std::set<std::string>> ListTimestampColumns(sqlite3* connection,
                                                   std::span<const TriggerDefinition> triggers,
                                                   const std::string& table_name);
// Returns the name of the table's INTEGER PRIMARY KEY, or an empty text.
Result<std::string> FindRowidColumn(sqlite3* connection, const std::string& table_name);
// Includes the primary key and partial indexes.
Result<std::vector<UniqueKey>> ListUniqueKeys(sqlite3* connection, const std::string& table_name);

}  // namespace coldpage
