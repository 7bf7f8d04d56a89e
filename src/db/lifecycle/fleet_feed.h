#pragma once

// Reads the feed that names every changed database. See docs/guides/change-feeds.md. Every function
// blocks, and returns kUnsupported for a store whose upgrade is not finalized.

#include <optional>
#include <set>

#include "db/engine/engine.h"

namespace coldpage {

// The cursor of the feed's present end.
inline constexpr std::string_view kLatestFeedCursor = "now";

struct FleetChanges {
  std::vector<DatabaseChange> changes;
  std::string cursor;     // Continues after `changes`.
  bool has_more = false;  // False if the page ends where the feed does.
};

// Returns the next page. An empty `cursor` selects the oldest entry. Returns kCursorExpired if the
// feed cannot continue from `cursor` without a gap. It writes to the store, to collect the changes.
Result<FleetChanges> ReadFleetChanges(Engine& engine, std::string_view cursor);

// Returns a superset of the databases with a change that is dated at or after `time` and was saved
// before this call, without any lag. It includes deleted databases and can include missing ones.
// Returns nullopt if the feed does not cover that time, also in a store without one. Writes
// nothing.
Result<std::optional<std::set<std::string>>> ListDatabasesChangedSince(Engine& engine,
                                                                       WallTime time);

}  // namespace coldpage
