#include "db/node_lease.h"

#include "util/log.h"

namespace coldpage {
namespace {

// The lease is safe while two clocks differ in rate by less than one part in this many.
constexpr int kDriftMarginDivisor = 10;
// Renewals are early by one part in this many. Their replies then reach each phase of the store's
// second, which narrows the StoreClock of an idle node.
constexpr int kRenewalPhaseCount = 50;
constexpr Duration kRetryDelay = std::chrono::milliseconds(250);
constexpr int kMaxSelfRevocationCount = 3;

}  // namespace

NodeLease::NodeLease(const LeaseOptions& options, std::string build_version,
                     FetchScheduler& scheduler, LeaseRevoker& revoker, const StopSignal& shutdown)
    : options_(options),
      build_{std::move(build_version), kNewestStoreFormat},
      scheduler_(scheduler),
      runtime_(scheduler.GetRuntime()),
      revoker_(revoker),
      shutdown_(shutdown),
      incarnation_changed_(runtime_.CreateCondition()),
      start_result_(runtime_) {}

Status NodeLease::Start(TaskGroup& tasks) {
  tasks.Spawn([this, finished = renewals_finished_.emplace(runtime_)] {
    RunRenewals();
    finished.SetValue(true);
  });
  if (!start_result_.WaitUntil(runtime_.GetTime() + FetchOptions().timeout)) {
    return MakeError(StatusCode::kUnavailable, "timeout while writing the lease of node {:?}",
                     options_.node_id);
  }
  return start_result_.WaitForValue();
}

bool NodeLease::IsValid(uint64_t incarnation) const {
  // The expiry time of an earlier incarnation has passed, so the two loads need not be atomic.
  const TimePoint expiry_time = expiry_time_;
  return incarnation != 0 && incarnation == incarnation_ && runtime_.GetTime() < expiry_time &&
         !is_stopped_;
}

Result<uint64_t> NodeLease::WaitForIncarnation(TimePoint deadline) {
  if (const uint64_t incarnation = incarnation_; incarnation != 0) return incarnation;
  MutexLock lock(mutex_);
  if (incarnation_changed_->WaitUntil(lock, deadline, [&] { return incarnation_ != 0; })) {
    return incarnation_.load();
  }
  return MakeError(StatusCode::kOverloaded, "node {:?} does not hold its lease", options_.node_id);
}

void NodeLease::SetIncarnation(uint64_t incarnation) {
  const MutexLock lock(mutex_);
  incarnation_ = incarnation;
  incarnation_changed_->NotifyAll();
}

void NodeLease::RunRenewals() {
  for (;;) {
    const Status status = CatchExceptions([this] { return RunIncarnation(); });
    start_result_.SetValue(status);
    if (shutdown_.IsSet()) return;
    expiry_time_ = TimePoint::min();
    SetIncarnation(0);
    if (status.ok()) continue;
    GetLogger().warn("node {} does not hold its lease: {}", options_.node_id, status.ToString());
    if (status.code() != StatusCode::kFenced && !shutdown_.SleepFor(kRetryDelay)) return;
  }
}

Status NodeLease::RunIncarnation() {
  ASSIGN_OR_RETURN(const ObservedLease lease, ReadLease(scheduler_, options_.node_id));
  if (!lease.etag.empty() && !(lease.record && lease.record->is_revoked)) {
    start_result_.SetValue({});
    Status status = revoker_.StartWatch(options_.node_id, lease).result.WaitForValue();
    if (status.code() != StatusCode::kBusy) return status;
    return status.AddContext("another process uses the same node id");
  }
  etag_ = lease.etag;
  const uint64_t incarnation = runtime_.GenerateRandom() | 1;
  RETURN_IF_ERROR(RenewLease(incarnation));
  SetIncarnation(incarnation);
  start_result_.SetValue({});
  const Duration interval =
      options_.renewal_interval - options_.renewal_interval / kRenewalPhaseCount;
  while (shutdown_.SleepUntil(send_time_ + interval)) {
    RETURN_IF_ERROR(RenewLease(incarnation));
  }
  return {};
}

Status NodeLease::RenewLease(uint64_t incarnation) {
  const Bytes body = EncodeRecord(incarnation, false);
  send_time_ = runtime_.GetTime();
  for (;;) {
    Result<std::string> etag = WriteLease(scheduler_, options_.node_id, etag_, body);
    if (etag.status().code() == StatusCode::kPreconditionFailed) {
      const Result<ObservedLease> lease = ReadLease(scheduler_, options_.node_id);
      if (lease.ok() && lease->body.view() == body.view()) {
        etag = lease->etag;
      } else if (lease.ok() && lease->etag != etag_) {
        return {StatusCode::kFenced, "the lease was revoked or replaced"};
      }
    }
    if (etag.ok()) {
      etag_ = *etag;
      expiry_time_ = send_time_ + options_.duration - options_.duration / kDriftMarginDivisor;
      return {};
    }
    if (etag.status().code() == StatusCode::kPermissionDenied)
      start_result_.SetValue(etag.status());
    if (!shutdown_.SleepFor(kRetryDelay)) return etag.status();
  }
}

Status NodeLease::RevokeOwnLease() {
  StopLeaseReads();
  if (renewals_finished_) renewals_finished_->WaitForValue();
  const uint64_t incarnation = incarnation_;
  if (incarnation == 0) return {};
  const Bytes body = EncodeRecord(incarnation, true);
  for (int attempt_count = 1;; ++attempt_count) {
    const Result<std::string> etag = WriteLease(scheduler_, options_.node_id, etag_, body);
    if (etag.ok() || attempt_count == kMaxSelfRevocationCount) return etag.status();
    if (etag.status().code() != StatusCode::kPreconditionFailed) continue;
    // The last renewal may have applied without a reply.
    ASSIGN_OR_RETURN(const ObservedLease lease, ReadLease(scheduler_, options_.node_id));
    if (!lease.record || lease.record->is_revoked || lease.record->incarnation != incarnation) {
      return {};
    }
    etag_ = lease.etag;
  }
}

Bytes NodeLease::EncodeRecord(uint64_t incarnation, bool is_revoked) const {
  // Another node's revocation keeps the URL, so an empty one shows a graceful exit.
  return EncodeLeaseRecord({options_.node_id, is_revoked ? "" : options_.url, incarnation,
                            options_.duration, is_revoked, build_},
                           runtime_.GenerateRandom());
}

}  // namespace coldpage
