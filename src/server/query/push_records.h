#pragma once

// The table in which @tursodatabase/sync keeps the position of each replica's last push.
//
// The client repeats every change after that position, which it queries before a push, and reads
// from the pages of a pull. Both use the manifest's record if that is higher than the row. Only a
// client's own push writes its row in the database. See journal/turso-push.md.

#include "btree/page_source_connection.h"
#include "db/manifest/push_positions.h"

namespace coldpage {

// The client's text.
inline constexpr const char* kCreatePushTableSql =
    "CREATE TABLE IF NOT EXISTS turso_sync_last_change_id (client_id TEXT PRIMARY KEY, pull_gen "
    "INTEGER, change_id INTEGER)";

// Requires the table. kIoError means that `connection` holds the error of SQLite.
Result<std::optional<PushPosition>> ReadPushPosition(sqlite3* connection,
                                                     const std::string& client_id);

// Raises each client's row in `pages` to its record.
Status MergePushRecords(const PushRecords& records, WritablePageSource& pages);

}  // namespace coldpage
