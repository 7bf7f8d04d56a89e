#include "cluster/member_discovery.h"

#include <algorithm>
#include <random>
#include <set>

#include "cluster/peer_protocol.h"
#include "db/lease/lease_store.h"
#include "format/keys.h"
#include "util/log.h"

namespace coldpage {
namespace {

constexpr size_t kLeaseReadConcurrency = 128;
// In the whole cluster, in each refresh interval.
constexpr size_t kMeanListingCount = 6;
constexpr size_t kMinRefreshCountPerListing = 3;
// A restarted node announces itself a lease duration before it can renew its lease.
constexpr Duration kJoinGracePeriod = std::chrono::seconds(6);
// In one round of probes, and in the lease reads of one listing.
constexpr size_t kMaxCheckedSuspectCount = 32;
// Nodes that start together learn the other URLs from the directory, and not each from the leases.
constexpr size_t kMaxStartLeaseReadCount = 32;
constexpr size_t kMaxIdentifiedMemberCount = 8;  // In one round of probes.
constexpr size_t kProbedActiveMemberCount = 2;
// The members that an announcement has not reached by then learn of the change from a listing.
constexpr Duration kMaxAnnouncementTime = std::chrono::seconds(2);
// Limits a node's announcements to 10 requests a second on average.
constexpr Duration kAnnouncementIntervalPerMember = std::chrono::milliseconds(100);

size_t CountNodes(const HolderUrls& holders) {
  return std::ranges::count_if(holders, [](const auto& holder) { return !holder.second.empty(); });
}

bool IsServing(const PeerReply& reply) {
  return reply.outcome == PeerOutcome::kReplied && reply.response.status_code == 200;
}

// `reply` answers a probe or an announcement. Returns nullopt if it does not identify the build.
std::optional<BuildInfo> IdentifyBuild(const PeerReply& reply) {
  if (reply.build) return reply.build;
  if (IsServing(reply)) return BuildInfo();
  return std::nullopt;
}

}  // namespace

Status MemberDiscovery::LoadMembers() {
  RETURN_IF_ERROR(Refresh(false));
  ASSIGN_OR_RETURN(const HolderUrls holders,
                   ListHolders(kMaxStartLeaseReadCount, FetchOptions().timeout));
  ApplyHolders(holders, false);
  // Many nodes are starting, and a request from each to each would overload them.
  if (node_count_ > CountNodes(holders)) PostponeAnnouncements(node_count_);
  return {};
}

bool MemberDiscovery::ShouldListMembers() {
  const size_t suspect_count = std::min(membership_.GetSuspectedMembers().size(), node_count_);
  const size_t ticket_count =
      std::max(node_count_ - suspect_count, kMinRefreshCountPerListing * kMeanListingCount);
  return scheduler_.GetRuntime().GenerateRandom() % ticket_count < kMeanListingCount;
}

Status MemberDiscovery::Refresh(bool lists_leases) {
  const TimePoint start_time = scheduler_.GetRuntime().GetTime();
  ASSIGN_OR_RETURN(const bool has_changed, directory_.Read());
  if (has_changed) {
    node_count_ = CountNodes(directory_.GetHolders());
    ApplyHolders(directory_.GetHolders(), true);
  } else {
    RemoveAbsentHolders();
  }
  // A slow read can end with an outage of the store, during which no heartbeat was written.
  if (lists_leases && scheduler_.GetRuntime().GetTime() - start_time > kRefreshInterval / 2)
    return {};
  const std::string& node_id = membership_.GetLocalMember().node_id;
  RETURN_IF_ERROR(heartbeats_.WriteIfDue(
      node_id, /*is_forced=*/has_changed && !directory_.GetHolders().contains(node_id)));
  if (!lists_leases) return {};
  ASSIGN_OR_RETURN(const HolderUrls holders,
                   ListHolders(SIZE_MAX, MakeMembershipFetchOptions().timeout));
  ApplyHolders(holders, false);
  return directory_.Publish(holders);
}

Result<HolderUrls> MemberDiscovery::ListHolders(size_t max_read_count, Duration listing_timeout) {
  Runtime& runtime = scheduler_.GetRuntime();
  const TimePoint start_time = runtime.GetTime();
  ASSIGN_OR_RETURN(const std::vector<std::string> node_ids,
                   heartbeats_.ListRecentNodes(listing_timeout));
  std::set<std::string> suspected_ids;
  for (Member& member : SampleMembers(membership_.GetSuspectedMembers(), kMaxCheckedSuspectCount)) {
    suspected_ids.insert(std::move(member.node_id));
  }
  HolderUrls holders{{membership_.GetLocalMember().node_id, membership_.GetLocalMember().url}};
  std::vector<std::string> node_ids_to_read;
  MutexLock lock(mutex_);
  for (const auto& [node_id, state] : holders_) {
    if (state.grace_end_time > start_time) holders.emplace(node_id, state.url);
  }
  for (const std::string& node_id : node_ids) {
    if (holders.contains(node_id)) continue;
    const auto state = holders_.find(node_id);
    if (state != holders_.end()) holders.emplace(node_id, state->second.url);
    // A suspected node may have revoked its lease, or restarted at another URL.
    if (state == holders_.end() || suspected_ids.contains(node_id))
      node_ids_to_read.push_back(node_id);
  }
  lock.unlock();

  const size_t read_count = std::min(node_ids_to_read.size(), max_read_count);
  RETURN_IF_ERROR(RunInParallel(runtime, read_count, kLeaseReadConcurrency, [&](size_t index) {
    const std::string& node_id = node_ids_to_read[index];
    const Result<ObservedLease> lease = ReadLease(scheduler_, node_id);
    if (!lease.ok()) return Status();  // The next listing reads it again.
    const std::optional<LeaseRecord>& record = lease->record;
    const MutexLock result_lock(mutex_);
    if (record && record->state == LeaseState::kLive) {
      holders[node_id] = record->url;
    } else {
      holders.erase(node_id);
    }
    return Status();
  }));
  node_count_ = CountNodes(holders) + node_ids_to_read.size() - read_count;
  return holders;
}

void MemberDiscovery::ApplyHolders(const HolderUrls& holders, bool is_directory) {
  const TimePoint now = scheduler_.GetRuntime().GetTime();
  MutexLock lock(mutex_);
  for (auto& [node_id, state] : holders_) {
    if (state.was_published == is_directory) state.is_absent = true;
  }
  for (const auto& [node_id, url] : holders) {
    if (node_id == membership_.GetLocalMember().node_id) continue;
    HolderState& state = holders_[node_id];
    state.is_absent = false;
    state.was_published |= is_directory;
    if (state.grace_end_time > now || state.url == url) continue;
    state.url = url;
    if (ValidateDatabaseName(node_id).ok() && ParseNodeUrl(url).ok()) {
      membership_.AddMember({node_id, url});
    } else {
      membership_.RemoveMember(node_id);
    }
  }
  lock.unlock();
  RemoveAbsentHolders();
}

void MemberDiscovery::RemoveAbsentHolders() {
  const TimePoint now = scheduler_.GetRuntime().GetTime();
  const MutexLock lock(mutex_);
  std::erase_if(holders_, [&](const auto& entry) {
    const bool is_removed = entry.second.is_absent && entry.second.grace_end_time <= now;
    if (is_removed) membership_.RemoveMember(entry.first);
    return is_removed;
  });
}

void MemberDiscovery::HandleJoin(const Member& member, const std::optional<BuildInfo>& build) {
  if (member.node_id == membership_.GetLocalMember().node_id) return;
  const MutexLock lock(mutex_);
  HolderState& state = holders_[member.node_id];
  state.url = member.url;
  state.grace_end_time = scheduler_.GetRuntime().GetTime() + kJoinGracePeriod;
  membership_.AddMember(member);
  membership_.SetBuild(member.node_id, build.value_or(BuildInfo()));
  membership_.SetSuspected(member.node_id, false);
}

std::vector<Member> MemberDiscovery::SampleMembers(std::vector<Member> members, size_t count) {
  std::ranges::shuffle(members, std::mt19937_64(scheduler_.GetRuntime().GenerateRandom()));
  members.resize(std::min(count, members.size()));
  return members;
}

void MemberDiscovery::SendToMembers(
    const std::vector<Member>& members, PeerRequest request,
    const std::function<void(const Member&, const PeerReply&)>& handle_reply) {
  Runtime& runtime = scheduler_.GetRuntime();
  const TimePoint deadline = runtime.GetTime() + kMaxAnnouncementTime;
  const Member& local_member = membership_.GetLocalMember();
  request.keeps_connection = request.target == kProbePath;
  AddBuildFields(membership_.GetLocalBuild(), request.fields);
  request.fields.Add(kNodeIdField, local_member.node_id);
  request.fields.Add(kNodeUrlField, local_member.url);
  const auto send_request = [&](size_t index) {
    if (members[index].node_id != local_member.node_id && runtime.GetTime() < deadline) {
      const PeerReply reply = transport_.Send(members[index], request);
      // The reply to a leave names no build, and would count as one of release 0.1.0.
      if (request.target != kLeavePath) {
        membership_.SetBuild(members[index].node_id, IdentifyBuild(reply));
      }
      if (reply.load) membership_.SetLoad(members[index].node_id, *reply.load);
      if (request.target == kProbePath && reply.acknowledgement_delay) {
        membership_.RecordProbeDelay(members[index].node_id, *reply.acknowledgement_delay);
      }
      if (handle_reply) handle_reply(members[index], reply);
    }
    return Status();
  };
  COLDPAGE_CHECK(RunInParallel(runtime, members.size(), kBroadcastConcurrency, send_request).ok());
}

void MemberDiscovery::ProbeSuspectedMembers() {
  SendToMembers(SampleMembers(membership_.GetSuspectedMembers(), kMaxCheckedSuspectCount),
                {.target = kProbePath}, [this](const Member& member, const PeerReply& reply) {
                  if (IsServing(reply)) membership_.SetSuspected(member.node_id, false);
                });
}

void MemberDiscovery::ProbeActiveMembers() {
  SendToMembers(SampleMembers(membership_.GetActiveMembers(), kProbedActiveMemberCount),
                {.target = kProbePath}, [this](const Member& member, const PeerReply& reply) {
                  // This node may have lost the store too, and a request is refused at once.
                  if (IsServing(reply) || reply.is_stalled) return;
                  if (membership_.SetSuspected(member.node_id, true)) {
                    GetLogger().warn("suspecting node {}: {}", member.node_id,
                                     reply.error.message());
                  }
                });
}

void MemberDiscovery::IdentifyMembers() {
  SendToMembers(SampleMembers(membership_.GetMembersToIdentify(), kMaxIdentifiedMemberCount),
                MakeProbeRequest(kInactivityTimeout));
}

void MemberDiscovery::PostponeAnnouncements(size_t member_count) {
  next_announcement_time_ =
      scheduler_.GetRuntime().GetTime() + kAnnouncementIntervalPerMember * member_count;
}

void MemberDiscovery::AnnounceJoin() {
  if (scheduler_.GetRuntime().GetTime() < next_announcement_time_) return;
  const std::vector<Member> members = SampleMembers(membership_.GetActiveMembers(), SIZE_MAX);
  PostponeAnnouncements(members.size() + membership_.GetSuspectedMembers().size());
  std::atomic<size_t> failure_count = 0;
  SendToMembers(members, {.target = kJoinPath}, [&](const Member& member, const PeerReply& reply) {
    if (IsServing(reply)) return;
    // The directory can still have the URL of the member's previous process.
    if (!reply.uptime && ++failure_count <= kMaxCheckedSuspectCount) {
      const Member holder{member.node_id, ReadNodeUrl(scheduler_, member.node_id)};
      if (!holder.url.empty() && holder != member) {
        HandleJoin(holder, membership_.GetLocalBuild());  // The reply corrects the build.
        return SendToMembers({holder}, {.target = kJoinPath});
      }
    }
    // A timeout can be the result of many announcements at once.
    if (reply.error.code() != StatusCode::kUnavailable)
      membership_.SetSuspected(member.node_id, true);
  });
}

void MemberDiscovery::AnnounceLeave() {
  SendToMembers(SampleMembers(membership_.GetActiveMembers(), SIZE_MAX), {.target = kLeavePath});
}

}  // namespace coldpage
