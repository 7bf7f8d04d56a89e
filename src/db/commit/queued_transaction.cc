#include "db/commit/queued_transaction.h"

#include "btree/database_header.h"
#include "db/engine/settings.h"
#include "util/cancellation.h"
#include "util/stop_flag.h"

namespace coldpage {
namespace {

// `has_uploads` says that the commit has stored objects, which are garbage unless it is saved.
void RecordFailedCommit(DatabaseHandle& database, StatusCode code, bool has_uploads) {
  EngineContext& engine = database.GetEngine();
  ++(code == StatusCode::kCommitUnknown ? engine.counters.unknown_commit_count
                                        : engine.counters.refused_commit_count);
  if (has_uploads) database.SpawnTask([&database] { database.GetMaintenance().ScheduleCleanup(); });
}

// Returns ManifestChange::changed_pages. Each commit writes page 1, but no statement can show the
// change counter, or the fields from its copy in the index version to the end of the header.
std::vector<PageNumber> ListVisiblePages(Snapshot& base, PageChanges& changes) {
  constexpr size_t kMaxListedPageCount = 1024;
  std::vector<PageNumber> pages = changes.ListChangedPages();
  if (pages.size() > kMaxListedPageCount || base.GetPageCount() == 0 ||
      base.GetPageCount() != changes.GetPageCount()) {
    return {1};
  }
  if (pages.empty() || pages.front() != 1) return pages;
  const Bytes old_page = base.FindResidentPage(1);
  const Result<Bytes> new_page = changes.ReadPage(1);
  if (!new_page.ok() || new_page->size() != old_page.size()) return {1};
  const auto is_range_equal = [&](size_t begin, size_t end) {
    return old_page.view().substr(begin, end - begin) ==
           new_page->view().substr(begin, end - begin);
  };
  if (is_range_equal(0, kChangeCounterOffset) &&
      is_range_equal(kPageCountOffset, kIndexVersionFieldOffset + 4) &&
      is_range_equal(kDatabaseHeaderSize, old_page.size())) {
    std::erase(pages, 1);
  }
  return pages;
}

}  // namespace

// Holds no snapshot, since a request can have thousands of these.
class QueuedTransaction::Pending final : public PendingCommit {
 public:
  // Queues `change`.
  Pending(const QueuedTransaction& transaction, ManifestChange change)
      : database_(transaction.database_),
        queue_(transaction.queue_),
        commits_(transaction.session_.commits),
        commit_number_(change.snapshot->GetContent().commit_number()),
        has_uploads_(change.uploads != nullptr),
        enqueue_time_(database_->GetEngine().runtime.GetTime()),
        outcome_(queue_->Enqueue(std::move(change))),
        number_in_request_(commits_ != nullptr ? commits_->RecordQueuedCommit() : 0) {}

  bool IsResolved() const override { return outcome_.IsReady(); }

  bool IsPrerequisiteOf(const WriteTransaction& later) const override {
    return queue_ == static_cast<const QueuedTransaction&>(later).queue_;
  }

  Result<SavedVersion> WaitUntilSaved() override {
    Result<SavedVersion> saved = WaitForVersion();
    // Nothing after this can throw. After an exception, the caller waits again.
    if (commits_ != nullptr) commits_->RecordOutcome(number_in_request_, saved.status());
    return saved;
  }

  void Abandon(const Status& cause) override {
    RecordFailedCommit(*database_, cause.code(), has_uploads_);
  }

 private:
  Result<SavedVersion> WaitForVersion() {
    const Result<ManifestPointer> saved = queue_->WaitForOutcome(outcome_, enqueue_time_);
    if (!saved.ok()) {
      Abandon(saved.status());
      return saved.status();
    }
    ++database_->GetEngine().counters.saved_commit_count;
    database_->RecordWrite();
    const RetainedVersion published = FindCommit((*saved)->manifest, commit_number_);
    return SavedVersion{published.version(), ToWallTime(published.time())};
  }

