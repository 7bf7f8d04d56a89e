#pragma once

#include <map>
#include <optional>
#include <set>

#include "execution/table_queries.h"

namespace coldpage {

// The tables whose rows a transaction's DROP TABLE has kept, where SQLite would have deleted them.
// SQL that expects SQLite's result inserts those rows again, which would duplicate them. The checks
// return kAlreadyExists for such SQL, or kIoError as in table_queries.h. Not thread-safe.
class KeptRows {
 public:
  // Call it for each DROP TABLE `parent` without actions. With `was_turned_off`, the SQL has turned
  // foreign keys off, so only an insert from a copy of the table shows that it expects the
  // actions anyway.
  Status AddTables(sqlite3* connection, const QualifiedTableName& parent, bool was_turned_off);
  // The old name stays included, because ROLLBACK TO can restore it.
  void RecordRename(const std::string& old_name, const std::string& new_name);
  // Call it after ROLLBACK TO, which can restore deleted rows.
  void RecordRollback();

  // Checks the statement `sql`, which inserts into the tables `target_names`. Its triggers insert
  // into `trigger_target_names`, and can read any copy.
  Status CheckInsert(sqlite3* connection, const std::set<std::string>& target_names,
                     const std::set<std::string>& trigger_target_names, std::string_view sql);
  // No state outlasts the commit. So no statement of `remaining_sql` may insert into those tables,
  // and no copy of one may remain, from which a later request could restore it.
  Status CheckCommit(sqlite3* connection, std::string_view remaining_sql);

 private:
  struct Table {
    QualifiedTableName parent;  // The table is in the same schema.
    bool was_turned_off = false;
    // What an insert must not name. The first insert sets it, since the table then differs from its
    // copies.
    std::optional<std::set<std::string>> source_names;
  };

  // The names are in lower case.
  Result<std::set<std::string>> ListCopies(sqlite3* connection,
                                           const std::string& table_name) const;
  // If there is a copy, any view can read it.
  Result<std::set<std::string>> ListCopiesAndViews(sqlite3* connection,
                                                   const std::string& table_name) const;
  // Fails if another table is a copy of the table.
  Status CheckHasNoCopy(sqlite3* connection, const std::string& table_name) const;

  std::map<std::string, Table> tables_;  // By the name in lower case.
};

}  // namespace coldpage
