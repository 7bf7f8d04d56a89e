#pragma once

// Finds the databases that have garbage without reading every manifest. Whoever causes garbage
// writes the empty object cleanup/<due time>/<database name>, and the database's placement node
// cleans up once that time has passed. In a store without nodes, the processes that write do. A
// lost marker delays cleanup until the next one, or `gc`.

#include "db/commit/engine_context.h"

namespace coldpage {

// A distant due time is rounded by this fraction of the restore window.
inline constexpr uint64_t kDistantBucketCount = 8;

// Returns when the garbage of a write that happens now is past its grace period.
uint64_t GetGarbageDueTime(const EngineContext& engine);

// Times are rounded up, so that repeated calls write the same key. Blocks.
Status WriteCleanupMarker(EngineContext& engine, const std::string& database_name,
                          uint64_t due_time, Duration timeout = FetchOptions().timeout);

// Writes a marker for the uploads of one import or fork, and returns its key. Blocks.
Result<std::string> WriteUploadMarker(EngineContext& engine, const std::string& database_name);
// Deletes that marker, once the uploads are published. Does not block.
void StartMarkerDeletion(EngineContext& engine, std::string key);

struct MarkerSelection {
  // Called for each due marker in turn, with the time since it became due.
  std::function<bool(const std::string& database_name, Duration overdue_time)> is_selected;
  // Whether the caller has to finish soon: it lists one page, with a short timeout.
  bool uses_short_timeout = false;
};

// Calls `clean_database` once for a database's selected markers in a listing, and removes them if
// it succeeds. `clean_database` returns the due time of the next marker, if one is needed. Blocks.
Status ProcessCleanupMarkers(
    EngineContext& engine, const MarkerSelection& selection,
    const std::function<Result<std::optional<uint64_t>>(const std::string&)>& clean_database);

}  // namespace coldpage
