#include "db/commit/database_handle.h"

#include "db/commit/preloaded_takeover.h"
#include "db/commit/queued_transaction.h"
#include "db/commit/time_barrier.h"
#include "db/manifest/version_history.h"
#include "util/database_scope.h"
#include "util/log.h"

namespace coldpage {
namespace {

// After this time without a commit, the absence of misses says nothing about the next writers.
constexpr Duration kWriteIdleInterval = std::chrono::seconds(1);

constexpr Duration kTakeoverRetryDelay = std::chrono::seconds(2);
constexpr Duration kOpenNameRenewalInterval = std::chrono::seconds(5);
constexpr Duration kMisplacedIdleTimeout = std::chrono::seconds(5);
// The loader's tables and the members of a DatabaseHandle.
constexpr uint64_t kFixedMemoryBytes = 4 * kKiB;

Status MakeStaleError(const std::string& database_name) {
  return MakeError(StatusCode::kStaleSnapshot,
                   "database {:?} has changed since this transaction began", database_name);
}

// Returns whether the takeover of `queue` follows a recent release or write of another process.
// That can write again, and during a hand-over several nodes can prepare one from the same
// manifest.
bool IsTakeoverContested(const EngineContext& engine, const CommitQueue& queue) {
  if (!engine.lease || queue.IsOwner()) return false;
  const ManifestPointer base = queue.GetBase();
  const Manifest& manifest = base->manifest;
  const bool is_released =
      manifest.owner().id() == 0 && manifest.version() > manifest.state_version();
  return (is_released || manifest.owner().id() != 0) && HasRecentWrite(engine, manifest);
}

}  // namespace

DatabaseHandle::DatabaseHandle(EngineContext& engine, std::string database_name)
    : engine_(engine),
      name_(std::move(database_name)),
      reader_(std::make_shared<VersionReader>(engine, name_)),
      ownership_(engine, reader_),
      maintenance_(engine, name_, reader_, ownership_),
      tasks_(std::make_shared<TaskGroup>(engine.runtime)),
      last_use_time_(engine.runtime.GetTime()) {}

Result<DatabaseVersion> DatabaseHandle::BeginRead(const ReadOptions& options) {
  // A write often follows a read, and must not wait for the feed's record then.
  if (engine_.IsNode() && engine_.runtime.GetTime() >= next_open_time_.load() &&
      (options.expects_commit || (!was_absent_ && engine_.IsPlacementNode(name_)) ||
       reader_->ReadUnderLease())) {
    const RecordStart read_start =
        engine_.scheduler.AllowsOptionalWork() ? RecordStart::kNext : RecordStart::kWhenDue;
    OpenForChanges(options.expects_commit ? RecordStart::kConcurrent : read_start);
  }
  return ReadCurrentVersion(options, engine_.lease && !options.expects_commit);
}

void DatabaseHandle::OpenForChanges(RecordStart start) {
  const TimePoint now = engine_.runtime.GetTime();
  if (now < next_open_time_.load()) return;
  // Otherwise a write still has to start the record.
  if (start != RecordStart::kWhenDue) next_open_time_ = now + kOpenNameRenewalInterval;
  engine_.change_recorder.OpenDatabase(name_, start);
}

Result<DatabaseVersion> DatabaseHandle::ReadCurrentVersion(const ReadOptions& options,
                                                           bool starts_takeover) {
  RecordUse();
  RETURN_IF_ERROR(reader_->WaitForLeaseIfThrottled());
  if (auto version = reader_->RestoreAndReadUnderLease(options.context)) {
    ++engine_.counters.lease_read_count;
    return *std::move(version);
  }
  Task on_manifest;
  VersionReader::PreloadCallback on_preload;
  // A single read gains nothing from a takeover, so under load only a second one starts it.
  if (starts_takeover && (has_been_read_ || engine_.scheduler.AllowsOptionalWork())) {
    on_preload = std::bind_front(&DatabaseHandle::StartPreloadedTakeover, this);
    on_manifest = [database = weak_from_this()] {
      if (const auto self = database.lock()) self->StartTakeoverIfDue();
    };
  }
  Result<DatabaseVersion> version =
      reader_->ReadValidated(options, std::move(on_manifest), on_preload);
  was_absent_ = version.status().code() == StatusCode::kNoSuchDatabase;
  if (was_absent_ && engine_.IsNode()) {
    engine_.change_recorder.CloseAbsentDatabase(name_);
    next_open_time_ = TimePoint::min();
  }
  if (version.ok() && !has_been_read_.exchange(true) && engine_.IsPlacementNode(name_)) {
    has_idle_work_ = true;
  }
  return version;
}

Result<DatabaseVersion> DatabaseHandle::BeginReadAt(const std::string& selector,
                                                    const FetchContext& context) {
  RecordUse();
  ASSIGN_OR_RETURN(const ManifestPointer stored,
                   ReadSettledManifest(engine_, reader_->GetTracker(), selector, context));
  const Manifest& manifest = stored->manifest;
  ArchiveReader archive(engine_.scheduler, context, /*caches_nodes=*/true);
  ASSIGN_OR_RETURN(const FoundVersion found, FindVersion(archive, manifest, selector));
  ASSIGN_OR_RETURN(const Content content, ReadVersionContent(archive, manifest, found));
  DatabaseVersion version = DescribePastVersion(manifest, found.retained);
  ASSIGN_OR_RETURN(version.snapshot, reader_->GetLoader().LoadSnapshot(content, context));
  return version;
}

DatabaseVersion DescribePastVersion(const Manifest& manifest, const RetainedVersion& retained) {
  DatabaseVersion version{.version = retained.version(),
                          .state_id = manifest.state_id(),
                          .lineage_id = GetUniqueLineageId(manifest),
                          .token_revocation_time = GetTokenRevocationTime(manifest),
                          .time = ToWallTime(retained.time())};
  // An origin never reuses a version, so these ids are equal only for equal pages.
  if (version.version != manifest.state_version()) {
    version.state_id = version.lineage_id = ~version.version ^ manifest.origin_id();
  }
  return version;
}

Result<std::unique_ptr<WriteTransaction>> DatabaseHandle::BeginWrite(const ReadOptions& options,
                                                                     WriterContext& session,
                                                                     Duration lock_timeout) {
  engine_.probe.Start();
  OpenForChanges();
  const std::shared_ptr<CommitQueue> queue = ownership_.GetQueue();
  if (!options.is_already_validated || !reader_->GetTracker().GetLatest()) {
    RETURN_IF_ERROR(ReadCurrentVersion(options, /*starts_takeover=*/false));
  }
  // A miss under the writer lock delays every queued writer by one round trip. Planning
  // takes longer than the transaction, so it is skipped while the pages stay resident.
  const bool has_other_writers =
      ownership_.HasWriteTransaction() || (queue && queue->HasUnresolvedWrite());
  const bool was_idle = engine_.runtime.GetTime() > last_write_time_.load() + kWriteIdleInterval;
  if (options.load_pages && has_other_writers &&
      (was_idle || reader_->GetLoader().HasRecentMisses())) {
    if (const auto snapshot = reader_->GetLoadedSnapshot()) options.load_pages(snapshot);
  }
  return StartTransaction(std::nullopt, options, session, lock_timeout);
}

Result<std::unique_ptr<WriteTransaction>> DatabaseHandle::UpgradeToWrite(
    const DatabaseVersion& current, const FetchContext& context, WriterContext& session,
    Duration lock_timeout) {
  OpenForChanges();
  // While a stale transaction held the writer lock, the upgrade of a current one would fail.
  if (const std::shared_ptr<CommitQueue> queue = ownership_.GetQueue();
      engine_.IsNode() && queue && queue->IsOpen() && queue->GetHeadStateId() != current.state_id) {
    return MakeStaleError(name_);
  }
  auto transaction =
      StartTransaction(current.state_id, {.context = context}, session, lock_timeout);
  if (!engine_.lease || transaction.status().code() != StatusCode::kFenced) return transaction;
  // As after any other writer, the client must repeat its transaction, which is then routed again.
  return Status(StatusCode::kBusy, transaction.status().message());
}

Result<std::unique_ptr<WriteTransaction>> DatabaseHandle::StartTransaction(
    std::optional<uint64_t> expected_state_id, const ReadOptions& options, WriterContext& session,
    Duration lock_timeout) {
  RecordUse();
  const FetchContext& context = options.context;
  const auto check_manifest = [&](const Manifest& manifest) -> Status {
    RETURN_IF_ERROR(CheckIsLive(manifest));
    return expected_state_id.value_or(manifest.state_id()) == manifest.state_id()
               ? Status()
               : MakeStaleError(name_);
  };
  const auto load_pages = [&] {
    const std::shared_ptr<Snapshot> snapshot = reader_->GetLoadedSnapshot();
    if (!options.load_pages || !snapshot) return;
    snapshot->StartHydration(false);
    options.load_pages(snapshot);
  };
  const AccessRequest request{.lock_timeout = std::min(lock_timeout, session.max_lock_timeout),
                              .is_restartable = options.is_restartable,
                              .live_owner_action = engine_.is_draining && !options.is_restartable
                                                       ? LiveOwnerAction::kRequestRelease
                                                       : LiveOwnerAction::kRouteToNode,
                              .check_manifest = check_manifest,
                              .load_pages = load_pages};
  const TimePoint deadline = engine_.runtime.GetTime() + engine_.options.limits.commit_timeout;
  for (;;) {
    ASSIGN_OR_RETURN(WriteAccess access, ownership_.AcquireWriteAccess(request));
    ASSIGN_OR_RETURN(QueueHead head, access.queue->LoadHead(context));
    if (expected_state_id.value_or(head.version.state_id) != head.version.state_id) {
      return MakeStaleError(name_);
    }
    // A lost race is repeated here, where it fails no transaction.
    if (!(options.is_restartable && options.expects_commit) &&
        IsTakeoverContested(engine_, *access.queue)) {
      const Status status = access.queue->WaitForTakeover(context.trace);
      if (status.code() == StatusCode::kFenced && engine_.runtime.GetTime() < deadline) continue;
      if (status.code() == StatusCode::kCommitUnknown) {
        return MakeError(StatusCode::kUnavailable, "the takeover is unresolved: {}",
                         status.message());
      }
      RETURN_IF_ERROR(status);
    }
    if (!IsLogFull(head.version.snapshot->GetView().GetLogSize(), engine_.options.pack_limits)) {
      // Keys that depend on the previous commit cannot be planned, so writers would miss one by
      // one.
      head.version.snapshot->StartHydration(false);
      return std::make_unique<QueuedTransaction>(shared_from_this(), std::move(access),
                                                 std::move(head), context, session);
    }
    access.writer_lock.Release();
    const Status status = engine_.runtime.GetTime() < deadline
                              ? maintenance_.FlushFullLog(access.queue, head)
                              : Status(StatusCode::kOverloaded, "flushes do not keep up");
    if (!status.ok() && (access.queue->IsOpen() || engine_.runtime.GetTime() >= deadline)) {
      return MakeError(StatusCode::kOverloaded, "the log of database {:?} is full: {}", name_,
                       status.ToString());
    }
  }
}

void DatabaseHandle::SpawnTask(Task task) try {
  tasks_->AddTask();
  engine_.tasks.Spawn(
      [self = shared_from_this(), tasks = tasks_, task = std::move(task)]() mutable {
        LogExceptions([&] {
          const DatabaseScope database_scope(&self->name_);
          task();
        });
        self.reset();  // Whoever waits for the task can then evict the handle.
        tasks->FinishTask();
      });
} catch (const std::bad_alloc&) {
  tasks_->FinishTask();
  throw;
}

void DatabaseHandle::WaitForBackgroundTasks() { tasks_->WaitForTasks(); }

Status DatabaseHandle::DrainQueue() {
  const std::shared_ptr<CommitQueue> queue = ownership_.GetQueue();
  return queue ? queue->DrainQueue() : Status();
}

Status DatabaseHandle::FinishBackgroundWork() {
  RETURN_IF_ERROR(DrainQueue());
  return maintenance_.RunDueRewrite();
}

void DatabaseHandle::StartReleaseIfDue(const std::function<bool(const std::string&)>& is_in_use) {
  if (ownership_.UpdateState() == OwnershipState::kReleasing ||
      engine_.runtime.GetTime() < GetLastUseTime() + kMisplacedIdleTimeout) {
    return;
  }
  const ManifestPointer latest = reader_->GetTracker().GetLatest();
  if (!latest || !ownership_.IsOwner(latest->manifest) || engine_.IsPlacementNode(name_)) return;
  RecordUse();
  if (is_in_use(name_)) return;
  SpawnTask([this] { std::ignore = ownership_.Release(/*is_requested=*/false); });
}

void DatabaseHandle::StartOwnerValidation() {
  ManifestTracker& tracker = reader_->GetTracker();
  const ManifestPointer latest = tracker.GetLatest();
  // The loss of the latest manifest has ended the reads under the lease.
  if (!latest || !ownership_.IsOwner(latest->manifest) || tracker.IsLatestLost()) return;
  tracker.StartRead(
      {.context = {.priority = Priority::kLarge}},
      [has_failed = has_failed_owner_validation_](const Result<ManifestPointer>& stored) {
        if (!stored.ok()) *has_failed = true;
      });
}

void DatabaseHandle::RecordWrite() {
  ownership_.UpdateState();
  last_write_time_ = engine_.runtime.GetTime();
  RecordUse();
  has_idle_work_ = true;
  StartRewriteIfDue(false);
}

void DatabaseHandle::StartRewriteIfDue(bool is_idle) {
  if (engine_.shutdown.IsSet()) return;
  const RewriteKind kind = maintenance_.TryStartBackgroundRun(is_idle);
  if (kind == RewriteKind::kNone) return;
  PermitQueue& queue =
      kind == RewriteKind::kFlush ? engine_.waiting_flushes : engine_.waiting_compactions;
  tasks_->AddTask();
  ++waiting_rewrite_count_;
  // The wait ends when the queue destroys the callback, whether that has run or not.
  const std::shared_ptr<DatabaseHandle> self(
      this, [owner = shared_from_this()](DatabaseHandle*) mutable {
        const std::shared_ptr<TaskGroup> tasks = owner->tasks_;
        --owner->waiting_rewrite_count_;
        owner.reset();  // As in SpawnTask.
        tasks->FinishTask();
      });
  queue.PushCallback(this, std::bind_front(&DatabaseHandle::StartRewrite, self, kind, is_idle));
}

void DatabaseHandle::StartRewrite(RewriteKind kind, bool is_idle, FifoSemaphore::Permit permit) {
  if (!permit) {
    maintenance_.RunInBackground(kind, is_idle, nullptr);
    has_idle_work_ = true;
    return;
  }
  // A Task must be copyable.
  SpawnTask([this, kind, is_idle,
             shared_permit = std::make_shared<FifoSemaphore::Permit>(std::move(permit))] {
    maintenance_.RunInBackground(kind, is_idle, std::move(*shared_permit));
    StartRewriteIfDue(false);
  });
}

void DatabaseHandle::CancelWaitingRewrites() {
  engine_.waiting_flushes.CancelCallbacks(this);
  engine_.waiting_compactions.CancelCallbacks(this);
}

void DatabaseHandle::StartTakeoverIfDue() {
  if (!engine_.lease) return;
  const ManifestPointer latest = reader_->GetTracker().GetLatest();
  const Manifest& manifest = latest->manifest;
  if (ownership_.IsOwner(manifest) || manifest.state() != Manifest::LIVE) return;
  TimePoint due_time = next_takeover_time_;
  if (engine_.runtime.GetTime() < due_time ||
      engine_.GetUnixMilliseconds() < manifest.read_takeover_time() ||
      !engine_.lease->IsValid(engine_.lease->GetIncarnation()) || !engine_.IsPlacementNode(name_) ||
      !next_takeover_time_.compare_exchange_strong(due_time, kNoDeadline)) {
    return;
  }
  SpawnTask([this] {
    const Status status = CatchExceptions([this] {
      return TakeOver({.is_background = true,
                       .live_owner_action = LiveOwnerAction::kFail,
                       .check_manifest = CheckIsLive});
    });
    if (!status.ok()) GetLogger().debug("no takeover of {}: {}", name_, status.ToString());
    next_takeover_time_ =
        engine_.runtime.GetTime() + (status.ok() ? Duration::zero() : kTakeoverRetryDelay);
  });
}

Result<uint64_t> DatabaseHandle::ReleaseForSuccessor() {
  RETURN_IF_ERROR(ownership_.Release(/*is_requested=*/true));
  const ManifestPointer latest = reader_->GetTracker().GetLatest();
  if (!latest || latest->manifest.owner().id() != 0) {
    return MakeError(StatusCode::kFenced, "database {:?} still has an owner", name_);
  }
  return latest->manifest.epoch();
}

Status DatabaseHandle::TakeOverReleased(uint64_t released_epoch) {
  RecordUse();
  OpenForChanges();
  ownership_.ClaimReservation(released_epoch);
  RETURN_IF_ERROR(reader_->GetTracker().Refresh());
  const auto check_manifest = [&](const Manifest& manifest) {
    const bool is_released = manifest.epoch() == released_epoch && manifest.owner().id() == 0;
    return is_released || ownership_.IsOwner(manifest)
               ? CheckIsLive(manifest)
               : MakeError(StatusCode::kFenced, "database {:?} has another owner", name_);
  };
  return TakeOver({.is_background = true,
                   .live_owner_action = LiveOwnerAction::kRouteToNode,
                   .check_manifest = check_manifest});
}

Status DatabaseHandle::TakeOver(const AccessRequest& request) {
  ASSIGN_OR_RETURN(WriteAccess access, ownership_.AcquireWriteAccess(request));
  if (access.queue->IsOwner() || access.queue->HasUnresolvedWrite()) return {};
  std::shared_ptr<void> takeover_guard;
  if (const auto& lease = engine_.options.lease; lease && lease->begin_read_takeover) {
    ASSIGN_OR_RETURN(takeover_guard, lease->begin_read_takeover(name_));
  }
  const PublishOutcome outcome = access.queue->Enqueue({});
  access.writer_lock.Release();
  ASSIGN_OR_RETURN(const ManifestPointer saved, access.queue->WaitForOutcome(outcome));
  takeover_guard.reset();
  return FinishTakeover(saved);
}

void DatabaseHandle::StartPreloadedTakeover(const ManifestPointer& preloaded) {
  if (!CanTakeOverPreloaded(engine_, preloaded->manifest)) return;
  SpawnTask([this, preloaded] {
    // After a failure, the manifest read starts the usual takeover.
    if (TakeOverPreloaded(engine_, reader_, ownership_, preloaded)) {
      std::ignore = FinishTakeover(reader_->GetTracker().GetLatest());
    }
  });
}

Status DatabaseHandle::FinishTakeover(const ManifestPointer& saved) {
  ownership_.UpdateState();
  RETURN_IF_ERROR(CheckIsLive(saved->manifest));
  RETURN_IF_ERROR(reader_->LoadSnapshot(saved, {.priority = Priority::kBackground}));
  reader_->CompleteReadsUnderLease();
  StartRewriteIfDue(true);
  return {};
}

void DatabaseHandle::RunIdleWork(bool is_eviction_due) {
  StartRewriteIfDue(true);
  if (!maintenance_.RetryCleanupMarker()) has_idle_work_ = true;
  has_deferred_work_ = !is_eviction_due;
  if (has_stored_hints_.exchange(true) && !is_eviction_due) return;
  // A snapshot that is known to be outdated would replace a better hint.
  const ManifestPointer latest = reader_->GetTracker().GetLatest();
  // A released one is loaded again only for a new commit, since that can take a request.
  const bool has_new_commit =
      last_write_time_.load() >= hint_time_.exchange(engine_.runtime.GetTime());
  if (latest && reader_->IsLatestLoaded() && (has_new_commit || reader_->GetLoadedSnapshot()) &&
      reader_->LoadSnapshot(latest, {.priority = Priority::kBackground}).ok()) {
    maintenance_.StoreHints();
  }
  if (is_eviction_due && engine_.IsNode() && engine_.options.cache.hydrates &&
      engine_.scheduler.AllowsOptionalWork()) {
    maintenance_.UpdateHydrationCopy();
  }
}

uint64_t DatabaseHandle::GetKnownEpoch() const {
  const ManifestPointer latest = reader_->GetTracker().GetLatest();
  return latest ? latest->manifest.epoch() : 0;
}

bool DatabaseHandle::HasUnresolvedWrite() const {
  const std::shared_ptr<CommitQueue> queue = ownership_.GetQueue();
  return queue && queue->HasUnresolvedWrite();
}

void DatabaseHandle::ReleaseSnapshots() {
  if (const std::shared_ptr<CommitQueue> queue = ownership_.GetQueue())
    queue->ReleaseHeadSnapshot();
  reader_->ReleaseSnapshot();
}

uint64_t DatabaseHandle::GetMemoryBytes() const {
  const ManifestPointer latest = reader_->GetTracker().GetLatest();
  const std::shared_ptr<Snapshot> snapshot = reader_->GetLoadedSnapshot();
  // A parsed manifest takes about twice its stored size.
  return kFixedMemoryBytes + (latest ? 2 * latest->size : 0) +
         (snapshot ? snapshot->GetView().GetMemoryBytes() : 0);
}

}  // namespace coldpage
