#include "cluster/placement_policy.h"

#include <algorithm>
#include <array>

#include "cluster/load_meter.h"

namespace coldpage {
namespace {

constexpr std::array<std::string_view, 3> kHandoverReasonNames = {"placement", "overload", "slow"};

// CPU utilizations. A node hands databases over above the first one.
constexpr double kOverloadUtilization = 0.8;
constexpr double kMaxReceiverUtilization = 0.7;  // With a database of an overloaded node.
constexpr double kMaxPlacementUtilization =
    0.5;  // With a database that returns, whatever it gains.
constexpr double kMinUtilizationGain = 0.15;
constexpr double kMinMovedUtilization = 0.01;  // A smaller database does not relieve its node.
constexpr double kMinOffloadUtilization = 0.5;

// After this many intervals, the moving averages show most of a change of the load.
constexpr int kSettleIntervalCount = 4;
// A misplaced database that is idle for this long is released, which needs no successor.
constexpr Duration kMaxRequestInterval = std::chrono::seconds(5);
// Each plan returns this share of the misplaced databases, so a new node fills within a minute.
constexpr size_t kMisplacedCountPerHandover = 10;
constexpr Duration kMinHandoverRetryDelay = std::chrono::seconds(5);
constexpr Duration kMaxHandoverRetryDelay = std::chrono::minutes(10);
// Each of these nodes caches the database, so more of them get reads only once these are busy.
constexpr size_t kMaxReadNodeCount = 3;
// A declined wake makes its tenant's next request a wake too. See journal/declined-wakes.md.
constexpr Duration kMaxAcceptedWakeBacklog = std::chrono::milliseconds(40);

// `utilization` is the database's share of the receiver's CPUs.
bool IsHandoverUseful(HandoverReason reason, double utilization, const NodeLoad& sender,
                      const NodeLoad& receiver) {
  if (receiver.IsSlow()) return false;
  if (reason == HandoverReason::kSlowNode) return true;
  const double next_utilization = receiver.cpu_utilization + utilization;
  const bool improves_balance = next_utilization + kMinUtilizationGain <= sender.cpu_utilization;
  return reason == HandoverReason::kPlacement
             ? improves_balance || next_utilization <= kMaxPlacementUtilization
             : improves_balance && next_utilization <= kMaxReceiverUtilization;
}

// Removes the peers that are no successor for `reason`, and orders the others, best first.
void SelectSuccessors(HandoverReason reason, std::vector<PeerLoad>& peers) {
  std::erase_if(peers, [](const PeerLoad& peer) { return peer.load && peer.load->IsSlow(); });
  if (reason == HandoverReason::kPlacement && !peers.empty()) peers.resize(1);
  std::erase_if(peers, [](const PeerLoad& peer) { return !peer.load; });
  if (reason != HandoverReason::kOverload) return;
  std::ranges::stable_sort(peers, {},
                           [](const PeerLoad& peer) { return peer.load->cpu_utilization; });
}

}  // namespace

std::string_view GetHandoverReasonName(HandoverReason reason) {
  return kHandoverReasonNames.at(static_cast<size_t>(reason));
}

std::optional<HandoverReason> ParseHandoverReason(std::string_view name) {
  const auto* const entry = std::ranges::find(kHandoverReasonNames, name);
  if (entry == kHandoverReasonNames.end()) return std::nullopt;
  return static_cast<HandoverReason>(entry - kHandoverReasonNames.begin());
}

void HandoverPlanner::RecordInterval(TimePoint now, std::span<const ActiveDatabase> databases) {
  constexpr double kWeight = LoadMeter::kUtilizationWeight;
  accepted_utilization_ *= 1 - kWeight;
  std::erase_if(databases_, [&](const auto& entry) {
    const DatabaseState& state = entry.second;
    return now > std::max({state.last_request_time + kMaxRequestInterval, state.residence_end_time,
                           state.retry_time});
  });
  for (auto& [name, state] : databases_) state.used_cpu_count *= 1 - kWeight;
  for (const ActiveDatabase& database : databases) {
    DatabaseState& state = databases_[database.name];
    state.used_cpu_count += kWeight * database.used_cpu_count;
    state.interval_count = std::min(state.interval_count + 1, kSettleIntervalCount);
    state.last_request_time = now;
    state.misplaced_time = database.is_placed_locally
                               ? std::nullopt
                               : std::optional(state.misplaced_time.value_or(now));
  }
}

std::optional<HandoverReason> HandoverPlanner::FindReason(const DatabaseState& database,
                                                          TimePoint now, const NodeLoad& local_load,
                                                          bool is_overloaded) const {
  if (now < database.retry_time || now > database.last_request_time + kMaxRequestInterval) {
    return std::nullopt;
  }
  if (local_load.IsSlow()) return HandoverReason::kSlowNode;
  if (now < database.residence_end_time) return std::nullopt;
  if (is_overloaded && database.interval_count == kSettleIntervalCount &&
      GetUtilization(database.used_cpu_count) >= kMinMovedUtilization) {
    return HandoverReason::kOverload;
  }
  if (database.misplaced_time && now >= *database.misplaced_time + options_.min_misplaced_time) {
    return HandoverReason::kPlacement;
  }
  return std::nullopt;
}

std::vector<Handover> HandoverPlanner::PlanHandovers(TimePoint now, const NodeLoad& local_load,
                                                     const PeerRanking& rank_peers) {
  overloaded_interval_count_ =
      local_load.cpu_utilization >= kOverloadUtilization ? overloaded_interval_count_ + 1 : 0;
  const bool has_lasting_overload = overloaded_interval_count_ >= kSettleIntervalCount;
  std::vector<const decltype(databases_)::value_type*> candidates;
  size_t misplaced_count = 0;
  for (const auto& entry : databases_) {
    const auto reason = FindReason(entry.second, now, local_load, has_lasting_overload);
    if (reason) candidates.push_back(&entry);
    if (reason == HandoverReason::kPlacement) ++misplaced_count;
  }
  const size_t max_handover_count = std::clamp(misplaced_count / kMisplacedCountPerHandover,
                                               kMaxHandoverCount, kMaxPlacementHandoverCount);
  std::ranges::stable_sort(candidates, std::greater(),
                           [](const auto* entry) { return entry->second.used_cpu_count; });

  std::vector<Handover> handovers;
  NodeLoad remaining_load = local_load;
  std::map<std::string, double> planned_utilizations;  // By the id of the successor.
  for (const auto* entry : candidates) {
    const auto& [name, state] = *entry;
    const std::optional<HandoverReason> reason =
        FindReason(state, now, local_load,
                   has_lasting_overload && remaining_load.cpu_utilization >= kOverloadUtilization);
    if (!reason) continue;
    std::vector<PeerLoad> peers = rank_peers(name);
    for (PeerLoad& peer : peers) {
      if (peer.load) peer.load->cpu_utilization += planned_utilizations[peer.node_id];
    }
    SelectSuccessors(*reason, peers);
    const double utilization = GetUtilization(state.used_cpu_count);
    if (peers.empty() || !IsHandoverUseful(*reason, utilization, remaining_load, *peers[0].load)) {
      continue;
    }
    handovers.push_back({name, peers[0].node_id, *reason, state.used_cpu_count});
    planned_utilizations[peers[0].node_id] += utilization;
    remaining_load.cpu_utilization -= utilization;
    if (*reason == HandoverReason::kOverload) overloaded_interval_count_ = 0;
    if (handovers.size() == max_handover_count) break;
  }
  return handovers;
}

void HandoverPlanner::RecordFailure(TimePoint now, const std::string& database_name) {
  DatabaseState& state = databases_[database_name];
  state.retry_delay =
      std::clamp(2 * state.retry_delay, kMinHandoverRetryDelay, kMaxHandoverRetryDelay);
  state.retry_time = now + state.retry_delay;
}

bool HandoverPlanner::AcceptHandover(const Handover& handover, const NodeLoad& sender_load,
                                     NodeLoad local_load) {
  const double utilization = GetUtilization(handover.used_cpu_count);
  local_load.cpu_utilization += accepted_utilization_;
  if (!IsHandoverUseful(handover.reason, utilization, sender_load, local_load)) return false;
  accepted_utilization_ += utilization;
  return true;
}

void HandoverPlanner::RecordArrival(TimePoint now, const std::string& database_name) {
  databases_[database_name] = {.residence_end_time = now + options_.min_residence_time};
}

bool CanOffloadReads(const NodeLoad& local_load) {
  return local_load.cpu_utilization >= kMinOffloadUtilization;
}

bool ShouldOffloadRead(const PlacementOptions& options, Duration cost, const ReadBacklog& backlog) {
  return cost >= options.min_offloaded_read_cost && backlog.read_count >= options.cpu_count &&
         backlog.total_cost >= options.max_read_queue_time * options.cpu_count;
}

std::optional<std::string> ChooseReadNode(std::span<const PeerLoad> ranked_peers, uint64_t random) {
  std::vector<const PeerLoad*> peers;
  for (const PeerLoad& peer : ranked_peers) {
    if (peers.size() < kMaxReadNodeCount && peer.load && CanReceiveLoad(*peer.load)) {
      peers.push_back(&peer);
    }
  }
  if (peers.empty()) return std::nullopt;
  return peers[random % peers.size()]->node_id;
}

bool CanReceiveLoad(const NodeLoad& load) {
  return !load.IsSlow() && load.cpu_utilization < kMaxReceiverUtilization;
}

Duration GetMaxPlacementBacklog(Duration entry_backlog) {
  return std::max(kMaxAcceptedWakeBacklog, entry_backlog * 3 / 2);
}

Duration GetMaxEntryBacklog(Duration placement_backlog) { return placement_backlog * 7 / 8; }

}  // namespace coldpage
