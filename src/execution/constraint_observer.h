#pragma once

#include <cstdint>

#include "util/sqlite_api.h"

namespace coldpage {

// Increments `error_count` when `statement` fails a constraint on this thread. For OR FAIL and
// RAISE(FAIL), that is before the statement commits, while sqlite3_step returns only afterwards.
// A thread has at most one.
class ConstraintObserver {
 public:
  ConstraintObserver(sqlite3_stmt* statement, uint32_t& error_count);
  ConstraintObserver(const ConstraintObserver&) = delete;
  ConstraintObserver& operator=(const ConstraintObserver&) = delete;
  ~ConstraintObserver();

 private:
  static void HandleLogMessage(void* /*argument*/, int result_code, const char* /*message*/);

  sqlite3_stmt* const statement_;
  uint32_t& error_count_;
};

}  // namespace coldpage
