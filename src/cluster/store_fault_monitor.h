#pragma once

// Tells a fault of the store that all nodes share from one that only this node has. See
// journal/store-outages.md.

#include <atomic>
#include <map>
#include <span>

#include "cluster/peer_transport.h"

namespace coldpage {

// The body of a serving node's reply to a probe while NodeLease::IsFailing, or while that node has
// not written its lease within the probe's kRenewalAgeField.
inline constexpr std::string_view kFailingLeaseProbeBody = R"({"is_lease_failing":true})";

// Only one thread may call NeedsProbes, RecordProbeReply and Update. The other functions are
// thread-safe.
class StoreFaultMonitor {
 public:
  struct LocalState {
    bool is_serving = true;
    bool is_lease_failing = false;       // See NodeLease::IsFailing.
    bool is_store_unreachable = false;   // See Engine::IsStoreUnreachable.
    bool is_store_unresponsive = false;  // See FetchScheduler::GetUnresponsiveDuration.
  };

  bool NeedsProbes(const LocalState& state) const;
  // Records whether a member replies. Call it before Update, also for a random sample of members.
  void RecordProbeReply(const std::string& node_id, const PeerReply& reply);
  // `probe_replies` has a reply or an error for each probed peer. It is empty without peers, or
  // unless NeedsProbes. Call it periodically.
  void Update(const LocalState& state, std::span<const PeerReply> probe_replies, TimePoint now);

  // See SetIsolated.
  bool IsIsolated() const { return is_isolated_; }
  // Returns whether this node is losing or has lost its lease, no peer does better, and it reaches
  // a majority of the members. After a pause it is false until the node has served, since the node
  // can have missed a purge.
  bool IsFaultShared() const { return is_fault_shared_ && reaches_majority_; }
  // Returns whether the store has been unresponsive for so long that requests are refused.
  bool IsOutageLong() const { return is_outage_long_; }

 private:
  bool IsLeaseAtRisk(const LocalState& state) const;

  TimePoint update_time_ = kNoDeadline;
  TimePoint isolation_time_ = kNoDeadline;
  Duration outage_duration_{0};
  bool has_served_since_pause_ = false;
  std::map<std::string, bool> has_replied_;  // To each peer's last probe in the current fault.
  std::atomic<bool> reaches_majority_ = true;
  std::atomic<bool> is_isolated_ = false;
  std::atomic<bool> is_fault_shared_ = false;
  std::atomic<bool> is_outage_long_ = false;
};

}  // namespace coldpage
