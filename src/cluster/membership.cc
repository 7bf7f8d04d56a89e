#include "cluster/membership.h"

#include <algorithm>
#include <map>

#include "cluster/peer_protocol.h"
#include "util/checksum.h"
#include "util/rendezvous_hash.h"

namespace coldpage {
namespace {

constexpr Duration kMaxLoadAge = std::chrono::minutes(1);
constexpr Duration kMaxProbeDelayAge = std::chrono::seconds(3);

template <typename Entries>
auto FindPosition(Entries& entries, std::string_view node_id) {
  return std::partition_point(entries.begin(), entries.end(),
                              [&](const auto& entry) { return entry.member.node_id < node_id; });
}

template <typename Entries>
auto FindEntry(Entries& entries, std::string_view node_id) {
  const auto entry = FindPosition(entries, node_id);
  return entry != entries.end() && entry->member.node_id == node_id ? entry : entries.end();
}

}  // namespace

Membership::Membership(Member local_member, std::string build_version)
    : local_member_(std::move(local_member)),
      local_build_{std::move(build_version), kNewestStoreFormat} {
  AddMember(local_member_);
  SetBuild(local_member_.node_id, local_build_);
}

void Membership::AddMember(const Member& member) {
  const MutexLock lock(mutex_);
  if (const auto entry = FindEntry(entries_, member.node_id); entry != entries_.end()) {
    if (std::exchange(entry->member.url, member.url) != member.url) entry->is_identified = false;
    return;
  }
  entries_.insert(FindPosition(entries_, member.node_id),
                  {.node_hash = ComputeChecksum(member.node_id), .member = member});
}

void Membership::RemoveMember(std::string_view node_id) {
  const MutexLock lock(mutex_);
  if (const auto entry = FindEntry(entries_, node_id); entry != entries_.end()) {
    removed_members_[entry->member.node_id] = entry->member;
    entries_.erase(entry);
  }
}

bool Membership::SetSuspected(std::string_view node_id, bool is_suspected) {
  const MutexLock lock(mutex_);
  const auto entry = FindEntry(entries_, node_id);
  if (entry == entries_.end() || std::exchange(entry->is_suspected, is_suspected) == is_suspected) {
    return false;
  }
  if (!is_suspected) entry->suspicion_end_time = GetSystemRuntime().GetTime();
  return true;
}

void Membership::SetStoreFormat(StoreFormat format) { store_format_ = format; }

void Membership::SetBuild(std::string_view node_id, const std::optional<BuildInfo>& build) {
  const MutexLock lock(mutex_);
  const auto entry = FindEntry(entries_, node_id);
  if (entry == entries_.end()) return;
  entry->is_identified = build.has_value();
  if (build) entry->build = build;
}

std::optional<BuildInfo> Membership::FindBuild(std::string_view node_id) const {
  const MutexLock lock(mutex_);
  const auto entry = FindEntry(entries_, node_id);
  return entry == entries_.end() ? std::nullopt : entry->build;
}

std::vector<Member> Membership::GetMembersToIdentify() const {
  return SelectMembers([this](const Entry& entry) {
    return !entry.is_suspected && (!entry.is_identified || entry.IsOlderThan(store_format_));
  });
}

std::optional<NodeLoad> Membership::Entry::FindLoad(TimePoint now) const {
  if (load_time + std::max(kMaxLoadAge, load.slow_duration) <= now) return std::nullopt;
  NodeLoad current = load;
  current.slow_duration = std::max(load_time + load.slow_duration - now, Duration::zero());
  return current;
}

void Membership::SetLoad(std::string_view node_id, const NodeLoad& load) {
  const TimePoint now = GetSystemRuntime().GetTime();
  const MutexLock lock(mutex_);
  if (const auto entry = FindEntry(entries_, node_id); entry != entries_.end()) {
    entry->load = load;
    entry->load_time = now;
  }
}

void Membership::ForgetLoad(std::string_view node_id) {
  const MutexLock lock(mutex_);
  const auto entry = FindEntry(entries_, node_id);
  if (entry != entries_.end() && !entry->load.IsSlow()) entry->load_time = TimePoint::min();
}

std::optional<NodeLoad> Membership::FindLoad(std::string_view node_id) const {
  const TimePoint now = GetSystemRuntime().GetTime();
  const MutexLock lock(mutex_);
  const auto entry = FindEntry(entries_, node_id);
  return entry == entries_.end() ? std::nullopt : entry->FindLoad(now);
}

void Membership::RecordProbeDelay(std::string_view node_id, Duration delay) {
  const TimePoint now = GetSystemRuntime().GetTime();
  const MutexLock lock(mutex_);
  if (const auto entry = FindEntry(entries_, node_id); entry != entries_.end()) {
    entry->probe_delay = delay;
    entry->probe_time = now;
  }
}

PeerObservations Membership::GetPeerObservations() const {
  const TimePoint now = GetSystemRuntime().GetTime();
  const MutexLock lock(mutex_);
  PeerObservations peers;
  std::multimap<TimePoint, NodeLoad, std::greater<>> loads_by_time;
  for (const Entry& entry : entries_) {
    if (!IsActive(entry) || entry.member.node_id == local_member_.node_id) continue;
    if (const auto load = entry.FindLoad(now)) loads_by_time.emplace(entry.load_time, *load);
    if (entry.probe_time + kMaxProbeDelayAge > now) peers.probe_delays.push_back(entry.probe_delay);
  }
  for (const auto& [time, load] : loads_by_time) peers.loads.push_back(load);
  return peers;
}

bool Membership::IsActive(const Entry& entry) const {
  return !entry.is_suspected && !entry.IsOlderThan(store_format_);
}

std::vector<Member> Membership::GetActiveMembers() const {
  return SelectMembers([this](const Entry& entry) { return IsActive(entry); });
}

std::vector<Member> Membership::GetSuspectedMembers() const {
  return SelectMembers(&Entry::is_suspected);
}

std::optional<Member> Membership::FindMember(std::string_view node_id) const {
  const MutexLock lock(mutex_);
  const auto entry = FindEntry(entries_, node_id);
  if (entry != entries_.end()) return entry->member;
  const auto removed = removed_members_.find(node_id);
  return removed == removed_members_.end() ? std::nullopt : std::optional(removed->second);
}

std::optional<Member> Membership::FindActiveMember(std::string_view node_id) const {
  const MutexLock lock(mutex_);
  const auto entry = FindEntry(entries_, node_id);
  return entry != entries_.end() && IsActive(*entry) ? std::optional(entry->member) : std::nullopt;
}

bool Membership::HasManySuspects(std::string_view ignored_node_id) const {
  const TimePoint min_end_time = GetSystemRuntime().GetTime() - kRecentSuspicionTime;
  const MutexLock lock(mutex_);
  size_t silent_count = 0;
  size_t recovered_count = 0;
  for (const Entry& entry : entries_) {
    if (entry.member.node_id == ignored_node_id) continue;
    if (entry.suspicion_end_time > min_end_time) {
      ++recovered_count;
    } else if (entry.is_suspected) {
      ++silent_count;
    }
  }
  // The limit is a quarter of the members if all have replied again, as in a congestion. It is two
  // fifths if none has, which exceeds one of three zones.
  return silent_count + recovered_count > 1 &&
         8 * recovered_count + 5 * silent_count > 2 * entries_.size();
}

std::vector<Member> Membership::SelectMembers(
    const std::function<bool(const Entry&)>& is_selected) const {
  const MutexLock lock(mutex_);
  std::vector<Member> members;
  for (const Entry& entry : entries_) {
    if (is_selected(entry)) members.push_back(entry.member);
  }
  return members;
}

const Member* Membership::FindPlacement(std::string_view database_name,
                                        std::span<const std::string> excluded_node_ids,
                                        bool is_forwarded) const {
  const uint64_t database_hash = ComputeChecksum(database_name);
  const TimePoint now = GetSystemRuntime().GetTime();
  const Member* best_member = nullptr;
  std::pair<bool, uint64_t> best_rank;
  for (const Entry& entry : entries_) {
    const bool is_preferred = entry.load_time + entry.load.slow_duration <= now ||
                              (is_forwarded && entry.member.node_id == local_member_.node_id);
    const std::pair rank(is_preferred, ComputePlacementScore(entry.node_hash, database_hash));
    if (rank < best_rank || !IsActive(entry) ||
        std::ranges::count(excluded_node_ids, entry.member.node_id) > 0) {
      continue;
    }
    best_member = &entry.member;
    best_rank = rank;
  }
  return best_member;
}

std::optional<Member> Membership::FindRemotePlacement(
    std::string_view database_name, std::span<const std::string> excluded_node_ids,
    bool is_forwarded) const {
  const MutexLock lock(mutex_);
  const Member* member = FindPlacement(database_name, excluded_node_ids, is_forwarded);
  if (member == nullptr || member->node_id == local_member_.node_id) return std::nullopt;
  return *member;
}

bool Membership::IsPlacedLocally(std::string_view database_name) const {
  const MutexLock lock(mutex_);
  const Member* member = FindPlacement(database_name);
  return member != nullptr && member->node_id == local_member_.node_id;
}

std::vector<Member> Membership::RankPeers(std::string_view database_name, size_t max_count) const {
  std::vector<Member> peers = GetActiveMembers();
  std::erase(peers, local_member_);
  const uint64_t database_hash = ComputeChecksum(database_name);
  std::ranges::sort(peers, std::greater(), [&](const Member& peer) {
    return ComputePlacementScore(ComputeChecksum(peer.node_id), database_hash);
  });
  peers.resize(std::min(peers.size(), max_count));
  return peers;
}

}  // namespace coldpage
