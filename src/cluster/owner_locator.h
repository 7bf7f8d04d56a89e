#pragma once

#include <set>

#include "cluster/membership.h"
#include "cluster/probe_round.h"
#include "db/engine/engine.h"

namespace coldpage {

// Decides what a write does about another node that owns its database: it goes to that node, it
// requests a release, or it waits for the node's revocation. Thread-safe.
//
// One node's suspicion never revokes a lease. Other members probe the owner too, and one success
// makes that member a relay. See docs/internals/protocol.md.
class OwnerLocator {
 public:
  // Probes have their own connections. The last three arguments are those of PeerTransport.
  OwnerLocator(Membership& membership, const std::string& token, TlsContext tls_context,
               Runtime& runtime = GetSystemRuntime())
      : membership_(membership),
        transport_(token, std::move(tls_context), kIdleConnectionTimeout, runtime) {}

  void SetStoreIdentity(uint64_t identity) { transport_.SetStoreIdentity(identity); }

  // Implements LeaseOptions::locate_owner.
  OwnerLocation LocateOwner(EngineContext& engine, const Owner& owner);

  // For a read, so it blocks for kInactivityTimeout at most, and revokes nothing. After kServing,
  // FindNextHop has a route.
  ProbeResult ProbeOwner(EngineContext& engine, const Member& owner, uint64_t incarnation);
  // Starts the probes that LocateOwner would send, so that they overlap the read of the manifest.
  void StartProbes(EngineContext& engine, const std::string& node_id);
  // Returns the probe of `member` that is in flight, or starts one. It waits for longer than
  // kProbeTimeout, since a timeout closes its connection. Its success ends a suspicion.
  Future<ProbeResult> JoinDirectProbe(EngineContext& engine, const Member& member);

  // Returns the member through which the last probe reached `incarnation`, which can be that node.
  std::optional<Member> FindNextHop(const std::string& node_id, uint64_t incarnation) const;
  void InvalidateNextHop(const std::string& node_id);
  // Returns another member that reaches `member`, if this node suspects it. Blocks for a round of
  // probes at most.
  std::optional<Member> FindRelay(EngineContext& engine, const Member& member);
  // Returns whether this node suspects the member, and neither it nor other members get a reply
  // from it. A closed port is no silence. Blocks for a round of probes at most.
  bool IsMemberSilent(EngineContext& engine, const std::string& node_id);

  // Probes a member for another node, and returns the HTTP status code of the report. Blocks.
  int ProbeForPeer(Engine& engine, std::string_view node_id);

 private:
  // The network may have silently dropped an older connection, which would fail a probe.
  static constexpr Duration kIdleConnectionTimeout = std::chrono::seconds(10);
  // A direct probe ends the suspicion, so only the requests that waited for it need its route.
  static constexpr Duration kDirectRouteLifetime = std::chrono::seconds(1);

  struct Route {
    uint64_t incarnation = 0;
    Member next_hop;
    TimePoint expiry_time;
  };

  Result<std::optional<LeaseRecord>> VerifyOwner(EngineContext& engine, const Owner& owner);
  void RecordRoute(const std::string& node_id, uint64_t incarnation,
                   const ProbeRound::Outcome& outcome);
  // Returns the last round for `owner` if it is still valid, and else starts one.
  std::shared_ptr<ProbeRound> JoinProbeRound(EngineContext& engine, const Member& owner);
  // Returns a round for `member` that has recently ended. Returns null if `member` is not
  // suspected, or if the round is still running at its report deadline.
  std::shared_ptr<ProbeRound> ProbeIfSuspected(EngineContext& engine, const Member& member);
  ProbeResult ProbeDirectly(const Member& member);
  ProbeResult RequestProbe(const Member& prober, const Member& owner);

  Membership& membership_;
  PeerTransport transport_;
  mutable Mutex mutex_;
  std::map<std::string, Route> routes_ GUARDED_BY(mutex_);                        // By node id.
  std::map<std::string, std::shared_ptr<ProbeRound>> rounds_ GUARDED_BY(mutex_);  // By node id.
  std::map<std::string, Future<ProbeResult>> probes_ GUARDED_BY(mutex_);  // By node id and URL.
  std::map<uint64_t, OwnerLocation> verifications_ GUARDED_BY(mutex_);    // By incarnation.
  std::set<std::string> closed_node_ids_ GUARDED_BY(mutex_);  // Their last probe was refused.
};

}  // namespace coldpage
