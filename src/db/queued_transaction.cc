#include "db/queued_transaction.h"

namespace coldpage {

QueuedTransaction::QueuedTransaction(std::shared_ptr<DatabaseHandle> database, WriteAccess access,
                                     QueueHead base, bool is_validated, FetchContext context,
                                     WriterSession& session)
    : database_(std::move(database)),
      access_(std::move(access)),
      base_(std::move(base)),
      is_validated_(is_validated),
      context_(std::move(context)),
      session_(session) {}

Status QueuedTransaction::WaitUntilBaseIsPublished() {
  if (base_.outcome) {
    const Status status = access_.queue->WaitForOutcome(*base_.outcome).status();
    // The unknown outcome is that of another transaction.
    if (status.code() == StatusCode::kCommitUnknown) {
      return MakeError(StatusCode::kUnavailable, "this transaction read an unresolved commit: {}",
                       status.message());
    }
    RETURN_IF_ERROR(status);
  }
  if (is_validated_) return {};
  ASSIGN_OR_RETURN(const ManifestPointer latest,
                   database_->GetReader().GetTracker().Refresh(context_));
  // Within the queue's epoch, every commit that preceded the transaction is part of its base.
  if (latest->manifest.epoch() != access_.queue->GetEpoch() &&
      latest->manifest.state_id() != base_.version.state_id) {
    session_.is_fenced = true;
    return MakeError(StatusCode::kFenced, "another writer took database {:?} over",
                     database_->GetName());
  }
  is_validated_ = true;
  return {};
}

bool QueuedTransaction::DependsOnBaseOf(const WriteTransaction& earlier) const {
  // A queue publishes in order, and closes at its first failure.
  return access_.queue == static_cast<const QueuedTransaction&>(earlier).access_.queue;
}

Result<DatabaseVersion> QueuedTransaction::Commit(PageChanges& changes) {
  COLDPAGE_CHECK(access_.writer_lock.head != nullptr);
  EngineContext& engine = database_->GetEngine();
  // The marker makes cleanup find the uploads of a large commit after a crash.
  const std::shared_ptr<UploadBatch> uploads = access_.queue->StartUploads(
      {Priority::kLarge, context_.trace, "commit"},
      [&maintenance = database_->GetMaintenance()] { maintenance.ScheduleCleanup(); });
  Result<DatabaseVersion> version = PublishChanges(changes, uploads);
  ReleaseLock();
  if (version.ok()) {
    ++engine.counters.saved_commit_count;
    is_validated_ = true;
    session_.owned_epoch = access_.queue->GetEpoch();
    database_->RecordWrite();
    return version;
  }
  const StatusCode code = version.status().code();
  ++(code == StatusCode::kCommitUnknown ? engine.counters.unknown_commit_count
                                        : engine.counters.refused_commit_count);
  if (code == StatusCode::kFenced && !engine.lease) session_.is_fenced = true;
  if (uploads->HasUploads()) {
    database_->SpawnTask([&database = *database_] { database.GetMaintenance().ScheduleCleanup(); });
  }
  return version;
}

Result<DatabaseVersion> QueuedTransaction::PublishChanges(
    PageChanges& changes, const std::shared_ptr<UploadBatch>& uploads) {
  EngineContext& engine = database_->GetEngine();
  SnapshotLoader& loader = database_->GetReader().GetLoader();
  ASSIGN_OR_RETURN(
      MemoryPool::Grant memory,
      engine.commit_memory.Reserve(changes.ListChangedPages().size() * changes.GetPageSize(),
                                   engine.options.transfer_concurrency));
  ASSIGN_OR_RETURN(Content commit,
                   EncodeCommit(*base_.version.snapshot, changes, engine.options.pack_limits,
                                {engine.runtime, *uploads, loader, memory.concurrency}));
  DatabaseVersion version{.state_id = engine.runtime.GenerateRandom(),
                          .lineage_id = base_.version.lineage_id,
                          .deletion_time = base_.version.deletion_time};
  ASSIGN_OR_RETURN(version.snapshot, loader.ExtendSnapshot(*base_.version.snapshot,
                                                           std::move(commit), changes, context_));
  memory.reservation.reset();
  TrackedRequest* request = session_.request;
  if (request != nullptr && request->position.statement_count == 0) request = nullptr;
  const PublishOutcome outcome =
      access_.queue->Enqueue({.snapshot = version.snapshot,
                              .state_id = version.state_id,
                              .uploads = uploads->HasUploads() ? uploads : nullptr,
                              .trace = context_.trace,
                              .request = request});
  ReleaseLock();
  Result<ManifestPointer> result = access_.queue->WaitForOutcome(outcome);
  if (request != nullptr) {
    request->is_last_commit_saved = result.ok();
    request->has_saved_commit |= result.ok();
    request->may_have_committed |=
        result.ok() || result.status().code() == StatusCode::kCommitUnknown;
  }
  ASSIGN_OR_RETURN(const ManifestPointer saved, std::move(result));
  const RetainedVersion published =
      FindCommit(saved->manifest, version.snapshot->GetContent().commit_number());
  version.version = published.version();
  version.time = ToWallTime(published.time());
  return version;
}

}  // namespace coldpage
