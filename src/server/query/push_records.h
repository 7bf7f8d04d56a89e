#pragma once

// The position of the last saved push of each replica of @tursodatabase/sync.
//
// The client reads its position from a table, also in the pages of a pull, and repeats every later
// change. A restore, import or re-creation replaces that table. So each push also saves its
// position in the manifest, from where it returns to the table before a replica that can push reads
// it. See journal/turso-push.md.

#include <optional>

#include "db/engine/engine.h"
#include "util/sqlite_api.h"

namespace coldpage {

inline constexpr std::string_view kPushTableName = "turso_sync_last_change_id";
// The client's text.
inline constexpr const char* kCreatePushTableSql =
    "CREATE TABLE IF NOT EXISTS turso_sync_last_change_id (client_id TEXT PRIMARY KEY, pull_gen "
    "INTEGER, change_id INTEGER)";
// Above this total, the manifest drops the records of the clients that have pushed least recently.
inline constexpr size_t kMaxPushRecordBytes = 32 * kKiB;

struct PushPosition {
  auto operator<=>(const PushPosition&) const = default;  // NOLINT(modernize-use-nullptr)

  int64_t pull_generation = 0;  // Each pull that changes a page starts the change ids again.
  int64_t change_id = 0;
};

// Returns whether the pages have been replaced since the table last received the records.
bool HasUnmergedPushRecords(const Manifest& manifest);
std::optional<PushPosition> FindPushRecord(const Manifest& manifest, std::string_view client_id);
void SetPushRecord(const std::string& client_id, const PushPosition& position, Manifest& manifest);
// For the commit that includes MergePushRecords.
void MarkPushRecordsMerged(Manifest& manifest);

// The next two require the table. kIoError means that `connection` holds the error of SQLite.
Result<std::optional<PushPosition>> ReadPushPosition(sqlite3* connection,
                                                     const std::string& client_id);
// If HasUnmergedPushRecords, raises each client's row to its record. Requires a write transaction,
// and a `manifest` of its lineage.
Status MergePushRecords(sqlite3* connection, const Manifest& manifest);

// Calls MergePushRecords in its own transaction, for which it takes the database over.
Status CommitPushRecords(Engine& engine, DatabaseHandle& database);

}  // namespace coldpage
