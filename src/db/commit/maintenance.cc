#include "db/commit/maintenance.h"

#include "db/commit/cleanup_markers.h"
#include "db/manifest/references.h"
#include "pack/rewrite_policy.h"
#include "snapshot/hydration_copy.h"
#include "util/backoff.h"
#include "util/log.h"

namespace coldpage {
namespace {

// Tasks of one rewrite in a process that also answers queries.
constexpr size_t kBackgroundConcurrency = 4;
constexpr Duration kMaintenanceRetryDelay = std::chrono::seconds(5);
// Commits wait for a marker, but do not need it.
constexpr Duration kOptionalMarkerTimeout = std::chrono::seconds(3);
constexpr Duration kMarkerRetryDelay = std::chrono::seconds(10);
// Damaged sections cause at most one compaction in this time.
constexpr Duration kRepairInterval = std::chrono::minutes(10);
// Below `boot_hint_delay`, so that idle work always finds its manifest this old.
constexpr Duration kMinIdleManifestAge = std::chrono::seconds(2);
constexpr Duration kLockTimeout = std::chrono::minutes(10);
// A program can exit inside a transaction, which then never releases the writer lock.
constexpr Duration kShutdownLockTimeout = std::chrono::milliseconds(500);

// A flush costs a sparse writer four PUTs, and a longer log only uploaded bytes, of which it sends
// few. So a log that spans this time can grow to this multiple of `flush_log_bytes`.
constexpr Duration kMinSparseLogDuration = std::chrono::minutes(1);
constexpr uint64_t kSparseLogSizeFactor = 3;

constexpr std::string_view kRewriteName = "a flush or compaction";

// Each failed attempt leaves its uploads in the store.
constexpr Backoff kRewriteBackoff{std::chrono::milliseconds(100), std::chrono::minutes(1)};
// Commits fail while the log is full, so they resume only with the next attempt.
constexpr Backoff kDeniedUploadBackoff{std::chrono::milliseconds(100), std::chrono::seconds(2)};

// Returns whether another attempt would fail as quickly. Other errors follow a timeout or a
// takeover.
bool IsRepeatableFailure(StatusCode code) {
  return code == StatusCode::kLimitExceeded || code == StatusCode::kInternal ||
         code == StatusCode::kCorrupt || code == StatusCode::kPermissionDenied ||
         code == StatusCode::kInvalidArgument;
}

// A saturated process sends so few background requests that logs would grow faster than they are
// flushed. A flush then uploads at a higher priority, and leaves its hint to the idle work.
bool IsSaturatedFlush(const EngineContext& engine, RewriteKind kind) {
  return kind == RewriteKind::kFlush &&
         engine.scheduler.GetLoadMonitor().GetState() == LoadState::kSaturated;
}

FetchContext MakeRewriteContext(bool blocks_commit) {
  return {.priority = blocks_commit ? Priority::kLarge : Priority::kBackground,
          .reason = "rewrite"};
}

Status CheckIsOpen(const CommitQueue& queue) {
  if (queue.IsOpen()) return {};
  return {StatusCode::kFenced, "another writer took the database over"};
}

Result<MemoryPool::Grant> ReserveRewriteMemory(const EngineContext& engine, MemoryPool& pool,
                                               const Content& content, RewriteKind kind) {
  const size_t concurrency =
      engine.options.is_short_lived ? engine.options.transfer_concurrency : kBackgroundConcurrency;
  const uint64_t database_bytes = uint64_t{content.page_count()} * content.page_size();
  if (kind == RewriteKind::kCompaction || NeedsNewBootSegment(content))
    return pool.Reserve(database_bytes, concurrency);
  uint64_t flushed_bytes = content.overlay().length();
  for (const CommitRecord& record : content.log()) {
    flushed_bytes += uint64_t{record.inline_page_count()} * record.page_size();
  }
  return pool.Reserve(std::min(flushed_bytes, database_bytes), concurrency);
}

LogSize MeasureLog(const Content& content) {
  LogSize log;
  for (const CommitRecord& record : content.log()) log.AddRecord(record);
  return log;
}

bool CanPostponeFlush(const Manifest& manifest, const PackLimits& limits) {
  const auto oldest = std::ranges::find_if(manifest.retained(), IsLoggedVersion);
  const LogSize log = MeasureLog(manifest.content());
  return oldest != manifest.retained().end() &&
         oldest->replaced_time() + ToWholeMilliseconds(kMinSparseLogDuration) <=
             manifest.state_time() &&
         log.segment_count == 0 &&
         log.byte_count <=
             std::min(kSparseLogSizeFactor * limits.flush_log_bytes, limits.max_log_bytes);
}

// Returns whether the flush of `source` into `flushed` gives cleanup work before its versions
// expire.
bool LeavesGarbage(const Content& source, const Content& flushed) {
  return IsIdleCompactionDue(flushed) ||
         !std::ranges::includes(ListContentObjects(flushed), ListContentObjects(source));
}

}  // namespace

Maintenance::Maintenance(EngineContext& engine, std::string database_name,
                         std::shared_ptr<VersionReader> reader, Ownership& ownership)
    : engine_(engine),
      database_name_(std::move(database_name)),
      reader_(std::move(reader)),
      ownership_(ownership),
      compaction_lock_(engine.runtime, 1),
      rewrite_lock_(engine.runtime, 1),
      marker_lock_(engine.runtime, 1) {}

RewriteKind Maintenance::GetDueKind(const Content& content, bool is_idle) const {
  if (is_compaction_postponed_) return RewriteKind::kCompaction;
  // Looking for damaged sections is too slow to follow every commit.
  if (is_idle &&
      (IsIdleCompactionDue(content) || (engine_.runtime.GetTime() >= next_repair_time_.load() &&
                                        reader_->GetLoader().HasDamagedSections()))) {
    return RewriteKind::kCompaction;
  }
  return GetDueRewrite(content, engine_.options.pack_limits);
}

std::shared_ptr<CommitQueue> Maintenance::GetOwnedQueue() const {
  std::shared_ptr<CommitQueue> queue = ownership_.GetQueue();
  return queue && queue->IsOpen() && queue->IsOwner() ? queue : nullptr;
}

void Maintenance::DetectTakeover(const CommitQueue& queue) {
  if (!queue.IsOpen() || (engine_.lease && engine_.lease->IsValid(queue.GetOwner().id())) ||
      engine_.GetUnixMilliseconds() <
          queue.GetBase()->manifest.write_time() + ToWholeMilliseconds(kMinIdleManifestAge)) {
    return;
  }
  // After an error, the next manifest write detects it.
  std::ignore = reader_->GetTracker().Refresh({.priority = Priority::kLarge, .reason = "rewrite"});
}

bool Maintenance::IsDue(RewriteKind kind, const Content& content, bool is_idle) const {
  if (GetDueKind(content, is_idle) == kind) return true;
  // Every commit uploads the log, so flushes continue while a compaction waits or runs.
  return kind == RewriteKind::kFlush &&
         MeasureLog(content).byte_count > engine_.options.pack_limits.flush_log_bytes;
}

std::atomic<bool>& Maintenance::GetBackgroundFlag(RewriteKind kind) {
  return kind == RewriteKind::kFlush ? has_background_flush_ : has_background_compaction_;
}

RewriteKind Maintenance::TryStartBackgroundRun(bool is_idle) {
  if (has_background_flush_ || engine_.runtime.GetTime() < next_attempt_time_.load()) {
    return RewriteKind::kNone;
  }
  const std::shared_ptr<CommitQueue> queue = GetOwnedQueue();
  if (!queue) return RewriteKind::kNone;
  const ManifestPointer base = queue->GetBase();
  RewriteKind kind = GetDueKind(base->manifest.content(), is_idle);
  if (has_background_compaction_ && IsDue(RewriteKind::kFlush, base->manifest.content(), is_idle)) {
    kind = RewriteKind::kFlush;
  }
  if (kind == RewriteKind::kFlush &&
      CanPostponeFlush(base->manifest, engine_.options.pack_limits)) {
    return RewriteKind::kNone;
  }
  return kind == RewriteKind::kNone || GetBackgroundFlag(kind).exchange(true) ? RewriteKind::kNone
                                                                              : kind;
}

void Maintenance::RunInBackground(RewriteKind kind, bool is_idle, FifoSemaphore::Permit permit) {
  if (const std::shared_ptr<CommitQueue> queue = permit ? GetOwnedQueue() : nullptr) {
    const auto is_due = [&](const Content& content) { return IsDue(kind, content, is_idle); };
    Result<Admission> admission = WaitForAdmission(*queue, kind, std::move(permit));
    const Status status =
        admission.ok() ? RunRewrite(*queue, *std::move(admission), is_due) : admission.status();
    if (!status.ok() && queue->IsOpen() && !engine_.shutdown.IsSet()) {
      GetLogger().warn("flush or compaction of database {} failed: {}", database_name_,
                       status.ToString());
      next_attempt_time_ = engine_.runtime.GetTime() + kMaintenanceRetryDelay;
    }
  }
  GetBackgroundFlag(kind) = false;
}

Status Maintenance::RunDueRewrite() {
  const std::shared_ptr<CommitQueue> queue = GetOwnedQueue();
  if (!queue) return {};
  // The first call only publishes a running rewrite, which can change what is due.
  Status status = RunForegroundRewrite(*queue, {.kind = RewriteKind::kCompaction},
                                       [](const Content&) { return false; });
  const RewriteKind kind = GetDueKind(queue->GetBase()->manifest.content(), true);
  if (status.ok() && kind != RewriteKind::kNone) {
    const auto is_due = [&](const Content& content) { return IsDue(kind, content, true); };
    Result<Admission> admission = WaitForAdmission(*queue, kind);
    status = admission.ok() ? RunForegroundRewrite(*queue, *std::move(admission), is_due)
                            : admission.status();
  }
  // The next writer finds the same work due.
  return queue->IsOpen() && status.code() != StatusCode::kCancelled ? status : Status();
}

Status Maintenance::FlushFullLog(const std::shared_ptr<CommitQueue>& queue, const QueueHead& head) {
  // Draining the queue would not end once a flush has let other writers continue.
  if (head.outcome) RETURN_IF_ERROR(queue->WaitForOutcome(*head.outcome));
  return RunForegroundRewrite(*queue, {.blocks_commit = true}, [&](const Content& content) {
    return IsLogFull(content, engine_.options.pack_limits);
  });
}

Status Maintenance::Compact(const std::shared_ptr<CommitQueue>& queue, bool erases_garbage) {
  ASSIGN_OR_RETURN(Admission admission, WaitForAdmission(*queue, RewriteKind::kCompaction));
  admission.erases_garbage = erases_garbage;
  return RunForegroundRewrite(*queue, std::move(admission), [](const Content&) { return true; });
}

Result<Maintenance::Admission> Maintenance::WaitForAdmission(const CommitQueue& queue,
                                                             RewriteKind kind,
                                                             FifoSemaphore::Permit permit) {
  const bool is_flush = kind == RewriteKind::kFlush;
  FifoSemaphore& permits = is_flush ? engine_.flush_permits : engine_.compaction_permits;
  MemoryPool& pool = is_flush ? engine_.flush_memory : engine_.bulk_memory;
  Admission admission{.kind = kind, .permit = std::move(permit)};
  if (!admission.permit) {
    ASSIGN_OR_RETURN(admission.permit, permits.AcquireUnlessCancelled(kRewriteName));
  }
  ASSIGN_OR_RETURN(admission.memory,
                   ReserveRewriteMemory(engine_, pool, queue.GetBase()->manifest.content(), kind));
  return admission;
}

Status Maintenance::RunForegroundRewrite(CommitQueue& queue, Admission admission,
                                         const ContentPredicate& is_needed) {
  ++foreground_caller_count_;
  queue.RequestPublish();
  Status status = RunRewrite(queue, std::move(admission), is_needed);
  --foreground_caller_count_;
  return status;
}

Result<FifoSemaphore::Permit> Maintenance::LockRewrites() {
  ASSIGN_OR_RETURN(auto lock, rewrite_lock_.AcquireUnlessCancelled(kRewriteName));
  const TimePoint deadline = engine_.runtime.GetTime() + engine_.options.limits.commit_timeout;
  if (last_outcome_ && !last_outcome_->WaitUntil(deadline)) {
    return MakeError(StatusCode::kOverloaded, "timeout while waiting for {}", kRewriteName);
  }
  return lock;
}

Status Maintenance::RunRewrite(CommitQueue& queue, Admission admission,
                               const ContentPredicate& is_needed) {
  FifoSemaphore::Permit compaction_lock;
  if (admission.kind == RewriteKind::kCompaction) {
    ASSIGN_OR_RETURN(compaction_lock, compaction_lock_.AcquireUnlessCancelled(kRewriteName));
  }
  ASSIGN_OR_RETURN(auto rewrite_lock, LockRewrites());
  const ManifestPointer source = queue.GetBase();
  const Content& content = source->manifest.content();
  if (!is_needed(content)) return {};
  const RewriteKind kind = content.has_boot() ? admission.kind : RewriteKind::kCompaction;
  RETURN_IF_ERROR(CheckIsOpen(queue));
  if (engine_.runtime.GetTime() < backoff_end_time_) return last_failure_;
  DetectTakeover(queue);
  RETURN_IF_ERROR(CheckIsOpen(queue));
  Rewrite rewrite{queue, std::move(admission), std::move(rewrite_lock), source};
  Status status = PublishRewrite(rewrite);
  // An idle owner can miss a takeover and the cleanup after it. This read closes its queue.
  if (status.code() == StatusCode::kSnapshotExpired) {
    std::ignore = reader_->GetTracker().Refresh(MakeRewriteContext(/*blocks_commit=*/false));
  }
  if (!rewrite.lock) return status;
  last_failure_ = std::move(status);
  if (IsRepeatableFailure(last_failure_.code())) {
    const bool is_denied = last_failure_.code() == StatusCode::kPermissionDenied;
    const Backoff& backoff = is_denied ? kDeniedUploadBackoff : kRewriteBackoff;
    backoff_end_time_ = engine_.runtime.GetTime() +
                        backoff.ComputeDelay(++failure_count_, engine_.runtime.GenerateRandom());
  }
  RETURN_IF_ERROR(Status(last_failure_));
  failure_count_ = 0;
  is_compaction_postponed_ = kind == RewriteKind::kFlush
                                 ? is_compaction_postponed_ || NeedsNewBootSegment(content)
                                 : rewrite.needs_another_compaction;
  if (kind == RewriteKind::kCompaction) {
    next_repair_time_ = engine_.runtime.GetTime() + kRepairInterval;
  }
  ++(kind == RewriteKind::kFlush ? engine_.counters.flush_count
                                 : engine_.counters.compaction_count);
  has_uncopied_rewrite_ = true;
  if (!IsSaturatedFlush(engine_, kind)) StoreHints();
  // The placement node sees its own changes.
  if (!engine_.IsNode() || !engine_.IsPlacementNode(database_name_)) {
    engine_.change_log.RecordChange(database_name_);
  }
  if (compaction_lock) rewrite.lock.reset();
  if (kind == RewriteKind::kCompaction) UpdateSectionBundle();
  if (kind == RewriteKind::kCompaction ||
      LeavesGarbage(content, queue.GetBase()->manifest.content())) {
    ScheduleCleanup();
  }
  if (kind == RewriteKind::kCompaction && !engine_.options.loads_fleet_state) {
    status = engine_.StoreFleetChanges();
    if (!status.ok()) GetLogger().warn("cannot store fleet state: {}", status.ToString());
  }
  return {};
}

Status Maintenance::PublishRewrite(Rewrite& rewrite) {
  CommitQueue& queue = rewrite.queue;
  RETURN_IF_ERROR(UploadRewrite(rewrite));
  rewrite.admission.memory.reservation.reset();
  rewrite.admission.permit.reset();
  ASSIGN_OR_RETURN(const PublishOutcome outcome, EnqueueRewrite(rewrite));
  last_outcome_ = outcome;
  if (foreground_caller_count_ == 0) {
    outcome.WaitUntil(engine_.runtime.GetTime() + engine_.options.limits.rewrite_publish_delay);
  }
  queue.RequestPublish();
  RETURN_IF_ERROR(queue.WaitForOutcome(outcome));
  last_outcome_.reset();
  return {};
}

Status Maintenance::UploadRewrite(Rewrite& rewrite) {
  CommitQueue& queue = rewrite.queue;
  Admission& admission = rewrite.admission;
  const FetchContext context = MakeRewriteContext(admission.blocks_commit);
  if (admission.blocks_commit) {
    ASSIGN_OR_RETURN(admission.memory,
                     ReserveRewriteMemory(engine_, engine_.commit_memory,
                                          rewrite.source->manifest.content(), admission.kind));
  }
  ASSIGN_OR_RETURN(const auto snapshot, reader_->LoadSnapshot(rewrite.source, context));
  // If a small flush is abandoned, its uploads can stay until the cleanup of expired versions.
  const bool is_small_flush = admission.kind == RewriteKind::kFlush && !admission.blocks_commit;
  FetchContext upload_context = context;
  if (is_small_flush && IsSaturatedFlush(engine_, admission.kind)) {
    upload_context.priority = Priority::kSpeculative;
  }
  rewrite.uploads =
      queue.StartUploads(upload_context, [this, is_small_flush, source = rewrite.source] {
        is_small_flush ? ScheduleExpiry(source->manifest) : ScheduleCleanup();
      });
  // A discarded rewrite must not delay that of the extension's next epoch. Nodes and commands await
  // their uploads, since a cancelled one could be stored after a purge's last listing.
  if (engine_.IsExtension()) rewrite.uploads->SetFenceCheck([&queue] { return !queue.IsOpen(); });
  if (admission.kind == RewriteKind::kCompaction &&
      snapshot->GetView().GetValidBootPageCount() > 0) {
    return UploadCompactionBesideFlushes(rewrite, snapshot);
  }
  const auto pending = compacted_queue_ == &queue ? pending_compaction_.lock() : nullptr;
  return UploadContentAndArchive(rewrite, [&](const PackContext& pack_context) {
    return pending ? pending->Flush(snapshot, pack_context)
                   : RewriteContent(snapshot, admission.kind, pack_context);
  });
}

Status Maintenance::UploadCompactionBesideFlushes(Rewrite& rewrite,
                                                  const std::shared_ptr<Snapshot>& snapshot) {
  const auto pending = std::make_shared<PendingCompaction>(snapshot->GetContent());
  pending_compaction_ = pending;
  compacted_queue_ = &rewrite.queue;
  rewrite.lock.reset();
  const Status status = UploadContentAndArchive(
      rewrite, std::bind_front(RewriteContent, snapshot, RewriteKind::kCompaction));
  ASSIGN_OR_RETURN(rewrite.lock, LockRewrites());
  RETURN_IF_ERROR(Status(status));
  if (!pending->HasFlushes()) return {};
  rewrite.source = rewrite.queue.GetBase();
  RETURN_IF_ERROR(CheckIsOpen(rewrite.queue));
  const FetchContext context = MakeRewriteContext(/*blocks_commit=*/false);
  ASSIGN_OR_RETURN(const auto compacted,
                   reader_->GetLoader().LoadSnapshot(rewrite.content, context));
  ASSIGN_OR_RETURN(const auto flushed, reader_->LoadSnapshot(rewrite.source, context));
  RETURN_IF_ERROR(UploadContentAndArchive(rewrite, [&](const PackContext& pack_context) {
    return pending->Finish(flushed, *compacted, pack_context);
  }));
  rewrite.needs_another_compaction = pending->NeedsAnotherCompaction();
  return {};
}

Status Maintenance::UploadContentAndArchive(Rewrite& rewrite, const ContentWriter& write_content) {
  return RunInParallel(engine_.runtime, 2, 2, [&](size_t index) -> Status {
    if (index == 0) {
      PackContext pack_context{engine_.runtime, *rewrite.uploads, reader_->GetLoader(),
                               rewrite.admission.memory.concurrency,
                               engine_.fleet_state->GetObservedJoinColumns()};
      pack_context.layout = engine_.GetLayoutOptions();
      pack_context.layout.erases_garbage = rewrite.admission.erases_garbage;
      pack_context.reserve_term_memory =
          std::bind_front(&EngineContext::ReserveTermMemory, &engine_);
      pack_context.priority = MakeRewriteContext(rewrite.admission.blocks_commit).priority;
      ASSIGN_OR_RETURN(rewrite.content, write_content(pack_context));
    } else {
      ASSIGN_OR_RETURN(rewrite.archived,
                       rewrite.uploads->UploadArchiveNodes(rewrite.source->manifest));
    }
    return {};
  });
}

Result<PublishOutcome> Maintenance::EnqueueRewrite(Rewrite& rewrite) {
  CommitQueue& queue = rewrite.queue;
  // Commits wait for the writer lock, and under load a background request can wait for long.
  const FetchContext context = MakeRewriteContext(/*blocks_commit=*/true);
  ASSIGN_OR_RETURN(const auto writer_lock, LockWriter());
  // An import or fork replaces all pages through this queue, and closes it.
  RETURN_IF_ERROR(CheckIsOpen(queue));
  ASSIGN_OR_RETURN(const QueueHead head, queue.LoadHead(context));
  ASSIGN_OR_RETURN(
      auto rebased,
      reader_->GetLoader().LoadSnapshot(
          RebaseContent(rewrite.content, head.version.snapshot->GetContent()), context));
  const auto archive_source = [&options = engine_.options, source = rewrite.source,
                               archived = rewrite.archived](Manifest& next) {
    RetainRewrittenContent(source->manifest, archived, options, next);
  };
  return queue.Enqueue({.snapshot = std::move(rebased),
                        .edit = archive_source,
                        .uploads = std::move(rewrite.uploads),
                        .is_deferred = true});
}

Result<WriterLock> Maintenance::LockWriter() {
  const TimePoint deadline = engine_.runtime.GetTime() + kLockTimeout;
  for (;;) {
    Result<WriterLock> lock = ownership_.LockWriter(kShutdownLockTimeout, true);
    if (lock.ok() || engine_.runtime.GetTime() >= deadline) return lock;
    if (engine_.shutdown.IsSet()) {
      return Status(StatusCode::kCancelled, "a transaction was still open at shutdown");
    }
  }
}

void Maintenance::StoreHints() {
  if (const std::shared_ptr<CommitQueue> queue = ownership_.GetQueue()) {
    DetectTakeover(*queue);
    if (!queue->IsOpen() && !reader_->IsLatestLoaded()) return;
  }
  const std::shared_ptr<Snapshot> snapshot = reader_->GetLoadedSnapshot();
  if (!snapshot) return;
  const Status status = reader_->GetLoader().StoreBootHint(*snapshot);
  if (!status.ok() && status.code() != StatusCode::kCancelled) {
    GetLogger().warn("cannot store the boot hint of database {}: {}", database_name_,
                     status.ToString());
  }
  engine_.fleet_state->RecordSizeClass(database_name_, GetSizeClass(*snapshot));
}

void Maintenance::UpdateSectionBundle() {
  const std::shared_ptr<Snapshot> snapshot = reader_->GetLoadedSnapshot();
  if (!snapshot) return;
  const Status status = reader_->GetLoader().UpdateSectionBundle(*snapshot);
  if (!status.ok()) {
    GetLogger().info("cannot update the section bundle of database {}: {}", database_name_,
                     status.ToString());
  }
  // All parts of the boot segment are now installed, so the fleet gets all new sections.
  engine_.fleet_state->RecordSizeClass(database_name_, GetSizeClass(*snapshot));
}

void Maintenance::UpdateHydrationCopy() {
  const ManifestPointer latest = reader_->GetTracker().GetLatest();
  if (!latest || !CheckIsLive(latest->manifest).ok()) return;
  const uint64_t checksum = ComputeCopiedObjectsChecksum(latest->manifest.content());
  const bool is_outdated =
      reader_->GetLoader().TakeHydrationCopyChecksum().value_or(checksum) != checksum;
  // Cleanup deletes the copy of a database that has grown too large.
  if (!(has_uncopied_rewrite_.exchange(false) || is_outdated) || checksum == 0) return;
  if (const Status status = ReplaceHydrationCopy(latest->manifest); !status.ok()) {
    GetLogger().info("cannot update the hydration copy of database {}: {}", database_name_,
                     status.ToString());
  }
}

Status Maintenance::ReplaceHydrationCopy(const Manifest& manifest) {
  ASSIGN_OR_RETURN(const MemoryPool::Grant memory,
                   engine_.bulk_memory.ReserveBytes(2 * CountCopyStripes(manifest.content()) *
                                                    kCopyStripeBytes));
  ASSIGN_OR_RETURN(
      const auto snapshot,
      reader_->GetLoader().LoadSnapshot(manifest.content(), {.priority = Priority::kBackground}));
  RETURN_IF_ERROR(snapshot->LoadBootParts({.priority = Priority::kBackground}));
  Status status = StoreHydrationCopy(engine_.scheduler, database_name_, snapshot->GetView());
  // The cleanup of a concurrent delete can have ended before the copy was stored.
  ASSIGN_OR_RETURN(const ManifestPointer current,
                   reader_->GetTracker().Refresh({.priority = Priority::kBackground}));
  if (CheckIsLive(current->manifest).ok() &&
      GetUniqueLineageId(current->manifest) == GetUniqueLineageId(manifest)) {
    return status;
  }
  return DeleteHydrationCopy(engine_.scheduler, database_name_);
}

Status Maintenance::ReplaceHints() {
  const ManifestPointer latest = reader_->GetTracker().GetLatest();
  RETURN_IF_ERROR(CheckIsLive(latest->manifest));
  ASSIGN_OR_RETURN(const auto snapshot,
                   reader_->LoadSnapshot(latest, {.priority = Priority::kBackground}));
  RETURN_IF_ERROR(reader_->GetLoader().StoreBootHint(*snapshot));
  RETURN_IF_ERROR(reader_->GetLoader().UpdateSectionBundle(*snapshot));
  has_uncopied_rewrite_ = false;
  return ReplaceHydrationCopy(latest->manifest);
}

Status Maintenance::RequireCleanupMarker() {
  return WriteCleanupMarker(engine_, database_name_, GetGarbageDueTime(engine_));
}

bool Maintenance::RetryCleanupMarker() {
  if (has_missing_marker_) ScheduleCleanup();
  return !has_missing_marker_;
}

void Maintenance::ScheduleCleanup() {
  const FifoSemaphore::Permit marker_lock =
      marker_lock_.Acquire(engine_.options.limits.commit_timeout);
  if (!marker_lock) return;
  // The run of a pending marker schedules another for whatever is still in its grace period.
  if (engine_.GetUnixMilliseconds() < cleanup_due_time_) return;
  const uint64_t due_time = GetGarbageDueTime(engine_);
  if (TryWriteMarker(due_time)) cleanup_due_time_ = due_time;
}

void Maintenance::ScheduleExpiry(const Manifest& source) {
  const uint64_t now = engine_.GetUnixMilliseconds();
  const RetentionOptions& retention = engine_.options.retention;
  const uint64_t window = ToWholeMilliseconds(retention.restore_window);
  const uint64_t period = window / kDistantBucketCount;
  if (has_missing_marker_ || period <= 2 * ToWholeMilliseconds(retention.reader_grace_period))
    return ScheduleCleanup();
  // The rewrite that archived the newest leaf wrote a marker, and each run schedules the next.
  if (!source.archive().empty() &&
      source.archive().rbegin()->replaced_time() / period == now / period) {
    return;
  }
  const FifoSemaphore::Permit marker_lock =
      marker_lock_.Acquire(engine_.options.limits.commit_timeout);
  if (!marker_lock || now < cleanup_due_time_ || expiry_marker_time_ / period == now / period)
    return;
  if (TryWriteMarker(now + window)) expiry_marker_time_ = now;
}

bool Maintenance::TryWriteMarker(uint64_t due_time) {
  if (engine_.runtime.GetTime() < next_marker_time_) return false;
  const Status status =
      WriteCleanupMarker(engine_, database_name_, due_time, kOptionalMarkerTimeout);
  has_missing_marker_ = !status.ok();
  if (!status.ok()) next_marker_time_ = engine_.runtime.GetTime() + kMarkerRetryDelay;
  if (!status.ok() && status.code() != StatusCode::kCancelled) {
    GetLogger().warn("cannot schedule the cleanup of database {}: {}", database_name_,
                     status.ToString());
  }
  return status.ok();
}

}  // namespace coldpage
