#include "cluster/rebalancer.h"

#include <sstream>

#include "cluster/peer_protocol.h"
#include "db/commit/routing_state.h"
#include "format/keys.h"
#include "util/checksum.h"
#include "util/log.h"
#include "util/text.h"

namespace coldpage {
namespace {

// Router::FetchCachedReply asks these members and the placement node for a reply.
constexpr size_t kMaxSuccessorRank = kMaxFailedNodeCount - 1;
constexpr Duration kHandoverPollInterval = std::chrono::milliseconds(5);
// For the running transactions. Those of a slow node take longer, and gain more from the handover.
constexpr Duration kHandoverDrainTimeout = std::chrono::seconds(1);
constexpr Duration kSlowHandoverDrainTimeout = std::chrono::seconds(3);
// For the release and the takeover. After it, the paused queries run as during any other release.
constexpr Duration kMaxTransferTime = std::chrono::seconds(3);
constexpr int kHandoverRefusedStatusCode = 409;

Duration GetDrainTimeout(const Handover& handover) {
  return handover.reason == HandoverReason::kSlowNode ? kSlowHandoverDrainTimeout
                                                      : kHandoverDrainTimeout;
}

}  // namespace

bool Rebalancer::AllowsRebalancing() const {
  const Bottleneck bottleneck = engine_.GetScheduler().GetLoadMonitor().GetBottleneck();
  return CanRunDeclinedWake() && bottleneck != Bottleneck::kLink && !membership_.HasManySuspects();
}

bool Rebalancer::CanRunDeclinedWake() const {
  return node_.is_serving() && engine_.GetContext().lease->IsStoreStable() &&
         engine_.GetScheduler().GetLoadMonitor().GetBottleneck() != Bottleneck::kRequestRate;
}

std::vector<PeerLoad> Rebalancer::RankPeerLoads(const std::string& database_name) const {
  std::vector<PeerLoad> peers;
  for (const Member& member : membership_.RankPeers(database_name, kMaxSuccessorRank)) {
    peers.push_back({member.node_id, membership_.FindLoad(member.node_id)});
  }
  return peers;
}

std::vector<ActiveDatabase> Rebalancer::ListActiveDatabases(Duration elapsed_time) {
  std::vector<ActiveDatabase> databases;
  for (const auto& [name, cpu_time] : traffic_.TakeCpuTimes()) {
    if (!IsOwnedLocally(engine_, name)) continue;
    databases.push_back(
        {name, ToSeconds(cpu_time) / ToSeconds(elapsed_time), membership_.IsPlacedLocally(name)});
  }
  return databases;
}

void Rebalancer::StartDueHandovers() {
  const TimePoint now = GetSystemRuntime().GetTime();
  const std::vector<ActiveDatabase> databases = ListActiveDatabases(
      std::max(now - std::exchange(interval_start_time_, now), HandoverPlanner::kPlanInterval));
  const NodeLoad load = membership_.GetLocalLoad();
  may_offload_reads_ = CanOffloadReads(load);
  may_run_declined_wakes_ = CanReceiveLoad(load);
  const bool allows_handovers = AllowsRebalancing();
  MutexLock lock(mutex_);
  planner_.RecordInterval(now, databases);
  if (!allows_handovers || running_handover_count_ != 0) return;
  const std::vector<Handover> handovers =
      planner_.PlanHandovers(now, load, std::bind_front(&Rebalancer::RankPeerLoads, this));
  lock.unlock();
  for (const Handover& handover : handovers) {
    ++running_handover_count_;
    const std::shared_ptr<void> registration(
        this, [](Rebalancer* self) { --self->running_handover_count_; });
    handover_tasks_.Spawn([this, handover, registration] { HandOverDatabase(handover); });
  }
}

void Rebalancer::HandOverDatabase(const Handover& handover) {
  const std::string& name = handover.database_name;
  const Status status = [&]() -> Status {
    const std::optional<Member> successor = membership_.FindActiveMember(handover.successor_id);
    if (!successor || !IsOwnedLocally(engine_, name)) {
      return {StatusCode::kCancelled, "its owner or the members have changed"};
    }
    RETURN_IF_ERROR(SendRequest(*successor, handover, std::nullopt));
    // A stream that stays idle would make the pause delay other queries for nothing.
    RETURN_IF_ERROR(
        WaitForCondition(kHandoverDrainTimeout, [&] { return !node_.is_database_held(name); }));
    bool has_moved = false;
    const auto resume = [&](DatabaseTraffic* traffic) { traffic->ResumeDatabase(name, has_moved); };
    const std::unique_ptr<DatabaseTraffic, decltype(resume)> pause_scope(&traffic_, resume);
    traffic_.PauseDatabase(
        name, GetSystemRuntime().GetTime() + GetDrainTimeout(handover) + kMaxTransferTime);
    return TransferOwnership(*successor, handover, has_moved);
  }();
  const std::string_view reason = GetHandoverReasonName(handover.reason);
  const MutexLock lock(mutex_);
  if (status.ok()) {
    GetLogger().info("database {}: handed to node {}: {}", name, handover.successor_id, reason);
    planner_.RecordDeparture(name);
    ++sent_count_;
  } else {
    GetLogger().info("database {}: not handed to node {} ({}): {}", name, handover.successor_id,
                     reason, status.message());
    planner_.RecordFailure(GetSystemRuntime().GetTime(), name);
    ++abandoned_count_;
  }
}

Status Rebalancer::WaitForCondition(Duration timeout, const std::function<bool()>& is_met) const {
  Runtime& runtime = GetSystemRuntime();
  const TimePoint deadline = runtime.GetTime() + timeout;
  // After a pause of this process, the condition must not count, since the queries have resumed.
  while (runtime.GetTime() < deadline) {
    if (!node_.is_serving()) return {StatusCode::kCancelled, "this node no longer serves"};
    if (is_met()) return {};
    runtime.SleepFor(kHandoverPollInterval);
  }
  return MakeError(StatusCode::kBusy, "a transaction or stream stayed open for {:.0f} ms",
                   ToMilliseconds(timeout));
}

Status Rebalancer::TransferOwnership(const Member& successor, const Handover& handover,
                                     bool& has_moved) {
  const std::string& name = handover.database_name;
  RETURN_IF_ERROR(WaitForCondition(GetDrainTimeout(handover), [&] {
    return traffic_.IsDrained(name, [&] { return node_.is_database_held(name); });
  }));
  ASSIGN_OR_RETURN(const auto database, engine_.OpenHandle(name));
  ASSIGN_OR_RETURN(const uint64_t epoch, database->ReleaseForSuccessor());
  Status status = SendRequest(successor, handover, epoch);
  // Without an owner, the reservation would delay the paused writes.
  if (!status.ok() && database->TakeOverReleased(epoch).ok()) return status;
  has_moved = true;
  // The paused queries are routed by this manifest.
  std::ignore = database->GetReader().GetTracker().Refresh();
  return status;
}

Status Rebalancer::SendRequest(const Member& successor, const Handover& handover,
                               std::optional<uint64_t> released_epoch) {
  const std::string target = fmt::format("{}{}", kHandoverPathPrefix, handover.database_name);
  PeerRequest request{
      .target = target,
      .connect_timeout = kProbeTimeout,
      .inactivity_timeout = released_epoch ? std::chrono::seconds(1) : kLongInactivityTimeout};
  request.fields.Add(kNodeIdField, membership_.GetLocalMember().node_id);
  request.fields.Add(kLoadField, FormatNodeLoad(membership_.GetLocalLoad()));
  request.fields.Add(
      kHandoverField,
      fmt::format("{} {:.3f}", GetHandoverReasonName(handover.reason), handover.used_cpu_count));
  if (released_epoch) request.fields.Add(kReleasedEpochField, std::to_string(*released_epoch));
  const PeerReply reply = transport_.Send(successor, std::move(request));
  if (reply.load) membership_.SetLoad(successor.node_id, *reply.load);
  if (reply.outcome != PeerOutcome::kReplied) return reply.error;
  if (reply.response.status_code == 200) return {};
  return MakeError(StatusCode::kUnavailable, "it replied with status {}: {:.200}",
                   reply.response.status_code, reply.response.body);
}

HttpResponse Rebalancer::HandleRequest(std::string_view path, const HttpHead& head) {
  const Status status = [&]() -> Status {
    Handover handover{.database_name = std::string(path.substr(kHandoverPathPrefix.size()))};
    RETURN_IF_ERROR(ValidateDatabaseName(handover.database_name));
    std::string reason_name;
    std::istringstream(std::string(head.FindField(kHandoverField))) >> reason_name >>
        handover.used_cpu_count;
    const std::optional<HandoverReason> reason = ParseHandoverReason(reason_name);
    const std::optional<NodeLoad> sender_load = ParseNodeLoad(head.FindField(kLoadField));
    if (!reason || !sender_load || handover.used_cpu_count < 0) {
      return MakeError(StatusCode::kInvalidArgument, "the field {} or {} is malformed",
                       kHandoverField, kLoadField);
    }
    handover.reason = *reason;
    membership_.SetLoad(head.FindField(kNodeIdField), *sender_load);
    if (!node_.is_serving()) return {StatusCode::kUnavailable, "the node does not serve"};
    const std::optional<uint64_t> epoch = ParseUnsigned(head.FindField(kReleasedEpochField));
    return epoch ? ReceiveDatabase(handover.database_name, *epoch)
                 : PrepareDatabase(handover, *sender_load);
  }();
  HttpResponse response{.status_code = status.ok() ? 200 : kHandoverRefusedStatusCode,
                        .content_type = "text/plain",
                        .body = status.message()};
  response.fields.Add(kLoadField, FormatNodeLoad(membership_.GetLocalLoad()));
  return response;
}

Status Rebalancer::PrepareDatabase(const Handover& handover, const NodeLoad& sender_load) {
  if (!AllowsRebalancing()) {
    return {StatusCode::kUnavailable, "the node's store or network is unstable"};
  }
  // Two nodes with different members would otherwise return the database to each other.
  if (handover.reason == HandoverReason::kPlacement &&
      !membership_.IsPlacedLocally(handover.database_name)) {
    return {StatusCode::kUnavailable, "the node is not the placement node"};
  }
  const NodeLoad load = membership_.GetLocalLoad();
  MutexLock lock(mutex_);
  if (!planner_.AcceptHandover(handover, sender_load, load)) {
    return {StatusCode::kOverloaded, "the node is slow, or has too little idle CPU time"};
  }
  lock.unlock();
  ASSIGN_OR_RETURN(const auto database, engine_.OpenHandle(handover.database_name));
  ASSIGN_OR_RETURN(const DatabaseVersion version, database->BeginRead({.expects_commit = true}));
  version.snapshot->StartHydration(/*is_transaction_end=*/false);
  return {};
}

Status Rebalancer::ReceiveDatabase(const std::string& database_name, uint64_t released_epoch) {
  ASSIGN_OR_RETURN(const auto database, engine_.OpenHandle(database_name));
  RETURN_IF_ERROR(database->TakeOverReleased(released_epoch));
  const MutexLock lock(mutex_);
  planner_.RecordArrival(GetSystemRuntime().GetTime(), database_name);
  ++received_count_;
  return {};
}

std::optional<HttpResponse> Rebalancer::OffloadRead(const RoutedRequest& request,
                                                    uint64_t read_hash) {
  if (!traffic_.IsReadBacklogged(options_, request.database_name, read_hash) ||
      !AllowsRebalancing()) {
    return std::nullopt;
  }
  const std::optional<std::string> node_id =
      ChooseReadNode(RankPeerLoads(request.database_name), GetSystemRuntime().GenerateRandom());
  const std::optional<Member> peer =
      node_id ? membership_.FindActiveMember(*node_id) : std::nullopt;
  if (!peer) return std::nullopt;
  PeerRequest copy{.method = request.method,
                   .target = request.target,
                   .connect_timeout = kInactivityTimeout,
                   .inactivity_timeout = kInactivityTimeout,
                   .stops_at_stall = [] { return true; }};
  copy.fields.Add(kOffloadedField, "true");
  request.prepare_copy(copy);
  PeerReply reply = transport_.Send(*peer, std::move(copy));
  if (reply.outcome != PeerOutcome::kReplied || reply.response.status_code != 200) {
    membership_.ForgetLoad(peer->node_id);
    return std::nullopt;
  }
  if (reply.load) membership_.SetLoad(peer->node_id, *reply.load);
  ++offloaded_read_count_;
  return std::move(reply.response);
}

std::optional<Duration> Rebalancer::FindMaxWakeBacklog(const std::string& database_name,
                                                       Duration entry_backlog) const {
  const std::shared_ptr<PreloadStore>& preload_store = engine_.GetContext().preload_store;
  if (engine_.GetRegistry().Find(database_name) ||
      (preload_store && preload_store->GetFileBytes(ComputeChecksum(database_name)) != 0)) {
    return std::nullopt;
  }
  return GetMaxPlacementBacklog(entry_backlog);
}

void Rebalancer::RecordDeclinedWake(const std::string& database_name) {
  std::ignore = engine_.OpenHandle(database_name);
}

}  // namespace coldpage