  const std::shared_ptr<DatabaseHandle> database_;
  const std::shared_ptr<CommitQueue> queue_;
  CommitState* const commits_;
  const uint64_t commit_number_;
  const bool has_uploads_;
  const TimePoint enqueue_time_;
  const PublishOutcome outcome_;
  const uint64_t number_in_request_;
};

QueuedTransaction::QueuedTransaction(std::shared_ptr<DatabaseHandle> database, WriteAccess access,
                                     QueueHead base, FetchContext context, WriterContext& session)
    : database_(std::move(database)),
      queue_(std::move(access.queue)),
      writer_lock_(database_->GetOwnership().MakeLockShareable(std::move(access.writer_lock))),
      base_(std::move(base)),
      context_(std::move(context)),
      session_(session) {}

Status QueuedTransaction::WaitUntilBaseIsPublished() {
  if (!base_.outcome) return {};
  const EngineContext& engine = database_->GetEngine();
  // The wait for its own commit has included that for its base.
  const TimePoint start_time = commit_time_.value_or(engine.runtime.GetTime());
  const TimePoint deadline = start_time + engine.options.limits.commit_timeout;
  // A stopped request waits for its own commits, but not for that of another transaction.
  while (StopFlag::FindCurrent() != nullptr && !engine.is_isolated &&
         engine.runtime.GetTime() < deadline &&
         !base_.outcome->WaitUntil(engine.runtime.GetTime() + kCancellationCheckInterval)) {
    if (StopFlag::IsCurrentSet()) {
      return {StatusCode::kUnavailable,
              "the request was stopped after it had read an unresolved commit"};
    }
  }
  const Result<ManifestPointer> saved = queue_->WaitForOutcome(*base_.outcome, start_time);
  if (saved.ok() && base_.version.version < (*saved)->manifest.state_version()) {
    const RetainedVersion published =
        FindCommit((*saved)->manifest, base_.version.snapshot->GetContent().commit_number());
    base_.version.version = published.version();
    base_.version.time = ToWallTime(published.time());
  }
  const Status& status = saved.status();
  if (status.code() != StatusCode::kCommitUnknown) return status;
  // The unknown outcome is that of another transaction.
  return MakeError(StatusCode::kUnavailable, "this transaction read an unresolved commit: {}",
                   status.message());
}

bool QueuedTransaction::DependsOnBaseOf(const WriteTransaction& earlier) const {
  // A queue publishes in order, and closes at its first failure.
  return queue_ == static_cast<const QueuedTransaction&>(earlier).queue_;
}

Result<DatabaseVersion> QueuedTransaction::Commit(PageChanges& changes) {
  ASSIGN_OR_RETURN(QueuedCommit commit, QueueCommit(changes, context_));
  ASSIGN_OR_RETURN(const auto saved, commit.pending->WaitUntilSaved());
  commit.version.version = saved.number;
  commit.version.time = saved.time;
  return std::move(commit.version);
}

Result<QueuedCommit> QueuedTransaction::QueueCommit(PageChanges& changes,
                                                    const FetchContext& context) {
  COLDPAGE_CHECK(writer_lock_ != nullptr);
  // The marker makes cleanup find the uploads of a large commit after a crash.
  const std::shared_ptr<UploadBatch> uploads = queue_->StartUploads(
      {Priority::kLarge, context.trace, "commit"},
      [&maintenance = database_->GetMaintenance()] { maintenance.ScheduleCleanup(); });
  Result<std::shared_ptr<Snapshot>> snapshot = BuildSnapshot(changes, *uploads, context);
  if (!snapshot.ok()) {
    ReleaseLock();
    RecordFailedCommit(*database_, snapshot.status().code(), uploads->HasUploads());
    return snapshot.status();
  }
  QueuedCommit commit{base_.version};
  commit.version.snapshot = *std::move(snapshot);
  commit.version.state_id = database_->GetEngine().runtime.GenerateRandom();
  std::vector<PageNumber> changed_pages = ListVisiblePages(*base_.version.snapshot, changes);
  commit_time_ = database_->GetEngine().runtime.GetTime();
  commit.pending = std::make_unique<Pending>(
      *this,
      ManifestChange{
          .snapshot = commit.version.snapshot,
          .state_id = commit.version.state_id,
          .edit = session_.edit_manifest != nullptr ? *session_.edit_manifest : ManifestEdit(),
          .uploads = uploads->HasUploads() ? uploads : nullptr,
          .trace = context.trace,
          .request = session_.request,
          .follows_own_commit = session_.request != nullptr && session_.commits->MayHaveCommitted(),
          .changed_pages = std::move(changed_pages)});
  ReleaseLock();
  return commit;
}

Result<std::shared_ptr<Snapshot>> QueuedTransaction::BuildSnapshot(PageChanges& changes,
                                                                   UploadBatch& uploads,
                                                                   const FetchContext& context) {
  RETURN_IF_ERROR(CheckSettingsAllowCommit(
      queue_->GetBase()->manifest, *CreatePageSource(base_.version.snapshot, context), changes));
  EngineContext& engine = database_->GetEngine();
  SnapshotLoader& loader = database_->GetReader().GetLoader();
  const uint64_t page_bytes = changes.ListChangedPages().size() * changes.GetPageSize();
  PackLimits limits = engine.options.pack_limits;
  const bool may_inline = queue_->GetLogMemory().TryReserveCommit(
      base_.version.snapshot->GetView(), page_bytes, limits.max_inline_commit_bytes);
  if (!may_inline) limits.max_inline_commit_bytes = 0;
  ASSIGN_OR_RETURN(
      const MemoryPool::Grant memory,
      may_inline || page_bytes > MemoryPool::kMaxSmallOperationBytes
          ? engine.commit_memory.Reserve(page_bytes, engine.options.transfer_concurrency)
          : engine.small_upload_memory.ReserveBytes(page_bytes));
  ASSIGN_OR_RETURN(Content commit,
                   EncodeCommit(*base_.version.snapshot, changes, limits,
                                {engine.runtime, uploads, loader, memory.concurrency}));
  return loader.ExtendSnapshot(*base_.version.snapshot, std::move(commit), &changes, context);
}

}  // namespace coldpage
