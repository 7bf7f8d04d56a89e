#pragma once

namespace coldpage {

// Configures the linked SQLite library and points `sqlite3_api` at it. Each executable calls this
// at the start of main.
void InitializeLinkedSqlite();

// Ends the process with an error message if the loaded SQLite is older than the bundled one. The
// loader uses the system's library if lib/coldpage/libsqlite3.so.0 is missing.
void RequireBundledSqliteVersion();

}  // namespace coldpage
