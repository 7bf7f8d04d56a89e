#include "execution/constraint_observer.h"

#include "util/status.h"

namespace coldpage {
namespace {

thread_local ConstraintObserver* current_constraint_observer = nullptr;

// A virtual table runs statements of its own, and can handle their errors.
bool IsNestedWriteRunning(sqlite3_stmt* statement) {
  sqlite3* const connection = sqlite3_db_handle(statement);
  for (sqlite3_stmt* other = nullptr; (other = sqlite3_next_stmt(connection, other)) != nullptr;) {
    if (other != statement && sqlite3_stmt_busy(other) && !sqlite3_stmt_readonly(other)) {
      return true;
    }
  }
  return false;
}

}  // namespace

ConstraintObserver::ConstraintObserver(sqlite3_stmt* statement, uint32_t& error_count)
    : statement_(statement), error_count_(error_count) {
  // SQLite 3.42 and later allow this option after their initialization. A test executable that is
  // copied away from ../lib/coldpage loads the system's library, which can be older.
  static const int result_code = sqlite3_config(SQLITE_CONFIG_LOG, HandleLogMessage, nullptr);
  COLDPAGE_CHECK(result_code == SQLITE_OK);
  current_constraint_observer = this;
}

ConstraintObserver::~ConstraintObserver() { current_constraint_observer = nullptr; }

void ConstraintObserver::HandleLogMessage(void*, int result_code, const char*) {
  const ConstraintObserver* const observer = current_constraint_observer;
  if (observer != nullptr && (result_code & 0xff) == SQLITE_CONSTRAINT &&
      !IsNestedWriteRunning(observer->statement_)) {
    ++observer->error_count_;
  }
}

}  // namespace coldpage
