#pragma once

#include <map>
#include <set>

#include "execution/table_queries.h"

namespace coldpage {

// Returns the table that replaces `table` in a rebuild by drizzle-kit.
inline QualifiedTableName GetDrizzleCopyName(const QualifiedTableName& table) {
  return {table.schema_name, "__new_" + table.table_name};
}

// The tables whose rows a transaction's DROP TABLE has kept, where SQLite would have deleted them.
// SQL that expects SQLite's result inserts those rows again, which would duplicate them. So kept
// rows commit only if the SQL has asked for them with PRAGMA foreign_keys=OFF. The checks return
// kAlreadyExists with the cause and its remedy, or kIoError as in table_queries.h. Not thread-safe.
class KeptRows {
 public:
  // Call it for each DROP TABLE `parent` without actions. With `was_turned_off`, the SQL has a
  // pragma that SQLite or D1 would ignore, so a copy of a table shows that it expects the actions.
  Status AddTables(sqlite3* connection, const QualifiedTableName& parent, bool was_turned_off);
  // The old name stays included, because ROLLBACK TO can restore it.
  void RecordRename(const std::string& old_name, const std::string& new_name);
  // Call it after ROLLBACK TO, which can restore deleted rows.
  void RecordRollback();

  // Checks the statement `sql`, which inserts into the tables `target_names`. Its triggers insert
  // into `trigger_target_names`, and can read any copy.
  Status CheckInsert(sqlite3* connection, const std::set<std::string>& target_names,
                     const std::set<std::string>& trigger_target_names, std::string_view sql);
  // No state outlasts the commit. So no statement of `remaining_sql` may restore a copy, and no
  // backup may remain, from which a later request could restore the rows.
  Status CheckCommit(sqlite3* connection, std::string_view remaining_sql);
  // For a `was_turned_off` that the caller has only assumed. Refuses every copy, also one with
  // further columns.
  Status CheckHasNoCopy() const;

 private:
  // The names are in lower case.
  struct Table {
    QualifiedTableName parent;  // The table is in the same schema.
    bool was_turned_off = false;
    bool was_emptied = false;  // An insert has found no row.
    bool was_searched_at_insert = false;
    // The tables that had its rows at DROP TABLE, or at the first insert after it.
    std::set<std::string> copy_names;
    // Those of them without another column or a foreign key, as from CREATE TABLE AS SELECT *.
    std::set<std::string> backup_names;
  };

  Status RecordCopies(sqlite3* connection, const QualifiedTableName& parent,
                      const std::set<std::string>& table_names);
  // Omits a copy that has replaced `parent` or a kept table.
  std::set<std::string> SelectExistingCopies(sqlite3* connection, const QualifiedTableName& parent,
                                             std::set<std::string> names) const;

  std::map<std::string, Table> tables_;  // By the name in lower case.
};

}  // namespace coldpage
