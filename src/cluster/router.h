#pragma once

// Decides which node runs a request, and sends it there. See docs/internals/protocol.md.
//
// Invariants:
//  1. A hop leads to the owner that the sender knows, or to a member with a better rank. The
//     receiver of the former runs the request or returns it, so there is no cycle.
//  2. A request that may have committed is sent again only with an identity that is marked as
//     resent. After that, each error of the router is kCommitUnknown, and so is a peer's error
//     without kSettledField.
//  3. A read of a new stream never waits for the verification of a failure.
//  4. Every deadline of a request counts from `arrival_time`, when it reached its entry node.

#include "cluster/acknowledgement_timer.h"
#include "cluster/owner_locator.h"
#include "cluster/store_fault_monitor.h"
#include "db/commit/routing_state.h"
#include "db/manifest/request_records.h"

namespace coldpage {

// What the sender of a request knew. It is empty for a client's request.
struct RoutingHistory {
  bool is_forwarded = false;
  KnownOwner owner;  // Has a node id if the request was sent to the database's owner.
  std::vector<std::string> failed_node_ids;
  Duration elapsed_time{0};  // See kElapsedTimeField.
};

// Requires that the sender has the admin credential.
RoutingHistory ParseRoutingHistory(const HttpHead& head);

struct Hop {
  Member peer;
  KnownOwner owner;  // Has a node id if `peer` is the owner, or relays to it.
  Duration acknowledgement_timeout = kInactivityTimeout;
  Duration inactivity_timeout = kInactivityTimeout;
};

// A copy that has been sent, and whose reply has not been read.
struct PendingCopy {
  Hop hop;
  PendingPeerRequest request;
};

struct RoutedRequest {
  bool IsResent() const { return resendable_identity != nullptr && resendable_identity->is_resent; }

  const std::string& database_name;
  std::string_view method = "POST";
  std::string_view target;
  // Sets the body and adds the fields of each copy that is sent.
  std::function<void(PeerRequest&)> prepare_copy;
  std::function<bool()> is_client_disconnected;
  bool can_commit = true;      // If false, it is always resent, and the receiver refuses commits.
  bool may_take_lock = false;  // Its stream may need ownership, even if it cannot commit.
  RequestIdentity* resendable_identity = nullptr;  // Null for an admin request.
  RoutingHistory history;
  TimePoint arrival_time = GetSystemRuntime().GetTime() - history.elapsed_time;
  // If true, and the request's first step is to send a copy, the router sets `pending_copy` and
  // returns an empty response. The caller repeats its call after that copy's wait.
  bool can_suspend = false;
  std::optional<PendingCopy> pending_copy;
  std::string replying_node_id;  // Of the last copy that got a final reply.
};

// Thread-safe.
class Router {
 public:
  // An error with kFenced means that nothing was saved, and that the request must be routed again.
  using LocalHandler = std::function<Result<HttpResponse>()>;

  // `is_serving` returns whether this node accepts new requests from other nodes.
  Router(Engine& engine, PeerTransport& transport, Membership& membership, OwnerLocator& locator,
         std::function<bool()> is_serving)
      : engine_(engine),
        transport_(transport),
        membership_(membership),
        locator_(locator),
        is_serving_(std::move(is_serving)) {}

  Result<HttpResponse> RouteRequest(RoutedRequest& request, const LocalHandler& run_locally);
  // With `allows_relay`, it reaches a suspected node through another member. Returns kNotFound if
  // the node is unknown or unreachable, and the request either has no lasting effect or is now
  // marked as resent.
  Result<HttpResponse> ForwardToNode(std::string_view node_id, RoutedRequest& request,
                                     bool allows_relay);
  // Asks the possible earlier owners of the database for their reply to another copy of `request`.
  std::optional<HttpResponse> FetchCachedReply(const RoutedRequest& request);
  // Returns whether RouteRequest would now send `request` to another node that owns its database.
  // False while this node does not serve.
  bool IsOwnedRemotely(const RoutedRequest& request) const;
  // Returns whether another node owns the database, and replies that it does not serve. Blocks for
  // a manifest read and a round of probes, but only while a member is suspected. If the
  // owner serves, IsOwnedRemotely is true afterwards.
  bool IsOwnerDraining(const std::string& database_name);
  // Returns whether the node that sent a request at `request_time` has stopped replying since.
  // Blocks for a round of probes at most, and only while that node is suspected.
  bool HasNodeFailedSince(const std::string& node_id, TimePoint request_time);

