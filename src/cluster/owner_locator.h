#pragma once

#include "cluster/membership.h"
#include "db/engine.h"

namespace coldpage {

// Decides what a write does about another node that owns its database: it goes to that node, it
// requests a release, or it waits for the node's revocation. Thread-safe.
//
// One node's suspicion never revokes a lease. Other members probe the owner too, and one success
// makes that member a relay. See docs/protocol.md.
class OwnerLocator {
 public:
  // Probes have their own connections. The last two arguments are those of PeerTransport.
  OwnerLocator(Membership& membership, const std::string& token, TlsContext tls_context)
      : membership_(membership),
        transport_(token, std::move(tls_context), kIdleConnectionTimeout) {}

  // Implements LeaseOptions::locate_owner.
  OwnerLocation LocateOwner(EngineContext& engine, const Owner& owner);

  // Returns the member through which the last probe reached `incarnation`, which can be that node.
  std::optional<Member> FindNextHop(const std::string& node_id, uint64_t incarnation) const;
  void ForgetNextHop(const std::string& node_id);

  // Probes a member for another node, and returns the HTTP status code of the report. Blocks.
  int ProbeForPeer(std::string_view node_id);

 private:
  // The network may have silently dropped an older connection, which would fail a probe.
  static constexpr Duration kIdleConnectionTimeout = std::chrono::seconds(10);

  enum class ProbeResult { kNoReport, kFailed, kNotServing, kServing };

  struct Route {
    uint64_t incarnation = 0;
    Member next_hop;
  };

  struct ProbeSummary {
    std::optional<Member> next_hop;
    bool is_draining = false;
    bool has_failed = false;
    TimePoint end_time;
  };

  Result<std::optional<LeaseRecord>> VerifyOwner(EngineContext& engine, const Owner& owner);
  ProbeSummary ProbeThroughMembers(EngineContext& engine, const Member& owner);
  ProbeResult ProbeDirectly(const Member& member);
  ProbeResult RequestProbe(const Member& prober, const Member& owner);

  Membership& membership_;
  PeerTransport transport_;
  mutable Mutex mutex_;
  std::map<std::string, Route> routes_ GUARDED_BY(mutex_);              // By node id.
  std::map<uint64_t, OwnerLocation> verifications_ GUARDED_BY(mutex_);  // By incarnation.
};

}  // namespace coldpage
