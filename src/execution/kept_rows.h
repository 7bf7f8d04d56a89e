#pragma once

#include <map>
#include <set>

#include "execution/table_queries.h"

namespace coldpage {

// The tables whose rows a transaction's DROP TABLE has kept, where SQLite would have changed them.
// SQL that expects SQLite's result restores those rows, which would duplicate them. The checks
// return kAlreadyExists for such SQL, or kIoError as in table_queries.h. Not thread-safe.
class KeptRows {
 public:
  // `written_names` are the tables that SQLite's own DROP TABLE of `parent` writes.
  void AddTables(const QualifiedTableName& parent, const std::set<std::string>& written_names);
  // The old name stays included, because ROLLBACK TO can restore it.
  void RecordRename(const std::string& old_name, const std::string& new_name);
  // Call it after ROLLBACK TO, which can restore deleted rows.
  void RecordRollback();

  // Checks a statement that inserts into or updates the tables `written_names`.
  Status CheckWrite(sqlite3* connection, const std::set<std::string>& written_names);
  // No state outlasts the commit. So no statement of `remaining_sql` may write those tables, and no
  // copy of one may remain, from which a later request could restore it.
  Status CheckCommit(sqlite3* connection, std::string_view remaining_sql);

 private:
  struct Table {
    QualifiedTableName parent;  // The table is in the same schema.
    bool was_empty = false;     // Since the drop, so it has no kept row.
  };

  // Returns an empty string if there is none.
  Result<std::string> FindCopy(sqlite3* connection, const std::string& table_name) const;

  std::map<std::string, Table> tables_;  // By the name in lower case.
};

}  // namespace coldpage
