#include "cluster/member_discovery.h"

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

FetchOptions MakeFetchOptions() {
  return {.context = {.priority = Priority::kControl, .reason = "membership"},
          .timeout = std::chrono::seconds(4)};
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
  for (Member& member : membership_.GetSuspectedMembers()) {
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

void MemberDiscovery::SendToMembers(const std::vector<Member>& members, std::string_view path,
                                    const std::function<void(const Member&, bool)>& handle_result) {
  const Member& local_member = membership_.GetLocalMember();
  PeerRequest request{.target = path, .keeps_connection = false};
  request.fields.Add(kNodeIdField, local_member.node_id);
  request.fields.Add(kNodeUrlField, local_member.url);
  const auto send_request = [&](size_t index) {
    if (members[index].node_id == local_member.node_id) return Status();
    const PeerReply reply = transport_.Send(members[index], request);
    handle_result(members[index],
                  reply.outcome == PeerOutcome::kReplied && reply.response.status_code == 200);
    return Status();
  };
  COLDPAGE_CHECK(
      RunInParallel(scheduler_.GetRuntime(), members.size(), kRequestConcurrency, send_request)
          .ok());
}

void MemberDiscovery::ProbeSuspectedMembers() {
  SendToMembers(membership_.GetSuspectedMembers(), kProbePath,
                [this](const Member& member, bool is_serving) {
                  if (is_serving) membership_.SetSuspected(member.node_id, false);
                });
}

void MemberDiscovery::AnnounceJoin() {
  SendToMembers(membership_.GetActiveMembers(), kJoinPath,
                [this](const Member& member, bool is_serving) {
                  if (!is_serving) membership_.SetSuspected(member.node_id, true);
                });
}

void MemberDiscovery::AnnounceLeave() {
  SendToMembers(membership_.GetActiveMembers(), kLeavePath, [](const Member&, bool) {});
}

}  // namespace coldpage
