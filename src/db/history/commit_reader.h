#pragma once

// Reads the retained history of a database, one commit at a time.

#include "db/commit/database_handle.h"

namespace coldpage {

// The change from one version to the next. It is valid during the call that receives it.
struct VersionChange {
  uint64_t version = 0;
  uint64_t time = 0;       // In Unix milliseconds.
  uint64_t base_time = 0;  // That of `base`.
  // Null if `pages` do not continue the previous version, as after a restore or a forced import.
  std::shared_ptr<Snapshot> base;
  std::shared_ptr<Snapshot> pages;
  std::vector<PageNumber> changed_pages;  // Sorted. Empty without `base`.
};

// For the pages of the history. Its requests yield to those of queries.
const FetchContext& GetHistoryContext();

// Returns a manifest that includes every commit acknowledged before this call. Blocks.
Result<ManifestPointer> ReadCurrentManifest(DatabaseHandle& database);
// The owner learns of a saved manifest after other nodes can. Call this before refusing a position
// that ReadCurrentManifest does not cover, whose later results then do. Blocks.
Status ReloadManifest(DatabaseHandle& database);
// Returns the time after which a reader that waits for commits should call that again.
Duration GetManifestPollInterval(const DatabaseHandle& database);
Result<std::shared_ptr<Snapshot>> LoadRetainedVersion(DatabaseHandle& database,
                                                      const Manifest& manifest, uint64_t version);

// Visits each version of `manifest` after `since_version`, oldest first. The first one has no base
// if `since_version` is zero, or was a version of another database of this name. Returns
// kSnapshotExpired before any visit if that version is no longer retained, or is of a lost history.
// Blocks.
//
// A replay of archived logs waits for the engine's history memory, which admits few at a time.
// With `reserve_memory`, it charges their size there instead, once they are read. That caller must
// first reserve kArchiveReadBytes if ReadsArchive is true.
Status VisitCommits(DatabaseHandle& database, const Manifest& manifest, uint64_t since_version,
                    const std::function<Status(const VersionChange&)>& visit,
                    const std::function<Status(uint64_t)>& reserve_memory = nullptr);
bool ReadsArchive(const Manifest& manifest, uint64_t since_version);
// For the leaves that VisitCommits has read ahead, and the logs that it has queued.
inline constexpr uint64_t kArchiveReadBytes = 6 * kMiB;

}  // namespace coldpage
