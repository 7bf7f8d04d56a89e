#pragma once

// Flush and compaction of one database, and the hints that follow them.
//
// Invariants:
//  1. One rewrite holds the rewrite lock at a time, and starts from a published manifest that
//     includes the previous rewrite. The head then differs from its source by appended commits
//     only.
//  2. Its result enters the queue that it started in, so a new epoch discards it.
//  3. The write that publishes it also archives a copy of its source.
//  4. A rewrite waits for its permit and memory before it takes the rewrite lock, and the flush of
//     a full log needs neither. A commit therefore never waits for a rewrite of another database.
//  5. One compaction holds the compaction lock at a time, and releases the rewrite lock while it
//     writes its boot segment. After a flush in that time, it ends as a flush of a later source.

#include "db/commit/ownership.h"
#include "pack/pending_compaction.h"

namespace coldpage {

// Thread-safe.
class Maintenance {
 public:
  Maintenance(EngineContext& engine, std::string database_name,
              std::shared_ptr<VersionReader> reader, Ownership& ownership);

  // Unless the result is kNone, the caller has to pass it to RunInBackground.
  RewriteKind TryStartBackgroundRun(bool is_idle);
  // Blocks, unless `permit` is null, which cancels the run.
  void RunInBackground(RewriteKind kind, bool is_idle, FifoSemaphore::Permit permit);

  // These block, and publish their result at once.
  Status RunDueRewrite();
  Status FlushFullLog(const std::shared_ptr<CommitQueue>& queue, const QueueHead& head);
  // See LayoutOptions::erases_garbage.
  Status Compact(const std::shared_ptr<CommitQueue>& queue, bool erases_garbage);

  // Stores the boot hint and records the size class of the loaded snapshot. Blocks.
  void StoreHints();
  // Replaces the hydration copy after a rewrite, or if the wake found it outdated. Blocks.
  void UpdateHydrationCopy();
  Status ReplaceHydrationCopy(const Manifest& manifest);
  // After Compact, stores the hints whose writes are otherwise optional. Blocks.
  Status ReplaceHints();
  // Writes a cleanup marker. Blocks.
  Status RequireCleanupMarker();
  // Likewise, unless one is pending, for work that must neither fail nor wait long without it.
  void ScheduleCleanup();
  // Writes the marker that ScheduleCleanup or a flush could not. Returns whether none is missing.
  // Blocks.
  bool RetryCleanupMarker();
  // The queue, if it is open and its takeover is published.
  std::shared_ptr<CommitQueue> GetOwnedQueue() const;

 private:
  using ContentPredicate = std::function<bool(const Content&)>;
  // A rewrite's share of the engine's resources.
  struct Admission {
    RewriteKind kind = RewriteKind::kFlush;
    // The flush of a full log has no permit, and uses the memory pool and priority of a commit.
    bool blocks_commit = false;
    bool erases_garbage = false;
    FifoSemaphore::Permit permit;
    MemoryPool::Grant memory;
  };

  // One flush or compaction, from its start until it is queued.
  struct Rewrite {
    CommitQueue& queue;
    Admission admission;
    FifoSemaphore::Permit lock;  // Of `rewrite_lock_`. Null after a failure to take it again.
    ManifestPointer source;
    std::shared_ptr<UploadBatch> uploads;
    Content content;
    ArchiveUploads archived;
    bool needs_another_compaction = false;
  };
  using ContentWriter = std::function<Result<Content>(const PackContext&)>;

  RewriteKind GetDueKind(const Content& content, bool is_idle) const;
  // An idle owner without a valid lease can have missed a takeover, and would upload rows that its
  // successor has erased. Reads the manifest in that case, which closes `queue`.
  void DetectTakeover(const CommitQueue& queue);
  bool IsDue(RewriteKind kind, const Content& content, bool is_idle) const;
  std::atomic<bool>& GetBackgroundFlag(RewriteKind kind);
  // Acquires a permit if `permit` is null.
  Result<Admission> WaitForAdmission(const CommitQueue& queue, RewriteKind kind,
                                     FifoSemaphore::Permit permit = nullptr);
  Status RunForegroundRewrite(CommitQueue& queue, Admission admission,
                              const ContentPredicate& is_needed);
  Status RunRewrite(CommitQueue& queue, Admission admission, const ContentPredicate& is_needed);
  // Also waits until the previous rewrite is published or refused.
  Result<FifoSemaphore::Permit> LockRewrites();
  Status PublishRewrite(Rewrite& rewrite);
  Status UploadRewrite(Rewrite& rewrite);
  Status UploadCompactionBesideFlushes(Rewrite& rewrite, const std::shared_ptr<Snapshot>& snapshot);
  // Sets `rewrite.content` and `rewrite.archived`.
  Status UploadContentAndArchive(Rewrite& rewrite, const ContentWriter& write_content);
  Result<PublishOutcome> EnqueueRewrite(Rewrite& rewrite);

  // Writes a cleanup marker for the expiry of the versions that a flush of `source` archives.
  // Blocks.
  void ScheduleExpiry(const Manifest& source);
  bool TryWriteMarker(uint64_t due_time);
  Result<WriterLock> LockWriter();
  void UpdateSectionBundle();

  EngineContext& engine_;
  const std::string database_name_;
  const std::shared_ptr<VersionReader> reader_;
  Ownership& ownership_;
  FifoSemaphore compaction_lock_;  // Taken before `rewrite_lock_`.
  FifoSemaphore rewrite_lock_;
  // The compaction that has released the rewrite lock, and its queue. Guarded by `rewrite_lock_`.
  std::weak_ptr<PendingCompaction> pending_compaction_;
  const CommitQueue* compacted_queue_ = nullptr;
  std::optional<PublishOutcome> last_outcome_;  // Guarded by `rewrite_lock_`.
  // Consecutive rewrites that failed, the last one's error, and until when that is repeated without
  // another attempt. Guarded by `rewrite_lock_`.
  int failure_count_ = 0;
  Status last_failure_;
  TimePoint backoff_end_time_ = TimePoint::min();
  std::atomic<bool> has_background_flush_ = false;
  std::atomic<bool> has_background_compaction_ = false;
  // A flush has removed the log record that made a compaction due.
  std::atomic<bool> is_compaction_postponed_ = false;
  std::atomic<bool> has_uncopied_rewrite_ = false;
  std::atomic<int> foreground_caller_count_ = 0;
  std::atomic<TimePoint> next_attempt_time_ = TimePoint::min();
  std::atomic<TimePoint> next_repair_time_ = TimePoint::min();
  std::atomic<bool> has_missing_marker_ = false;
  FifoSemaphore marker_lock_;
  TimePoint next_marker_time_ = TimePoint::min();  // After a failure. Guarded by `marker_lock_`.
  uint64_t cleanup_due_time_ = 0;                  // Guarded by `marker_lock_`.
  uint64_t expiry_marker_time_ = 0;  // When ScheduleExpiry last wrote. Guarded by `marker_lock_`.
};

}  // namespace coldpage
