#include "db/ownership.h"

#include "db/release_requests.h"
#include "util/stop_flag.h"

namespace coldpage {
namespace {

// After a release, writes and reads leave the database to the requester for this long.
constexpr Duration kWriteYieldDuration = std::chrono::milliseconds(1500);
constexpr Duration kReadYieldDuration = std::chrono::seconds(30);
constexpr Duration kManifestPollInterval = std::chrono::milliseconds(100);
constexpr Duration kReleaseLockTimeout = std::chrono::seconds(5);
// Together with kReleaseLockTimeout, this is below the requester's default `takeover_timeout`.
constexpr Duration kPinTimeout = std::chrono::seconds(3);
// An owner that wrote this recently may have written again before it ended.
constexpr Duration kRecentWriteAge = std::chrono::seconds(10);

// Extends `should_stop`, which can be null, by the StopFlag of the calling thread.
std::function<bool()> AddStopFlagCheck(const std::function<bool()>& should_stop) {
  if (StopFlag::FindCurrent() == nullptr) return should_stop;
  return [&should_stop] { return StopFlag::IsCurrentSet() || (should_stop && should_stop()); };
}

}  // namespace

Ownership::Ownership(EngineContext& engine, std::shared_ptr<VersionReader> reader)
    : engine_(engine),
      reader_(std::move(reader)),
      unleased_writer_id_(engine.lease ? 0 : engine.runtime.GenerateRandom() | 1),
      transaction_lock_(engine.runtime, 1),
      head_lock_(engine.runtime, 1),
      contender_lock_(engine.runtime, 1),
      release_lock_(engine.runtime, 1),
      unpinned_(engine.runtime.CreateCondition()) {}

std::shared_ptr<CommitQueue> Ownership::GetQueue() const {
  const MutexLock lock(mutex_);
  return queue_;
}

bool Ownership::IsOwner(const Manifest& manifest) const {
  const uint64_t own_id = engine_.lease ? engine_.lease->GetIncarnation() : unleased_writer_id_;
  return own_id != 0 && manifest.owner().id() == own_id;
}

bool Ownership::IsYieldingAfterRelease(const Manifest& manifest, bool is_background) const {
  const MutexLock lock(mutex_);
  if (released_version_ == 0) return false;
  const Duration elapsed_time = engine_.runtime.GetTime() - release_time_;
  const bool is_still_released = manifest.version() == released_version_;
  if (!is_background) return is_still_released && elapsed_time < kWriteYieldDuration;
  // Two lease holders that both read would otherwise pass the database back and forth.
  const bool has_leased_owner = !manifest.owner().node_id().empty();
  return (is_still_released || has_leased_owner) && elapsed_time < kReadYieldDuration;
}

bool Ownership::HasReleasedSince(TimePoint time) const {
  const MutexLock lock(mutex_);
  return released_version_ != 0 && release_time_ >= time;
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

Result<WriterLock> Ownership::LockWriter(Duration timeout, bool is_background,
                                         const std::function<bool()>& should_stop) {
  WriterLock lock;
  if (is_background) {
    lock.head = head_lock_.Acquire(timeout);
  } else {
    lock.transaction = transaction_lock_.Acquire(timeout, AddStopFlagCheck(should_stop));
    if (lock.transaction)
      lock.head = head_lock_.Acquire(engine_.options.limits.commit_timeout, should_stop);
  }
  if (lock.head) return lock;
  return MakeError(StatusCode::kBusy, "another transaction held the writer lock for {:.0f} ms",
                   ToMilliseconds(timeout));
}

Result<WriteAccess> Ownership::Acquire(const AccessRequest& request) {
  if (!request.should_restart) return AcquireUnlessStopped(request, nullptr);
  bool is_stopped = false;
  Result<WriteAccess> access = AcquireUnlessStopped(
      request, [&] { return is_stopped = is_stopped || request.should_restart(); });
  if (!is_stopped) return access;
  return Status(StatusCode::kFenced,
                "the database was placed on another node while the write waited");
}

Result<WriteAccess> Ownership::AcquireUnlessStopped(const AccessRequest& request,
                                                    const std::function<bool()>& should_stop) {
  const TimePoint deadline = engine_.runtime.GetTime() + engine_.options.limits.takeover_timeout;
  uint64_t awaited_epoch = 0;
  FifoSemaphore::Permit contender_permit;
  for (;;) {
    if (engine_.shutdown.IsSet()) {
      return Status(StatusCode::kOverloaded, "this process is shutting down");
    }
    ASSIGN_OR_RETURN(const Owner identity, GetIdentity(deadline));
    ASSIGN_OR_RETURN(WriterLock writer_lock,
                     LockWriter(request.lock_timeout, request.is_background, should_stop));
    ASSIGN_OR_RETURN(std::shared_ptr<CommitQueue> queue, PrepareQueue(request, identity));
    if (queue) {
      if (contender_permit) ++finished_contention_count_;
      return WriteAccess{std::move(writer_lock), std::move(queue)};
    }
    const ManifestPointer latest = reader_->GetTracker().GetLatest();
    const uint64_t contention_count = finished_contention_count_;
    writer_lock.Release();
    if (const TimePoint now = engine_.runtime.GetTime();
        !contender_permit && !request.is_background && now < deadline) {
      const std::function<bool()> is_stopped = AddStopFlagCheck(should_stop);
      contender_permit = contender_lock_.Acquire(deadline - now, is_stopped);
      if (is_stopped && is_stopped()) return Status(StatusCode::kCancelled, "the wait was stopped");
      if (finished_contention_count_ != contention_count) contender_permit.reset();
      continue;
    }
    if (const Owner& owner = latest->manifest.owner();
        request.is_background && !request.is_exclusive && !owner.node_id().empty()) {
      ASSIGN_OR_RETURN(const auto holder, engine_.revoker.ReadOwnerLease(owner));
      if (holder) return MakeError(StatusCode::kBusy, "node {:?} is the owner", owner.node_id());
    }
    RETURN_IF_ERROR(WaitForOwner(latest->manifest, awaited_epoch == latest->manifest.epoch(),
                                 deadline, should_stop));
    awaited_epoch = latest->manifest.epoch();
  }
}

Result<std::shared_ptr<CommitQueue>> Ownership::PrepareQueue(const AccessRequest& request,
                                                             const Owner& identity) {
  std::shared_ptr<CommitQueue> queue = GetQueue();
  const auto can_continue = [&] {
    return queue && !request.starts_new_epoch && queue->GetOwner().id() == identity.id() &&
           queue->IsOpen();
  };
  if (queue && queue->IsStalled()) {
    return Status(StatusCode::kOverloaded, "an earlier write of the database is unresolved");
  }
  if (!request.is_exclusive && can_continue()) return queue;
  if (queue) RETURN_IF_ERROR(queue->Drain());
  const ManifestPointer latest = reader_->GetTracker().GetLatest();
  const Manifest& manifest = latest->manifest;
  if (request.check_manifest) RETURN_IF_ERROR(request.check_manifest(manifest));
  if (can_continue()) return queue;

  const Owner& owner = manifest.owner();
  const bool is_owner = owner.id() == identity.id();
  if (!is_owner && !owner.node_id().empty() && !engine_.revoker.HasEnded(owner.id()))
    return nullptr;
  if (!is_owner && IsYieldingAfterRelease(manifest, request.is_background)) return nullptr;
  if (queue) queue->Close({StatusCode::kFenced, "the database has started a new epoch"});
  engine_.probe.Start();
  const uint64_t epoch = manifest.epoch() + (is_owner && !request.starts_new_epoch ? 0 : 1);
  queue = std::make_shared<CommitQueue>(engine_, reader_, latest, identity, epoch);
  const MutexLock lock(mutex_);
  queue_ = queue;
  return queue;
}

Status Ownership::WaitForOwner(const Manifest& manifest, bool is_repeated, TimePoint deadline,
                               const std::function<bool()>& should_stop) {
  const Owner& owner = manifest.owner();
  const auto make_busy_error = [&](const Status& cause) {
    return MakeError(StatusCode::kBusy, "node {:?} owns database {:?} and did not release it{}{}",
                     owner.node_id(), manifest.database_name(), cause.ok() ? "" : ": ",
                     cause.message());
  };
  const auto has_wait_ended = [&] {
    return engine_.runtime.GetTime() >= deadline || StopFlag::IsCurrentSet() ||
           (should_stop && should_stop());
  };
  if (has_wait_ended()) return make_busy_error({});
  engine_.probe.Start();
  // A node that requested a release may be a placement node whose announcement has not arrived yet.
  // A write that could then be forwarded does not request the database back before that.
  const bool awaits_announcement =
      should_stop && HasReleasedSince(engine_.runtime.GetTime() - kWriteYieldDuration);
  if (owner.node_id().empty() || awaits_announcement) {
    engine_.shutdown.SleepFor(kManifestPollInterval);
    return reader_->GetTracker().Refresh().status();
  }
  ASSIGN_OR_RETURN(const auto holder, engine_.revoker.ReadOwnerLease(owner));
  if (!holder) {
    const uint64_t age_limit = manifest.write_time() + ToWholeMilliseconds(kRecentWriteAge);
    if (!is_repeated && engine_.GetUnixMilliseconds() > age_limit) return {};
    return reader_->GetTracker().Refresh().status();
  }
  if (has_wait_ended()) return make_busy_error({});
  if (is_repeated) {
    engine_.shutdown.SleepFor(kManifestPollInterval);
    ASSIGN_OR_RETURN(const ManifestPointer latest, reader_->GetTracker().Refresh());
    if (latest->manifest.owner().id() != owner.id()) return {};
  }
  const Status status = RequestRelease(engine_, *holder, manifest.database_name(), has_wait_ended);
  // Not kBusy, which callers retry.
  if (status.code() == StatusCode::kPermissionDenied) {
    return {status.code(), make_busy_error(status).message()};
  }
  if (status.code() == StatusCode::kUnsupported || (!status.ok() && has_wait_ended())) {
    return make_busy_error(status);
  }
  return reader_->GetTracker().Refresh().status();
}

OwnershipPin Ownership::CreatePin() {
  {
    const MutexLock lock(mutex_);
    ++pin_count_;
  }
  return {this, [](Ownership* self) {
            const MutexLock lock(self->mutex_);
            if (--self->pin_count_ == 0) self->unpinned_->NotifyAll();
          }};
}

Result<FifoSemaphore::Permit> Ownership::LockRelease(Duration timeout) {
  if (FifoSemaphore::Permit permit = release_lock_.Acquire(timeout)) return permit;
  return MakeError(StatusCode::kBusy, "a release of the database was pending for {:.0f} ms",
                   ToMilliseconds(timeout));
}

Result<WriteAccess> Ownership::AcquireForRelease() {
  const auto check_manifest = [&](const Manifest& manifest) {
    return IsOwner(manifest) ? Status() : Status(StatusCode::kFenced, "not the owner");
  };
  const TimePoint deadline = engine_.runtime.GetTime() + kPinTimeout;
  for (;;) {
    // Pins are created under the writer lock, so a count of zero is stable only while it is held.
    ASSIGN_OR_RETURN(WriteAccess access, Acquire({.lock_timeout = kReleaseLockTimeout,
                                                  .is_exclusive = true,
                                                  .check_manifest = check_manifest}));
    MutexLock lock(mutex_);
    if (pin_count_ == 0 || engine_.runtime.GetTime() >= deadline) {
      // An upgrade of a read transaction fails at once on this permit, but waits for the head.
      access.writer_lock.transaction.reset();
      return access;
    }
    access.writer_lock.Release();
    unpinned_->WaitUntil(lock, deadline, [&]() REQUIRES(mutex_) { return pin_count_ == 0; });
  }
}

Status Ownership::Release() {
  ManifestPointer latest = reader_->GetTracker().GetLatest();
  const std::shared_ptr<CommitQueue> queue = GetQueue();
  if (!latest || (!IsOwner(latest->manifest) && !(queue && queue->HasUnresolvedWrite()))) {
    ASSIGN_OR_RETURN(latest, reader_->GetTracker().Refresh());
    if (!IsOwner(latest->manifest)) return {};
  }
  ASSIGN_OR_RETURN(const FifoSemaphore::Permit release_permit, LockRelease(kReleaseLockTimeout));
  const auto clear_flag = [](std::atomic<bool>* flag) { *flag = false; };
  const std::unique_ptr<std::atomic<bool>, decltype(clear_flag)> flag_guard(&is_release_pending_);
  is_release_pending_ = true;
  const Result<WriteAccess> access = AcquireForRelease();
  const Result<ManifestPointer> saved =
      access.ok() ? access->queue->Publish({.is_final = true}) : access.status();
  if (saved.status().code() == StatusCode::kFenced) return {};
  RETURN_IF_ERROR(saved);
  const MutexLock lock(mutex_);
  released_version_ = (*saved)->manifest.version();
  release_time_ = engine_.runtime.GetTime();
  return {};
}

}  // namespace coldpage
