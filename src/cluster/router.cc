#include "cluster/router.h"

#include <fmt/ranges.h>

#include <iterator>
#include <map>
#include <sstream>

#include "cluster/member_directory.h"
#include "db/engine/engine.h"
#include "util/cancellation.h"
#include "util/log.h"
#include "util/runtime.h"
#include "util/text.h"

namespace coldpage {
namespace {

// Each attempt follows a failed node or a change of the owner.
constexpr int kMaxRoutingAttemptCount = 32;
// A store can answer reads and still refuse the lease's writes. Reads then succeed without a lease.
constexpr Duration kMaxWaitAfterOutage = std::chrono::seconds(2);
// The third heartbeat of a wake reports a silence of the store that began with the wake.
constexpr Duration kMinStallDuration = 2 * kHeartbeatInterval - kAcknowledgementDelay;

bool HasFailed(const RoutedRequest& request, const std::string& node_id) {
  return std::ranges::count(request.history.failed_node_ids, node_id) > 0;
}

void AddFailedNode(RoutedRequest& request, const std::string& node_id) {
  if (!HasFailed(request, node_id)) request.history.failed_node_ids.push_back(node_id);
}

bool NeedsOwner(const RoutedRequest& request) {
  return request.can_commit || request.may_take_lock;
}

bool CanResend(const RoutedRequest& request) {
  return !request.can_commit || request.resendable_identity != nullptr;
}

// Returns an error if the request must not be sent again after `reply`.
Status CheckResend(const RoutedRequest& request, const Member& peer, const PeerReply& reply) {
  if (reply.outcome == PeerOutcome::kNotRun) return {};
  if (CanResend(request)) return reply.outcome == PeerOutcome::kAbandoned ? reply.error : Status();
  return MakeError(StatusCode::kCommitUnknown,
                   "the request was sent to node {}, and no reply was received ({}); its writes "
                   "may or may not be saved",
                   peer.node_id, reply.error.message());
}

// A node can refuse a request before it looks up the id, for example for lack of memory.
bool IsUnsettledError(const RoutedRequest& request, const PeerReply& reply) {
  return request.IsResent() && reply.response.status_code != 200 && !reply.is_settled;
}

// Every other code promises that nothing was saved.
Status ConvertErrorAfterResend(const RoutedRequest& request, const Status& error) {
  if (!request.IsResent()) return error;
  return MakeError(StatusCode::kCommitUnknown,
                   "an earlier copy of the request may or may not be saved: {}", error.ToString());
}

}  // namespace

RoutingHistory ParseRoutingHistory(const HttpHead& head) {
  RoutingHistory history{.is_forwarded = !head.FindField(kTargetNodeField).empty()};
  if (!history.is_forwarded) return history;
  if (const std::string_view text = head.FindField(kOwnerField); !text.empty()) {
    KnownOwner& owner = history.owner;
    std::istringstream(std::string(text)) >> owner.incarnation >> owner.manifest_version >>
        owner.node_id;
  }
  if (const std::string_view text = head.FindField(kFailedNodesField); !text.empty()) {
    std::istringstream stream{std::string(text)};
    history.failed_node_ids.assign(std::istream_iterator<std::string>(stream), {});
  }
  history.elapsed_time = std::chrono::milliseconds(
      std::min<uint64_t>(ParseUnsigned(head.FindField(kElapsedTimeField)).value_or(0), UINT32_MAX));
  return history;
}

bool Router::IsResendCheap(const RoutedRequest& request) const {
  return !NeedsOwner(request) && engine_.GetScheduler().AllowsOptionalWork();
}

Duration Router::GetAcknowledgementTimeout(const RoutedRequest& request) const {
  const Duration timeout = acknowledgement_timer_.GetTimeout();
  return IsResendCheap(request) ? std::max(timeout / 2, kMinAcknowledgementTimeout) : timeout;
}

std::optional<Hop> Router::ChooseOwnerHop(const RoutedRequest& request,
                                          const KnownOwner& owner) const {
  if (owner.node_id.empty() || owner.node_id == membership_.GetLocalMember().node_id) return {};
  if (const std::optional<Member> member = membership_.FindActiveMember(owner.node_id);
      member && !HasFailed(request, owner.node_id)) {
    return Hop{*member, owner, GetAcknowledgementTimeout(request)};
  }
  if (!NeedsOwner(request)) return {};
  const std::optional<Member> next_hop = locator_.FindNextHop(owner.node_id, owner.incarnation);
  return next_hop ? std::optional(Hop{*next_hop, owner, kProbeReportTimeout, kProbeReportTimeout})
                  : std::nullopt;
}

std::optional<Hop> Router::ChooseHop(const RoutedRequest& request) const {
  if (request.pending_copy) return request.pending_copy->hop;
  const KnownOwner owner = FindKnownOwner(engine_, request.database_name);
  if (owner.node_id == membership_.GetLocalMember().node_id &&
      owner.incarnation == GetLocalIncarnation(engine_) && AcceptsRequests()) {
    return {};
  }
  if (std::optional<Hop> hop = ChooseOwnerHop(request, owner)) return hop;
  const std::vector<std::string>& failed_node_ids = request.history.failed_node_ids;
  if (failed_node_ids.size() >= kMaxFailedNodeCount) return {};
  std::optional<Member> peer = membership_.FindRemotePlacement(
      request.database_name, failed_node_ids, request.history.is_forwarded);
  if (!peer) return {};
  return Hop{*std::move(peer), {}, GetAcknowledgementTimeout(request)};
}

bool Router::IsOwnedRemotely(const RoutedRequest& request) const {
  return is_serving_() &&
         ChooseOwnerHop(request, FindKnownOwner(engine_, request.database_name)).has_value();
}

bool Router::IsOwnerDraining(const std::string& database_name) {
  const auto database = engine_.OpenHandle(database_name);
  if (!database.ok() || (*database)->CanReadUnderLease() || !AcceptsRequests() ||
      membership_.GetSuspectedMembers().empty() ||
      !(*database)->GetReader().GetTracker().Refresh().ok()) {
    return false;
  }
  const KnownOwner known_owner = FindKnownOwner(engine_, database_name);
  const std::optional<Member> owner = membership_.FindMember(known_owner.node_id);
  if (!owner || owner == membership_.GetLocalMember()) return false;
  return locator_.ProbeOwner(engine_.GetContext(), *owner, known_owner.incarnation) ==
         ProbeResult::kNotServing;
}

bool Router::HasNodeFailedSince(const std::string& node_id, TimePoint request_time) {
  // A request counts as a reply to a probe, since a node can send while it accepts no connection.
  return GetSystemRuntime().GetTime() > request_time + kProbeTimeout &&
         locator_.IsMemberSilent(engine_.GetContext(), node_id);
}

Result<HttpResponse> Router::RouteRequest(RoutedRequest& request, const LocalHandler& run_locally) {
  const RoutingHistory& history = request.history;
  const bool is_for_owner = !history.owner.node_id.empty();
  if (is_for_owner && history.owner.node_id != membership_.GetLocalMember().node_id) {
    return RelayToOwner(request);
  }
  if (history.is_forwarded && !AcceptsRequests()) {
    HttpResponse response{.status_code = kNotServingStatusCode};
    if (engine_.IsStoreUnreachable()) response.fields.Add(kStalledField, "true");
    return response;
  }
  return is_for_owner ? RunAsOwner(request, run_locally) : RunOrForward(request, run_locally);
}

Result<HttpResponse> Router::RunAsOwner(const RoutedRequest& request,
                                        const LocalHandler& run_locally) {
  const KnownOwner& named_owner = request.history.owner;
  const KnownOwner known_owner = FindKnownOwner(engine_, request.database_name);
  // If this node's manifest is the older one, the request reads it again.
  const bool is_replaced = known_owner.manifest_version >= named_owner.manifest_version &&
                           known_owner.incarnation != named_owner.incarnation;
  if (!is_replaced && named_owner.incarnation == GetLocalIncarnation(engine_)) {
    Result<HttpResponse> response = run_locally();
    if (response.status().code() != StatusCode::kFenced) return response;
  }
  return HttpResponse{.status_code = kNotOwnerStatusCode};
}

HttpResponse Router::RelayToOwner(RoutedRequest& request) {
  const KnownOwner& owner = request.history.owner;
  if (const std::optional<Member> member = membership_.FindMember(owner.node_id)) {
    PeerReply reply = transport_.Send(
        *member, CreateCopy({*member, owner, kProbeReportTimeout, kProbeReportTimeout}, request));
    if (reply.outcome == PeerOutcome::kReplied && !IsUnsettledError(request, reply)) {
      return std::move(reply.response);
    }
  }
  return {.status_code = kRelayFailedStatusCode};
}

Result<HttpResponse> Router::RunOrForward(RoutedRequest& request, const LocalHandler& run_locally) {
  size_t probed_count = 0;
  const auto probe_failed_nodes = [&] {
    const std::vector<std::string>& node_ids = request.history.failed_node_ids;
    while (NeedsOwner(request) && probed_count < node_ids.size()) {
      locator_.StartProbes(engine_.GetContext(), node_ids[probed_count++]);
    }
  };
  probe_failed_nodes();
  const TimePoint outage_deadline =
      ComputeWaitDeadline(request.arrival_time, FetchOptions().timeout);
  const TimePoint deadline =
      std::min(GetSystemRuntime().GetTime() + kRoutingTimeout, outage_deadline);
  size_t lost_connection_count = 0;
  // For each node that timed out while it ran a copy, the time at which that copy was sent.
  std::map<std::string, TimePoint> silent_nodes;
  bool has_timed_out = false;
  Status error;
  for (int attempt = 0; attempt < kMaxRoutingAttemptCount; ++attempt) {
    if (!AcceptsRequests() ||
        (error.code() == StatusCode::kFenced && GetLocalIncarnation(engine_) == 0)) {
      AddFailedNode(request, membership_.GetLocalMember().node_id);
    }
    // The next member may have failed with the last one, and a read has no time for two timeouts.
    const bool stays_here =
        std::exchange(has_timed_out, false) && IsResendCheap(request) && AcceptsRequests();
    const std::optional<Hop> hop = stays_here ? std::nullopt : ChooseHop(request);
    request.can_suspend &= hop.has_value();
    if (!hop && IsInSharedOutage()) {
      // Running it here would wake another node's database, and cost requests after the outage.
      if (error = WaitForStableStore(request, outage_deadline); !error.ok()) break;
      request.history.failed_node_ids.clear();
      probed_count = 0;
      continue;
    }
    if (!hop) {
      if (error.code() == StatusCode::kFenced && GetSystemRuntime().GetTime() > deadline) break;
      probe_failed_nodes();
      Result<HttpResponse> response = run_locally();
      error = response.status();
      if (error.code() != StatusCode::kFenced) return response;
      request.may_take_lock |= !request.can_commit;  // It was misclassified as a read.
      continue;
    }
    const TimePoint send_time = GetSystemRuntime().GetTime();
    PeerReply reply = SendCopy(*hop, request);
    if (reply.outcome == PeerOutcome::kReplied) return std::move(reply.response);
    if (error = CheckResend(request, hop->peer, reply); !error.ok()) break;
    error = MakeError(StatusCode::kUnavailable, "node {} did not finish the request: {}",
                      hop->peer.node_id, reply.error.message());
    has_timed_out = reply.error.code() == StatusCode::kUnavailable;
    const auto count_failures = [&] { return lost_connection_count + silent_nodes.size(); };
    // A node acknowledges a copy that follows a failure before it runs it.
    const bool may_have_killed_node = reply.outcome == PeerOutcome::kNoReply && !reply.is_stalled &&
                                      (count_failures() == 0 || reply.acknowledgement_delay);
    if (!may_have_killed_node) continue;
    // A killed process keeps its sockets open while its memory is freed. So a timeout counts too,
    // but once for each node, and only until the same process replies again.
    const std::string& node_id =
        hop->owner.node_id.empty() ? hop->peer.node_id : hop->owner.node_id;
    silent_nodes.erase(node_id);
    if (has_timed_out) {
      silent_nodes.emplace(node_id, send_time);
    } else {
      ++lost_connection_count;
    }
    if (count_failures() < kMaxLostConnectionCount) continue;
    std::erase_if(silent_nodes, [this](const auto& entry) {
      return IsNodeReachable(entry.first) && !HasNodeRestartedSince(entry.first, entry.second);
    });
    if (count_failures() >= kMaxLostConnectionCount) break;
  }
  return ConvertErrorAfterResend(request, error);
}

bool Router::IsNodeReachable(const std::string& node_id) {
  const std::optional<Member> member = membership_.FindMember(node_id);
  return member && (locator_.FindRelay(engine_.GetContext(), *member) ||
                    membership_.FindActiveMember(node_id));
}

bool Router::HasNodeRestartedSince(const std::string& node_id, TimePoint send_time) {
  const std::optional<Member> member = membership_.FindMember(node_id);
  if (!member) return false;
  const Duration elapsed_time = GetSystemRuntime().GetTime() - send_time;
  const PeerReply reply = transport_.Send(*member, MakeProbeRequest(kProbeTimeout));
  return reply.uptime && *reply.uptime < elapsed_time;
}

Result<HttpResponse> Router::ForwardToNode(std::string_view node_id, RoutedRequest& request,
                                           bool allows_relay) {
  std::optional<Member> peer =
      request.pending_copy ? request.pending_copy->hop.peer : membership_.FindMember(node_id);
  const std::optional<Member> relay = allows_relay && peer && !request.pending_copy
                                          ? locator_.FindRelay(engine_.GetContext(), *peer)
                                          : std::nullopt;
  request.can_suspend &= peer && !relay;
  const auto send_copy = [&](const Member& member) {
    return SendCopy({member, {}, kLongInactivityTimeout, kLongInactivityTimeout}, request);
  };
  PeerReply reply{PeerOutcome::kNotRun};
  if (relay) {
    reply = SendCopy({*relay, {peer->node_id}, kProbeReportTimeout, kProbeReportTimeout}, request);
  }
  if (peer && reply.outcome == PeerOutcome::kNotRun) reply = send_copy(*peer);
  // The node can have restarted at another URL, or have begun to drain before this one started.
  if (reply.outcome == PeerOutcome::kNotRun) {
    const Member holder{std::string(node_id),
                        ReadNodeUrl(engine_.GetScheduler(), std::string(node_id))};
    if (!holder.url.empty() && holder != peer) reply = send_copy(peer.emplace(holder));
  }
  if (!peer) return MakeError(StatusCode::kNotFound, "node {:?} is not a member", node_id);
  if (reply.outcome == PeerOutcome::kReplied) return std::move(reply.response);
  if (const Status error = CheckResend(request, *peer, reply); !error.ok()) {
    return ConvertErrorAfterResend(request, error);
  }
  return MakeError(StatusCode::kNotFound, "node {} is unreachable: {}", node_id,
                   reply.error.message());
}

std::optional<HttpResponse> Router::FetchCachedReply(const RoutedRequest& request) {
  PeerRequest copy{.method = request.method,
                   .target = request.target,
                   .connect_timeout = kLongInactivityTimeout,
                   .inactivity_timeout = kLongInactivityTimeout,
                   .is_repeatable = true};
  request.prepare_copy(copy);
  copy.fields.Add(kCachedReplyField, "true");
  copy.body = {};
  copy.check_progress = nullptr;  // It is not thread-safe, and a cached reply is small.
  for (PeerReply& reply :
       SendToPeers(SelectPeers(request.database_name, kBroadcastConcurrency), copy)) {
    if (reply.outcome == PeerOutcome::kReplied && reply.response.status_code == 200) {
      return std::move(reply.response);
    }
  }
  return std::nullopt;
}

std::vector<Member> Router::SelectPeers(std::string_view ranking_key, size_t max_count) const {
  // A draining node is among the suspected ones.
  std::vector<Member> peers = membership_.RankPeers(ranking_key, kMaxFailedNodeCount);
  std::ranges::move(membership_.GetSuspectedMembers(), std::back_inserter(peers));
  std::erase(peers, membership_.GetLocalMember());
  peers.resize(std::min(peers.size(), max_count));
  return peers;
}

std::vector<PeerReply> Router::SendToPeers(const std::vector<Member>& peers,
                                           const PeerRequest& request) {
  std::vector<PeerReply> replies(peers.size(), {.outcome = PeerOutcome::kNotRun});
  if (peers.empty()) return replies;
  std::ignore = RunInParallel(GetSystemRuntime(), peers.size(), peers.size(), [&](size_t index) {
    replies[index] = transport_.Send(peers[index], request);
    return Status();
  });
  return replies;
}

PeerRequest Router::CreateCopy(const Hop& hop, const RoutedRequest& request) const {
  PeerRequest copy{.method = request.method,
                   .target = request.target,
                   .connect_timeout = hop.acknowledgement_timeout,
                   .acknowledgement_timeout = hop.acknowledgement_timeout,
                   .inactivity_timeout = hop.inactivity_timeout,
                   .is_repeatable = !request.can_commit};
  if (CanResend(request)) {
    // During an outage of the store, no other node would do better.
    copy.stops_at_stall = [this,
                           remaining_report_count = IsResendCheap(request) ? 1 : 2]() mutable {
      return --remaining_report_count <= 0 && (IsStoreStable() || IsIsolated(engine_));
    };
  } else {
    // The outcome will be unknown anyway, so the client need not wait for the commit timeout.
    copy.stops_at_stall = [this, stall_time = Duration()]() mutable {
      if (!engine_.IsStoreUnreachable()) stall_time += kHeartbeatInterval;
      return stall_time >= kLongInactivityTimeout;
    };
    copy.waits_for_continue = true;
    copy.connect_timeout = hop.inactivity_timeout;
    copy.acknowledgement_timeout = std::max(hop.acknowledgement_timeout, kContinueTimeout);
    copy.inactivity_timeout = kLongInactivityTimeout;
  }
  // Each timeout closes a connection, so short ones would prolong a congestion of the network.
  copy.is_congested = [&] { return !IsResendCheap(request) && membership_.HasManySuspects(); };
  if (request.can_commit) copy.fields.Add(kCanCommitField, "true");
  if (const KnownOwner& owner = hop.owner; !owner.node_id.empty()) {
    copy.fields.Add(kOwnerField, fmt::format("{} {} {}", owner.incarnation, owner.manifest_version,
                                             owner.node_id));
  }
  if (const auto& node_ids = request.history.failed_node_ids; !node_ids.empty()) {
    copy.fields.Add(kFailedNodesField, fmt::to_string(fmt::join(node_ids, " ")));
  }
  if (const Duration elapsed_time = GetSystemRuntime().GetTime() - request.arrival_time;
      elapsed_time >= kAcknowledgementDelay) {
    copy.fields.Add(kElapsedTimeField, std::to_string(elapsed_time / std::chrono::milliseconds(1)));
  }
  request.prepare_copy(copy);
  return copy;
}

PeerReply Router::SendCopy(const Hop& hop, RoutedRequest& request) {
  if (std::exchange(request.can_suspend, false)) {
    PeerRequest copy = CreateCopy(hop, request);
    copy.can_multiplex = copy.is_repeatable;
    request.pending_copy = {hop, transport_.StartRequest(hop.peer, std::move(copy))};
    if (request.pending_copy->request.GetWait()) return {};
  }
  std::optional<PendingCopy> pending_copy = std::exchange(request.pending_copy, std::nullopt);
  PeerReply reply = pending_copy ? transport_.FinishRequest(std::move(pending_copy->request))
                                 : transport_.Send(hop.peer, CreateCopy(hop, request));
  if (reply.acknowledgement_delay) {
    acknowledgement_timer_.RecordDelay(*reply.acknowledgement_delay, GetSystemRuntime().GetTime());
  }
  if (reply.load) membership_.SetLoad(hop.peer.node_id, *reply.load);
  if (reply.outcome == PeerOutcome::kReplied) {
    if (reply.response.status_code == kNotOwnerStatusCode) {
      InvalidateOwner(engine_, request.database_name, hop.owner.manifest_version);
      reply = {PeerOutcome::kNotRun, {StatusCode::kFenced, "it is not the owner"}};
    } else if (reply.response.status_code == kRelayFailedStatusCode && !hop.owner.node_id.empty()) {
      reply = {PeerOutcome::kNoReply, {StatusCode::kUnavailable, "it cannot reach the owner"}};
    } else if (IsUnsettledError(request, reply)) {
      reply = {PeerOutcome::kAbandoned,
               MakeError(StatusCode::kUnavailable, "node {} refused a later copy with status {}",
                         hop.peer.node_id, reply.response.status_code)};
    } else {
      request.replying_node_id = hop.peer.node_id;
      return reply;
    }
  } else if (reply.outcome != PeerOutcome::kAbandoned &&
             reply.error.code() != StatusCode::kUnsupported) {
    AddFailedNode(request, hop.peer.node_id);
    locator_.InvalidateNextHop(hop.peer.node_id);
    // After an outage of the store, all nodes would otherwise suspect each other.
    if ((!reply.is_stalled || IsStoreStable()) &&
        membership_.SetSuspected(hop.peer.node_id, true)) {
      GetLogger().warn("suspecting node {}: {}", hop.peer.node_id, reply.error.message());
      if (!reply.is_stalled) locator_.JoinDirectProbe(engine_.GetContext(), hop.peer);
    }
  }
  locator_.InvalidateNextHop(hop.owner.node_id);
  if (reply.outcome != PeerOutcome::kNotRun && request.can_commit && request.resendable_identity) {
    request.resendable_identity->is_resent = true;
  }
  return reply;
}

bool Router::IsStoreStable() const { return engine_.GetContext().lease->IsStoreStable(); }

bool Router::IsInSharedOutage() const {
  if (!engine_.IsStoreUnreachable() || engine_.GetContext().is_draining || IsIsolated(engine_)) {
    return false;
  }
  // Throttling tells an outage from a few slow replies sooner than silence does.
  const FetchScheduler& scheduler = engine_.GetScheduler();
  return scheduler.GetLoadMonitor().GetBottleneck() == Bottleneck::kRequestRate
             ? scheduler.GetUnresponsiveDuration() > Duration::zero()
             : !engine_.GetContext().lease->IsStoreReplying();
}

Status Router::WaitForStableStore(const RoutedRequest& request, TimePoint deadline) const {
  Runtime& runtime = GetSystemRuntime();
  TimePoint outage_time = runtime.GetTime();
  do {
    const bool is_in_outage = !engine_.GetContext().lease->IsStoreReplying();
    if (is_in_outage) outage_time = runtime.GetTime();
    if ((is_in_outage && store_fault_monitor_.IsOutageLong()) || runtime.GetTime() >= deadline) {
      return {StatusCode::kUnavailable,
              "the store is in an outage, so the request did not run; repeat it later"};
    }
    runtime.SleepFor(kCancellationCheckInterval);
    if (request.is_client_disconnected()) {
      return {StatusCode::kCancelled, "the client disconnected"};
    }
  } while (!IsStoreStable() && runtime.GetTime() < outage_time + kMaxWaitAfterOutage &&
           !engine_.GetContext().is_draining && !IsIsolated(engine_));
  return {};
}

bool Router::IsStoreFaultShared() const {
  return store_fault_monitor_.IsFaultShared() && !engine_.GetContext().is_draining;
}

bool Router::IsStalled() const {
  return engine_.IsStoreUnreachable() ||
         engine_.GetScheduler().GetUnresponsiveDuration() >= kMinStallDuration;
}

HttpResponse Router::MakeProbeResponse(const HttpHead& probe) const {
  HttpResponse response{.status_code = AcceptsRequests() ? 200 : kNotServingStatusCode,
                        .body = "{}"};
  NodeLease& lease = *engine_.GetContext().lease;
  const std::optional<uint64_t> renewal_age = ParseUnsigned(probe.FindField(kRenewalAgeField));
  if (lease.IsFailing() || (renewal_age && !lease.VerifyRecentRenewal(std::chrono::milliseconds(
                                               std::min<uint64_t>(*renewal_age, UINT32_MAX))))) {
    response.body = kFailingLeaseProbeBody;
  } else if (renewal_age) {
    response.body = kRenewedLeaseProbeBody;
  }
  if (engine_.IsStoreUnreachable()) response.fields.Add(kStalledField, "true");
  const Duration uptime = GetSystemRuntime().GetTime() - start_time_;
  response.fields.Add(kUptimeField, std::to_string(uptime / std::chrono::milliseconds(1)));
  AddBuildFields(membership_.GetLocalBuild(), response.fields);
  response.fields.Add(kLoadField, FormatNodeLoad(membership_.GetLocalLoad()));
  return response;
}

std::string Router::GetProcessName() const {
  const Member& member = membership_.GetLocalMember();
  return fmt::format("{} {} {} {}", member.node_id, member.url, process_nonce_,
                     engine_.GetContext().lease->GetIncarnation());
}

bool Router::IsProcessRunning(const std::string& process_name) {
  const std::string prefix = process_name.substr(0, process_name.rfind(' ') + 1);
  if (GetProcessName().starts_with(prefix)) return true;
  // A node that began to drain before this one started is no member.
  Member member;
  uint64_t nonce = 0;
  uint64_t incarnation = 0;
  std::istringstream(process_name) >> member.node_id >> member.url >> nonce >> incarnation;
  PeerRequest request = MakeProbeRequest(kLongInactivityTimeout);
  request.target = kProcessNamePath;
  if (transport_.Send(member, request).response.body.starts_with(prefix)) return true;
  if (incarnation == 0) return false;

  // Only the network may have failed. A running process removes a request from its lease.
  LeaseRevoker& revoker = engine_.GetContext().revoker;
  const Owner holder = GetHolder({.node_id = member.node_id, .incarnation = incarnation});
  const Result<std::optional<LeaseRecord>> record = revoker.ReadOwnerLease(holder);
  return record.ok() && record->has_value() &&
         revoker.StartRequest(holder, "").WaitForValue().code() == StatusCode::kBusy;
}

void Router::UpdateIsolation() {
  const TimePoint now = GetSystemRuntime().GetTime();
  const NodeLease& lease = *engine_.GetContext().lease;
  StoreFaultMonitor::LocalState state{
      .is_serving = is_serving_(),
      .is_lease_failing = lease.IsFailing(),
      .is_store_unreachable = lease.IsStoreUnreachable(),
      .is_store_unresponsive = engine_.GetScheduler().GetUnresponsiveDuration() > Duration::zero()};
  std::vector<PeerReply> replies;
  if (store_fault_monitor_.NeedsProbes(state)) {
    PeerRequest request = MakeProbeRequest(kProbeTimeout);
    if (const auto age = lease.GetPendingRenewalAge(); age && state.is_lease_failing) {
      request.fields.Add(kRenewalAgeField, std::to_string(*age / std::chrono::milliseconds(1)));
      state.fails_only_writes = lease.IsConfirmedSince(now - *age);
    }
    replies =
        SendToPeers(SelectPeers(membership_.GetLocalMember().node_id, kMaxProberCount), request);
  }
  store_fault_monitor_.Update(state, replies, now);
  SetIsolated(engine_, store_fault_monitor_.IsIsolated());
}

}  // namespace coldpage
