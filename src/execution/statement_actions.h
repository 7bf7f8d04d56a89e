#pragma once

#include <optional>
#include <set>
#include <string>

namespace coldpage {

// What SQLite reported to the authorizer while it prepared one statement. Unlike an analysis of the
// text, this cannot disagree with SQLite's parser.
struct StatementActions {
  // Takes the arguments of one call of the authorizer.
  void RecordAction(int action, const char* first, const char* second, const char* trigger_name);

  bool reads_table = false;
  bool reads_table_without_columns = false;
  bool calls_count = false;
  // It calls last_insert_rowid() or changes() itself, or in a trigger or view.
  bool reads_counters = false;
  bool reads_counters_indirectly = false;
  bool checks_integrity = false;
  bool begins_transaction = false;
  bool begins_savepoint = false;
  bool ends_transaction = false;  // COMMIT, END, or ROLLBACK without TO.
  bool drops_table = false;       // Also a view or a virtual table.
  bool changes_schema = false;    // Not for a temporary object, or if IF NOT EXISTS applies.
  bool changes_setting = false;  // A pragma that takes effect when it is prepared. Sandbox sets it.
  bool defers_foreign_keys = false;
  std::optional<bool> foreign_keys_value;  // The argument of PRAGMA foreign_keys.
  std::string altered_schema_name;         // Empty except for ALTER TABLE.
  std::string altered_table_name;
  // In lower case. It includes the tables that triggers insert into.
  std::set<std::string> insert_target_names;
  std::set<std::string> trigger_insert_target_names;  // Only those of triggers.
};

}  // namespace coldpage