  // Returns whether this node's heartbeats should make their receivers resend.
  bool IsStalled() const;
  // Does not block.
  HttpResponse MakeProbeResponse(const HttpHead& probe) const;
  // Returns "NODE_ID URL NONCE INCARNATION". The first three identify the process.
  std::string GetProcessName() const;
  // Returns whether the process with that GetProcessName replies, directly or through its lease.
  // Blocks, and revokes the lease of a process that does neither.
  bool IsProcessRunning(const std::string& process_name);
  // Calls SetIsolated. Call it periodically, from one thread. Blocks for a probe at most.
  void UpdateIsolation();
  // See StoreFaultMonitor::IsFaultShared. False while this node drains.
  bool IsStoreFaultShared() const;

 private:
  bool AcceptsRequests() const { return is_serving_() && !engine_.IsStoreUnreachable(); }
  bool IsStoreStable() const;  // See NodeLease.
  // Returns whether the store accepts no request of this node, it does not drain, and no peer is
  // known to have the store.
  bool IsInSharedOutage() const;
  // Blocks until IsStoreStable, or until this node is isolated or drains. The wait also ends once
  // the store has replied for kMaxWaitAfterOutage. Returns an error in a long outage, at
  // `deadline`, or once the client of `request` has disconnected.
  Status WaitForStableStore(const RoutedRequest& request, TimePoint deadline) const;
  // True for a read, which can run anywhere, while this node is not under load.
  bool IsResendCheap(const RoutedRequest& request) const;
  Duration GetAcknowledgementTimeout(const RoutedRequest& request) const;
  // These return nullopt if this node should run the request.
  std::optional<Hop> ChooseHop(const RoutedRequest& request) const;
  std::optional<Hop> ChooseOwnerHop(const RoutedRequest& request, const KnownOwner& owner) const;

  Result<HttpResponse> RunAsOwner(const RoutedRequest& request, const LocalHandler& run_locally);
  HttpResponse RelayToOwner(RoutedRequest& request);
  Result<HttpResponse> RunOrForward(RoutedRequest& request, const LocalHandler& run_locally);
  // Directly or through another member. Blocks for a round of probes at most.
  bool IsNodeReachable(const std::string& node_id);
  // Probes the node's uptime. Returns false if it does not reply within kProbeTimeout.
  bool HasNodeRestartedSince(const std::string& node_id, TimePoint send_time);
  // Finishes `request.pending_copy` if there is one. Also records a failure, in this node's state
  // and in `request`. Returns an empty reply if it suspends the request.
  PeerReply SendCopy(const Hop& hop, RoutedRequest& request);
  // Returns the best-ranked members, and then the suspected ones.
  std::vector<Member> SelectPeers(std::string_view ranking_key, size_t max_count) const;
  // Sends `request` to all `peers` in parallel.
  std::vector<PeerReply> SendToPeers(const std::vector<Member>& peers, const PeerRequest& request);
  PeerRequest CreateCopy(const Hop& hop, const RoutedRequest& request) const;

  Engine& engine_;
  PeerTransport& transport_;
  Membership& membership_;
  OwnerLocator& locator_;
  const std::function<bool()> is_serving_;
  const TimePoint start_time_ = GetSystemRuntime().GetTime();
  const uint64_t process_nonce_ = GetSystemRuntime().GenerateRandom();
  AcknowledgementTimer acknowledgement_timer_;
  StoreFaultMonitor store_fault_monitor_;
};

}  // namespace coldpage
