#pragma once

#include "db/commit/database_handle.h"
#include "db/manifest/version_history.h"
#include "util/future.h"

namespace coldpage {

// Builds the snapshot of `found`. A replay of archived logs first waits for the engine's history
// memory, so the caller must hold none. The caller accounts for the log of the result. Blocks.
Result<std::shared_ptr<Snapshot>> LoadFoundVersion(DatabaseHandle& database, ArchiveReader& archive,
                                                   const Manifest& manifest,
                                                   const FoundVersion& found,
                                                   const FetchContext& context);

// The past version of one connection. Its selector is resolved once, so that a label cannot move.
// Each transaction finds that version in a recent manifest again: the database can be deleted, and
// cleanup keeps only the objects through which the manifest retains the version. Not thread-safe.
class PastVersionReader {
 public:
  // For a child process, which cannot use the parent's snapshot.
  void InheritVersion(const PastVersionReader& parent) { identity_ = parent.identity_; }
  // Each call has the same `selector`. Blocks.
  Result<DatabaseVersion> ReadVersion(DatabaseHandle& database, const std::string& selector,
                                      const FetchContext& context);
  // For an open transaction, after ReadVersion. Fails if the version no longer exists. While the
  // store does not answer, it checks only the last known manifest, and blocks for at most 1 s.
  Status CheckVersionExists(DatabaseHandle& database, const FetchContext& context);

 private:
  struct ManifestRead {
    Future<Status> status;
    TimePoint deadline;  // Of the waits for it.
  };

  Result<DatabaseVersion> LoadVersion(DatabaseHandle& database, const ManifestPointer& stored,
                                      const std::string& selector, const FetchContext& context);

  std::optional<ManifestRead> manifest_read_;              // Of CheckVersionExists.
  std::optional<std::pair<uint64_t, uint64_t>> identity_;  // The version's number and time.
  std::optional<DatabaseVersion> version_;
  uint64_t manifest_commit_id_ = 0;        // Of the last manifest that retained it.
  std::optional<uint64_t> replaced_time_;  // Set if it can expire without a manifest write.
  std::string leaf_bytes_;                 // The archive's entry from which it was built, if any.
};

}  // namespace coldpage
