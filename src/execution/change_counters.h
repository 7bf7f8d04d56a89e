#pragma once

#include "util/sqlite_api.h"
#include "util/status.h"

namespace coldpage {

// The values of last_insert_rowid(), changes() and total_changes().
struct ChangeCounts {
  int64_t last_insert_rowid = 0;
  int64_t change_count = 0;
  int64_t total_change_count = 0;
};

// Returns an error if SetChangeCounts does not work with the linked SQLite.
Status CheckChangeCountsAreSettable();

ChangeCounts GetChangeCounts(sqlite3* connection);
// Sets SQLite's own counters, so that they follow a stream instead of a connection. Requires that
// CheckChangeCountsAreSettable has succeeded, and that no statement of `connection` is running.
void SetChangeCounts(sqlite3* connection, const ChangeCounts& counts);

}  // namespace coldpage
