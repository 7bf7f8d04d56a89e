#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "execution/orphan_check.h"
#include "util/sqlite_api.h"
#include "util/status.h"

namespace coldpage {

// Limits the statements of a token to queries, transactions, and changes of rows.
struct SqlLimits {
  // If set, the only tables that a statement may use, in lower case, and whether it may write each.
  std::optional<std::map<std::string, bool>> tables;
};

// Lets tokens with SqlLimits::tables call a function of an extension that the operator has loaded.
// Call it before any other thread starts.
void AllowExtensionFunction(std::string_view name);

// The result of TableLimitChecker for one prepared statement, which is the same for all tokens.
struct StatementTables {
  int schema_generation = -1;          // Negative before the first result.
  std::map<std::string, bool> tables;  // In lower case, and whether the statement can write each.
};

// Checks the statements of one connection against SqlLimits::tables. Not thread-safe.
//
// The tables come from a statement's bytecode. SQLite's authorizer omits some, such as the source
// of INSERT ... SELECT *, and cannot tell a view from a common table expression of the same name.
class TableLimitChecker {
 public:
  // Returns kPermissionDenied if `statement` can use a table that `limits` does not allow, also
  // through a view, a trigger or a foreign key, or a function that can use tables by itself.
  // kIoError means that the connection holds the error of a SQLite call. `cached_tables` belongs to
  // the statement.
  //
  // A statement that writes would select the newest version, and be recompiled for its schema. So
  // the checked version and the writer lock are held until ReleaseVersion.
  Status CheckStatement(sqlite3_stmt* statement, const SqlLimits& limits,
                        StatementTables& cached_tables);
  // For a write inside a transaction, with foreign keys off, that CheckStatement has accepted with
  // the result `used_tables`. Whether it leaves orphans depends on the rows of its related tables,
  // so `limits` must list those. The errors are the same.
  Status CheckRelatedTables(sqlite3_stmt* statement, const SqlLimits& limits,
                            const StatementTables& used_tables);
  // Call it after a failed check, or when the statement has ended. It can clear the connection's
  // error.
  void ReleaseVersion() { sqlite3_reset(schema_probe_.get()); }

 private:
  // Changes whenever SQLite would recompile a statement: for a new schema, or for a new setting
  // such as PRAGMA foreign_keys.
  int GetSchemaGeneration() const;
  Status ReadTableNames(sqlite3* connection);
  Status UpdateTables(sqlite3_stmt* statement, StatementTables& cached_tables);

  StatementHandle schema_probe_;
  int names_generation_ = -1;  // Of the next three members.
  std::map<int64_t, std::string> table_names_by_root_page_;
  std::vector<std::string> virtual_table_names_;
  std::optional<RelatedTableMap> related_tables_;  // Read at its first use.
};

}  // namespace coldpage
