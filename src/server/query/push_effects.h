#pragma once

// A lexical analysis of what the statements of a push can write, also through triggers and foreign
// key actions.

#include <map>
#include <set>
#include <span>

#include "prefetch/bytecode/bound_statement.h"
#include "util/status.h"

namespace coldpage {

// All names of tables and columns are in lower case.
struct TableEffects {
  std::set<std::string> events;           // "insert", "update" and "delete".
  std::set<std::string> indirect_events;  // Those that a trigger or an action causes.
  std::set<std::string> trigger_events;   // Those that fire a trigger.
  bool has_before_trigger = false;
  bool has_update_action = false;  // As a parent table.
  // The other members describe how triggers and actions write this table.
  std::string trigger_name;
  bool gets_volatile_values = false;  // A time or a random number.
  std::set<std::string> assigned_columns;
  std::set<std::string> accumulated_columns;  // Computed from their own value, as in n = n + 1.
};

struct KeyWithAction {
  std::string parent_table_name;
  std::string child_table_name;
  std::string delete_action;  // Each is CASCADE, SET NULL, SET DEFAULT or empty.
  std::string update_action;
  std::vector<std::string> child_columns;
  std::vector<std::string> parent_columns;
};

struct PushEffects {
  // Omits the tables that no trigger or action concerns.
  std::map<std::string, TableEffects> tables;
  std::vector<KeyWithAction> keys;  // Those whose ON DELETE action can run.
};

// kIoError means that `connection` holds the error of a SQLite call.
Result<PushEffects> AnalyzePushEffects(sqlite3* connection,
                                       std::span<const BoundStatement> changes);

}  // namespace coldpage
