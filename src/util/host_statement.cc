#include "util/host_statement.h"

#include <utility>

namespace coldpage {
namespace {

thread_local sqlite3_stmt* host_statement = nullptr;

int CallOnHostStatement(int (*function)(sqlite3_stmt*), sqlite3_stmt* statement) {
  sqlite3_stmt* const outer_statement = std::exchange(host_statement, statement);
  const int result_code = function(statement);
  host_statement = outer_statement;
  return result_code;
}

}  // namespace

int StepHostStatement(sqlite3_stmt* statement) {
  return CallOnHostStatement(sqlite3_step, statement);
}

void ResetHostStatement(sqlite3_stmt* statement) { CallOnHostStatement(sqlite3_reset, statement); }

sqlite3_stmt* GetHostStatement() { return host_statement; }

}  // namespace coldpage
