#include "db/lease/lease_revoker.h"

#include <algorithm>

#include "util/log.h"

namespace coldpage {
namespace {

constexpr size_t kMaxEndedIncarnationCount = 16'384;
constexpr Duration kContenderPollInterval = std::chrono::milliseconds(100);
// A running holder removes a request within a poll interval and two store requests.
constexpr Duration kRequestRemovalTimeout = std::chrono::seconds(2);
// A slower read means that the store is slow, which delays the holder too.
constexpr Duration kMaxCountedPollTime = std::chrono::milliseconds(300);
// Each attempt but the last has lost to another process's write.
constexpr int kMaxLeaseWriteCount = 32;
// One new ETag does not show that a node is alive: it can be the last write of a dead one.
constexpr int kRenewalCountOfLiveNode = 2;

Status MakeRunningError(const Owner& owner) {
  return MakeError(StatusCode::kBusy, "node {:?} holds its lease", owner.node_id());
}

Status MakeRevokerShutdownError() {
  return {StatusCode::kCancelled, "the engine is shutting down"};
}

bool HasRequest(const ObservedLease& lease, const ReleaseRequest& request) {
  return lease.record && std::ranges::count(lease.record->release_requests, request) > 0;
}

bool IsPolled(const ObservedLease& lease) { return lease.record && lease.record->IsPolled(); }

}  // namespace

Owner GetHolder(const LeaseRecord& record) {
  Owner holder;
  holder.set_id(record.incarnation);
  holder.set_node_id(record.node_id);
  return holder;
}

bool LeaseRevoker::HasEnded(uint64_t incarnation) const {
  const MutexLock lock(mutex_);
  return ended_incarnations_.contains(incarnation);
}

void LeaseRevoker::RecordEnded(const Owner& owner) {
  const MutexLock lock(mutex_);
  known_leases_.erase(owner.node_id());
  if (!ended_incarnations_.insert(owner.id()).second) return;
  ended_order_.push_back(owner.id());
  if (ended_order_.size() > kMaxEndedIncarnationCount) {
    ended_incarnations_.erase(ended_order_.front());
    ended_order_.pop_front();
  }
}

bool LeaseRevoker::RecordLease(const Owner& owner, const ObservedLease& lease) {
  const std::optional<LeaseRecord>& record = lease.record;
  if (record && (record->state == LeaseState::kEnded || record->incarnation != owner.id())) {
    RecordEnded(owner);
    return true;
  }
  const MutexLock lock(mutex_);
  known_leases_[owner.node_id()] = lease;
  return false;
}

Result<ObservedLease> LeaseRevoker::FindOrReadLease(const Owner& owner) {
  MutexLock lock(mutex_);
  if (const auto entry = known_leases_.find(owner.node_id()); entry != known_leases_.end()) {
    const ObservedLease& lease = entry->second;
    if (IsPolled(lease) && lease.record->incarnation == owner.id()) return lease;
  }
  lock.unlock();
  return ReadLease(scheduler_, owner.node_id());
}

Result<std::optional<LeaseRecord>> LeaseRevoker::ReadOwnerLease(const Owner& owner) {
  ASSIGN_OR_RETURN(const ObservedLease lease, ReadLease(scheduler_, owner.node_id()));
  if (RecordLease(owner, lease) || HasEnded(owner.id())) return std::nullopt;
  if (!lease.record) return LeaseRecord{.node_id = owner.node_id(), .incarnation = owner.id()};
  if (lease.record->state == LeaseState::kLive) return lease.record;
  RETURN_IF_ERROR(Status(StartRevocation(owner).WaitForValue()));
  return std::nullopt;
}

Future<Status> LeaseRevoker::StartRevocation(const Owner& owner) {
  const MutexLock lock(mutex_);
  const auto [entry, is_new] = revocations_.try_emplace(owner.id(), scheduler_.GetRuntime());
  if (!is_new) return entry->second;
  tasks_.Spawn([this, owner, result = entry->second] {
    Status status = CatchExceptions([&]() -> Status {
      ASSIGN_OR_RETURN(const std::optional<ObservedLease> revoked, RevokeLease(owner));
      RecordEnded(owner);
      result.SetValue({});
      // This write only spares other processes the delay.
      return revoked ? MarkEnded(owner, *revoked).status() : Status();
    });
    const MutexLock task_lock(mutex_);
    revocations_.erase(owner.id());
    result.SetValue(std::move(status));
  });
  return entry->second;
}

Result<std::optional<ObservedLease>> LeaseRevoker::RevokeLease(const Owner& owner) {
  ASSIGN_OR_RETURN(ObservedLease lease, FindOrReadLease(owner));
  for (int write_count = 0; write_count < kMaxLeaseWriteCount; ++write_count) {
    if (RecordLease(owner, lease)) return std::nullopt;
    if (!IsPolled(lease)) {
      RETURN_IF_ERROR(RevokeUnlessRenewed(owner, std::move(lease)));
      return std::nullopt;
    }
    LeaseRecord record = *lease.record;
    if (record.state == LeaseState::kRevoked) {
      GetLogger().info("the lease of node {} is revoked", owner.node_id());
      if (shutdown_.SleepUntil(lease.reply_time + record.revocation_delay)) return lease;
      return MakeRevokerShutdownError();
    }
    record.state = LeaseState::kRevoked;
    record.release_requests.clear();
    ASSIGN_OR_RETURN(lease, ReplaceLease(owner.node_id(), lease, record));
  }
  return MakeRunningError(owner);
}

Status LeaseRevoker::RevokeUnlessRenewed(const Owner& owner, ObservedLease lease) {
  for (int renewal_count = 0; renewal_count < kRenewalCountOfLiveNode;) {
    const TimePoint expiry_time =
        lease.reply_time + (lease.record ? lease.record->duration : kDamagedLeaseWatchTime);
    // Polls only detect a running holder early. The last one must not delay the revocation.
    const TimePoint poll_time = scheduler_.GetRuntime().GetTime() + kMaxCountedPollTime;
    const bool is_last_step = poll_time + kMaxCountedPollTime >= expiry_time;
    if (!shutdown_.SleepUntil(is_last_step ? expiry_time : poll_time)) {
      return MakeRevokerShutdownError();
    }
    if (is_last_step && !lease.record) {
      // A holder that polls stops at any other content, and no contender reads that as an end.
      ASSIGN_OR_RETURN(lease, ReplaceLease(owner.node_id(), lease, std::nullopt));
      if (lease.record) return RecordLease(owner, lease) ? Status() : MakeRunningError(owner);
      if (!shutdown_.SleepFor(kMaxRevocationDelay)) return MakeRevokerShutdownError();
    }
    Result<ObservedLease> current =
        is_last_step ? MarkEnded(owner, lease) : ReadLease(scheduler_, owner.node_id());
    if (is_last_step) RETURN_IF_ERROR(current);
    if (!current.ok()) continue;
    if (RecordLease(owner, *current)) return {};
    if (current->etag == lease.etag && (lease.record || !current->record)) continue;
    ++renewal_count;
    lease = *std::move(current);
    if (IsPolled(lease)) break;  // Only an earlier reply was damaged.
  }
  return MakeRunningError(owner);
}

Result<ObservedLease> LeaseRevoker::MarkEnded(const Owner& owner, const ObservedLease& lease) {
  LeaseRecord record = lease.record.value_or(
      LeaseRecord{.node_id = owner.node_id(), .duration = LeaseOptions().duration});
  record.state = LeaseState::kEnded;
  return ReplaceLease(owner.node_id(), lease, record);
}

Result<ObservedLease> LeaseRevoker::ReplaceLease(const std::string& node_id,
                                                 const ObservedLease& lease,
                                                 const std::optional<LeaseRecord>& record) {
  Runtime& runtime = scheduler_.GetRuntime();
  const uint64_t nonce = runtime.GenerateRandom();
  const Bytes body = record ? EncodeLeaseRecord(*record, nonce) : Bytes(std::to_string(nonce));
  const Result<std::string> etag = WriteLease(scheduler_, node_id, lease.etag, body);
  if (etag.ok()) return ObservedLease{*etag, record, body, runtime.GetTime()};
  ASSIGN_OR_RETURN(ObservedLease current, ReadLease(scheduler_, node_id));
  if (current.etag == lease.etag || !current.record) {
    return MakeError(StatusCode::kUnavailable, "cannot write the lease of node {:?}: {}", node_id,
                     etag.status().ToString());
  }
  return current;
}

Future<Status> LeaseRevoker::StartRequest(const Owner& owner, const std::string& database_name) {
  const MutexLock lock(mutex_);
  const auto [entry, is_new] = next_batches_.try_emplace(owner.id());
  if (is_new) tasks_.Spawn([this, owner] { RunRequestBatches(owner); });
  std::optional<RequestBatch>& batch = entry->second;
  if (!batch) batch = RequestBatch{Future<Status>(scheduler_.GetRuntime())};
  batch->database_names.insert(database_name);
  return batch->result;
}

void LeaseRevoker::RunRequestBatches(const Owner& owner) {
  MutexLock lock(mutex_);
  while (const std::optional<RequestBatch> batch = std::exchange(next_batches_[owner.id()], {})) {
    lock.unlock();
    batch->result.SetValue(
        CatchExceptions([&] { return SendRequests(owner, batch->database_names); }));
    lock.lock();
  }
  next_batches_.erase(owner.id());
}

Status LeaseRevoker::SendRequests(const Owner& owner, const std::set<std::string>& database_names) {
  ReleaseRequest last_request{scheduler_.GetRuntime().GenerateRandom(), *database_names.rbegin()};
  ASSIGN_OR_RETURN(ObservedLease lease, FindOrReadLease(owner));
  for (int write_count = 0; !HasRequest(lease, last_request); ++write_count) {
    if (RecordLease(owner, lease)) return {};
    if (!IsPolled(lease)) return RevokeUnlessRenewed(owner, std::move(lease));
    if (!lease.IsHeldBy(owner.id())) return StartRevocation(owner).WaitForValue();
    if (write_count == kMaxLeaseWriteCount) return MakeRunningError(owner);
    LeaseRecord record = *lease.record;
    // Any request shows whether the holder runs, and another write would extend every timeout.
    if (last_request.database_name.empty() && !record.release_requests.empty()) {
      last_request = record.release_requests.back();
      break;
    }
    for (const std::string& name : database_names) {
      record.release_requests.push_back({last_request.nonce, name});
    }
    ASSIGN_OR_RETURN(lease, ReplaceLease(owner.node_id(), lease, record));
  }
  // Another contender's write extends the timeout, because it makes the holder's write fail.
  for (Duration waited_time{0}; waited_time < kRequestRemovalTimeout;) {
    if (!shutdown_.SleepFor(kContenderPollInterval)) return MakeRevokerShutdownError();
    ASSIGN_OR_RETURN(ObservedLease current, ReadLease(scheduler_, owner.node_id()));
    if (RecordLease(owner, current)) return {};
    if (current.record && current.record->state == LeaseState::kRevoked) break;
    if (!HasRequest(current, last_request)) return MakeRunningError(owner);
    waited_time += std::min(current.reply_time - lease.reply_time, kMaxCountedPollTime);
    if (current.etag != lease.etag) waited_time = std::min(waited_time, kRequestRemovalTimeout / 2);
    lease = std::move(current);
  }
  return StartRevocation(owner).WaitForValue();
}

}  // namespace coldpage
