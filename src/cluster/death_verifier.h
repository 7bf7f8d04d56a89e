#pragma once

#include <map>

#include "cluster/peer_transport.h"
#include "db/task_group.h"
#include "fetch/fetch_scheduler.h"

namespace coldpage {

// A graceful exit counts as kSurvived.
enum class PeerLiveness { kUnknown, kSurvived, kDied };

// Decides whether a peer whose connections fail has died. Thread-safe.
//
// The network, a proxy and a peer at its connection limit also close and refuse connections. So a
// peer has died only if a new process replies at its URL, or if every connection fails for a lease
// duration, in which it neither renews its lease nor has revoked it itself.
class DeathVerifier {
 public:
  DeathVerifier(FetchScheduler& scheduler, PeerTransport& transport)
      : scheduler_(scheduler), transport_(transport) {}
  ~DeathVerifier();

  // Calls the optional `withdraw_report` if `peer` has survived. The result is kUnknown only after
  // CancelVerifications or CrashTable::kRecordLifetime. Concurrent calls for one peer share their
  // requests. Does not block.
  Future<PeerLiveness> VerifyDeath(const Member& peer, Task withdraw_report = nullptr);
  void CancelVerifications() { shutdown_.Set(); }

 private:
  struct Verification {
    TimePoint start_time;
    Future<PeerLiveness> liveness;
    Future<bool> lease_expiry;  // Is set when the store has shown that the lease was not renewed.
    std::vector<Task> withdrawals;
  };

  // Returns false if the verification has ended.
  bool WaitForNextPoll(const Verification& verification);
  // Ends early when `verification.liveness` is set.
  PeerLiveness ProbePeer(const Member& peer, const Verification& verification);
  // Sets `verification.lease_expiry`, or `verification.liveness` to kSurvived.
  void WatchLease(const std::string& node_id, const Verification& verification);
  void FinishVerification(const std::string& node_id);

  FetchScheduler& scheduler_;
  PeerTransport& transport_;
  Runtime& runtime_ = scheduler_.GetRuntime();
  StopSignal shutdown_{runtime_};
  TaskGroup tasks_{runtime_};
  Mutex mutex_;
  std::map<std::string, Verification> verifications_ GUARDED_BY(mutex_);  // By node id.
};

}  // namespace coldpage
