#pragma once

// Tells a fault of the store that all nodes share from one that only this node has. See
// journal/store-outages.md.

#include <atomic>
#include <span>

#include "cluster/peer_transport.h"

namespace coldpage {

// The body of a serving node's reply to a probe while NodeLease::IsFailing, or while that node has
// not written its lease within the probe's kRenewalAgeField.
inline constexpr std::string_view kFailingLeaseProbeBody = R"({"is_lease_failing":true})";
// The body if that node has. Release 0.4.0 ignores the field, and sends neither body while idle.
inline constexpr std::string_view kRenewedLeaseProbeBody = R"({"is_lease_renewed":true})";

// Only one thread may call NeedsProbes and Update. The other functions are thread-safe.
class StoreFaultMonitor {
 public:
  struct LocalState {
    bool is_serving = true;
    bool is_lease_failing = false;       // See NodeLease::IsFailing.
    bool is_store_unreachable = false;   // See Engine::IsStoreUnreachable.
    bool is_store_unresponsive = false;  // See FetchScheduler::GetUnresponsiveDuration.
    // The probes had kRenewalAgeField, and the store has answered a read since that renewal began.
    bool fails_only_writes = false;
  };

  bool NeedsProbes(const LocalState& state) const;
  // `probe_replies` has a reply or an error for each probed peer. It is empty without peers, or
  // unless NeedsProbes. Call it periodically.
  void Update(const LocalState& state, std::span<const PeerReply> probe_replies, TimePoint now);

  // See SetIsolated.
  bool IsIsolated() const { return is_isolated_; }
  // Returns whether this node is losing or has lost its lease, and no peer does better. After a
  // pause it is false until the node has served, since the node can have missed a purge.
  bool IsFaultShared() const { return is_fault_shared_; }
  // Returns whether the store has been unresponsive for so long that requests are refused.
  bool IsOutageLong() const { return is_outage_long_; }

 private:
  bool IsLeaseAtRisk(const LocalState& state) const;

  TimePoint update_time_ = kNoDeadline;
  TimePoint isolation_time_ = kNoDeadline;
  Duration outage_duration_{0};
  bool has_served_since_pause_ = false;
  std::atomic<bool> is_isolated_ = false;
  std::atomic<bool> is_fault_shared_ = false;
  std::atomic<bool> is_outage_long_ = false;
};

}  // namespace coldpage
