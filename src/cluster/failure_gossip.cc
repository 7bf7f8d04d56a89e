#include "cluster/failure_gossip.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <random>
#include <sstream>

#include "cluster/peer_protocol.h"
#include "util/log.h"

namespace coldpage {
namespace {

// A node repeats a report in this many rounds. With a third of the members gone, it then misses a
// given member with a probability of 0.03%.
constexpr int kGossipRoundCount = 3;
// A probe needs no worker on its receiver, so even a busy one replies within this time.
constexpr Duration kSilenceTimeout = kMinAcknowledgementTimeout;

}  // namespace

bool FailureGossip::IsSaturated() const {
  return engine_.GetScheduler().GetLoadMonitor().GetBottleneck() == Bottleneck::kCpu;
}

void FailureGossip::StartProbe(const Member& member, bool was_reported) {
  if (entries_.contains(member.node_id) || member == membership_.GetLocalMember()) return;
  entries_[member.node_id] = {.start_time = GetSystemRuntime().GetTime(),
                              .probe = locator_.JoinDirectProbe(engine_.GetContext(), member),
                              .was_reported = was_reported,
                              .remaining_round_count = was_reported ? kGossipRoundCount : 0};
}

void FailureGossip::HandleReport(std::string_view body) {
  if (IsSaturated()) return;
  std::istringstream stream{std::string(body)};
  const MutexLock lock(mutex_);
  for (std::string node_id; stream >> node_id;) {
    if (const auto member = membership_.FindActiveMember(node_id)) StartProbe(*member, true);
  }
}

void FailureGossip::CheckProbe(const std::string& node_id, Entry& entry, TimePoint now) {
  // A member that refuses connections or requests delays none, so only silence counts.
  if (entry.probe->IsReady()) {
    entry.remaining_round_count = 0;
    entry.probe.reset();
    return;
  }
  if (now < entry.start_time + kSilenceTimeout) return;
  if (!entry.was_reported) {
    entry.remaining_round_count = kGossipRoundCount;
  } else if (membership_.SetSuspected(node_id, true)) {
    GetLogger().warn("suspecting node {}: it replies neither to this node nor to another one",
                     node_id);
    ++confirmed_count_;
    // The probe's success ends the suspicion, unless it has just preceded it.
    if (entry.probe->IsReady() && entry.probe->WaitForValue() == ProbeResult::kServing) {
      membership_.SetSuspected(node_id, false);
    }
  }
  entry.probe.reset();
}

void FailureGossip::RunRound() {
  const TimePoint now = GetSystemRuntime().GetTime();
  const bool is_saturated = IsSaturated();
  std::vector<Member> suspected_members = membership_.GetSuspectedMembers();
  MutexLock lock(mutex_);
  std::erase_if(entries_, [&](const auto& entry) {
    return now >= entry.second.start_time + kReportLifetime;
  });
  for (const Member& member : suspected_members) {
    if (!is_saturated && std::ranges::count(suspected_members_, member) == 0)
      StartProbe(member, false);
  }
  suspected_members_ = std::move(suspected_members);
  std::set<std::string> node_ids;
  for (auto& [node_id, entry] : entries_) {
    if (entry.probe) CheckProbe(node_id, entry, now);
    if (entry.remaining_round_count == 0) continue;
    --entry.remaining_round_count;
    node_ids.insert(node_id);
  }
  lock.unlock();
  if (!node_ids.empty() && !is_saturated) SendReport(node_ids);
}

void FailureGossip::SendReport(const std::set<std::string>& node_ids) {
  std::vector<Member> peers = membership_.GetActiveMembers();
  std::erase_if(peers, [&](const Member& peer) {
    return peer == membership_.GetLocalMember() || node_ids.contains(peer.node_id);
  });
  std::ranges::shuffle(peers, std::mt19937_64(GetSystemRuntime().GenerateRandom()));
  peers.resize(std::min(peers.size(), kFanOut));
  for (const Member& peer : peers) {
    sends_.Spawn([this, peer, body = fmt::to_string(fmt::join(node_ids, " "))] {
      transport_.Send(peer, {.target = kSilentNodesPath, .body = body});
    });
  }
}

}  // namespace coldpage
