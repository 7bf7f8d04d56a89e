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

bool IsStartingHostStatement() {
  return host_statement != nullptr && sqlite3_stmt_busy(host_statement) == 0;
}

bool SuppressesProfileCallback(sqlite3_stmt* statement) {
  const auto has_start_time = [](sqlite3_stmt* started) -> int {
    sqlite3_vfs* vfs = nullptr;
    sqlite3_file_control(sqlite3_db_handle(started), "main", SQLITE_FCNTL_VFS_POINTER, &vfs);
    sqlite3_int64 time = 1;
    if (vfs->iVersion >= 2 && vfs->xCurrentTimeInt64 != nullptr) vfs->xCurrentTimeInt64(vfs, &time);
    return time != 0;
  };
  return CallOnHostStatement(has_start_time, statement) == 0;
}

}  // namespace coldpage
