#pragma once

// Selects the version that a transaction reads (P2, P6).
//
// Invariants:
//  1. Only a published manifest answers. The Content of a hint is used to prefetch.
//  2. A lease read needs a manifest that names this node's incarnation, a lease that is valid after
//     the read began, and an epoch that this node has not started to release.
//  3. Every manifest that this process saves is installed here before it is acknowledged, and the
//     visible version never decreases within an origin.

#include <list>
#include <map>

#include "db/commit/engine_context.h"
#include "db/manifest/manifest_tracker.h"

namespace coldpage {

// Thread-safe.
class VersionReader : public std::enable_shared_from_this<VersionReader> {
 public:
  // Receives the manifest of the preload file, which can be stale. Must not block.
  using PreloadCallback = std::function<void(const ManifestPointer&)>;

  VersionReader(EngineContext& engine, const std::string& database_name);

  ManifestTracker& GetTracker() const { return *tracker_; }
  SnapshotLoader& GetLoader() const { return *loader_; }

  // Returns nullopt if a validated read is needed. Does not block.
  std::optional<DatabaseVersion> ReadUnderLease() const;
  // `on_manifest` is called when the manifest has arrived, possibly after this call has returned.
  // It must not block.
  Result<DatabaseVersion> ReadValidated(const ReadOptions& options, Task on_manifest = nullptr,
                                        const PreloadCallback& on_preload = nullptr);
  // Ends the waits of validated reads for the manifest, if a lease read is now possible.
  void CompleteReadsUnderLease();

  // Returns the snapshot of exactly `stored`. `candidate` is reused if its Content is equal.
  Result<std::shared_ptr<Snapshot>> LoadSnapshot(const ManifestPointer& stored,
                                                 const FetchContext& context,
                                                 std::shared_ptr<Snapshot> candidate = nullptr);
  // The snapshot of the newest manifest that has one. Null while the database is cold.
  std::shared_ptr<Snapshot> GetLoadedSnapshot() const;
  // Also true if its snapshot has been released since.
  bool IsLatestLoaded() const;
  // Leaves the segments of the loaded snapshot to the caches, which can evict them.
  void ReleaseSnapshot();
  // As ReadUnderLease, but first loads a released snapshot again if its segments are cached.
  std::optional<DatabaseVersion> RestoreAndReadUnderLease(const FetchContext& context);
  // Blocks while the store's request rate is the bottleneck, and only an unconfirmed lease prevents
  // a lease read. One poll then replaces the manifest requests of all such reads.
  Status WaitForLeaseIfThrottled() const;
  // `snapshot` is optional.
  void InstallVersion(const ManifestPointer& stored, std::shared_ptr<Snapshot> snapshot);
  // Ends lease reads for good in `epoch` and earlier epochs of that origin.
  void StopLeaseReads(uint64_t origin_id, uint64_t epoch);
  // Withdraws a stop of the epochs after that of `latest`, which a failed takeover has left.
  // Returns whether its own epoch is stopped. Requires that no commit queue can write.
  bool WithdrawUnpublishedStop(const Manifest& latest);

 private:
  struct LoadedVersion {
    ManifestPointer stored;
    std::shared_ptr<Snapshot> snapshot;  // Null after ReleaseSnapshot.
  };

  // A validated read that waits for the manifest.
  struct PendingRead {
    void SetManifest(Result<ManifestPointer> stored) const;

    Future<Result<ManifestPointer>> manifest;
    // Receives the hint's Content, or nullopt if the manifest arrives first.
    Future<std::optional<Content>> hint;
  };

  // Starts the cold load, or joins the one in flight. Returns the hint's snapshot if it arrives
  // before the manifest.
  std::shared_ptr<Snapshot> LoadHintSnapshot(const ReadOptions& options, const PendingRead& read,
                                             bool starts_cold_load);
  void SetHintContent(std::optional<Content> content);
  Result<DatabaseVersion> LoadVersion(Result<ManifestPointer> stored,
                                      std::shared_ptr<Snapshot> candidate,
                                      const FetchContext& context);
  // Attaches the preload file to the loader, and returns its manifest, or null if there is none.
  ManifestPointer OpenPreloadFile(const ReadOptions& options);
  // If the preload file has another boot segment than `stored`, reads the hints in one round.
  void ReplaceStalePreload(const ReadOptions& options, const StoredManifest& preloaded,
                           const StoredManifest& stored);
  int ChooseManifestCopyCount(const ReadOptions& options, bool is_cold_load,
                              bool starts_takeover) const;

  EngineContext& engine_;
  const std::string database_name_;
  const std::shared_ptr<ManifestTracker> tracker_;
  const std::shared_ptr<SnapshotLoader> loader_;
  std::atomic<TimePoint> wake_end_time_ = TimePoint::min();
  std::atomic<bool> is_cold_load_running_ = false;
  mutable Mutex mutex_;
  LoadedVersion loaded_ GUARDED_BY(mutex_);
  std::list<PendingRead> pending_reads_ GUARDED_BY(mutex_);
  std::optional<Content> hint_content_ GUARDED_BY(mutex_);  // Only while a read is pending.
  std::map<uint64_t, uint64_t> released_epochs_ GUARDED_BY(mutex_);  // By origin_id.
};

}  // namespace coldpage
