#pragma once

// Restores one of many databases to a time, or undoes that. Every function blocks.
//
// A restore saves the id of its run in the manifest that publishes it. So a run restores a database
// at most once, however often it is repeated, and an undo finds the version that was replaced.
// A run selects its databases once, before its first restore, so its repetition restores no other.
// It also leaves a database that another restore or an import has replaced since the run's start.

#include "db/lifecycle/lifecycle.h"

namespace coldpage {

// Returns a nonzero id that increases with the store's time.
uint64_t GenerateRunId(Engine& engine);
WallTime GetRunStartTime(uint64_t run_id);
std::string FormatRunId(uint64_t run_id);
Result<uint64_t> ParseRunId(std::string_view text);

// Returns null if the manifest records no restore by that run.
const RestoreRecord* FindRestoreRecord(const Manifest& manifest, uint64_t run_id);

// Exactly one member is set.
struct RestoreTarget {
  std::string time;
  std::string undone_run_id;
};

// Returns a time before every change that a restore to `target` would undo. Returns an error for an
// invalid target, and for a time in the future.
Result<WallTime> ResolveRestoreTarget(Engine& engine, const RestoreTarget& target);

// Receives the error of a database whose manifest is lost or damaged. An error fails the selection.
using UnreadableDatabaseHandler = std::function<Status(const std::string& name, const Status&)>;

struct RestoreSelection {
  std::vector<std::string> names;
  bool has_found_undone_run = false;  // A candidate records the run that the target undoes.
};

// Returns the `candidates` that need a restore, or whose restore will report an error. A restore to
// a time selects only databases whose manifests show a change, because its resumption discards the
// later commits of each. A failed read therefore fails the selection, unless `handle_unreadable`,
// which is optional and is called concurrently, accepts it.
Result<RestoreSelection> SelectRestoredDatabases(
    Engine& engine, std::vector<std::string> candidates, const RestoreTarget& target,
    const UnreadableDatabaseHandler& handle_unreadable);

struct PlannedRestore {
  VersionInfo source;
  bool is_applied = false;     // The run has already restored it.
  bool is_superseded = false;  // Another restore or an import has followed the run's start.
};

// Returns nullopt if the database needs no restore: it has the pages of the target, was created
// after it, or is not part of the undone run. Writes nothing.
Result<std::optional<PlannedRestore>> PlanRestore(Engine& engine, const std::string& database_name,
                                                  const RestoreTarget& target, uint64_t run_id);
// Returns the number of the version that it publishes, or zero if `plan` is applied or superseded.
Result<uint64_t> ApplyRestore(Engine& engine, const std::string& database_name,
                              const PlannedRestore& plan, uint64_t run_id);
// Returns the number of commits, restores and imports that followed `version`.
Result<uint64_t> CountLaterCommits(Engine& engine, const std::string& database_name,
                                   uint64_t version);

// Returns whether `selector` is a time at which the database did not exist yet. False if its first
// version has expired.
Result<bool> IsCreatedAfter(Engine& engine, const std::string& database_name,
                            const std::string& selector);

}  // namespace coldpage
