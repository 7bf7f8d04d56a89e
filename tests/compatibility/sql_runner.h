#pragma once

// Runs statements and renders their results as text, so that two databases can be compared.

#include <string>

#include "vfs/connection.h"

namespace coldpage {

// Returns null if SQLite cannot compile the statement.
StatementHandle PrepareAndBind(sqlite3* connection, const BoundStatement& statement);

// Returns the type and value of each column. A long value is replaced by its size and hash.
std::string FormatRow(sqlite3_stmt* statement);

struct ComparableResult {
  int result_code = SQLITE_OK;  // The primary code.
  std::string text;             // The sorted rows, or the error message.

  bool operator==(const ComparableResult&) const = default;
};

std::ostream& operator<<(std::ostream& stream, const ComparableResult& result);

ComparableResult RunStatement(sqlite3* connection, const BoundStatement& statement);

// Runs `statement` on a new Connection, as a node does. Returns its rows, or the cause of its
// error.
Result<std::string> RunRequest(Engine& engine, const std::string& database_name,
                               const BoundStatement& statement,
                               const ConnectionOptions& options = {});

// Returns the first column of each row of `sql`.
std::vector<std::string> ListValues(sqlite3* connection, const std::string& sql);

// Returns the settings in the header, the schema, and a hash of the rows of each table.
std::string DumpDatabase(sqlite3* connection);

}  // namespace coldpage
