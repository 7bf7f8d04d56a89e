#include "cluster/member_discovery.h"

#include <algorithm>
#include <random>
#include <set>

#include "cluster/peer_protocol.h"
#include "db/lease_store.h"
#include "format/keys.h"

namespace coldpage {
namespace {

constexpr size_t kRequestConcurrency = 32;
// On its first listing, a lease counts as renewed if it is at most this much older than the newest.
constexpr Duration kMaxFirstSeenAge = std::chrono::seconds(10);
// An announced member can be missing from a listing, or not have renewed yet.
constexpr Duration kJoinGracePeriod = std::chrono::seconds(4);
// In one round of probes, and in the lease reads of one refresh.
constexpr size_t kMaxCheckedSuspectCount = 32;
// The members that an announcement has not reached by then learn of the change from a listing.
constexpr Duration kMaxAnnouncementTime = std::chrono::seconds(2);
// Limits a node's announcements to 10 requests a second on average.
constexpr Duration kAnnouncementIntervalPerMember = std::chrono::milliseconds(100);

FetchOptions MakeFetchOptions() {
  return {.context = {.priority = Priority::kControl, .reason = "membership"},
          .timeout = std::chrono::seconds(4)};
}

bool IsServing(const PeerReply& reply) {
  return reply.outcome == PeerOutcome::kReplied && reply.response.status_code == 200;
}

}  // namespace

Status MemberDiscovery::Refresh() {
  const TimePoint start_time = scheduler_.GetRuntime().GetTime();
  std::vector<ListedObject> leases;
  RETURN_IF_ERROR(
      scheduler_.ListAll({.method = StoreMethod::kList, .key = std::string(kLeasePrefix)},
                         MakeFetchOptions(), [&](const StoreResponse& page) {
                           leases.insert(leases.end(), page.objects.begin(), page.objects.end());
                           return Status();
                         }));
  const std::vector<std::string> node_ids = ApplyListing(leases, start_time);
  return RunInParallel(scheduler_.GetRuntime(), node_ids.size(), kRequestConcurrency,
                       [&](size_t index) {
                         UpdateMember(node_ids[index], start_time);
                         return Status();
                       });
}

std::vector<std::string> MemberDiscovery::ApplyListing(const std::vector<ListedObject>& leases,
                                                       TimePoint start_time) {
  WallTime newest_time;  // This node's own lease makes it the current time on the store's clock.
  for (const ListedObject& lease : leases) newest_time = std::max(newest_time, lease.last_modified);
  std::set<std::string> suspected_ids;
  for (Member& member : SampleMembers(membership_.GetSuspectedMembers(), kMaxCheckedSuspectCount)) {
    suspected_ids.insert(std::move(member.node_id));
  }

  const std::lock_guard lock(mutex_);
  std::vector<std::string> node_ids_to_read;
  for (const ListedObject& lease : leases) {
    std::string node_id = lease.key.substr(kLeasePrefix.size());
    if (node_id == membership_.GetLocalMember().node_id) continue;
    LeaseState& state = leases_[node_id];
    const bool is_renewed = state.etag.empty()
                                ? newest_time - lease.last_modified <= kMaxFirstSeenAge
                                : state.etag != lease.etag;
    state.etag = lease.etag;
    if (state.join_time + kJoinGracePeriod > start_time) continue;
    if (!is_renewed) {
      if (std::exchange(state.is_read, false)) membership_.RemoveMember(node_id);
    } else if (!state.is_read || suspected_ids.contains(node_id)) {
      // A suspected node may have revoked its lease, or restarted at another URL.
      node_ids_to_read.push_back(std::move(node_id));
    }
  }
  return node_ids_to_read;
}

void MemberDiscovery::UpdateMember(const std::string& node_id, TimePoint start_time) {
  const Result<ObservedLease> lease = ReadLease(scheduler_, node_id);
  if (!lease.ok()) return;  // The next refresh reads it again.
  const std::optional<LeaseRecord>& record = lease->record;
  const std::lock_guard lock(mutex_);
  LeaseState& state = leases_[node_id];
  if (state.join_time > start_time) return;
  state.is_read = record && !record->is_revoked;
  if (record && state.is_read && ValidateDatabaseName(node_id).ok() &&
      ParseNodeUrl(record->url).ok()) {
    membership_.AddMember({node_id, record->url});
  } else {
    membership_.RemoveMember(node_id);
  }
}

void MemberDiscovery::HandleJoin(const Member& member) {
  if (member.node_id == membership_.GetLocalMember().node_id) return;
  const std::lock_guard lock(mutex_);
  LeaseState& state = leases_[member.node_id];
  state.is_read = true;
  state.join_time = scheduler_.GetRuntime().GetTime();
  membership_.AddMember(member);
  membership_.SetSuspected(member.node_id, false);
}

std::vector<Member> MemberDiscovery::SampleMembers(std::vector<Member> members, size_t count) {
  std::ranges::shuffle(members, std::mt19937_64(scheduler_.GetRuntime().GenerateRandom()));
  members.resize(std::min(count, members.size()));
  return members;
}

void MemberDiscovery::SendToMembers(
    const std::vector<Member>& members, std::string_view path,
    const std::function<void(const Member&, const PeerReply&)>& handle_reply) {
  Runtime& runtime = scheduler_.GetRuntime();
  const TimePoint deadline = runtime.GetTime() + kMaxAnnouncementTime;
  const Member& local_member = membership_.GetLocalMember();
  PeerRequest request{.target = path, .keeps_connection = false};
  request.fields.Add(kNodeIdField, local_member.node_id);
  request.fields.Add(kNodeUrlField, local_member.url);
  const auto send_request = [&](size_t index) {
    if (members[index].node_id != local_member.node_id && runtime.GetTime() < deadline) {
      handle_reply(members[index], transport_.Send(members[index], request));
    }
    return Status();
  };
  COLDPAGE_CHECK(RunInParallel(runtime, members.size(), kRequestConcurrency, send_request).ok());
}

void MemberDiscovery::ProbeSuspectedMembers() {
  SendToMembers(SampleMembers(membership_.GetSuspectedMembers(), kMaxCheckedSuspectCount),
                kProbePath, [this](const Member& member, const PeerReply& reply) {
                  if (IsServing(reply)) membership_.SetSuspected(member.node_id, false);
                });
}

void MemberDiscovery::AnnounceJoin() {
  const TimePoint now = scheduler_.GetRuntime().GetTime();
  if (now < next_announcement_time_) return;
  const std::vector<Member> members = SampleMembers(membership_.GetActiveMembers(), SIZE_MAX);
  const size_t member_count = members.size() + membership_.GetSuspectedMembers().size();
  next_announcement_time_ = now + kAnnouncementIntervalPerMember * member_count;
  SendToMembers(members, kJoinPath, [this](const Member& member, const PeerReply& reply) {
    // A timeout can be the result of many announcements at once.
    const bool has_timed_out = reply.error.code() == StatusCode::kUnavailable;
    if (!IsServing(reply) && !has_timed_out) membership_.SetSuspected(member.node_id, true);
  });
}

void MemberDiscovery::AnnounceLeave() {
  SendToMembers(SampleMembers(membership_.GetActiveMembers(), SIZE_MAX), kLeavePath,
                [](const Member&, const PeerReply&) {});
}

}  // namespace coldpage
