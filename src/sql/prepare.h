#pragma once

#include <optional>
#include <set>
#include <string>
#include <string_view>

#include "util/sqlite_api.h"

namespace coldpage {

struct PrepareResult {
  int result_code = SQLITE_OK;
  StatementHandle statement;  // Null after an error, or if there is no statement.
  // The statement's text names the table's current key, so it must not outlive a schema change.
  bool is_rewritten = false;
};

// Prepares the first statement of `sql`, and on success removes it from `sql`. A NUL character must
// follow `sql`.
//
// Unlike sqlite3_prepare_v2, it accepts ORDER BY and LIMIT in an UPDATE or DELETE of a table with
// every build of SQLite. Debian's parser has that syntax, and the official amalgamation's does not.
PrepareResult PrepareFirstStatement(sqlite3* connection, std::string_view& sql);

// Returns the text of `statement` from its first keyword after any EXPLAIN or EXPLAIN QUERY PLAN.
std::string_view GetExplainableSql(sqlite3_stmt* statement);

// Returns what to append to the error of the first statement of `sql`, if that has syntax which
// libSQL accepts and this build does not. Otherwise returns an empty string.
std::string_view FindLibsqlSyntaxHint(std::string_view sql, std::string_view error_message);

// Prepares the first statement of `sql` for inspection only. Each function that SQLite lacks is
// defined as one that returns NULL, and its name is added in lower case to `function_names`, which
// can be null. Returns null after any other error.
StatementHandle PrepareWithPlaceholderFunctions(sqlite3* connection, const std::string& sql,
                                                std::set<std::string>* function_names = nullptr);

// Returns the name that follows one of `prefixes` in the message of the connection's last error, in
// lower case, or nullopt.
std::optional<std::string> FindErrorSubject(sqlite3* connection,
                                            std::initializer_list<std::string_view> prefixes);

}  // namespace coldpage
