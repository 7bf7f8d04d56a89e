#include "cluster/forwarder.h"

#include "cluster/peer_protocol.h"
#include "util/log.h"

namespace coldpage {
namespace {

// Before the body of a write is sent. Giving up moves the database to another node.
constexpr Duration kContinueTimeout = 2 * kReadSilenceTimeout;
// Used where giving up fails the client's request.
constexpr Duration kLongTimeout = std::chrono::seconds(2);

bool NeedsOwnership(const ForwardedRequest& request) {
  return request.can_commit || request.may_take_lock;
}

bool MayHaveCommitted(const ForwardedRequest& request, const PeerReply& reply) {
  return request.can_commit && reply.outcome != PeerOutcome::kNotRun;
}

Status MakeUnknownOutcomeError(const Member& peer, const PeerReply& reply) {
  return MakeError(StatusCode::kCommitUnknown,
                   "the request was sent to node {}, and no reply was received ({}); its writes "
                   "may or may not be saved",
                   peer.node_id, reply.error.message());
}

}  // namespace

PeerReply Forwarder::Send(const Member& peer, const ForwardedRequest& request,
                          Duration connect_timeout, Duration continue_timeout) {
  // A revocation takes a lease duration, so it starts before the peer's lease has expired.
  const auto handle_stall = [&]() -> Status {
    report_suspicion_(peer.node_id);
    return request.can_commit ? Status() : Status(StatusCode::kUnavailable, "the node is stalled");
  };
  PeerRequest peer_request{
      .target = request.target,
      .body = request.get_body(),
      .connect_timeout = connect_timeout,
      .silence_timeout = request.can_commit ? kLongTimeout : kReadSilenceTimeout,
      .continue_timeout = request.can_commit ? std::optional(continue_timeout) : std::nullopt,
      .handle_stall = std::cref(handle_stall),
      .check_progress = std::cref(request.check_progress)};
  if (!request.check_progress) peer_request.check_progress = nullptr;
  if (request.is_read_only) peer_request.fields.Add(kReadOnlyField, "true");
  if (request.can_commit) peer_request.fields.Add(kCanCommitField, "true");
  if (request.can_be_returned) peer_request.fields.Add(kCanReturnField, "true");
  if (request.token_issue_time) {
    peer_request.fields.Add(kTokenIssueTimeField, std::to_string(*request.token_issue_time));
  }
  PeerReply reply = transport_.Send(peer, std::move(peer_request));
  const bool has_failed =
      reply.outcome == PeerOutcome::kNotRun || reply.outcome == PeerOutcome::kNoReply;
  if (has_failed && membership_.SetSuspected(peer.node_id, true)) {
    GetLogger().warn("suspecting node {}: {}", peer.node_id, reply.error.message());
    report_suspicion_(peer.node_id);
  }
  return reply;
}

Result<std::optional<HttpResponse>> Forwarder::ForwardToPlacement(const ForwardedRequest& request) {
  int lost_connection_count = 0;
  for (size_t attempt = 0; attempt < kMaxForwardingAttemptCount; ++attempt) {
    const std::optional<Member> peer = membership_.FindRemotePlacement(request.database_name);
    if (!peer) break;
    PeerReply reply = Send(*peer, request, kReadSilenceTimeout, kContinueTimeout);
    if (reply.outcome == PeerOutcome::kReplied) return std::move(reply.response);
    if (MayHaveCommitted(request, reply)) return MakeUnknownOutcomeError(*peer, reply);
    if (reply.outcome == PeerOutcome::kAbandoned) return reply.error;
    if (reply.outcome == PeerOutcome::kNoReply && reply.error.code() == StatusCode::kIoError &&
        ++lost_connection_count == kMaxLostConnectionCount) {
      return MakeError(StatusCode::kUnavailable, "{} nodes failed while they ran the request",
                       lost_connection_count);
    }
    // A read needs no ownership, so it does not risk a second timeout at the next choice.
    if (!NeedsOwnership(request) && reply.error.code() == StatusCode::kUnavailable) break;
  }
  return std::nullopt;
}

Result<HttpResponse> Forwarder::ForwardToNode(std::string_view node_id,
                                              const ForwardedRequest& request) {
  const std::optional<Member> peer = membership_.FindMember(node_id);
  if (!peer) return MakeError(StatusCode::kNotFound, "node {:?} is not a member", node_id);
  PeerReply reply = Send(*peer, request, kLongTimeout, kLongTimeout);
  if (reply.outcome == PeerOutcome::kReplied) return std::move(reply.response);
  if (MayHaveCommitted(request, reply)) return MakeUnknownOutcomeError(*peer, reply);
  if (reply.outcome == PeerOutcome::kAbandoned) return reply.error;
  return MakeError(StatusCode::kNotFound, "node {} is unreachable: {}", node_id,
                   reply.error.message());
}

}  // namespace coldpage
