#pragma once

// The manifest writes of one owner in one epoch, with group commit (P1, P3).
//
// Invariants:
//  1. At most one manifest write is unresolved. It carries every change queued before it started.
//  2. Each write is conditional on the manifest that its changes were built on: the first on the
//     manifest that the takeover replaces, each later one on this queue's previous write. A barrier
//     (db/commit/time_barrier.h) stands for the manifest that it replaced.
//  3. A write that is not saved closes the queue, and fails every change queued after it.
//  4. A saved manifest is installed in the reader before its outcome is reported.
//  5. Changes are queued only under the database's writer lock.
//  6. Each commit has its own version, and a time between its Enqueue and the start of its write.
//     Only commits of one write can have the same time, if they were queued within a millisecond or
//     the write has more than kMaxBackdating of them.

#include <unordered_set>

#include "db/commit/upload_batch.h"
#include "db/commit/version_reader.h"
#include "db/manifest/request_records.h"

namespace coldpage {

// The manifest that saved a change, or the reason why none did.
using PublishOutcome = Future<Result<ManifestPointer>>;

struct ManifestChange {
  std::shared_ptr<Snapshot> snapshot;    // The new head. Null if the content stays.
  std::optional<uint64_t> state_id;      // Set if the pages change.
  std::function<void(Manifest&)> edit;   // Optional. Only a final change may edit the content.
  std::shared_ptr<UploadBatch> uploads;  // Optional.
  std::shared_ptr<QueryTrace> trace;     // Optional.
  bool is_deferred = false;              // Waits for another change or for RequestPublish.
  bool is_final = false;                 // Writes `owner = none` and closes the queue.
  // Optional. A commit carries its record, or is refused because of another one. Any other change
  // carries an empty record, unless one exists.
  TrackedRequest* request = nullptr;
  bool follows_own_commit = false;  // An earlier commit of `request` can be saved.
  // Used with `state_id`. Every transaction reads page 1, so it can stand for any other pages.
  std::vector<PageNumber> changed_pages = {1};
  ChangeKind kind = ChangeKind::kCommit;  // Used with `state_id`, unless it leaves a tombstone.
};

// The newest state, published or not.
struct QueueHead {
  DatabaseVersion version;
  std::optional<PublishOutcome> outcome;  // Of the change that produced its pages.
};

// Thread-safe.
class CommitQueue : public std::enable_shared_from_this<CommitQueue> {
 public:
  // If `epoch` is above that of `base`, the first write is the takeover.
  CommitQueue(EngineContext& engine, std::shared_ptr<VersionReader> reader, ManifestPointer base,
              Owner owner, uint64_t epoch);

  uint64_t GetEpoch() const { return epoch_; }
  const Owner& GetOwner() const { return owner_; }
  UploadSequencer& GetSequencer() const { return *sequencer_; }
  // The manifest that the next write replaces.
  ManifestPointer GetBase() const;
  // Returns false if the queue is closed, or another writer is known to have replaced its base.
  bool IsOpen() const;
  // Returns whether the takeover is published.
  bool IsOwner() const { return GetBase()->manifest.epoch() == epoch_; }
  bool HasUnresolvedWrite() const;
  // Returns whether a write has been unresolved for longer than the commit timeout.
  bool IsStalled() const;

  // Without the writer lock, the result can be outdated at once.
  uint64_t GetHeadStateId() const {
    const MutexLock lock(mutex_);
    return head_.version.state_id;
  }
  // Returns whether the queue is closed, or a change that is not saved lists page 1 or one of
  // `pages`.
  bool HasUnsavedChange(std::span<const PageNumber> pages) const;
  // Requires the writer lock. Blocks if the snapshot of the base is not loaded.
  Result<QueueHead> LoadHead(const FetchContext& context);
  // Makes the next LoadHead load the base again. Has no effect while a change is unpublished.
  void ReleaseHeadSnapshot();
  std::shared_ptr<UploadBatch> StartUploads(FetchContext context, Task before_upload = nullptr);

  LogMemory& GetLogMemory() { return log_memory_; }

