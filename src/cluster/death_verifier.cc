#include "cluster/death_verifier.h"

#include <set>

#include "db/lease_store.h"

namespace coldpage {
namespace {

constexpr Duration kVerificationInterval = std::chrono::milliseconds(200);
// A paused node and a starting node both let probes time out. The second replies within this time.
constexpr Duration kVerificationTimeout = std::chrono::seconds(10);
// The first ETag and two renewals. One renewal can be the last write of a dead node.
constexpr size_t kETagCountOfLiveNode = 3;

}  // namespace

DeathVerifier::~DeathVerifier() {
  shutdown_.Set();
  tasks_.WaitForTasks();
}

Future<bool> DeathVerifier::VerifyDeath(const Member& peer, Task withdraw_report) {
  const MutexLock lock(mutex_);
  auto entry = verifications_.find(peer.node_id);
  if (entry == verifications_.end()) {
    const Future<bool> has_died(runtime_);
    tasks_.Spawn([this, peer, has_died] {
      LogExceptions([&] {
        tasks_.Spawn([this, peer, has_died] { WatchLease(peer.node_id, has_died); });
        has_died.SetValue(ProbePeer(peer, has_died));
      });
      has_died.SetValue(false);  // This has an effect only after an exception.
      FinishVerification(peer.node_id);
    });
    entry = verifications_.emplace(peer.node_id, Verification{has_died}).first;
  }
  if (withdraw_report) entry->second.withdrawals.push_back(std::move(withdraw_report));
  return entry->second.has_died;
}

bool DeathVerifier::ProbePeer(const Member& peer, const Future<bool>& has_died) {
  const TimePoint start_time = runtime_.GetTime();
  // The failures are counted instead of timed, because this node can be paused too.
  int failure_count = 0;
  do {
    const PeerReply reply = transport_.SendProbe(peer);
    if (reply.uptime) return *reply.uptime < runtime_.GetTime() - start_time;
    failure_count = reply.error.code() == StatusCode::kIoError ? failure_count + 1 : 0;
    if (failure_count * kVerificationInterval > LeaseOptions().duration) return true;
  } while (!has_died.WaitUntil(runtime_.GetTime() + kVerificationInterval) && !shutdown_.IsSet() &&
           runtime_.GetTime() < start_time + kVerificationTimeout);
  return false;
}

void DeathVerifier::WatchLease(const std::string& node_id, const Future<bool>& has_died) {
  // A later incarnation can belong to a restarted process.
  std::optional<uint64_t> first_incarnation;
  std::set<std::string> etags;
  do {
    const Result<ObservedLease> lease = ReadLease(scheduler_, node_id);
    const std::optional<LeaseRecord> record = lease.ok() ? lease->record : std::nullopt;
    if (!record) continue;
    if (!first_incarnation) first_incarnation = record->incarnation;
    if (!record->is_revoked && record->incarnation == first_incarnation) etags.insert(lease->etag);
    const bool has_exited = record->is_revoked && record->url.empty();
    if (has_exited || etags.size() == kETagCountOfLiveNode) has_died.SetValue(false);
  } while (!has_died.WaitUntil(runtime_.GetTime() + kVerificationInterval));
}

void DeathVerifier::FinishVerification(const std::string& node_id) {
  MutexLock lock(mutex_);
  const auto entry = verifications_.extract(node_id);
  lock.unlock();
  if (entry.empty() || entry.mapped().has_died.WaitForValue()) return;
  for (const Task& withdraw_report : entry.mapped().withdrawals) withdraw_report();
}

}  // namespace coldpage
