#include "execution/statement_actions.h"

#include <string_view>

#include "util/sqlite_api.h"
#include "util/text.h"

namespace coldpage {

void StatementActions::RecordAction(int action, const char* first, const char* second,
                                    const char* trigger_name) {
  // As a table, the pragma's name has a prefix.
  if ((action == SQLITE_PRAGMA || action == SQLITE_READ) && first != nullptr) {
    checks_integrity |= sqlite3_strlike("%integrity_check", first, 0) == 0 ||
                        sqlite3_strlike("%quick_check", first, 0) == 0;
  }
  // SQLite authorizes CREATE TABLE and CREATE VIEW before it checks whether the name exists.
  changes_schema |= action == SQLITE_CREATE_INDEX || action == SQLITE_CREATE_TRIGGER ||
                    ((action == SQLITE_UPDATE || action == SQLITE_DELETE) &&
                     std::string_view(first) == "sqlite_master");
  switch (action) {
    case SQLITE_READ:
      reads_table = true;
      reads_table_without_columns |= second != nullptr && *second == '\0';
      break;
    case SQLITE_INSERT:
      insert_target_names.insert(ConvertToLowerCase(first));
      if (trigger_name != nullptr) trigger_insert_target_names.insert(ConvertToLowerCase(first));
      break;
    case SQLITE_FUNCTION:
      calls_count |= sqlite3_stricmp(second, "count") == 0;
      if (sqlite3_stricmp(second, "last_insert_rowid") == 0 ||
          sqlite3_stricmp(second, "changes") == 0) {
        (trigger_name == nullptr ? reads_counters : reads_counters_indirectly) = true;
      }
      break;
    case SQLITE_PRAGMA:
      defers_foreign_keys |= second != nullptr && sqlite3_stricmp(first, "defer_foreign_keys") == 0;
      if (second != nullptr && sqlite3_stricmp(first, "foreign_keys") == 0) {
        foreign_keys_value = ParsePragmaBoolean(second);
      }
      break;
    case SQLITE_TRANSACTION:
      begins_transaction = std::string_view(first) == "BEGIN";
      ends_transaction = !begins_transaction;
      break;
    case SQLITE_SAVEPOINT:
      begins_savepoint = std::string_view(first) == "BEGIN";
      break;
    case SQLITE_ALTER_TABLE:
      altered_schema_name = first;
      altered_table_name = second;
      break;
    case SQLITE_DROP_TABLE:
    case SQLITE_DROP_TEMP_TABLE:
    case SQLITE_DROP_VIEW:
    case SQLITE_DROP_TEMP_VIEW:
    case SQLITE_DROP_VTABLE:
      drops_table = true;
      break;
    default:
      break;
  }
}

}  // namespace coldpage
