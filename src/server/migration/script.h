#pragma once

#include <functional>

#include "server/sessions/sandbox.h"
#include "vfs/connection.h"

namespace coldpage {

// Receives a statement that is positioned on a row.
using RowVisitor = std::function<void(sqlite3_stmt*)>;

struct ScriptOptions {
  bool takes_writer_lock = false;
  bool is_transaction_implicit = false;  // The caller has begun one, and the SQL must not end it.
  bool defers_commits = false;           // See Connection::SetDefersNextCommit.
  // See ForeignKeyPolicy::DisableActions.
  bool disables_foreign_key_actions = false;
  bool omits_values_from_errors = false;  // A message that can quote a row is replaced.
  Sandbox* sandbox = nullptr;             // Optional. It is installed on the connection.
  // Optional. Called after each successful statement, with its end. An error stops the script.
  std::function<Status(size_t end_offset)> finish_statement;
};

// Returns the error of the last SQLite call: the VFS's cause if there is one, and kInvalidArgument
// for an error in the SQL.
Status GetConnectionError(Connection& connection);

// Runs the statements of `sql` inside a request, and stops at the first error. If `sql` has several
// lines, the error names its line.
Status RunStatements(Connection& connection, std::string_view sql, const RowVisitor& visit_row = {},
                     const ScriptOptions& options = {});

// Calls `run` inside a request that announces `sql`. A transaction that `run` leaves open is rolled
// back, and is an error.
Status RunRequest(Connection& connection, const std::string& sql, RequestOptions options,
                  const std::function<Status()>& run);
// The same for a request that announces `options.statements`.
Status RunRequest(Connection& connection, const RequestOptions& options,
                  const std::function<Status()>& run);

}  // namespace coldpage
