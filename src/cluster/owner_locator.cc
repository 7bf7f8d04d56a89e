#include "cluster/owner_locator.h"

#include <algorithm>
#include <random>

#include "cluster/peer_protocol.h"
#include "db/engine/engine.h"
#include "util/log.h"

namespace coldpage {
namespace {

// The replies to kIndirectProbePath. The first two cannot be confused with the prober's own state.
constexpr int kProbeFailedStatusCode = 504;
constexpr int kProbeNotServingStatusCode = 410;
constexpr int kProbeUnknownNodeStatusCode = 404;

Status MakeRoutableError(const Owner& owner) {
  return MakeError(StatusCode::kFenced, "node {:?} owns the database", owner.node_id());
}

}  // namespace

OwnerLocation OwnerLocator::LocateOwner(EngineContext& engine, const Owner& owner) {
  OwnerLocation location(engine.runtime);
  if (FindNextHop(owner.node_id(), owner.id())) {
    location.SetValue(MakeRoutableError(owner));
    return location;
  }
  const MutexLock lock(mutex_);
  if (const auto entry = verifications_.find(owner.id()); entry != verifications_.end()) {
    return entry->second;
  }
  engine.tasks.Spawn([this, &engine, owner, location] {
    Result<std::optional<LeaseRecord>> holder = std::nullopt;
    const Status status = CatchExceptions([&] { holder = VerifyOwner(engine, owner); });
    const MutexLock task_lock(mutex_);
    verifications_.erase(owner.id());
    location.SetValue(status.ok() ? std::move(holder) : status);
  });
  verifications_.emplace(owner.id(), location);
  return location;
}

Result<std::optional<LeaseRecord>> OwnerLocator::VerifyOwner(EngineContext& engine,
                                                             const Owner& owner) {
  const bool is_local = owner.node_id() == membership_.GetLocalMember().node_id;
  const std::optional<Member> member = membership_.FindMember(owner.node_id());
  std::shared_ptr<ProbeRound> round =
      member && !is_local ? JoinProbeRound(engine, *member) : nullptr;
  ASSIGN_OR_RETURN(std::optional<LeaseRecord> holder, engine.revoker.ReadOwnerLease(owner));
  if (!holder || is_local || holder->url.empty() ||
      holder->build.max_format < engine.store_format.GetWritableFormat()) {
    return holder;
  }
  // On a slow store, the read of the lease outlasts the result of the first round.
  if (!member || member->url != holder->url || round->IsOutdated()) {
    round = JoinProbeRound(engine, {holder->node_id, holder->url});
  }
  // Later results can only show a route, so the slower check starts meanwhile.
  if (!round->GetOutcome().WaitUntil(round->GetReportDeadline())) {
    engine.revoker.StartRequest(owner, "");
  }
  const ProbeRound::Outcome& outcome = round->GetOutcome().WaitForValue();
  if (outcome.result == ProbeResult::kServing) {
    RecordRoute(owner.node_id(), owner.id(), outcome);
    return MakeRoutableError(owner);
  }
  if (outcome.result == ProbeResult::kNotServing) return holder;
  const bool is_confirmed =
      round->JustifiesRevocation() && engine.lease->IsStoreStable() &&
      (outcome.result == ProbeResult::kStalled || !membership_.HasManySuspects(owner.node_id()));
  GetLogger().warn("node {} is unreachable, {}", owner.node_id(),
                   is_confirmed ? "also for other members" : "but too few members confirm that");
  if (is_confirmed) {
    RETURN_IF_ERROR(Status(engine.revoker.StartRevocation(owner).WaitForValue()));
    return std::nullopt;
  }
  if (!round->HasProbers()) {
    holder->url.clear();  // The release request travels in the lease.
    return holder;
  }
  // The caller repeats the probes meanwhile, since the owner or the probers can return earlier.
  engine.revoker.StartRequest(owner, "");
  return Status(StatusCode::kBusy, "it is unreachable, and too few members confirm that");
}

void OwnerLocator::RecordRoute(const std::string& node_id, uint64_t incarnation,
                               const ProbeRound::Outcome& outcome) {
  const bool is_direct = outcome.next_hop.node_id == node_id;
  const MutexLock lock(mutex_);
  routes_[node_id] = {
      incarnation, outcome.next_hop,
      is_direct ? GetSystemRuntime().GetTime() + kDirectRouteLifetime : kNoDeadline};
}

ProbeResult OwnerLocator::ProbeOwner(EngineContext& engine, const Member& owner,
                                     uint64_t incarnation) {
  const Future<ProbeRound::Outcome> future = JoinProbeRound(engine, owner)->GetOutcome();
  if (!future.WaitUntil(engine.runtime.GetTime() + kInactivityTimeout))
    return ProbeResult::kNoReport;
  const ProbeRound::Outcome& outcome = future.WaitForValue();
  if (outcome.result == ProbeResult::kServing) RecordRoute(owner.node_id, incarnation, outcome);
  return outcome.result;
}

void OwnerLocator::StartProbes(EngineContext& engine, const std::string& node_id) {
  const std::optional<Member> member = membership_.FindMember(node_id);
  if (member && member != membership_.GetLocalMember()) JoinProbeRound(engine, *member);
}

Future<ProbeResult> OwnerLocator::JoinDirectProbe(EngineContext& engine, const Member& member) {
  const std::string key = member.node_id + ' ' + member.url;
  const MutexLock lock(mutex_);
  if (const auto entry = probes_.find(key); entry != probes_.end()) return entry->second;
  Future<ProbeResult> probe(engine.runtime);
  engine.tasks.Spawn([this, member, key, probe] {
    ProbeResult result = ProbeResult::kNoReport;
    LogExceptions([&] { result = ProbeDirectly(member); });
    const MutexLock task_lock(mutex_);
    probes_.erase(key);
    probe.SetValue(result);
  });
  probes_.emplace(key, probe);
  return probe;
}

std::shared_ptr<ProbeRound> OwnerLocator::JoinProbeRound(EngineContext& engine,
                                                         const Member& owner) {
  const MutexLock lock(mutex_);
  const auto entry = rounds_.find(owner.node_id);
  if (entry != rounds_.end() && entry->second->CanBeShared(owner)) return entry->second;
  // Suspected members count, or else the smaller side of a partition would revoke the larger one.
  std::vector<Member> sources = membership_.GetActiveMembers();
  std::vector<Member> suspects = membership_.GetSuspectedMembers();
  for (std::vector<Member>* members : {&sources, &suspects}) {
    std::erase_if(*members, [&](const Member& member) {
      return member.node_id == owner.node_id || member == membership_.GetLocalMember();
    });
    std::ranges::shuffle(*members, std::mt19937_64(engine.runtime.GenerateRandom()));
  }
  // They get exactly their share of the sample, so that it cannot lack a majority by chance.
  if (const size_t count = sources.size() + suspects.size(); count > kMaxProberCount) {
    suspects.resize((kMaxProberCount * suspects.size() + count / 2) / count);
    sources.resize(kMaxProberCount - suspects.size());
  }
  std::ranges::move(suspects, std::back_inserter(sources));
  const auto round = std::make_shared<ProbeRound>(engine.runtime, owner, sources.size(),
                                                  engine.lease->IsStoreStable());
  sources.insert(sources.begin(), owner);
  for (const Member& source : sources) {
    engine.tasks.Spawn([this, &engine, owner, source, round] {
      ProbeResult result = ProbeResult::kNoReport;
      LogExceptions([&] {
        if (source != owner) {
          result = RequestProbe(source, owner);
          return;
        }
        const Future<ProbeResult> probe = JoinDirectProbe(engine, owner);
        if (!probe.WaitUntil(engine.runtime.GetTime() + kProbeTimeout)) round->AddDirectTimeout();
        result = probe.WaitForValue();
      });
      round->AddResult(source, result);
    });
  }
  return rounds_[owner.node_id] = round;
}

std::shared_ptr<ProbeRound> OwnerLocator::ProbeIfSuspected(EngineContext& engine,
                                                           const Member& member) {
  if (membership_.FindActiveMember(member.node_id)) return nullptr;
  MutexLock lock(mutex_);
  const auto entry = rounds_.find(member.node_id);
  std::shared_ptr<ProbeRound> round = entry != rounds_.end() ? entry->second : nullptr;
  lock.unlock();
  if (!round || round->IsOutdated()) round = JoinProbeRound(engine, member);
  return round->GetOutcome().WaitUntil(round->GetReportDeadline()) ? round : nullptr;
}

std::optional<Member> OwnerLocator::FindRelay(EngineContext& engine, const Member& member) {
  const std::shared_ptr<ProbeRound> round = ProbeIfSuspected(engine, member);
  if (!round || membership_.FindActiveMember(member.node_id)) return std::nullopt;
  const ProbeRound::Outcome& outcome = round->GetOutcome().WaitForValue();
  if (outcome.result != ProbeResult::kServing || outcome.next_hop.node_id == member.node_id) {
    return std::nullopt;
  }
  return outcome.next_hop;
}

bool OwnerLocator::IsMemberSilent(EngineContext& engine, const std::string& node_id) {
  const std::optional<Member> member = membership_.FindMember(node_id);
  if (!member || member == membership_.GetLocalMember()) return false;
  const std::shared_ptr<ProbeRound> round = ProbeIfSuspected(engine, *member);
  if (!round || membership_.HasManySuspects(node_id)) return false;
  const ProbeResult result = round->GetOutcome().WaitForValue().result;
  const MutexLock lock(mutex_);
  // A draining node closes its port before its last replies. A killed one closes its connections.
  return !closed_node_ids_.contains(node_id) &&
         result == (round->HasProbers() ? ProbeResult::kFailed : ProbeResult::kNoReport);
}

ProbeResult OwnerLocator::ProbeDirectly(const Member& member) {
  const PeerReply reply = transport_.Send(member, MakeProbeRequest(kLongInactivityTimeout));
  MutexLock lock(mutex_);
  closed_node_ids_.erase(member.node_id);
  if (reply.error.code() == StatusCode::kIoError) closed_node_ids_.insert(member.node_id);
  lock.unlock();
  if (reply.is_stalled) return ProbeResult::kStalled;
  if (reply.outcome == PeerOutcome::kReplied) {
    if (reply.response.status_code == 200) membership_.SetSuspected(member.node_id, false);
    return ProbeResult::kServing;
  }
  // A node that has taken over the member's address reports no uptime.
  return reply.uptime ? ProbeResult::kNotServing : ProbeResult::kFailed;
}

ProbeResult OwnerLocator::RequestProbe(const Member& prober, const Member& owner) {
  PeerRequest request = MakeProbeRequest(kLongInactivityTimeout);
  request.target = kIndirectProbePath;
  request.fields.Add(kNodeIdField, owner.node_id);
  const PeerReply reply = transport_.Send(prober, std::move(request));
  if (reply.outcome != PeerOutcome::kReplied) return ProbeResult::kNoReport;
  switch (reply.response.status_code) {
    case 200:
      return ProbeResult::kServing;
    case kProbeNotServingStatusCode:
      return ProbeResult::kNotServing;
    case kProbeFailedStatusCode:
      return ProbeResult::kFailed;
    default:
      return ProbeResult::kNoReport;
  }
}

int OwnerLocator::ProbeForPeer(Engine& engine, std::string_view node_id) {
  const std::optional<Member> member = membership_.FindMember(node_id);
  if (!member) return kProbeUnknownNodeStatusCode;
  const Future<ProbeResult> probe = JoinDirectProbe(engine.GetContext(), *member);
  if (!probe.WaitUntil(engine.GetRuntime().GetTime() + kProbeTimeout)) {
    return kProbeFailedStatusCode;
  }
  const ProbeResult result = probe.WaitForValue();
  if (result == ProbeResult::kServing) return 200;
  return result == ProbeResult::kNotServing ? kProbeNotServingStatusCode : kProbeFailedStatusCode;
}

std::optional<Member> OwnerLocator::FindNextHop(const std::string& node_id,
                                                uint64_t incarnation) const {
  const MutexLock lock(mutex_);
  const auto entry = routes_.find(node_id);
  if (entry == routes_.end() || entry->second.incarnation != incarnation ||
      GetSystemRuntime().GetTime() >= entry->second.expiry_time) {
    return std::nullopt;
  }
  return entry->second.next_hop;
}

void OwnerLocator::InvalidateNextHop(const std::string& node_id) {
  const MutexLock lock(mutex_);
  routes_.erase(node_id);
}

}  // namespace coldpage
