#pragma once

#include "util/sqlite_api.h"

namespace coldpage {

// Makes every FTS5 table discard its cached index structure, and returns a SQLite result code. An
// integrity check uses that structure, and reports corruption if another connection has changed it.
int DiscardFts5Structures(sqlite3* connection);

}  // namespace coldpage
