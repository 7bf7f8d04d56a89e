#pragma once

// A lexical analysis of what the statements of a push, the database's triggers and its foreign key
// actions can write. All names of tables and columns are in lower case.

#include <map>
#include <set>
#include <span>

#include "prefetch/bytecode/bound_statement.h"
#include "sql/tokenizer.h"
#include "util/status.h"

namespace coldpage {

// The writes that the statements of a push make themselves.
struct PushedWrites {
  std::set<std::string> inserted_tables;
  std::set<std::string> deleted_tables;
  std::set<std::pair<std::string, std::string>> updated_columns;  // A table and its column.
};

// A statement of a trigger that is not idempotent, and whose effect can be in the push too.
struct TriggerConflict {
  std::string trigger_name;
  std::string sql;  // Without its semicolon.
  std::string table_name;
  std::string column_name;  // Empty for an insert.
};

// A foreign key with an ON DELETE action.
struct KeyWithAction {
  std::string parent_table_name;
  std::string child_table_name;
  bool deletes_child = false;  // Otherwise the action is SET NULL or SET DEFAULT.
  bool has_update_action = false;
  bool child_has_triggers = false;
  size_t child_table_column_count = 0;  // Without generated columns.
  std::vector<std::string> child_columns;
  std::vector<std::string> parent_columns;
};

// Reads the name of a table, and omits that of its schema.
std::string ReadWrittenName(SqlTokenizer& tokenizer);
PushedWrites ListPushedWrites(std::span<const BoundStatement> changes);

// For these functions, kIoError means that `connection` holds the error of a SQLite call.
Result<std::vector<TriggerConflict>> ListTriggerConflicts(sqlite3* connection,
                                                          const PushedWrites& pushed);
// Returns the keys whose action a DELETE of the push can run, also through a cascade or trigger.
Result<std::vector<KeyWithAction>> ListKeysWithActions(sqlite3* connection,
                                                       const PushedWrites& pushed);
// Maps each such table to the count of its unique keys, including its primary key.
Result<std::map<std::string, size_t>> ListTablesWithDeleteTriggers(sqlite3* connection);
Result<std::vector<std::string>> ListPrimaryKeyColumns(sqlite3* connection,
                                                       const std::string& table_name);

}  // namespace coldpage
