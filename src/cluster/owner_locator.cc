#include "cluster/owner_locator.h"

#include <algorithm>
#include <random>

#include "cluster/peer_protocol.h"
#include "db/engine_context.h"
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
  std::optional<LeaseRecord> holder;
  ProbeSummary probes;
  RETURN_IF_ERROR(RunInParallel(engine.runtime, 2, 2, [&](size_t index) -> Status {
    if (index == 0) {
      ASSIGN_OR_RETURN(holder, engine.revoker.ReadOwnerLease(owner));
    } else if (member && !is_local) {
      probes = ProbeThroughMembers(engine, *member);
    }
    return {};
  }));
  // A node of the previous release routes by placement, and would forward the request back.
  if (!holder || is_local || holder->url.empty() || holder->build.max_format < kNewestStoreFormat) {
    return holder;
  }
  if (!member || member->url != holder->url) {
    probes = ProbeThroughMembers(engine, {holder->node_id, holder->url});
  }
  if (probes.next_hop) {
    const MutexLock lock(mutex_);
    routes_[owner.node_id()] = {owner.id(), *probes.next_hop};
    return MakeRoutableError(owner);
  }
  if (probes.is_draining) return holder;
  // The probes prove nothing about the owner if they coincided with an outage of the store.
  const bool is_confirmed =
      probes.has_failed && engine.runtime.GetTime() < probes.end_time + kMaxProbeAge;
  GetLogger().warn("node {} is unreachable, {}", owner.node_id(),
                   is_confirmed ? "also for other members" : "but too few members confirm that");
  const Future<Status> result =
      is_confirmed ? engine.revoker.StartRevocation(owner) : engine.revoker.StartRequest(owner, "");
  RETURN_IF_ERROR(result.WaitForValue());
  return std::nullopt;
}

OwnerLocator::ProbeSummary OwnerLocator::ProbeThroughMembers(EngineContext& engine,
                                                             const Member& owner) {
  Runtime& runtime = engine.runtime;
  // Suspected members count, or else the smaller side of a partition would revoke the larger one.
  std::vector<Member> probers = membership_.GetActiveMembers();
  std::ranges::move(membership_.GetSuspectedMembers(), std::back_inserter(probers));
  std::erase_if(probers, [&](const Member& member) {
    return member.node_id == owner.node_id || member == membership_.GetLocalMember();
  });
  std::ranges::shuffle(probers, std::mt19937_64(runtime.GenerateRandom()));
  const size_t prober_count = std::min(probers.size(), kMaxProberCount);
  const size_t max_suspect_count = std::max<size_t>(probers.size() / 4, 1);
  probers.resize(prober_count);
  probers.insert(probers.begin(), owner);

  std::vector<Future<ProbeResult>> reports;
  for (size_t index = 1; index < probers.size(); ++index) {
    engine.tasks.Spawn(
        [this, owner, prober = probers[index], report = reports.emplace_back(runtime)] {
          ProbeResult result = ProbeResult::kNoReport;
          LogExceptions([&] { result = RequestProbe(prober, owner); });
          report.SetValue(result);
        });
  }
  std::vector<ProbeResult> results{ProbeDirectly(owner)};
  // A failed prober must not delay the requests for an owner that replies.
  if (results.front() == ProbeResult::kServing) return {.next_hop = owner};
  results.reserve(probers.size());
  for (const Future<ProbeResult>& report : reports) results.push_back(report.WaitForValue());
  if (const auto success = std::ranges::find(results, ProbeResult::kServing);
      success != results.end()) {
    return {.next_hop = probers[success - results.begin()]};
  }
  const size_t failure_count = std::count(results.begin() + 1, results.end(), ProbeResult::kFailed);
  // Many suspects point to a congested network, on which probes of running nodes fail too.
  std::vector<Member> suspects = membership_.GetSuspectedMembers();
  std::erase_if(suspects, [&](const Member& member) { return member.node_id == owner.node_id; });
  return {.is_draining = std::ranges::count(results, ProbeResult::kNotServing) > 0,
          .has_failed = failure_count > 0 && 2 * failure_count >= prober_count &&
                        suspects.size() <= max_suspect_count,
          .end_time = runtime.GetTime()};
}

OwnerLocator::ProbeResult OwnerLocator::ProbeDirectly(const Member& member) {
  const PeerReply reply = transport_.SendProbe(member);
  if (reply.is_stalled) return ProbeResult::kFailed;
  if (reply.outcome == PeerOutcome::kReplied) return ProbeResult::kServing;
  // A node that has taken over the member's address reports no uptime.
  return reply.uptime ? ProbeResult::kNotServing : ProbeResult::kFailed;
}

OwnerLocator::ProbeResult OwnerLocator::RequestProbe(const Member& prober, const Member& owner) {
  PeerRequest request{.target = kIndirectProbePath,
                      .connect_timeout = kProbeTimeout,
                      .inactivity_timeout = kProbeTimeout + kHeartbeatInterval};
  if (membership_.HasManySuspects()) request.UseCongestionTimeouts();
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

int OwnerLocator::ProbeForPeer(std::string_view node_id) {
  const std::optional<Member> member = membership_.FindMember(node_id);
  if (!member) return kProbeUnknownNodeStatusCode;
  const ProbeResult result = ProbeDirectly(*member);
  if (result == ProbeResult::kServing) return 200;
  return result == ProbeResult::kNotServing ? kProbeNotServingStatusCode : kProbeFailedStatusCode;
}

std::optional<Member> OwnerLocator::FindNextHop(const std::string& node_id,
                                                uint64_t incarnation) const {
  const MutexLock lock(mutex_);
  const auto entry = routes_.find(node_id);
  if (entry == routes_.end() || entry->second.incarnation != incarnation) return std::nullopt;
  return entry->second.next_hop;
}

void OwnerLocator::ForgetNextHop(const std::string& node_id) {
  const MutexLock lock(mutex_);
  routes_.erase(node_id);
}

}  // namespace coldpage
