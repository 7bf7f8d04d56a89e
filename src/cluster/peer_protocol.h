#pragma once

// The header fields and timing of requests between nodes. Only a caller with the admin credential
// may use these fields.

#include <algorithm>
#include <string_view>

#include "util/runtime.h"

namespace coldpage {

// The id of the node for which the request is meant.
inline constexpr std::string_view kTargetNodeField = "Coldpage-Target-Node";
// Identifies the sender's store. Earlier builds neither send nor check it.
inline constexpr std::string_view kStoreIdentityField = "Coldpage-Store";
// Present if the client on whose behalf the request is forwarded must not write.
inline constexpr std::string_view kReadOnlyField = "Coldpage-Read-Only";
// When the token of that client was issued, in milliseconds since 1970. Absent for an admin.
inline constexpr std::string_view kTokenIssueTimeField = "Coldpage-Token-Issue-Time";
// That token's SqlLimits and subject in base64url, if it has any.
inline constexpr std::string_view kSqlLimitsField = "Coldpage-Sql-Limits";
inline constexpr std::string_view kTokenSubjectField = "Coldpage-Token-Subject";
// Present if the sender knows that the request can commit. "Expect: 100-continue" implies it. The
// receiver lets no other request of a new stream commit.
inline constexpr std::string_view kCanCommitField = "Coldpage-Can-Commit";
// In a request to a database's owner: the incarnation, the manifest's version and the node id. A
// request with a baton names its stream's node to a relay, with two zeros.
inline constexpr std::string_view kOwnerField = "Coldpage-Owner";
// The ids of the nodes that have failed to run the request.
inline constexpr std::string_view kFailedNodesField = "Coldpage-Failed-Nodes";
// The milliseconds since the request reached its entry node, if there are at least
// kAcknowledgementDelay. Release 0.4.0 neither sends nor reads it.
inline constexpr std::string_view kElapsedTimeField = "Coldpage-Elapsed-Time";
// Present in a heartbeat or the reply to a probe if its sender gets no replies from the store.
inline constexpr std::string_view kStalledField = "Coldpage-Stalled";
// In a reply with status 401: it concerns the sending node's token, and not that of its client.
inline constexpr std::string_view kPeerRefusedField = "Coldpage-Peer-Refused";
// Present in the reply to a resent request if it also covers the request's earlier copies.
inline constexpr std::string_view kSettledField = "Coldpage-Settled";
// Present in a copy without a body, which only asks for the cached reply of an earlier copy.
inline constexpr std::string_view kCachedReplyField = "Coldpage-Cached-Reply";
// Only for a native libSQL client: the Router::GetProcessName of the node that it is connected to.
inline constexpr std::string_view kEntryProcessField = "Coldpage-Entry-Process";
// In a request that can leave a lock held: the id of the node that its client is connected to.
// Release 0.4.0 neither sends nor reads it.
inline constexpr std::string_view kEntryNodeField = "Coldpage-Entry-Node";
// In a probe: the milliseconds for which its sender has tried to renew its lease. An idle node
// writes nothing, so the receiver then renews its own. Release 0.4.0 neither sends nor reads it.
inline constexpr std::string_view kRenewalAgeField = "Coldpage-Renewal-Age";
// In the reply to a probe: the milliseconds since the node started.
inline constexpr std::string_view kUptimeField = "Coldpage-Uptime";
// In the reply to a probe or a forwarded query, and in a handover's requests: see NodeLoad.
inline constexpr std::string_view kLoadField = "Coldpage-Load";
// In a handover's requests: its reason, and the CPUs that the database uses.
inline constexpr std::string_view kHandoverField = "Coldpage-Handover";
// In its second request: the epoch that the sender has released.
inline constexpr std::string_view kReleasedEpochField = "Coldpage-Released-Epoch";
// Present in a read that its receiver runs, whichever node owns the database.
inline constexpr std::string_view kOffloadedField = "Coldpage-Offloaded";
// Present in a read that its sender can run instead: that node's wake backlog in microseconds.
inline constexpr std::string_view kWakeBacklogField = "Coldpage-Wake-Backlog";
// In an announcement, and in the reply to one or to a probe: the fields of the sender's BuildInfo.
inline constexpr std::string_view kVersionField = "Coldpage-Version";
inline constexpr std::string_view kMaxFormatField = "Coldpage-Max-Format";
// The sender of an announcement or a handover, or the member that an indirect probe is about.
inline constexpr std::string_view kNodeIdField = "Coldpage-Node-Id";
inline constexpr std::string_view kNodeUrlField = "Coldpage-Node-Url";

inline constexpr std::string_view kJoinPath = "/internal/join";
inline constexpr std::string_view kLeavePath = "/internal/leave";
inline constexpr std::string_view kProbePath = "/internal/probe";
// After status 101, the connection is a MultiplexedConnection. Release 0.3.0 replies with 404.
inline constexpr std::string_view kMultiplexPath = "/internal/multiplex";
inline constexpr std::string_view kIndirectProbePath = "/internal/indirect-probe";
inline constexpr std::string_view kCrashesPath = "/internal/crashes";
inline constexpr std::string_view kDatabaseCrashesPath = "/internal/database-crashes";
// The body has the ids of members that do not reply, separated by spaces.
inline constexpr std::string_view kSilentNodesPath = "/internal/silent-nodes";
// The reply's body is Router::GetProcessName, also while the node does not serve.
inline constexpr std::string_view kProcessNamePath = "/internal/process-name";
// Followed by a database's name.
inline constexpr std::string_view kHandoverPathPrefix = "/internal/handover/";
// Each is followed by a baton.
inline constexpr std::string_view kRenewStreamPathPrefix = "/internal/renew-stream/";
inline constexpr std::string_view kCloseStreamPathPrefix = "/internal/close-stream/";
// Followed by the RequestId::nonce of a forwarded request whose client has disconnected.
inline constexpr std::string_view kCancelRequestPathPrefix = "/internal/cancel-request/";

// After this many nodes have failed to run a request, it goes only to the database's owner.
inline constexpr size_t kMaxFailedNodeCount = 8;
// The other members that probe an unreachable owner.
inline constexpr size_t kMaxProberCount = 7;
// A request may be what kills nodes, so it is not resent after this many have closed its
// connection, or have stayed silent since they ran it.
inline constexpr size_t kMaxLostConnectionCount = 2;
// The requests in flight while a node sends one message to many peers.
inline constexpr size_t kBroadcastConcurrency = 32;

// 412 Precondition Failed: the request had no effect, and kOwnerField is outdated.
inline constexpr int kNotOwnerStatusCode = 412;
// 421 Misdirected Request: the node did not run the request, and is not serving.
inline constexpr int kNotServingStatusCode = 421;
// 425 Too Early: the node did not run a request with kWakeBacklogField. The body is its own
// backlog.
inline constexpr int kWakeDeclinedStatusCode = 425;
// 428 Precondition Required: the request tried to commit without kCanCommitField, and had no
// effect.
inline constexpr int kCommitNotAllowedStatusCode = 428;
// 502 Bad Gateway: a relay got no reply from the owner, which may have run the request.
inline constexpr int kRelayFailedStatusCode = 502;

// A node sends "102 Processing" while it runs a forwarded request: first after this delay, as an
// acknowledgement, and then at the interval.
inline constexpr Duration kAcknowledgementDelay = std::chrono::milliseconds(10);
inline constexpr Duration kHeartbeatInterval = std::chrono::milliseconds(80);
// Without a first byte, or without a further one, a request is resent. See AcknowledgementTimer.
inline constexpr Duration kMinAcknowledgementTimeout = std::chrono::milliseconds(50);
inline constexpr Duration kInactivityTimeout = 3 * kHeartbeatInterval;
// For a write that cannot be resent, before its body is sent.
inline constexpr Duration kContinueTimeout = 2 * kInactivityTimeout;
// Used where a timeout fails the client's request or stream.
inline constexpr Duration kLongInactivityTimeout = std::chrono::seconds(2);
// Failed probes lead to a revocation, so this must outlast the stalls of a loaded network.
inline constexpr Duration kProbeTimeout = std::chrono::milliseconds(450);
// Also for a request on a route that a probe has found, since its link can be that slow.
inline constexpr Duration kProbeReportTimeout = kProbeTimeout + kHeartbeatInterval;
// Extends the timeouts of requests while Membership::HasManySuspects.
inline constexpr Duration kCongestionTimeout = std::chrono::seconds(1);
// An ended suspicion still counts for Membership::HasManySuspects for this long.
inline constexpr Duration kRecentSuspicionTime = std::chrono::seconds(1);
// An older failed probe does not justify a revocation.
inline constexpr Duration kMaxProbeAge = std::chrono::milliseconds(400);
// A node is isolated after it has lacked the store for this long while a peer had it. Nodes notice
// the start and the end of an outage at different times.
inline constexpr Duration kIsolationDelay = std::chrono::seconds(1);
// After this time, a request that is fenced does not run on the same node again.
inline constexpr Duration kRoutingTimeout = std::chrono::seconds(10);
// A copy that starts near or after its request's deadline can wait for this long. A node's failure
// would otherwise fail every request that has run for longer than the timeout.
inline constexpr Duration kLateCopyWaitTime = std::chrono::seconds(5);

// Returns when a copy that starts now stops waiting. `arrival_time` is that on the entry node.
inline TimePoint ComputeWaitDeadline(TimePoint arrival_time, Duration timeout) {
  return std::max(arrival_time + timeout, GetSystemRuntime().GetTime() + kLateCopyWaitTime);
}

static_assert(kMinAcknowledgementTimeout < kProbeTimeout);
static_assert(kContinueTimeout < kLongInactivityTimeout);

}  // namespace coldpage
