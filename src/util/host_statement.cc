#include "util/host_statement.h"

#include <utility>

namespace coldpage {
namespace {

thread_local sqlite3_stmt* host_statement = nullptr;

}  // namespace

int StepHostStatement(sqlite3_stmt* statement) {
  sqlite3* const connection = sqlite3_db_handle(statement);
  sqlite3_stmt* const outer_statement = std::exchange(host_statement, statement);
  // An EXPLAIN prepares nothing itself, so a callback's prepare can fail before it has an effect.
  const int length_limit = sqlite3_limit(connection, SQLITE_LIMIT_SQL_LENGTH,
                                         sqlite3_stmt_isexplain(statement) != 0 ? 0 : -1);
  const int result_code = sqlite3_step(statement);
  sqlite3_limit(connection, SQLITE_LIMIT_SQL_LENGTH, length_limit);
  host_statement = outer_statement;
  return result_code;
}

sqlite3_stmt* GetHostStatement() { return host_statement; }

}  // namespace coldpage