  // See db/engine/request_tracking.h.
  void AdmitRequest(TrackedRequest& request);
  // Admits those that have neither a record nor an expired id. Precedes the queue's first change.
  void AdmitRunningRequests(RequestRegistrations requests);
  // Does not block.
  PublishOutcome Enqueue(ManifestChange change);
  void RequestPublish();
  // Writes the manifest again before its `read_takeover_time`, until the commit that
  // EngineOptions::expects_later_commit announced is queued. Does not block.
  void RenewReadTakeoverDelayIfDue();
  // Blocks for at most the commit timeout from `start_time` (default: now), after which the result
  // is kCommitUnknown.
  Result<ManifestPointer> WaitForOutcome(const PublishOutcome& outcome,
                                         std::optional<TimePoint> start_time = {}) const;
  Result<ManifestPointer> Publish(ManifestChange change);
  // Waits for the manifest write in flight, or else publishes one. Either saves the takeover.
  Status WaitForTakeover(std::shared_ptr<QueryTrace> trace);
  // Publishes what is queued, and blocks until no write is unresolved, whatever the outcomes.
  Status DrainQueue();
  // Fails the queued changes and all later ones.
  void Close(const Status& reason);

 private:
  // A commit, replacement or deletion.
  struct PageChange {
    TimePoint enqueue_time;
    RetainedVersion dimensions;  // Commits only.
  };

  struct Group {
    PublishOutcome outcome;
    std::vector<PageChange> page_changes;
    std::vector<std::function<void(Manifest&)>> edits;
    std::vector<std::shared_ptr<UploadBatch>> uploads;
    std::vector<std::shared_ptr<QueryTrace>> traces;
    std::shared_ptr<Snapshot> snapshot;  // Null if the content is that of the base.
    uint64_t state_id = 0;
    ChangeKind kind = ChangeKind::kCommit;
    bool is_requested = false;
    bool is_final = false;
    bool precedes_commit = false;  // The process expects to commit again.
    RequestLog request_log;        // Set when the write starts.
  };

  void AdmitRequestLocked(TrackedRequest& request) REQUIRES(mutex_);
  Status RecordRequest(const ManifestChange& change) REQUIRES(mutex_);
  Status EncodeRequestLog(Group& group) REQUIRES(mutex_);
  void StopLeaseReads() { reader_->StopLeaseReads(GetBase()->manifest.origin_id(), epoch_); }
  void StartPublisherLocked() REQUIRES(mutex_);
  void RunPublisher();
  // Returns an exception as kInternal before the write starts, and as kCommitUnknown afterwards.
  Result<ManifestPointer> PublishGroup(const Group& group, uint64_t commit_id);
  Result<ManifestPointer> WriteAndInstallManifest(const StoredManifest& base, Manifest next,
                                                  const Group& group);
  // Replaces the base by a barrier that has followed it. Returns false if none is known.
  bool AdoptBarrier();
  // Returns the dimensions and the time of each, and updates the times of `next`. Blocks until
  // the clock is past the settled time of `next`, unless there is no change.
  std::vector<RetainedVersion> AssignTimes(const std::vector<PageChange>& page_changes,
                                           const StoredManifest& base, Manifest& next) const;
  Manifest BuildManifest(const StoredManifest& stored, const Group& group,
                         uint64_t commit_id) const;
  void CloseLocked(const Status& reason) REQUIRES(mutex_);

  EngineContext& engine_;
  const std::shared_ptr<VersionReader> reader_;
  const std::string database_name_;
  const Owner owner_;
  const uint64_t epoch_;
  const std::shared_ptr<UploadSequencer> sequencer_;
  LogMemory log_memory_{engine_.log_memory, database_name_};  // Of the head.

  mutable Mutex mutex_;
  const std::unique_ptr<Condition> publisher_finished_;
  ManifestPointer base_ GUARDED_BY(mutex_);
  QueueHead head_ GUARDED_BY(mutex_);
  RequestRecords request_records_ GUARDED_BY(mutex_);         // Of the head.
  RequestRegistrations initial_requests_ GUARDED_BY(mutex_);  // Of AdmitRunningRequests.
  std::optional<Group> next_group_ GUARDED_BY(mutex_);
  bool is_publishing_ GUARDED_BY(mutex_) = false;
  bool expects_commit_ GUARDED_BY(mutex_) = false;
  uint64_t in_flight_commit_id_ GUARDED_BY(mutex_) = 0;
  std::optional<PublishOutcome> in_flight_outcome_ GUARDED_BY(mutex_);
  // The `changed_pages` of `next_group_`, and of the write in flight.
  std::unordered_set<PageNumber> queued_pages_ GUARDED_BY(mutex_);
  std::unordered_set<PageNumber> in_flight_pages_ GUARDED_BY(mutex_);
  TimePoint write_start_time_ GUARDED_BY(mutex_);
  Status close_reason_ GUARDED_BY(mutex_);  // Success while changes are accepted.
};

}  // namespace coldpage
