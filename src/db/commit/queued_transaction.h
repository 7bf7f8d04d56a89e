#pragma once

// A write transaction that builds on the head of a commit queue.
//
// Invariants:
//  1. Commit succeeds only after the manifest that carries it is saved (P1).
//  2. An error before the commit is queued means that it never appears.
//  3. A page of the base counts as read only once it is published, and known to include every
//     commit that was acknowledged before the transaction began (P2, P6).

#include "db/commit/database_handle.h"

namespace coldpage {

class QueuedTransaction final : public WriteTransaction {
 public:
  // A lease read or validated read must have followed the transaction's start.
  QueuedTransaction(std::shared_ptr<DatabaseHandle> database, WriteAccess access, QueueHead base,
                    FetchContext context, WriterContext& session);

  const DatabaseVersion& GetBase() const override { return base_.version; }
  Status WaitUntilBaseIsPublished() override;
  bool ArePagesPublished(std::span<const PageNumber> pages) const override {
    return !base_.outcome || !queue_->HasUnsavedChange(pages);
  }
  bool DependsOnBaseOf(const WriteTransaction& earlier) const override;
  Status ReserveDatabase() override {
    is_reserved_ = true;
    return queue_->Publish({.edit = SetReservation}).status();
  }
  void ReleaseLock() override {
    // Otherwise a loop of statements that change nothing would starve the other writers.
    if (std::exchange(is_reserved_, false) && !commit_time_) queue_->Enqueue({});
    writer_lock_.reset();
  }
  Result<QueuedCommit> QueueCommit(PageChanges& changes, const FetchContext& context) override;
  bool MayHaveQueuedCommit() const override { return commit_time_.has_value(); }
  Result<DatabaseVersion> Commit(PageChanges& changes) override;

 private:
  class Pending;

  Result<std::shared_ptr<Snapshot>> BuildSnapshot(PageChanges& changes, UploadBatch& uploads,
                                                  const FetchContext& context);

  const std::shared_ptr<DatabaseHandle> database_;
  const std::shared_ptr<CommitQueue> queue_;
  std::shared_ptr<WriterLock> writer_lock_;
  QueueHead base_;  // Its number and time are final after WaitUntilBaseIsPublished.
  const FetchContext context_;
  WriterContext& session_;
  std::optional<TimePoint> commit_time_;  // When its commit was queued.
  bool is_reserved_ = false;
};

}  // namespace coldpage
