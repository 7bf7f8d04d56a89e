#include "db/commit/commit_queue.h"

#include <utility>

#include "db/commit/manifest_writer.h"
#include "db/commit/time_barrier.h"
#include "db/manifest/history_identity.h"
#include "db/manifest/manifest_ancestry.h"
#include "db/manifest/manifest_times.h"
#include "format/keys.h"
#include "util/database_scope.h"
#include "util/exceptions.h"

namespace coldpage {
namespace {

// Reads on a node leave a long-lived unleased writer alone for this long after each of its writes.
constexpr Duration kReadTakeoverDelay = std::chrono::minutes(1);
constexpr Duration kIsolationPollInterval = std::chrono::milliseconds(250);

Status MakeReplacedError(const std::string& database_name) {
  return MakeError(StatusCode::kFenced,
                   "this writer no longer owns database {:?}; the commit was refused",
                   database_name);
}

void ExpireRequestRecords(RequestRecords& records, const ClockReadings& clocks) {
  records.LimitKeyTimes(clocks.GetLatest() + kMaxClockDifference);
  records.RemoveExpiredRecords(clocks.GetEarliest());
}

void RecordDeletionTime(Manifest& manifest) {
  if (manifest.state() != Manifest::DELETED) return;
  manifest.set_deletion_time(std::max(manifest.deletion_time(), manifest.state_time()));
}

}  // namespace

CommitQueue::CommitQueue(EngineContext& engine, std::shared_ptr<VersionReader> reader,
                         ManifestPointer base, Owner owner, uint64_t epoch)
    : engine_(engine),
      reader_(std::move(reader)),
      database_name_(base->manifest.database_name()),
      owner_(std::move(owner)),
      epoch_(epoch),
      sequencer_(std::make_shared<UploadSequencer>(
          epoch, epoch == base->manifest.epoch() ? base->manifest.sealed_sequence() : 0)),
      publisher_finished_(engine.runtime.CreateCondition()),
      base_(std::move(base)),
      head_{.version = {.state_id = base_->manifest.state_id(),
                        .lineage_id = GetUniqueLineageId(base_->manifest),
                        .token_revocation_time = GetTokenRevocationTime(base_->manifest)}},
      request_records_(base_->manifest) {}

ManifestPointer CommitQueue::GetBase() const {
  const MutexLock lock(mutex_);
  return base_;
}

bool CommitQueue::IsOpen() const {
  const ManifestPointer latest = reader_->GetTracker().GetLatest();
  const MutexLock lock(mutex_);
  if (!ContinuesOrigin(base_->manifest, latest->manifest)) return false;
  return close_reason_.ok() && (latest->manifest.version() <= base_->manifest.version() ||
                                latest->manifest.commit_id() == base_->manifest.commit_id() ||
                                latest->manifest.commit_id() == in_flight_commit_id_);
}

bool CommitQueue::HasUnresolvedWrite() const {
  const MutexLock lock(mutex_);
  return is_publishing_;
}

bool CommitQueue::IsStalled() const {
  const MutexLock lock(mutex_);
  return is_publishing_ &&
         engine_.runtime.GetTime() > write_start_time_ + engine_.options.limits.commit_timeout;
}

bool CommitQueue::HasUnsavedChange(std::span<const PageNumber> pages) const {
  const MutexLock lock(mutex_);
  const auto is_changed = [this](PageNumber page) REQUIRES(mutex_) {
    return queued_pages_.contains(page) || in_flight_pages_.contains(page);
  };
  return !close_reason_.ok() || is_changed(1) || std::ranges::any_of(pages, is_changed);
}

void CommitQueue::ReleaseHeadSnapshot() {
  std::shared_ptr<Snapshot> released;  // Destroyed after the lock is released.
  const MutexLock lock(mutex_);
  if (!is_publishing_ && !next_group_ && close_reason_.ok()) released.swap(head_.version.snapshot);
  if (released) log_memory_.ShrinkReservation(nullptr);
}

Result<QueueHead> CommitQueue::LoadHead(const FetchContext& context) {
  MutexLock lock(mutex_);
  if (!head_.version.snapshot) {
    const ManifestPointer base = base_;
    lock.unlock();
    RETURN_IF_ERROR(CheckIsLive(base->manifest));
    ASSIGN_OR_RETURN(auto snapshot, reader_->LoadSnapshot(base, context));
    lock.lock();
    head_.version.snapshot = std::move(snapshot);
  }
  head_.version.version = base_->manifest.version();
  head_.version.time = ToWallTime(base_->manifest.state_time());
  return head_;
}

std::shared_ptr<UploadBatch> CommitQueue::StartUploads(FetchContext context, Task before_upload) {
  return std::make_shared<UploadBatch>(engine_, database_name_, sequencer_, std::move(context),
                                       std::move(before_upload));
}

void CommitQueue::AdmitRequest(TrackedRequest& request) {
  const MutexLock lock(mutex_);
  AdmitRequestLocked(request);
}

void CommitQueue::AdmitRunningRequests(RequestRegistrations requests) {
  const MutexLock lock(mutex_);
  std::erase_if(requests, [&](const auto& registration) REQUIRES(mutex_) {
    const auto identity = registration.lock();
    return !identity || request_records_.LookUpRequest(*identity, /*is_admitted=*/false).kind !=
                            RequestLookup::Kind::kAbsent;
  });
  initial_requests_ = std::move(requests);
}

void CommitQueue::AdmitRequestLocked(TrackedRequest& request) {
  const auto is_same_run = [&](const auto& other) { return other.lock() == request.registration; };
  const bool is_admitted =
      request.queue.lock().get() == this ||
      (request.registration && std::ranges::any_of(initial_requests_, is_same_run));
  request.lookup = request_records_.LookUpRequest(request.identity, is_admitted);
  if (request.lookup.kind == RequestLookup::Kind::kAbsent) request.queue = weak_from_this();
}

Status CommitQueue::RecordRequest(const ManifestChange& change) {
  TrackedRequest& request = *change.request;
  const bool is_commit = change.state_id.has_value();
  if (!change.follows_own_commit) {
    AdmitRequestLocked(request);
  } else if (request.queue.lock().get() != this) {
    return MakeReplacedError(database_name_);
  }
  const bool is_absent = request.lookup.kind == RequestLookup::Kind::kAbsent;
  if (!is_absent) {
    return is_commit ? Status(StatusCode::kOverloaded, "another copy of the request may have run")
                     : Status();
  }
  // A refusal at the key limit publishes nothing, so the publisher would not expire any record.
  const ClockReadings clocks = ReadClocks(engine_.scheduler);
  ExpireRequestRecords(request_records_, clocks);
  if (is_commit) {
    return request_records_.RecordCommit(request.identity, request.position, clocks.GetLatest());
  }
  request_records_.RecordAbort(request.identity.id);
  if (!request.has_final_reply || !request.identity.key) return {};
  return request_records_.RecordFailure(*request.identity.key, clocks.GetLatest());
}

PublishOutcome CommitQueue::Enqueue(ManifestChange change) {
  if (change.is_final) StopLeaseReads();
  const MutexLock lock(mutex_);
  Status refusal = close_reason_;
  if (refusal.ok() && change.request != nullptr) {
    refusal = RecordRequest(change);
  }
  if (!refusal.ok()) {
    PublishOutcome outcome(engine_.runtime);
    outcome.SetValue(std::move(refusal));
    return outcome;
  }
  try {
    if (!next_group_) next_group_ = Group{PublishOutcome(engine_.runtime)};
    Group& group = *next_group_;
    if (change.state_id) {
      head_.version.state_id = *change.state_id;
      head_.outcome = group.outcome;
      group.kind = change.kind;
      queued_pages_.insert(change.changed_pages.begin(), change.changed_pages.end());
      group.page_changes.push_back(
          {engine_.runtime.GetTime(), change.snapshot
                                          ? DescribeDimensions(change.snapshot->GetContent())
                                          : RetainedVersion()});
    }
    if (change.snapshot) {
      log_memory_.ShrinkReservation(&change.snapshot->GetView());
      head_.version.snapshot = std::move(change.snapshot);
    }
    group.snapshot = head_.version.snapshot;
    group.state_id = head_.version.state_id;
    if (change.edit) group.edits.push_back(std::move(change.edit));
    if (change.uploads) group.uploads.push_back(std::move(change.uploads));
    if (change.trace && std::ranges::count(group.traces, change.trace) == 0) {
      group.traces.push_back(std::move(change.trace));
    }
  } catch (const std::bad_alloc& exception) {
    // The head and the group hold a part of the change, so neither may be published.
    CloseLocked({StatusCode::kInternal, exception.what()});
    throw;
  }
  Group& group = *next_group_;
  group.is_final = change.is_final;
  const EngineOptions& options = engine_.options;
  // A flush during the last transaction of a script does not end the expectation of its commit.
  expects_commit_ = (expects_commit_ && !change.state_id) ||
                    (options.expects_later_commit && options.expects_later_commit());
  group.precedes_commit = !options.is_short_lived || expects_commit_;
  if (change.is_final) close_reason_ = MakeReplacedError(database_name_);
  PublishOutcome outcome = group.outcome;  // A failed start of the publisher destroys `group`.
  if (!change.is_deferred) StartPublisherLocked();
  return outcome;
}

void CommitQueue::RequestPublish() {
  const MutexLock lock(mutex_);
  StartPublisherLocked();
}

void CommitQueue::RenewReadTakeoverDelayIfDue() {
  MutexLock lock(mutex_);
  const bool is_due = !engine_.lease && expects_commit_ && !is_publishing_ &&
                      base_->manifest.epoch() == epoch_ &&
                      engine_.runtime.GetTime() > write_start_time_ + kReadTakeoverDelay / 2;
  lock.unlock();
  if (is_due && IsOpen()) Enqueue({});
}

void CommitQueue::StartPublisherLocked() {
  if (!next_group_) return;
  next_group_->is_requested = true;
  if (std::exchange(is_publishing_, true)) return;
  write_start_time_ = engine_.runtime.GetTime();
  try {
    engine_.tasks.Spawn([self = shared_from_this()] { self->RunPublisher(); });
  } catch (const std::bad_alloc& exception) {
    is_publishing_ = false;
    CloseLocked(ReportException(exception));
  }
}

Result<ManifestPointer> CommitQueue::WaitForOutcome(const PublishOutcome& outcome,
                                                    std::optional<TimePoint> start_time) const {
  const Duration timeout = engine_.options.limits.commit_timeout;
  if (!start_time) start_time = engine_.runtime.GetTime();
  Duration waited_time{0};
  do {
    waited_time =
        std::min(timeout, engine_.runtime.GetTime() - *start_time + kIsolationPollInterval);
    if (outcome.WaitUntil(*start_time + waited_time)) return outcome.WaitForValue();
  } while (waited_time < timeout && !engine_.is_isolated);
  return MakeError(StatusCode::kCommitUnknown,
                   "the store gave no definite reply to a write of database {:?} within {:.0f} ms; "
                   "it may or may not be saved",
                   database_name_, ToMilliseconds(waited_time));
}

Result<ManifestPointer> CommitQueue::Publish(ManifestChange change) {
  return WaitForOutcome(Enqueue(std::move(change)));
}

Status CommitQueue::WaitForTakeover(std::shared_ptr<QueryTrace> trace) {
  MutexLock lock(mutex_);
  const std::optional<PublishOutcome> outcome = in_flight_outcome_;
  lock.unlock();
  return WaitForOutcome(outcome ? *outcome : Enqueue({.trace = std::move(trace)})).status();
}

Status CommitQueue::DrainQueue() {
  MutexLock lock(mutex_);
  StartPublisherLocked();
  const TimePoint deadline = engine_.runtime.GetTime() + engine_.options.limits.commit_timeout;
  if (publisher_finished_->WaitUntil(lock, deadline,
                                     [&]() REQUIRES(mutex_) { return !is_publishing_; }))
    return {};
  return MakeError(StatusCode::kOverloaded, "an earlier write of database {:?} is unresolved",
                   database_name_);
}

void CommitQueue::Close(const Status& reason) {
  const MutexLock lock(mutex_);
  CloseLocked(reason);
}

void CommitQueue::CloseLocked(const Status& reason) {
  COLDPAGE_CHECK(!reason.ok());  // Invariant 3.
  if (close_reason_.ok()) close_reason_ = reason;
  if (next_group_) next_group_->outcome.SetValue(reason);
  next_group_.reset();
}

Status CommitQueue::EncodeRequestLog(Group& group) {
  try {
    ExpireRequestRecords(request_records_, ReadClocks(engine_.scheduler));
    group.request_log = request_records_.EncodeLog();
    return {};
  } catch (const std::exception& exception) {
    return ReportException(exception);
  }
}

void CommitQueue::RunPublisher() {
  const DatabaseScope database_scope(&database_name_);
  const Status probe_status = CatchExceptions([&] { return engine_.probe.WaitForResult(); });
  MutexLock lock(mutex_);
  if (!probe_status.ok()) CloseLocked(probe_status);
  while (next_group_ && next_group_->is_requested) {
    if (const Status status = EncodeRequestLog(*next_group_); !status.ok()) {
      CloseLocked(status);
      break;
    }
    const Group group = std::move(*next_group_);
    next_group_.reset();
    const uint64_t commit_id = engine_.runtime.GenerateRandom() | 1;
    COLDPAGE_CHECK(is_publishing_ && !in_flight_outcome_);  // Invariant 1.
    in_flight_commit_id_ = commit_id;
    in_flight_outcome_ = group.outcome;
    in_flight_pages_ = std::exchange(queued_pages_, {});
    write_start_time_ = engine_.runtime.GetTime();
    lock.unlock();
    AdoptBarrier();
    Result<ManifestPointer> result = PublishGroup(group, commit_id);
    while (result.status().code() == StatusCode::kFenced && AdoptBarrier()) {
      result = PublishGroup(group, commit_id);
    }
    lock.lock();
    if (result.ok() && !(*result)->etag.empty()) {
      base_ = *result;
    } else if (result.ok() || result.status().code() == StatusCode::kCommitUnknown) {
      // The later changes were never sent, so their outcome is known.
      CloseLocked(MakeReplacedError(database_name_));
    } else {
      CloseLocked(result.status());
    }
    in_flight_outcome_.reset();
    in_flight_pages_ = std::unordered_set<PageNumber>();
    group.outcome.SetValue(std::move(result));
  }
  is_publishing_ = false;
  publisher_finished_->NotifyAll();
}

bool CommitQueue::AdoptBarrier() {
  ManifestPointer latest = reader_->GetTracker().GetLatest();
  const MutexLock lock(mutex_);
  const bool is_barrier = latest && latest->manifest.commit_id() == base_->manifest.commit_id() &&
                          latest->manifest.version() > base_->manifest.version();
  if (is_barrier) base_.swap(latest);
  return is_barrier;
}

Result<ManifestPointer> CommitQueue::PublishGroup(const Group& group, uint64_t commit_id) {
  ManifestPointer base = GetBase();
  Manifest next;
  RETURN_IF_ERROR(CatchExceptions([&]() -> Status {
    RETURN_IF_ERROR(engine_.clock_calibrator.CalibrateIfNeeded());
    for (const auto& uploads : group.uploads) uploads->Close();
    ASSIGN_OR_RETURN(ManifestPointer recovered, RecoverBackupCopy(engine_, *base));
    if (recovered) base = std::move(recovered);
    next = BuildManifest(*base, group, commit_id);
    return {};
  }));
  try {
    return WriteAndInstallManifest(*base, std::move(next), group);
  } catch (const std::exception& exception) {
    // The request may have been sent, so the store can be ahead of the reader.
    StopLeaseReads();
    return MakeError(StatusCode::kCommitUnknown,
                     "a write of database {:?} may or may not be saved: {}", database_name_,
                     ReportException(exception).message());
  }
}

Result<ManifestPointer> CommitQueue::WriteAndInstallManifest(const StoredManifest& base,
                                                             Manifest next, const Group& group) {
  const TimePoint start_time = engine_.runtime.GetTime();
  WriteOutcome outcome = WriteManifest(engine_, base, std::move(next), group.kind,
                                       group.traces.empty() ? nullptr : group.traces.front());
  // The scheduler records the write in one trace, but every request of the group waited for it.
  for (size_t index = 1; index < group.traces.size(); ++index) {
    QueryTrace& trace = *group.traces[index];
    const size_t event_index = trace.StartEvent({.method = StoreMethod::kPut,
                                                 .key = GetManifestKey(database_name_),
                                                 .reason = "shared commit",
                                                 .start_time = start_time});
    trace.FinishEvent(event_index, engine_.runtime.GetTime(), /*request_count=*/1,
                      outcome.saved.ok() ? (*outcome.saved)->size : 0);
  }
  if (outcome.other_manifest) {
    reader_->InstallVersion(outcome.other_manifest, nullptr);
    // If that is no successor of the base, this adopts it or ends lease reads.
    std::ignore = reader_->GetTracker().InstallReply(GetBase(), outcome.other_manifest);
  } else if (outcome.saved.ok()) {
    reader_->InstallVersion(*outcome.saved, group.is_final ? nullptr : group.snapshot);
  } else if (outcome.saved.status().code() == StatusCode::kCommitUnknown) {
    StopLeaseReads();
  }
  if (outcome.saved.ok() && base.manifest.epoch() != epoch_) ++engine_.counters.takeover_count;
  return std::move(outcome.saved);
}

std::vector<RetainedVersion> CommitQueue::AssignTimes(const std::vector<PageChange>& page_changes,
                                                      const StoredManifest& base,
                                                      Manifest& next) const {
  const ClockReadings clocks = ReadClocks(engine_.scheduler);
  CorrectTimes(next, base.save_time, clocks);
  RecordTimeCorrection(base.manifest, next);
  const uint64_t settled_time = GetClosedTimestamp(next);
  uint64_t min_time = settled_time;
  if (!page_changes.empty()) {
    // Each millisecond in which a change was queued needs a time. The span can overlap two more.
    const uint64_t span =
        ToWholeMilliseconds(page_changes.back().enqueue_time - page_changes.front().enqueue_time);
    min_time += std::min({uint64_t{page_changes.size()}, span + 2, kMaxBackdating});
    if (const uint64_t time = clocks.ChooseTime(settled_time); time < min_time) {
      engine_.runtime.SleepFor(std::chrono::milliseconds(min_time - time));
    }
  }
  // In this order, a pause between the two clocks cannot date a commit before its Enqueue.
  const TimePoint monotonic_now = engine_.runtime.GetTime();
  const uint64_t now = std::max(ReadClocks(engine_.scheduler).ChooseTime(settled_time), min_time);
  next.set_write_time(now);
  const auto get_age = [&](size_t index) {
    return ToWholeMilliseconds(monotonic_now - page_changes[index].enqueue_time);
  };
  std::vector<RetainedVersion> changes;
  uint64_t time = settled_time;
  for (size_t index = 0; index < page_changes.size(); ++index) {
    time = std::min(std::max(now - std::min(get_age(index), kMaxBackdating), time + 1), now);
    changes.emplace_back(page_changes[index].dimensions).set_time(time);
  }
  // The limit of `now` can have given one time to changes of different ages.
  const uint64_t earliest_time = std::max(settled_time + 1, now - kMaxBackdating);
  for (size_t index = changes.size(); index-- > 1;) {
    const uint64_t latest_time =
        changes[index].time() - (get_age(index - 1) > get_age(index) ? 1 : 0);
    changes[index - 1].set_time(
        std::max(std::min(changes[index - 1].time(), latest_time), earliest_time));
  }
  return changes;
}

Manifest CommitQueue::BuildManifest(const StoredManifest& stored, const Group& group,
                                    uint64_t commit_id) const {
  const Manifest& base = stored.manifest;
  Manifest next = base;
  engine_.store_format.ExtendRestoreWindow(next);
  // A tombstone of format 1 has the time of its deletion in `state_time` only.
  RecordDeletionTime(next);
  const std::vector<RetainedVersion> changes = AssignTimes(group.page_changes, stored, next);
  next.set_version(base.version() + 1);
  if (!changes.empty()) RecordChanges(base, changes, next);
  next.set_state_id(group.state_id);
  const uint64_t now = next.write_time();
  next.set_commit_id(commit_id);
  if (base.state() == Manifest::ABSENT) next.set_origin_id(commit_id);
  next.clear_reserved_until();
  if (group.request_log.ByteSizeLong() != 0) *next.mutable_request_log() = group.request_log;
  next.set_epoch(epoch_);
  if (base.epoch() != epoch_) {
    RecordEpochStart(base, engine_.options.limits.history_epoch_count, next);
  }
  next.set_sealed_sequence(sequencer_->GetSealedSequence());
  *next.mutable_owner() = group.is_final ? Owner() : owner_;
  const bool delays_takeover = !engine_.lease && group.precedes_commit && !group.is_final;
  next.set_read_takeover_time(delays_takeover ? now + ToWholeMilliseconds(kReadTakeoverDelay) : 0);
  if (group.snapshot) *next.mutable_content() = group.snapshot->GetContent();
  for (const auto& edit : group.edits) edit(next);
  RecordDeletionTime(next);
  RecordCreationsAndRemovals(base, next);
  RecordHistoryIdentity(base, next);
  // Either clock can be wrong, so retention starts by the later one and ends by the earlier one.
  const ClockReadings clocks = ReadClocks(engine_.scheduler);
  RecordSaveTime(next, clocks.GetLatest());
  ExpireRetainedVersions(next, engine_.options.retention, std::min(now, clocks.GetEarliest()));
  return next;
}

}  // namespace coldpage
