#include "cluster/store_fault_monitor.h"

#include <algorithm>
#include <utility>

#include "cluster/peer_protocol.h"

namespace coldpage {
namespace {

// Requests wait for the end of a shorter outage. Its detection takes about 0.5 s more.
constexpr Duration kLongOutageDuration = std::chrono::milliseconds(3500);
// A longer interval between two updates is a pause of this process.
constexpr Duration kMaxUpdateInterval = std::chrono::seconds(2);

bool IsAcceptingReply(const PeerReply& reply) { return reply.outcome == PeerOutcome::kReplied; }

bool HasWorkingLease(const PeerReply& reply) {
  return IsAcceptingReply(reply) && reply.response.body != kFailingLeaseProbeBody;
}

bool ReportsWriteState(const PeerReply& reply) {
  return reply.response.body == kFailingLeaseProbeBody ||
         reply.response.body == kRenewedLeaseProbeBody;
}

bool HasUptime(const PeerReply& reply) { return reply.uptime.has_value(); }

}  // namespace

bool StoreFaultMonitor::IsLeaseAtRisk(const LocalState& state) const {
  return state.is_lease_failing || (is_fault_shared_ && !state.is_serving);
}

bool StoreFaultMonitor::NeedsProbes(const LocalState& state) const {
  return state.is_store_unreachable || IsLeaseAtRisk(state);
}

void StoreFaultMonitor::Update(const LocalState& state, std::span<const PeerReply> probe_replies,
                               TimePoint now) {
  // Peers that do not reply at all can be healthy.
  const auto is_shared = [&](auto is_healthy, auto has_fault) {
    const auto does_better = [&](const PeerReply& reply) {
      return is_healthy(reply) && (!state.fails_only_writes || ReportsWriteState(reply));
    };
    return probe_replies.empty() || (std::ranges::none_of(probe_replies, does_better) &&
                                     std::ranges::any_of(probe_replies, has_fault));
  };
  const bool has_lost_store_alone =
      state.is_store_unreachable && !is_shared(IsAcceptingReply, &PeerReply::is_stalled);
  isolation_time_ =
      has_lost_store_alone ? std::min(isolation_time_, now + kIsolationDelay) : kNoDeadline;
  is_isolated_ = now >= isolation_time_;

  const Duration interval = now - std::min(std::exchange(update_time_, now), now);
  const bool was_paused = interval > kMaxUpdateInterval;
  has_served_since_pause_ =
      !was_paused && (has_served_since_pause_ || (state.is_serving && !state.is_lease_failing));
  is_fault_shared_ =
      has_served_since_pause_ && IsLeaseAtRisk(state) && is_shared(HasWorkingLease, HasUptime);

  const bool is_in_outage =
      state.is_store_unreachable && state.is_store_unresponsive && !was_paused;
  outage_duration_ = is_in_outage ? outage_duration_ + interval : Duration();
  is_outage_long_ = outage_duration_ >= kLongOutageDuration;
}

}  // namespace coldpage
