#include "db/lease_revoker.h"

#include "util/log.h"

namespace coldpage {
namespace {

constexpr size_t kMaxEndedIncarnationCount = 16'384;
constexpr Duration kPollInterval = std::chrono::milliseconds(300);
constexpr int kMaxRevocationAttemptCount = 5;
// One new ETag does not show that a node is alive: it can be the last write of a dead one.
constexpr int kRenewalCountOfLiveNode = 2;

bool IsRevoked(const ObservedLease& lease) { return lease.record && lease.record->is_revoked; }

}  // namespace

bool LeaseRevoker::HasEnded(uint64_t incarnation) const {
  const MutexLock lock(mutex_);
  return ended_incarnations_.contains(incarnation);
}

void LeaseRevoker::RecordEnded(uint64_t incarnation) {
  const MutexLock lock(mutex_);
  if (!ended_incarnations_.insert(incarnation).second) return;
  ended_order_.push_back(incarnation);
  if (ended_order_.size() > kMaxEndedIncarnationCount) {
    ended_incarnations_.erase(ended_order_.front());
    ended_order_.pop_front();
  }
}

Result<std::optional<LeaseRevoker::Watch>> LeaseRevoker::WatchOwner(const Owner& owner) {
  {
    const MutexLock lock(mutex_);
    if (const auto entry = watches_.find(owner.node_id()); entry != watches_.end()) {
      const Watch& watch = entry->second;
      if (watch.record && watch.record->incarnation == owner.id()) return watch;
    }
  }
  ASSIGN_OR_RETURN(const ObservedLease lease, ReadLease(scheduler_, owner.node_id()));
  if (lease.record && (lease.record->is_revoked || lease.record->incarnation != owner.id())) {
    RecordEnded(owner.id());
    return std::nullopt;
  }
  return Watch{StartWatch(owner.node_id(), lease).result, lease.record};
}

LeaseRevoker::Watch LeaseRevoker::StartWatch(const std::string& node_id,
                                             std::optional<ObservedLease> lease) {
  const MutexLock lock(mutex_);
  if (const auto entry = watches_.find(node_id); entry != watches_.end()) return entry->second;
  Watch watch{Future<Status>(scheduler_.GetRuntime()), lease ? lease->record : std::nullopt};
  watches_.emplace(node_id, watch);
  tasks_.Spawn([this, node_id, lease = std::move(lease), result = watch.result] {
    Status status = RevokeUnlessRenewed(node_id, lease);
    const MutexLock task_lock(mutex_);
    watches_.erase(node_id);
    result.SetValue(std::move(status));
  });
  return watch;
}

Status LeaseRevoker::RevokeUnlessRenewed(const std::string& node_id,
                                         std::optional<ObservedLease> lease) {
  if (!lease) {
    ASSIGN_OR_RETURN(lease, ReadLease(scheduler_, node_id));
    if (lease->etag.empty()) return MakeError(StatusCode::kNotFound, "no node {:?}", node_id);
  }
  for (int renewal_count = 0;; ++renewal_count) {
    if (lease->record && lease->record->is_revoked) {
      RecordEnded(lease->record->incarnation);
      return {};
    }
    if (renewal_count == kRenewalCountOfLiveNode) {
      return MakeError(StatusCode::kBusy, "node {:?} is renewing its lease", node_id);
    }
    ASSIGN_OR_RETURN(lease, WatchETag(node_id, *lease));
  }
}

Result<ObservedLease> LeaseRevoker::WatchETag(const std::string& node_id,
                                              const ObservedLease& lease) {
  Runtime& runtime = scheduler_.GetRuntime();
  const Status cancelled(StatusCode::kCancelled, "the engine is shutting down");
  LeaseRecord revoked =
      lease.record.value_or(LeaseRecord{.node_id = node_id, .duration = LeaseOptions().duration});
  revoked.is_revoked = true;
  const TimePoint expiry_time = lease.reply_time + revoked.duration;
  // Polls only end the watch of a live node early. The last one must not delay the revocation.
  while (runtime.GetTime() + 2 * kPollInterval < expiry_time) {
    if (!shutdown_.SleepFor(kPollInterval)) return cancelled;
    Result<ObservedLease> current = ReadLease(scheduler_, node_id);
    if (current.ok() && current->etag != lease.etag) return current;
  }
  if (!shutdown_.SleepUntil(expiry_time)) return cancelled;

  const Bytes body = EncodeLeaseRecord(revoked, runtime.GenerateRandom());
  for (int attempt_count = 1;; ++attempt_count) {
    const Result<std::string> etag = WriteLease(scheduler_, node_id, lease.etag, body);
    if (etag.ok()) {
      GetLogger().info("revoked the expired lease of node {}", node_id);
      return ObservedLease{*etag, revoked, body, runtime.GetTime()};
    }
    ASSIGN_OR_RETURN(ObservedLease current, ReadLease(scheduler_, node_id));
    if (current.etag != lease.etag || IsRevoked(current)) return current;
    if (attempt_count == kMaxRevocationAttemptCount) return etag.status();
  }
}

}  // namespace coldpage
