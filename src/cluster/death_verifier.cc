#include "cluster/death_verifier.h"

#include <set>

#include "cluster/crash_table.h"
#include "db/lease_store.h"

namespace coldpage {
namespace {

constexpr Duration kVerificationInterval = std::chrono::milliseconds(200);
// A verification that lasts longer waits for a pause or an outage to end, so it polls less often.
constexpr Duration kFastPollingDuration = std::chrono::seconds(10);
constexpr Duration kSlowVerificationInterval = std::chrono::seconds(1);
// The first ETag and two renewals. One renewal can be the last write of a dead node.
constexpr size_t kETagCountOfLiveNode = 3;

}  // namespace

DeathVerifier::~DeathVerifier() {
  CancelVerifications();
  tasks_.WaitForTasks();
}

Future<PeerLiveness> DeathVerifier::VerifyDeath(const Member& peer, Task withdraw_report) {
  const MutexLock lock(mutex_);
  auto entry = verifications_.find(peer.node_id);
  if (entry == verifications_.end()) {
    const Verification verification{runtime_.GetTime(), Future<PeerLiveness>(runtime_),
                                    Future<bool>(runtime_)};
    tasks_.Spawn([this, peer, verification] {
      LogExceptions([&] {
        tasks_.Spawn([this, peer, verification] { WatchLease(peer.node_id, verification); });
        verification.liveness.SetValue(ProbePeer(peer, verification));
      });
      // This has an effect only after an exception.
      verification.liveness.SetValue(PeerLiveness::kUnknown);
      FinishVerification(peer.node_id);
    });
    entry = verifications_.emplace(peer.node_id, verification).first;
  }
  if (withdraw_report) entry->second.withdrawals.push_back(std::move(withdraw_report));
  return entry->second.liveness;
}

bool DeathVerifier::WaitForNextPoll(const Verification& verification) {
  const TimePoint now = runtime_.GetTime();
  const Duration elapsed_time = now - verification.start_time;
  const Duration interval =
      elapsed_time < kFastPollingDuration ? kVerificationInterval : kSlowVerificationInterval;
  return !verification.liveness.WaitUntil(now + interval) && !shutdown_.IsSet() &&
         elapsed_time < CrashTable::kRecordLifetime;
}

PeerLiveness DeathVerifier::ProbePeer(const Member& peer, const Verification& verification) {
  // The failures are counted instead of timed, because this node can be paused too.
  int failure_count = 0;
  do {
    const PeerReply reply = transport_.SendProbe(peer);
    if (reply.uptime && *reply.uptime < runtime_.GetTime() - verification.start_time) {
      return PeerLiveness::kDied;
    }
    // A proxy replies with an error status for a dead node.
    const bool is_successful =
        reply.outcome == PeerOutcome::kReplied && reply.response.status_code == 200;
    if (reply.uptime || is_successful) return PeerLiveness::kSurvived;
    failure_count = reply.error.code() == StatusCode::kIoError ? failure_count + 1 : 0;
    if (failure_count * kVerificationInterval > LeaseOptions().duration &&
        verification.lease_expiry.IsReady()) {
      return PeerLiveness::kDied;
    }
  } while (WaitForNextPoll(verification));
  return PeerLiveness::kUnknown;
}

void DeathVerifier::WatchLease(const std::string& node_id, const Verification& verification) {
  // A later incarnation can belong to a restarted process.
  std::optional<uint64_t> first_incarnation;
  std::set<std::string> etags;
  TimePoint expiry_time = kNoDeadline;
  do {
    const TimePoint read_time = runtime_.GetTime();
    const Result<ObservedLease> lease = ReadLease(scheduler_, node_id);
    if (!lease.ok()) continue;
    const std::optional<LeaseRecord>& record = lease->record;
    if (record && !first_incarnation) first_incarnation = record->incarnation;
    const bool is_valid = record && !record->is_revoked && record->incarnation == first_incarnation;
    if (is_valid && etags.insert(lease->etag).second) {
      expiry_time = runtime_.GetTime() + LeaseOptions().duration;
    }
    const bool has_exited = record && record->is_revoked && record->url.empty();
    if (has_exited || etags.size() == kETagCountOfLiveNode) {
      verification.liveness.SetValue(PeerLiveness::kSurvived);
    } else if (!is_valid || read_time >= expiry_time) {
      verification.lease_expiry.SetValue(true);
    }
  } while (WaitForNextPoll(verification));
}

void DeathVerifier::FinishVerification(const std::string& node_id) {
  MutexLock lock(mutex_);
  const auto entry = verifications_.extract(node_id);
  lock.unlock();
  if (entry.empty() || entry.mapped().liveness.WaitForValue() != PeerLiveness::kSurvived) return;
  for (const Task& withdraw_report : entry.mapped().withdrawals) withdraw_report();
}

}  // namespace coldpage
