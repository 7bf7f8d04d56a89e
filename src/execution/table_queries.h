#pragma once

// Queries about the tables of a connection. kIoError means that the connection holds the error of a
// SQLite call.

#include <functional>
#include <string>
#include <vector>

#include "util/sqlite_api.h"
#include "util/status.h"

namespace coldpage {

// Both names are in lower case.
struct QualifiedTableName {
  std::string schema_name;
  std::string table_name;
};

std::string GetColumnString(sqlite3_stmt* row, int column);
Status VisitQueryRows(sqlite3* connection, const std::string& sql,
                      const std::function<Status(sqlite3_stmt*)>& visit_row);
Result<std::vector<std::string>> QueryFirstColumn(sqlite3* connection, const std::string& sql);

// Returns false for a view.
bool HasTable(sqlite3* connection, const QualifiedTableName& table);
// Omits views and virtual tables.
Result<std::vector<std::string>> ListTableNames(sqlite3* connection, std::string_view schema_name);
// Returns false if the table does not exist.
Result<bool> HasRows(sqlite3* connection, const QualifiedTableName& table);

// Returns whether `copy` exists and has the rows of `table`, in the columns that both have. Where
// their types differ, numbers are compared by value. Generated columns are not compared. With
// `needs_all_columns`, `copy` must have each column of `table`, and otherwise at least one.
Result<bool> IsCopyOfTable(sqlite3* connection, const QualifiedTableName& copy,
                           const QualifiedTableName& table, bool needs_all_columns);

}  // namespace coldpage
