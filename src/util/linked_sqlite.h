#pragma once

namespace coldpage {

// Configures the linked SQLite library and points `sqlite3_api` at it. Each executable calls this
// at the start of main.
void InitializeLinkedSqlite();

}  // namespace coldpage
