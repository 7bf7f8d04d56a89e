#pragma once

// The header fields and timing of requests between nodes. Only a caller with the admin credential
// may use these fields.

#include <string_view>

#include "util/runtime.h"

namespace coldpage {

// The id of the node for which the request is meant. That node forwards the request again only
// after it was fenced there.
inline constexpr std::string_view kTargetNodeField = "Coldpage-Target-Node";
// Present if the client on whose behalf the request is forwarded must not write.
inline constexpr std::string_view kReadOnlyField = "Coldpage-Read-Only";
// When the token of that client was issued, in milliseconds since 1970. Absent for an admin.
inline constexpr std::string_view kTokenIssueTimeField = "Coldpage-Token-Issue-Time";
// Present if the sender resends the request only after a proof that it did not run. "Expect:
// 100-continue" implies it. The receiver lets no other request of a new stream commit.
inline constexpr std::string_view kCanCommitField = "Coldpage-Can-Commit";
// Present if the sender accepts kReturnedStatusCode.
inline constexpr std::string_view kCanReturnField = "Coldpage-Can-Return";
// Present in a heartbeat if its sender does not serve, or gets no replies from the store.
inline constexpr std::string_view kStalledField = "Coldpage-Stalled";
// In the reply to a probe: the milliseconds since the node started.
inline constexpr std::string_view kUptimeField = "Coldpage-Uptime";
// In an announcement, and in the reply to one or to a probe: the fields of the sender's BuildInfo.
inline constexpr std::string_view kVersionField = "Coldpage-Version";
inline constexpr std::string_view kMaxFormatField = "Coldpage-Max-Format";
// The sender of an announcement.
inline constexpr std::string_view kNodeIdField = "Coldpage-Node-Id";
inline constexpr std::string_view kNodeUrlField = "Coldpage-Node-Url";

inline constexpr std::string_view kJoinPath = "/internal/join";
inline constexpr std::string_view kLeavePath = "/internal/leave";
inline constexpr std::string_view kProbePath = "/internal/probe";
inline constexpr std::string_view kCrashesPath = "/internal/crashes";

// The nodes to which one client request can be forwarded, one after another.
inline constexpr size_t kMaxForwardingAttemptCount = 8;
// A request may be what kills nodes, so it is not resent after this many have closed its
// connection.
inline constexpr int kMaxLostConnectionCount = 2;
// The requests in flight while a node sends one message to many peers.
inline constexpr size_t kBroadcastConcurrency = 32;

// 307 Temporary Redirect: the request had no effect, and belongs on another node. The sender routes
// it again, with the response's body if that is not empty. If the receiver relayed it instead, its
// failure would lose the reply.
inline constexpr int kReturnedStatusCode = 307;
// 421 Misdirected Request: the node did not run the request, and is not serving.
inline constexpr int kNotServingStatusCode = 421;
// 428 Precondition Required: the request tried to commit without kCanCommitField, and had no
// effect.
inline constexpr int kCommitNotAllowedStatusCode = 428;

// A node sends "102 Processing" at this interval while it runs a forwarded request.
inline constexpr Duration kHeartbeatInterval = std::chrono::milliseconds(80);
// Without a byte from a peer or from the store for this long, a read is repeated on another node.
inline constexpr Duration kReadSilenceTimeout = 3 * kHeartbeatInterval;

}  // namespace coldpage
