#pragma once

#include "util/status.h"

namespace coldpage {

// Records the cause of a failed VFS call on this thread, because SQLite passes on only a result
// code. Also sends it to sqlite3_log. Returns `result_code`.
int ReportError(int result_code, Status cause);

// The last cause that this thread reported.
Status& GetLastError();

// Makes ReportError also log causes other than lock contention as warnings.
void EnableErrorLogging();

}  // namespace coldpage
