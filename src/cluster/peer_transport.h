#pragma once

#include <atomic>

#include "cluster/member_build.h"
#include "cluster/multiplexed_peers.h"
#include "cluster/node_load.h"
#include "net/http_connection.h"
#include "util/idle_pool.h"

namespace coldpage {

struct Member {
  std::string node_id;
  std::string url;

  bool operator==(const Member&) const = default;
};

struct PeerRequest {
  std::string_view method = "POST";
  std::string_view target;
  HttpFields fields;
  std::string_view body;
  Duration connect_timeout = std::chrono::seconds(1);
  std::optional<Duration> acknowledgement_timeout;  // Replaces the next one until the first reply.
  // The longest time without a byte from the peer. Heartbeats count.
  Duration inactivity_timeout = std::chrono::seconds(1);
  bool is_repeatable = true;  // Whether the same bytes are safe to run twice.
  // If true, the body follows the peer's "100 Continue", so a peer that failed earlier is kNotRun.
  bool waits_for_continue = false;
  bool keeps_connection = true;
  // If true, a small request to a busy peer can use a channel. Requires `is_repeatable`.
  bool can_multiplex = false;
  // Optional. Called before a connect and at a timeout. True adds kCongestionTimeout.
  std::function<bool()> is_congested;
  // Optional. Called for each heartbeat with kStalledField. True abandons the request.
  std::function<bool()> stops_at_stall;
  // Optional. Called for each heartbeat, and with the size of the response body before it is read.
  // An error abandons the request.
  std::function<Status(uint64_t body_bytes)> check_progress;
  // Optional. Before an abandoned request's connection closes, a nonempty result gets a POST.
  std::function<std::string()> get_cancellation_target;
  // If true, a kCancelled of `check_progress` sends that POST and closes only the sending side. The
  // peer's reply then states whether the request has committed. Without one, it is kAbandoned.
  bool awaits_cancelled_reply = false;
};

// The request checks whether its receiver serves.
PeerRequest MakeProbeRequest(Duration timeout);

enum class PeerOutcome {
  kReplied,
  kNotRun,     // The peer provably did not run the request.
  kNoReply,    // The peer may have run the request, or may run it later.
  kAbandoned,  // `check_progress` failed. The peer may have run the request.
};

struct PeerReply {
  PeerOutcome outcome = PeerOutcome::kReplied;
  Status error;           // Unless kReplied.
  HttpResponse response;  // If kReplied.
  // Until the first reply, interim or final.
  std::optional<Duration> acknowledgement_delay;
  bool is_stalled = false;         // The last reply has kStalledField.
  bool is_settled = false;         // The final reply has kSettledField.
  std::optional<Duration> uptime;  // From kUptimeField, also if the peer is not serving.
  std::optional<BuildInfo> build;  // If the reply announces it.
  std::optional<NodeLoad> load;    // From kLoadField, which earlier releases do not send.
};

// A request between PeerTransport::StartRequest and FinishRequest.
struct PendingPeerRequest {
  // Returns the wait for the peer's first reply, or nullopt if the request is not sent.
  std::optional<InputWait> GetWait() const;

  Member peer;
  PeerRequest request;
  std::unique_ptr<HttpConnection> connection;  // Null if none was idle.
  bool is_channel = false;                     // Of a MultiplexedConnection.
  Status write_status;
  TimePoint start_time;
  TimePoint acknowledgement_deadline;
};

// Sends requests to other nodes over pooled keep-alive connections. Repeats a request only if its
// pooled connection was closed or reset, as after a reboot of the peer's host. Thread-safe.
class PeerTransport {
 public:
  // `token` is the admin credential, or empty. `tls_context` is used for https URLs.
  // `idle_timeout` must be shorter than the server's, so that no request races with its close.
  PeerTransport(const std::string& token, TlsContext tls_context,
                Duration idle_timeout = std::chrono::minutes(4),
                Runtime& runtime = GetSystemRuntime());

  // Only nodes of the same store accept the later requests. See ReadStoreIdentity.
  void SetStoreIdentity(uint64_t identity) { store_identity_ = identity; }
  // Call it before the first request. Call CloseIdleConnections before `loops` is destroyed.
  void EnableMultiplexing(EventLoopPool& loops) { loops_ = &loops; }
  void CloseIdleConnections();
  PeerReply Send(const Member& peer, PeerRequest request);
  // The two steps of Send, between which the caller can wait for the reply without a thread. Each
  // hands off its event loop only if it has to block.
  PendingPeerRequest StartRequest(Member peer, PeerRequest request);
  PeerReply FinishRequest(PendingPeerRequest pending);

 private:
  Result<std::unique_ptr<HttpConnection>> Connect(const std::string& url, Duration timeout);
  void AddPeerFields(const Member& peer, HttpFields& fields) const;
  bool CanUseChannel(const PeerRequest& request) const;
  // Returns null if the peer has no usable MultiplexedConnection.
  std::unique_ptr<HttpConnection> TakeChannel(const std::string& url);
  // Blocks.
  Status StartMultiplexing(const Member& peer, Duration timeout);
  // Leaves `pending.connection` null if there is no such connection.
  void WriteOnIdleConnection(PendingPeerRequest& pending);
  // Takes `pending.connection`.
  PeerReply ReadReply(PendingPeerRequest& pending);

  const std::string authorization_;
  const TlsContext tls_context_;
  const Duration idle_timeout_;
  std::atomic<uint64_t> store_identity_ = 0;
  IdlePool<HttpConnection> idle_connections_;  // By URL, as is the next.
  IdlePool<HttpConnection> idle_channels_;
  EventLoopPool* loops_ = nullptr;
  MultiplexedPeers multiplexed_peers_;
};

}  // namespace coldpage
