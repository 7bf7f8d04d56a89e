#pragma once

// Flush and compaction of one database, and the hints that follow them.
//
// Invariants:
//  1. One rewrite runs at a time, and starts from a published manifest that includes the previous
//     rewrite. The head then differs from its source by appended commits only.
//  2. Its result enters the queue that it started in, so a new epoch discards it.
//  3. The write that publishes it also archives a copy of its source.

#include "db/ownership.h"

namespace coldpage {

// Thread-safe.
class Maintenance {
 public:
  Maintenance(EngineContext& engine, std::string database_name,
              std::shared_ptr<VersionReader> reader, Ownership& ownership);

  // Returns true if a rewrite is due and the caller has to call RunInBackground on another task.
  bool TryStartBackgroundRun(bool is_idle);
  void RunInBackground(bool is_idle);

  // These block, and publish their result at once.
  Status RunDueRewrite();
  Status FlushFullLog(const std::shared_ptr<CommitQueue>& queue, const QueueHead& head);
  Status Compact(const std::shared_ptr<CommitQueue>& queue);

  // Stores the boot hint and records the size class of the loaded snapshot. Blocks.
  void StoreHints();
  // Writes a cleanup marker, unless one is pending. Blocks.
  void ScheduleCleanup();
  // The queue, if it is open and its takeover is published.
  std::shared_ptr<CommitQueue> GetOwnedQueue() const;

 private:
  using KindSelector = std::function<RewriteKind(const Content&)>;

  RewriteKind GetDueKind(const Content& content, bool is_idle) const;
  Status RunUrgently(const std::shared_ptr<CommitQueue>& queue, const KindSelector& select_kind);
  Status RunRewrite(CommitQueue& queue, const KindSelector& select_kind);
  Result<PublishOutcome> EnqueueRewrite(CommitQueue& queue, const ManifestPointer& source,
                                        RewriteKind kind);

  Result<WriterLock> LockWriter();
  void UpdateSectionBundle();

  EngineContext& engine_;
  const std::string database_name_;
  const std::shared_ptr<VersionReader> reader_;
  Ownership& ownership_;
  FifoSemaphore rewrite_lock_;
  std::optional<PublishOutcome> last_outcome_;  // Guarded by `rewrite_lock_`.
  std::atomic<bool> is_running_in_background_ = false;
  std::atomic<int> urgent_caller_count_ = 0;
  std::atomic<TimePoint> next_attempt_time_ = TimePoint::min();
  std::atomic<TimePoint> next_repair_time_ = TimePoint::min();
  FifoSemaphore marker_lock_;
  uint64_t cleanup_due_time_ = 0;  // Guarded by `marker_lock_`.
};

}  // namespace coldpage
