#pragma once

// Lets code of the library bound SQLite's work outside a request. Only src/sqlite_guard can enforce
// that, and it is not part of the extension.

#include <functional>

#include "util/runtime.h"

namespace coldpage {

// Runs `run`. Once it has used `max_cpu_time`, its SQLite calls fail with SQLITE_INTERRUPT. There
// is no limit unless SetSqliteCpuLimiter was called. Returns an error if the limiter's wait for
// memory failed, which invalidates the results of `run`.
Status RunWithSqliteCpuLimit(Duration max_cpu_time, const std::function<void()>& run);

// Call it before other threads use SQLite.
void SetSqliteCpuLimiter(decltype(&RunWithSqliteCpuLimit) limiter);

}  // namespace coldpage
