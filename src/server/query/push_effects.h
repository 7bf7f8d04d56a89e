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
  std::set<std::string> events;  // "insert", "update" and "delete".
  // A DELETE trigger or an ON UPDATE action tells an update from a DELETE and an INSERT.
  bool distinguishes_replacement = false;
  // The other members describe only the writes of triggers.
  std::string inserting_trigger_name;
  std::set<std::string> assigned_columns;
  // The name of the trigger for each column that one computes from its own value, as in n = n + 1.
  std::map<std::string, std::string> accumulated_columns;
};

struct KeyWithAction {
  struct Column {
    std::string child_name;
    std::string parent_name;
    std::string default_sql;
  };

  std::string parent_table_name;
  std::string child_table_name;
  std::string delete_action;  // Each is CASCADE, SET NULL, SET DEFAULT or empty.
  std::string update_action;
  std::vector<Column> columns;
};

struct PushEffects {
  std::map<std::string, TableEffects> tables;
  std::vector<KeyWithAction> keys;  // Those whose actions can run.
};

// kIoError means that `connection` holds the error of a SQLite call.
Result<PushEffects> AnalyzePushEffects(sqlite3* connection,
                                       std::span<const BoundStatement> changes);

}  // namespace coldpage
