#pragma once

#include <map>

#include "cluster/peer_transport.h"
#include "db/task_group.h"
#include "fetch/fetch_scheduler.h"

namespace coldpage {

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

  // The result is true if `peer` has died. Otherwise the optional `withdraw_report` is called.
  // Concurrent calls for one peer share their requests. Does not block.
  Future<bool> VerifyDeath(const Member& peer, Task withdraw_report = nullptr);

 private:
  struct Verification {
    Future<bool> has_died;
    std::vector<Task> withdrawals;
  };

  // Returns whether the probes show a death. Ends early when `has_died` is set.
  bool ProbePeer(const Member& peer, const Future<bool>& has_died);
  // Sets `has_died` to false if the lease shows that the node is alive or has exited gracefully.
  void WatchLease(const std::string& node_id, const Future<bool>& has_died);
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
