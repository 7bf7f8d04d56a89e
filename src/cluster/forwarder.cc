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
  if (reply.outcome == PeerOutcome::kNoReply && reply.error.code() == StatusCode::kIoError) {
    quarantine_.ReportLostRequest(peer, request.database_name,
                                  {request.fingerprint, reply.crash_count});
  }
  if (reply.outcome == PeerOutcome::kReplied && reply.response.status_code == 200) {
    quarantine_.ReportCompletedRequest(request.database_name, request.fingerprint);
  }
  return reply;
}

Result<std::optional<Member>> Forwarder::ChoosePeer(const ForwardedRequest& request) const {
  ASSIGN_OR_RETURN(const CrashRecord record, quarantine_.CheckRequest(request.fingerprint));
  std::optional<Member> placement = membership_.FindRemotePlacement(request.database_name);
  if (placement || record.crash_count == 0 || NeedsOwnership(request)) return placement;
  // A node cannot report its own SIGKILL, so this one watches another node run the request.
  const std::vector<Member> peers = membership_.RankPeers(request.database_name, 1);
  return peers.empty() ? std::nullopt : std::optional(peers.front());
}

Result<std::optional<HttpResponse>> Forwarder::ForwardToPlacement(const ForwardedRequest& request) {
  for (size_t attempt = 0; attempt < kMaxForwardingAttemptCount; ++attempt) {
    ASSIGN_OR_RETURN(const std::optional<Member> peer, ChoosePeer(request));
    if (!peer) break;
    PeerReply reply = Send(*peer, request, kReadSilenceTimeout, kContinueTimeout);
    if (reply.outcome == PeerOutcome::kReplied) return std::move(reply.response);
    if (MayHaveCommitted(request, reply)) return MakeUnknownOutcomeError(*peer, reply);
    if (reply.outcome == PeerOutcome::kAbandoned) return reply.error;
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
