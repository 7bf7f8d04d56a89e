#include "db/commit/ownership.h"

#include "db/commit/key_creation.h"
#include "db/commit/release_requests.h"
#include "util/log.h"
#include "util/stop_flag.h"

namespace coldpage {
namespace {

// After a requested release, writes and reads leave the database to the requester for this long.
constexpr Duration kReservationDuration = std::chrono::milliseconds(1500);
constexpr Duration kReadReservationDuration = std::chrono::seconds(30);
constexpr Duration kManifestPollInterval = std::chrono::milliseconds(100);
// Two reservations of an unleased owner can be only one round trip apart.
constexpr Duration kReservationPollInterval = std::chrono::milliseconds(2);
constexpr Duration kReleaseLockTimeout = std::chrono::seconds(5);
// Together with kReleaseLockTimeout, this is below the requester's default `takeover_timeout`.
// Directly after a takeover it can apply twice: see LockWriterUnlessReleased.
constexpr Duration kRunningRequestTimeout = std::chrono::seconds(3);
// A restart normally gets its lease within this time. After it, a request tries another node.
constexpr Duration kIncarnationTimeout = std::chrono::seconds(1);
// A running owner is verified in less time, and its pages would be loaded for nothing.
constexpr Duration kPageLoadDelay = std::chrono::milliseconds(300);
// An operator's change lets transactions finish for this long. It is below `takeover_timeout`.
constexpr Duration kPreemptionDelay = std::chrono::seconds(5);

bool CanPreempt(const AccessRequest& request) {
  return request.starts_new_epoch && !request.is_background;
}

}  // namespace

void SetReservation(Manifest& next) {
  next.set_reserved_until(next.write_time() + ToWholeMilliseconds(kReservationDuration));
}

bool HasRecentWrite(const EngineContext& engine, const Manifest& manifest) {
  constexpr Duration kRecentWriteAge = std::chrono::seconds(10);  // See journal/fault-test.md.
  return engine.GetUnixMilliseconds() <
         manifest.write_time() + ToWholeMilliseconds(kRecentWriteAge);
}

Ownership::Ownership(EngineContext& engine, std::shared_ptr<VersionReader> reader)
    : engine_(engine),
      reader_(std::move(reader)),
      unleased_writer_id_(engine.lease ? 0 : engine.runtime.GenerateRandom() | 1),
      transaction_lock_(engine.runtime, 1),
      head_lock_(engine.runtime, 1),
      state_changed_(engine.runtime.CreateCondition()) {}

std::shared_ptr<CommitQueue> Ownership::GetQueue() const {
  const MutexLock lock(mutex_);
  return queue_;
}

bool Ownership::IsOwner(const Manifest& manifest) const {
  const uint64_t own_id = engine_.lease ? engine_.lease->GetIncarnation() : unleased_writer_id_;
  return own_id != 0 && manifest.owner().id() == own_id;
}

bool Ownership::HasOtherLeasedOwner(const Manifest& manifest) const {
  const Owner& owner = manifest.owner();
  return !(IsOwner(manifest) || owner.node_id().empty() || engine_.revoker.HasEnded(owner.id()));
}

KnownOwner Ownership::GetKnownOwner() const {
  const ManifestPointer latest = reader_->GetTracker().GetLatest();
  if (!latest) return {};
  const Manifest& manifest = latest->manifest;
  if (!IsOwner(manifest) &&
      (manifest.version() == outdated_version_ || !HasOtherLeasedOwner(manifest))) {
    return {.manifest_version = manifest.version()};
  }
  return {manifest.owner().node_id(), manifest.owner().id(), manifest.version()};
}

void Ownership::SetState(OwnershipState state, std::string_view reason) {
  constexpr std::array<std::string_view, 4> kNames = {"not owner", "acquiring", "owner",
                                                      "releasing"};
  is_transition_routine_ &= state == OwnershipState::kAcquiring || state == OwnershipState::kOwner;
  GetLogger().log(
      is_transition_routine_ || !engine_.IsNode() ? spdlog::level::debug : spdlog::level::info,
      "database {}: {} -> {}: {}", reader_->GetTracker().GetLatest()->manifest.database_name(),
      kNames.at(static_cast<size_t>(state_)), kNames.at(static_cast<size_t>(state)), reason);
  state_ = state;
  // The queue accepts no more commits, but stays until the next takeover or the eviction.
  if (state == OwnershipState::kNotOwner && queue_) {
    queue_->GetLogMemory().ShrinkReservation(nullptr);
  }
  is_releasing_for_writer_ &= state == OwnershipState::kReleasing;
  state_changed_->NotifyAll();
}

void Ownership::StartAcquiring(const Manifest& manifest) {
  const MutexLock lock(mutex_);
  if (state_ != OwnershipState::kNotOwner) return;
  const std::string& node_id = manifest.owner().node_id();
  is_transition_routine_ = node_id.empty();
  state_queue_ = nullptr;
  SetState(OwnershipState::kAcquiring,
           node_id.empty() ? "no node owns it" : "the manifest names node " + node_id);
}

OwnershipState Ownership::UpdateState() {
  using enum OwnershipState;
  const MutexLock lock(mutex_);
  if (state_ == kNotOwner || state_ == kReleasing || state_queue_ == nullptr) return state_;
  if (!state_queue_->IsOpen()) {
    SetState(kNotOwner, "the manifest was replaced, or a write of it failed");
  } else if (engine_.lease && state_queue_->GetOwner().id() != engine_.lease->GetIncarnation()) {
    SetState(kNotOwner, "the lease was revoked");
  } else if (state_ == kAcquiring && state_queue_->IsOwner()) {
    SetState(kOwner, "the takeover is saved");
  }
  return state_;
}

bool Ownership::IsReserved(const Manifest& manifest) const {
  const uint64_t now = engine_.GetUnixMilliseconds();
  // A later end is the result of a wrong clock.
  return manifest.epoch() != requested_epoch_ && now < manifest.reserved_until() &&
         manifest.reserved_until() <= now + 2 * ToWholeMilliseconds(kReservationDuration);
}

Result<Owner> Ownership::GetIdentity(TimePoint deadline) const {
  Owner identity;
  identity.set_id(unleased_writer_id_);
  if (engine_.lease) {
    ASSIGN_OR_RETURN(const uint64_t incarnation, engine_.lease->WaitForIncarnation(deadline));
    identity.set_id(incarnation);
    identity.set_node_id(engine_.options.lease->node_id);
  }
  return identity;
}

Result<WriterLock> Ownership::LockWriter(Duration timeout, bool is_background) {
  WriterLock lock;
  if (is_background) {
    lock.head = head_lock_.Acquire(timeout);
  } else {
    lock.transaction = transaction_lock_.Acquire(
        timeout, StopFlag::FindCurrent() ? &StopFlag::IsCurrentSet : nullptr);
    if (lock.transaction) lock.head = head_lock_.Acquire(engine_.options.limits.commit_timeout);
  }
  if (lock.head) return lock;
  if (timeout == Duration::zero()) {
    return Status(StatusCode::kBusy, "another transaction holds the writer lock");
  }
  return MakeError(StatusCode::kBusy, "another transaction held the writer lock for {:.0f} ms",
                   ToMilliseconds(timeout));
}

std::shared_ptr<WriterLock> Ownership::MakeLockShareable(WriterLock lock) {
  auto holder = std::make_shared<WriterLock>(std::move(lock));
  const MutexLock state_lock(mutex_);
  shareable_lock_ = holder;
  return holder;
}

std::shared_ptr<WriterLock> Ownership::ShareWriterLock() const {
  MutexLock lock(mutex_);
  std::shared_ptr<WriterLock> holder = shareable_lock_.lock();
  const std::shared_ptr<CommitQueue> queue = queue_;
  lock.unlock();
  return holder && queue->IsOpen() && !queue->IsStalled() ? holder : nullptr;
}

std::shared_ptr<void> Ownership::StartPreemption() {
  ++preemption_count_;
  return {this, [](Ownership* self) { --self->preemption_count_; }};
}

Result<WriterLock> Ownership::LockWriterOrPreempt(const AccessRequest& request) {
  if (!engine_.IsNode() || !CanPreempt(request))
    return LockWriter(request.lock_timeout, request.is_background);
  if (auto lock = LockWriter(kPreemptionDelay, /*is_background=*/false); lock.ok()) return lock;
  // A change that will be refused, such as the creation of an existing database, ends nothing.
  if (request.check_manifest)
    RETURN_IF_ERROR(request.check_manifest(reader_->GetTracker().GetLatest()->manifest));
  const std::shared_ptr<void> preemption = StartPreemption();
  return LockWriter(request.lock_timeout, /*is_background=*/false);
}

Status Ownership::PreemptAndRelease() {
  const std::shared_ptr<void> preemption = StartPreemption();
  // Release returns at once while an earlier one waits for this lock.
  RETURN_IF_ERROR(LockWriter(kReleaseLockTimeout, /*is_background=*/false));
  return Release(/*is_requested=*/true, /*has_waiting_writer=*/true);
}

Duration Ownership::GetTakeoverTimeout(const AccessRequest& request) const {
  const Duration timeout = engine_.options.limits.takeover_timeout;
  // A client's request waits for a transaction on a draining node as long as for one on this node.
  const bool is_client_request =
      engine_.IsNode() && request.live_owner_action <= LiveOwnerAction::kRouteToNode;
  return is_client_request ? std::max(timeout, request.lock_timeout) : timeout;
}

Result<WriterLock> Ownership::LockWriterUnlessReleased(const AccessRequest& request) {
  const uint64_t release_count = release_count_;
  MutexLock lock(mutex_);
  const bool waits_for_takeover =
      state_ == OwnershipState::kNotOwner || state_ == OwnershipState::kAcquiring;
  lock.unlock();
  ASSIGN_OR_RETURN(WriterLock writer_lock, LockWriterOrPreempt(request));
  lock.lock();
  if (!request.is_restartable) return writer_lock;
  if (release_count_ == release_count) {
    if (state_ != OwnershipState::kReleasing) return writer_lock;
    // Otherwise a process that requests a release after each takeover would starve these writes.
    const TimePoint now = engine_.runtime.GetTime();
    if (waits_for_takeover && !engine_.is_draining && !IsPreempted() &&
        now < release_start_time_ + kRunningRequestTimeout) {
      running_request_deadline_ = now + kRunningRequestTimeout;
      return writer_lock;
    }
  }
  writer_lock.Release();
  state_changed_->WaitUntil(lock, engine_.runtime.GetTime() + request.lock_timeout,
                            [&]()
                                REQUIRES(mutex_) { return state_ != OwnershipState::kReleasing; });
  return Status(StatusCode::kFenced, "the database was released while the write waited");
}

Status Ownership::CalibrateClock() {
  // A node calibrates at its start.
  if (engine_.IsNode() || !engine_.scheduler.GetClock().NeedsCalibration()) return {};
  engine_.probe.Start();
  RETURN_IF_ERROR(engine_.clock_calibrator.CalibrateIfNeeded());
  return reader_->GetTracker().Refresh().status();
}

Result<WriteAccess> Ownership::AcquireWriteAccess(const AccessRequest& request) {
  RETURN_IF_ERROR(CalibrateClock());
  const TimePoint start_time = engine_.runtime.GetTime();
  const TimePoint deadline = start_time + engine_.options.limits.takeover_timeout;
  ASSIGN_OR_RETURN(WriterLock writer_lock, LockWriterUnlessReleased(request));
  for (uint64_t awaited_epoch = 0;;) {
    if (engine_.shutdown.IsSet()) {
      return Status(request.is_restartable ? StatusCode::kFenced : StatusCode::kOverloaded,
                    "this process is shutting down");
    }
    if (request.is_restartable && !GetIdentity(start_time + kIncarnationTimeout).ok()) {
      return Status(StatusCode::kFenced, "this node does not hold its lease");
    }
    ASSIGN_OR_RETURN(const Owner identity, GetIdentity(deadline));
    UpdateState();
    ASSIGN_OR_RETURN(std::shared_ptr<CommitQueue> queue, PrepareQueue(request, identity));
    if (queue) return WriteAccess{std::move(writer_lock), std::move(queue)};

    const ManifestPointer latest = reader_->GetTracker().GetLatest();
    writer_lock.head.reset();
    const Status status = WaitForOwner(request, latest->manifest,
                                       awaited_epoch == latest->manifest.epoch(), start_time);
    if (!status.ok()) {
      const MutexLock lock(mutex_);
      if (state_ == OwnershipState::kAcquiring && state_queue_ == nullptr) {
        SetState(OwnershipState::kNotOwner, status.message());
      }
      return status;
    }
    awaited_epoch = latest->manifest.epoch();
    ASSIGN_OR_RETURN(WriterLock head_lock,
                     LockWriter(engine_.options.limits.commit_timeout, /*is_background=*/true));
    writer_lock.head = std::move(head_lock.head);
  }
}

Result<std::shared_ptr<CommitQueue>> Ownership::PrepareQueue(const AccessRequest& request,
                                                             const Owner& identity) {
  std::shared_ptr<CommitQueue> queue = GetQueue();
  const auto can_continue = [&] {
    return queue && !request.starts_new_epoch && queue->GetOwner().id() == identity.id() &&
           queue->IsOpen();
  };
  // An unresolved write of this process must not delay a request that belongs to another node.
  if (request.is_restartable && queue && !queue->IsOpen() && queue->HasUnresolvedWrite() &&
      HasOtherLeasedOwner(reader_->GetTracker().GetLatest()->manifest)) {
    return nullptr;
  }
  if (queue && queue->IsStalled()) {
    return Status(StatusCode::kOverloaded, "an earlier write of the database is unresolved");
  }
  if (!request.is_exclusive && can_continue()) return queue;
  if (queue) RETURN_IF_ERROR(queue->DrainQueue());
  const ManifestPointer latest = reader_->GetTracker().GetLatest();
  const Manifest& manifest = latest->manifest;
  if (request.check_manifest) RETURN_IF_ERROR(request.check_manifest(manifest));
  if (can_continue()) return queue;

  const Owner& owner = manifest.owner();
  const bool is_owner = owner.id() == identity.id();
  // A command sets no `read_takeover_time`.
  const bool may_interrupt_command =
      request.live_owner_action == LiveOwnerAction::kRequestIfClosed && owner.id() != 0 &&
      owner.node_id().empty() && HasRecentWrite(engine_, manifest);
  if (!is_owner && request.live_owner_action >= LiveOwnerAction::kRequestIfClosed &&
      (may_interrupt_command || engine_.GetUnixMilliseconds() < manifest.read_takeover_time())) {
    return Status(StatusCode::kBusy, "an unleased writer is active");
  }
  StartAcquiring(manifest);
  if (!is_owner && !owner.node_id().empty() && !engine_.revoker.HasEnded(owner.id())) {
    return nullptr;
  }
  if (!is_owner && IsReserved(manifest)) return nullptr;
  if (queue) queue->Close({StatusCode::kFenced, "the database has started a new epoch"});
  engine_.probe.Start();
  // A new database has its key before its first upload.
  if (engine_.options.keys && manifest.state() != Manifest::LIVE) {
    RETURN_IF_ERROR(CreateDatabaseKey(engine_, manifest.database_name(), !latest->etag.empty()));
  }
  // A failed final write has ended the lease reads of its epoch.
  const bool are_lease_reads_stopped = engine_.lease && reader_->WithdrawUnpublishedStop(manifest);
  const bool continues_epoch = is_owner && !request.starts_new_epoch && !are_lease_reads_stopped;
  const uint64_t epoch = manifest.epoch() + (continues_epoch ? 0 : 1);
  queue = std::make_shared<CommitQueue>(engine_, reader_, latest, identity, epoch);
  const MutexLock lock(mutex_);
  queue->AdmitRunningRequests(unadmitted_requests_);
  queue_ = queue;
  state_queue_ = queue.get();
  return queue;
}

bool Ownership::AdmitRequest(TrackedRequest& request) {
  for (std::shared_ptr<CommitQueue> queue = GetQueue();; queue = GetQueue()) {
    if (queue && queue->IsOpen()) {
      queue->AdmitRequest(request);
      return true;
    }
    const MutexLock lock(mutex_);
    if (queue != queue_) continue;
    if (!request.registration) {
      request.registration = std::make_shared<const RequestIdentity>(request.identity);
      std::erase_if(unadmitted_requests_, [](const auto& other) { return other.expired(); });
      unadmitted_requests_.push_back(request.registration);
    }
    return false;
  }
}

OwnerLocation Ownership::LocateOwner(const Owner& owner) {
  if (engine_.lease && engine_.options.lease->locate_owner) {
    outdated_version_ = 0;  // The router must see the owner that it is about to be sent to.
    return engine_.options.lease->locate_owner(engine_, owner);
  }
  OwnerLocation location(engine_.runtime);
  location.SetValue(engine_.revoker.ReadOwnerLease(owner));
  return location;
}

Status Ownership::WaitForOwner(const AccessRequest& request, const Manifest& manifest,
                               bool is_repeated, TimePoint start_time) {
  const TimePoint deadline = start_time + GetTakeoverTimeout(request);
  const Owner& owner = manifest.owner();
  const bool is_unleased = owner.id() != 0 && owner.node_id().empty();
  const auto make_busy_error = [&](const Status& cause) {
    return MakeError(
        engine_.is_isolated ? StatusCode::kFenced : StatusCode::kBusy,
        "{} owns database {:?} and did not release it{}{}",
        is_unleased ? "a process with the extension" : fmt::format("node {:?}", owner.node_id()),
        manifest.database_name(), cause.ok() ? "" : ": ", cause.message());
  };
  const auto has_wait_ended = [&] {
    return engine_.runtime.GetTime() >= deadline || StopFlag::IsCurrentSet() || engine_.is_isolated;
  };
  const auto poll_manifest = [&](const Status& cause) {
    if (has_wait_ended()) return make_busy_error(cause);
    engine_.shutdown.SleepFor(is_unleased ? kReservationPollInterval : kManifestPollInterval);
    return reader_->GetTracker().Refresh().status();
  };
  engine_.probe.Start();
  if (owner.node_id().empty()) return poll_manifest({});

  const OwnerLocation location = LocateOwner(owner);
  if (request.load_pages && !location.WaitUntil(engine_.runtime.GetTime() + kPageLoadDelay)) {
    request.load_pages();
  }
  while (!location.WaitUntil(engine_.runtime.GetTime() + kManifestPollInterval)) {
    if (has_wait_ended()) return make_busy_error({});
    ManifestTracker& tracker = reader_->GetTracker();
    if (engine_.revoker.HasEnded(owner.id()) ||
        tracker.GetLatest()->manifest.owner().id() != owner.id()) {
      return {};
    }
    // The owner can commit until it learns of its revocation, which would fence the takeover.
    if (!request.is_background) tracker.StartRead({}, [](const Result<ManifestPointer>&) {});
  }
  Result<std::optional<LeaseRecord>> result = location.WaitForValue();
  const StatusCode code = result.status().code();
  const bool is_conditional = request.live_owner_action == LiveOwnerAction::kRequestIfClosed;
  if (code == StatusCode::kFenced &&
      (is_conditional || request.live_owner_action == LiveOwnerAction::kRequestRelease)) {
    result = engine_.revoker.ReadOwnerLease(owner);
  } else if (engine_.IsNode() && (code == StatusCode::kBusy || code == StatusCode::kUnavailable)) {
    return poll_manifest(result.status());
  }
  ASSIGN_OR_RETURN(const auto holder, std::move(result));
  if (!holder) {
    // A node repeats a takeover that an outdated manifest has fenced. See IsTakeoverContested.
    if (!is_repeated && (engine_.IsNode() || !HasRecentWrite(engine_, manifest))) return {};
    return reader_->GetTracker().Refresh().status();
  }
  if (request.live_owner_action == LiveOwnerAction::kFail || (is_conditional && is_repeated) ||
      has_wait_ended()) {
    return make_busy_error({});
  }
  if (is_repeated) {
    engine_.shutdown.SleepFor(kManifestPollInterval);
    ASSIGN_OR_RETURN(const ManifestPointer latest, reader_->GetTracker().Refresh());
    if (latest->manifest.owner().id() != owner.id()) return {};
  }
  requested_epoch_ = manifest.epoch();
  ReleaseCondition condition =
      is_conditional ? ReleaseCondition::kIfClosed : ReleaseCondition::kAlways;
  // A client's request that takes no transaction permit is a read.
  if (request.is_background && request.live_owner_action == LiveOwnerAction::kRouteToNode) {
    condition = ReleaseCondition::kForReader;
  }
  if (CanPreempt(request) && engine_.runtime.GetTime() >= start_time + kPreemptionDelay) {
    condition = ReleaseCondition::kPreempt;
  }
  const Status status =
      RequestRelease(engine_, *holder, manifest.database_name(), condition, has_wait_ended);
  // Not kBusy, which callers retry.
  if (status.code() == StatusCode::kPermissionDenied) {
    return {status.code(), make_busy_error(status).message()};
  }
  if (status.code() == StatusCode::kUnsupported || (!status.ok() && has_wait_ended())) {
    return make_busy_error(status);
  }
  return reader_->GetTracker().Refresh().status();
}

RunningRequest Ownership::RegisterRunningRequest() {
  {
    const MutexLock lock(mutex_);
    ++running_request_count_;
  }
  return {this, [](Ownership* self) {
            const MutexLock lock(self->mutex_);
            if (--self->running_request_count_ == 0) self->state_changed_->NotifyAll();
          }};
}

Result<WriteAccess> Ownership::AcquireForRelease() {
  const auto check_manifest = [&](const Manifest& manifest) {
    return IsOwner(manifest) ? Status() : Status(StatusCode::kFenced, "not the owner");
  };
  const auto is_idle = [&]() REQUIRES(mutex_) { return running_request_count_ == 0; };
  // A draining node starts no request, and its shutdown ends this wait.
  const auto ignores_deadline = [&] {
    return engine_.is_draining && !engine_.shutdown.IsSet() && !IsPreempted();
  };
  for (;;) {
    MutexLock lock(mutex_);
    while (ignores_deadline() &&
           !state_changed_->WaitUntil(lock, engine_.runtime.GetTime() + kManifestPollInterval,
                                      is_idle)) {
    }
    lock.unlock();
    // Requests register under the writer lock, so a count of zero is stable only while it is held.
    ASSIGN_OR_RETURN(WriteAccess access, AcquireWriteAccess({.lock_timeout = kReleaseLockTimeout,
                                                             .is_exclusive = true,
                                                             .check_manifest = check_manifest}));
    lock.lock();
    const TimePoint deadline = running_request_deadline_;
    if (is_idle() || (engine_.runtime.GetTime() >= deadline && !ignores_deadline())) {
      // An upgrade of a read transaction fails at once on this permit, but waits for the head.
      access.writer_lock.transaction.reset();
      return access;
    }
    access.writer_lock.Release();
    state_changed_->WaitUntil(lock, deadline, is_idle);
  }
}

bool Ownership::IsReleasingForWriter() const {
  const MutexLock lock(mutex_);
  return is_releasing_for_writer_;
}

Status Ownership::Release(bool is_requested, bool has_waiting_writer) {
  ManifestPointer latest = reader_->GetTracker().GetLatest();
  const std::shared_ptr<CommitQueue> queue = GetQueue();
  if (!latest || (!IsOwner(latest->manifest) && !(queue && queue->HasUnresolvedWrite()))) {
    ASSIGN_OR_RETURN(latest, reader_->GetTracker().Refresh());
    if (!IsOwner(latest->manifest)) return {};
  }
  MutexLock lock(mutex_);
  is_releasing_for_writer_ |= has_waiting_writer;
  if (state_ == OwnershipState::kReleasing) return {};
  release_start_time_ = engine_.runtime.GetTime();
  running_request_deadline_ = release_start_time_ + kRunningRequestTimeout;
  SetState(OwnershipState::kReleasing,
           is_requested ? "another process requested it" : "it is idle, and placed elsewhere");
  lock.unlock();
  // The writer lock is held until the state has changed.
  WriteAccess access;
  ManifestPointer saved;
  Status status = CatchExceptions([&]() -> Status {
    ASSIGN_OR_RETURN(access, AcquireForRelease());
    const auto reserve_database = [is_requested](Manifest& next) {
      if (!is_requested) return;
      SetReservation(next);
      next.set_read_takeover_time(next.write_time() +
                                  ToWholeMilliseconds(kReadReservationDuration));
    };
    ASSIGN_OR_RETURN(saved, access.queue->Publish({.edit = reserve_database, .is_final = true}));
    return {};
  });
  lock.lock();
  if (!status.ok() && status.code() != StatusCode::kFenced) {
    SetState(OwnershipState::kOwner, status.message());
    return status;
  }
  SetState(OwnershipState::kNotOwner, saved ? "the release is saved" : status.message());
  ++release_count_;
  return {};
}

}  // namespace coldpage
