#include "db/lease/node_lease.h"

#include <algorithm>

#include "fetch/retry_policy.h"
#include "util/log.h"

namespace coldpage {
namespace {

constexpr Duration kRetryDelay = std::chrono::milliseconds(250);
// Every node has had a reply to a poll or a renewal this long after the end of an outage.
constexpr Duration kOutageRecoveryTime = std::chrono::seconds(1);
constexpr int kMaxFailedRenewalCount = 4;
// Some stores, such as R2, throttle a write of a key that follows the previous one within this
// time.
constexpr Duration kKeyWriteInterval = std::chrono::seconds(1);
// While a peer's renewal fails, this node tests its own writes at this interval.
constexpr Duration kWriteVerificationInterval = std::chrono::seconds(10);
constexpr int kHedgeCopyCount = 2;
constexpr int kMaxEndingFailureCount = 3;
// With these, lease reads have no gaps while a request takes up to 1 s.
constexpr Duration kSlowStoreRevocationDelay = std::chrono::milliseconds(2500);
constexpr Duration kSlowStoreRenewalInterval = std::chrono::seconds(2);
// A contender writes the lease one request after it has read it, and reads it again after a 412. If
// it loses to one renewal, its next write precedes a renewal that follows this many requests later.
constexpr int kMinRenewalIntervalInRequests = 3;
constexpr Duration kMaxExtensionTime = kDamagedLeaseWatchTime + kMaxRevocationDelay;

// The lease is safe while two clocks differ in rate by less than 10%.
Duration SubtractDriftMargin(Duration duration) { return duration - duration / 10; }

// Not a divisor of a second, so that the replies reach each phase of the store's second, which
// narrows the StoreClock of an idle node.
Duration GetPollInterval(const LeaseOptions& options) {
  return options.revocation_delay * 51 / 100;
}

Duration GetRenewalInterval(Duration duration) { return duration * 2 / 7; }

bool IsExtended(const LeaseRecord& record) { return record.revocation_delay > kMaxRevocationDelay; }

}  // namespace

NodeLease::NodeLease(const EngineOptions& options, FetchScheduler& scheduler, LeaseRevoker& revoker,
                     const StopSignal& shutdown)
    : options_(*options.lease),
      build_{options.build_version, kNewestStoreFormat},
      scheduler_(scheduler),
      runtime_(scheduler.GetRuntime()),
      revoker_(revoker),
      shutdown_(shutdown),
      state_changed_(runtime_.CreateCondition()),
      poll_succeeded_(runtime_.CreateCondition()),
      start_result_(runtime_) {}

Status NodeLease::Start(TaskGroup& tasks, std::function<void(const std::string&)> start_release) {
  start_release_ = std::move(start_release);
  tasks.Spawn([this] { RunPolls(); });
  tasks.Spawn([this, finished = writes_finished_.emplace(runtime_)] {
    RunIncarnations();
    finished.SetValue(true);
  });
  if (!start_result_.WaitUntil(runtime_.GetTime() + FetchOptions().timeout)) {
    return MakeError(StatusCode::kUnavailable, "timeout while writing the lease of node {:?}",
                     options_.node_id);
  }
  return start_result_.WaitForValue();
}

bool NodeLease::IsValid(uint64_t incarnation) const {
  // The incarnation is cleared before the times of the next one are set, so it is loaded last.
  const TimePoint confirmation_time = confirmation_time_;
  const TimePoint extended_time =
      std::min(confirmation_time + SubtractDriftMargin(kSlowStoreRevocationDelay),
               extension_end_time_.load());
  const TimePoint expiry_time = std::min(
      std::max(confirmation_time + SubtractDriftMargin(options_.revocation_delay), extended_time),
      expiry_time_.load());
  return incarnation != 0 && incarnation == incarnation_ && runtime_.GetTime() < expiry_time &&
         !is_stopped_;
}

bool NodeLease::IsUnconfirmed(uint64_t incarnation) const {
  const TimePoint renewal_deadline = expiry_time_;
  return incarnation != 0 && incarnation == incarnation_ && !is_stopped_ &&
         runtime_.GetTime() < renewal_deadline && !IsValid(incarnation);
}

void NodeLease::WaitForConfirmation(uint64_t incarnation, TimePoint deadline) {
  MutexLock lock(mutex_);
  poll_succeeded_->WaitUntil(lock, deadline, [&] { return !IsUnconfirmed(incarnation); });
}

bool NodeLease::HasFailedFor(Duration duration) const {
  return runtime_.GetTime() >=
         std::min(confirmation_time_.load(), renewal_start_time_.load()) + duration;
}

bool NodeLease::IsHeld() const {
  return incarnation_ != 0 && !is_stopped_ && !HasFailedFor(options_.duration);
}

bool NodeLease::IsFailing() const {
  return incarnation_ != 0 && !is_stopped_ && HasFailedFor(options_.duration / 2);
}

std::optional<Duration> NodeLease::GetPendingRenewalAge() const {
  const TimePoint start_time = renewal_start_time_;
  if (start_time == kNoDeadline) return std::nullopt;
  return runtime_.GetTime() - start_time;
}

bool NodeLease::VerifyRecentRenewal(Duration max_age) {
  const TimePoint now = runtime_.GetTime();
  const TimePoint renewal_time = saved_renewal_time_;
  if (renewal_time < now - std::min(max_age, kWriteVerificationInterval) &&
      !GetPendingRenewalAge()) {
    needs_renewal_ = true;
  }
  return renewal_time >= now - max_age;
}

bool NodeLease::IsStoreSlow() const {
  const MutexLock lock(mutex_);
  return slow_store_detector_.IsStoreSlow();
}

bool NodeLease::IsStoreUnreachable() const {
  return failed_renewal_count_ >= kMaxFailedRenewalCount ||
         (!IsValid(incarnation_) &&
          scheduler_.GetUnresponsiveDuration() >= GetPollInterval(options_));
}

bool NodeLease::IsStoreReplying() const {
  return scheduler_.GetUnresponsiveDuration() < kOutageRecoveryTime;
}

bool NodeLease::IsStoreStable() const {
  return scheduler_.GetUnresponsiveDuration() == Duration::zero() &&
         runtime_.GetTime() > store_unreachable_time_.load() + kOutageRecoveryTime;
}

Result<uint64_t> NodeLease::WaitForIncarnation(TimePoint deadline) {
  if (const uint64_t incarnation = incarnation_; incarnation != 0) return incarnation;
  MutexLock lock(mutex_);
  if (state_changed_->WaitUntil(lock, deadline, [&] { return incarnation_ != 0; })) {
    return incarnation_.load();
  }
  return MakeError(StatusCode::kOverloaded, "node {:?} does not hold its lease", options_.node_id);
}

void NodeLease::SetIncarnation(uint64_t incarnation) {
  const MutexLock lock(mutex_);
  // Invariant 1.
  COLDPAGE_CHECK(incarnation == 0 || (incarnation_ == 0 && known_lease_.IsHeldBy(incarnation)));
  incarnation_ = incarnation;
  state_changed_->NotifyAll();
}

ObservedLease NodeLease::GetKnownLease() const {
  const MutexLock lock(mutex_);
  return known_lease_;
}

void NodeLease::RunPolls() {
  const Duration interval = GetPollInterval(options_);
  bool was_reply_prompt = true;
  for (TimePoint time = runtime_.GetTime(); shutdown_.SleepUntil(time + interval);) {
    time = runtime_.GetTime();
    if (IsStoreUnreachable()) store_unreachable_time_ = time;
    LogExceptions([this] { SendPoll(1); });
    shutdown_.SleepUntil(time + interval * 2 / 3);
    // One late reply is hedged. A store that is always this slow gets no more requests.
    const bool is_reply_prompt = confirmation_time_.load() >= time;
    if (std::exchange(was_reply_prompt, is_reply_prompt) && !is_reply_prompt) {
      LogExceptions([this] { SendPoll(kHedgeCopyCount); });
    }
  }
  const MutexLock lock(mutex_);
  state_changed_->NotifyAll();
}

void NodeLease::SendPoll(int copy_count) {
  MutexLock lock(mutex_);
  const uint64_t incarnation = incarnation_;
  if (incarnation == 0 || is_stopped_) return;
  const ObservedLease known = known_lease_;
  lock.unlock();
  PollLease(scheduler_, known, copy_count,
            [this, incarnation, etag = known.etag,
             send_time = runtime_.GetTime()](const ObservedLease& lease) {
              const MutexLock reply_lock(mutex_);
              if (incarnation != incarnation_) return;
              const bool was_store_slow = slow_store_detector_.IsStoreSlow();
              slow_store_detector_.RecordReply(send_time, runtime_.GetTime());
              if (slow_store_detector_.IsStoreSlow() != was_store_slow) state_changed_->NotifyAll();
              if (lease.IsHeldBy(incarnation)) {
                confirmation_time_ = std::max(confirmation_time_.load(), send_time);
                poll_succeeded_->NotifyAll();
              }
              if (lease.etag == etag || known_lease_.etag != etag) return;
              changed_lease_ = lease;
              state_changed_->NotifyAll();
            });
}

void NodeLease::RunIncarnations() {
  for (;;) {
    const Status status = CatchExceptions([this] { return RunIncarnation(); });
    if (!IsTransientError(status.code()) || shutdown_.IsSet()) start_result_.SetValue(status);
    if (shutdown_.IsSet()) return;
    const bool was_registered = incarnation_ != 0;
    // Whoever sees the incarnation cleared also sees the loss.
    if (was_registered && !status.ok()) ++loss_count_;
    SetIncarnation(0);
    if (status.ok()) continue;
    GetLogger().warn("node {} does not hold its lease: {}", options_.node_id, status.ToString());
    // The process that revoked the lease takes its databases over first.
    if (!shutdown_.SleepFor(was_registered ? 2 * options_.revocation_delay : kRetryDelay)) return;
  }
}

Status NodeLease::RunIncarnation() {
  ASSIGN_OR_RETURN(const ObservedLease lease, ReadLease(scheduler_, options_.node_id));
  const bool has_ended = lease.record && (lease.record->state == LeaseState::kEnded ||
                                          revoker_.HasEnded(lease.record->incarnation));
  if (!lease.etag.empty() && !has_ended) return EndPredecessor(lease);
  {
    const MutexLock lock(mutex_);
    known_lease_ = lease;
  }
  const uint64_t incarnation = runtime_.GenerateRandom() | 1;
  RETURN_IF_ERROR(RenewLease(incarnation));
  SetIncarnation(incarnation);
  start_result_.SetValue({});
  for (;;) {
    std::optional<ObservedLease> changed = WaitForChange();
    if (shutdown_.IsSet()) return {};
    // A damaged reply proves nothing, so the renewal finds out whether the lease is lost.
    if (changed && changed->record) {
      RETURN_IF_ERROR(AdoptLease(incarnation, *changed));
      if (changed->record->release_requests.empty()) continue;
    }
    RETURN_IF_ERROR(RenewLease(incarnation));
  }
}

Status NodeLease::EndPredecessor(const ObservedLease& lease) {
  start_result_.SetValue({});
  const LeaseRecord record = lease.record.value_or(LeaseRecord{.node_id = options_.node_id});
  // This process listens at the predecessor's URL, so that one has exited.
  const bool is_restart = loss_count_ == 0 && !record.url.empty() && record.url == options_.url;
  Status status = (is_restart ? revoker_.StartRevocation(GetHolder(record))
                              : revoker_.StartRequest(GetHolder(record), ""))
                      .WaitForValue();
  if (status.code() != StatusCode::kBusy) return status;
  shutdown_.SleepFor(options_.duration);
  return status.AddContext("another process uses the same node id");
}

TimePoint NodeLease::GetRenewalTime() const {
  const LeaseRecord& record = *known_lease_.record;
  if (IsExtended(record) != slow_store_detector_.IsStoreSlow()) return send_time_;
  const Duration interval = GetRenewalInterval(record.duration);
  const Duration slow_store_interval =
      std::max(kSlowStoreRenewalInterval, kMinRenewalIntervalInRequests * write_latency_);
  return send_time_ + (IsExtended(record) ? std::min(interval, slow_store_interval) : interval);
}

std::optional<ObservedLease> NodeLease::WaitForChange() {
  MutexLock lock(mutex_);
  const auto is_ready = [&]() REQUIRES(mutex_) {
    return changed_lease_ || shutdown_.IsSet() || runtime_.GetTime() >= GetRenewalTime();
  };
  TimePoint time = send_time_;
  while (!state_changed_->WaitUntil(
      lock, std::min(time + GetRenewalInterval(options_.duration), GetRenewalTime()), is_ready)) {
    time = runtime_.GetTime();
    if (needs_renewal_.exchange(false)) break;
  }
  return std::exchange(changed_lease_, {});
}

Status NodeLease::AdoptLease(uint64_t incarnation, const ObservedLease& lease) {
  if (!lease.IsHeldBy(incarnation))
    return {StatusCode::kFenced, "the lease was revoked or replaced"};
  change_time_ = runtime_.GetTime();
  MutexLock lock(mutex_);
  const LeaseRecord previous = std::exchange(known_lease_, lease).record.value_or(LeaseRecord());
  changed_lease_.reset();
  lock.unlock();
  for (const ReleaseRequest& request : lease.record->release_requests) {
    const bool is_new = std::ranges::count(previous.release_requests, request) == 0;
    if (is_new && !request.database_name.empty()) start_release_(request.database_name);
  }
  return {};
}

Status NodeLease::RenewLease(uint64_t incarnation) {
  renewal_start_time_ = runtime_.GetTime();
  ObservedLease next{.record = CreateRecord(incarnation)};
  if (IsStoreSlow()) next.record->revocation_delay = kSlowStoreRevocationDelay;
  if (!IsExtended(*next.record)) extension_end_time_ = TimePoint::min();
  for (;;) {
    if (next.body.empty()) {
      next.body = EncodeLeaseRecord(*next.record, runtime_.GenerateRandom());
      send_time_ = runtime_.GetTime();
    }
    const bool follows_write = runtime_.GetTime() < change_time_ + kKeyWriteInterval;
    const std::string known_etag = GetKnownLease().etag;
    const bool is_store_slow =
        (IsExtended(*next.record) || failed_renewal_count_ >= kMaxFailedRenewalCount) &&
        IsStoreReplying();
    const TimePoint attempt_time = runtime_.GetTime();
    Result<std::string> etag =
        WriteLease(scheduler_, options_.node_id, known_etag, next.body, is_store_slow);
    write_latency_ = runtime_.GetTime() - attempt_time;
    if (etag.status().code() == StatusCode::kPreconditionFailed) {
      const Result<ObservedLease> lease = ReadLease(scheduler_, options_.node_id);
      if (lease.ok() && lease->body.view() == next.body.view()) {
        etag = lease->etag;
      } else if (lease.ok() && lease->etag != known_etag) {
        RETURN_IF_ERROR(AdoptLease(incarnation, *lease));
        renewal_start_time_ = runtime_.GetTime();
        next.body = {};
        continue;
      }
    }
    if (etag.ok()) {
      next.etag = *etag;
      ReportSavedWrite();
      break;
    }
    if (!follows_write || etag.status().code() != StatusCode::kThrottled) ++failed_renewal_count_;
    if (etag.status().code() == StatusCode::kPermissionDenied)
      start_result_.SetValue(etag.status());
    if (!shutdown_.SleepFor(kRetryDelay)) return etag.status();
  }
  RETURN_IF_ERROR(AdoptLease(incarnation, next));
  const MutexLock lock(mutex_);
  confirmation_time_ = std::max(confirmation_time_.load(), send_time_);
  expiry_time_ = send_time_ + SubtractDriftMargin(next.record->duration);
  if (IsExtended(*next.record)) {
    extension_end_time_ = send_time_ + SubtractDriftMargin(kMaxExtensionTime);
  }
  saved_renewal_time_ = send_time_;
  renewal_start_time_ = kNoDeadline;
  return {};
}

Status NodeLease::EndOwnLease() {
  StopLeaseReads();
  if (writes_finished_) writes_finished_->WaitForValue();
  const uint64_t incarnation = incarnation_;
  if (incarnation == 0) return {};
  LeaseRecord record = CreateRecord(incarnation);
  record.state = LeaseState::kEnded;
  record.url.clear();
  const Bytes body = EncodeLeaseRecord(record, runtime_.GenerateRandom());
  ObservedLease lease = GetKnownLease();
  for (int failure_count = 0;;) {
    const Result<std::string> etag = WriteLease(scheduler_, options_.node_id, lease.etag, body);
    if (etag.status().code() != StatusCode::kPreconditionFailed) {
      if (etag.ok() || ++failure_count == kMaxEndingFailureCount) return etag.status();
      continue;
    }
    // A request was appended, or the last renewal applied without a reply.
    ASSIGN_OR_RETURN(lease, ReadLease(scheduler_, options_.node_id));
    if (!lease.IsHeldBy(incarnation)) return {};
  }
}

LeaseRecord NodeLease::CreateRecord(uint64_t incarnation) const {
  return {.node_id = options_.node_id,
          .url = options_.url,
          .incarnation = incarnation,
          .duration = options_.declared_duration,
          .build = build_,
          .revocation_delay = options_.revocation_delay,
          .had_url = !options_.url.empty()};
}

}  // namespace coldpage
