#pragma once

#include "cluster/membership.h"

namespace coldpage {

struct ForwardedRequest {
  std::string_view database_name;
  std::optional<uint64_t> token_issue_time;  // See kTokenIssueTimeField.
  std::string_view target;
  std::function<std::string_view()> get_body;  // Called only if the request is sent.
  bool is_read_only = false;                   // The client must not write.
  bool can_commit = true;        // If false, it may be resent, and the receiver refuses commits.
  bool may_take_lock = false;    // Its stream may need ownership, even if it cannot commit.
  bool can_be_returned = false;  // See kReturnedStatusCode.
  std::function<Status(uint64_t body_bytes)> check_progress;  // See PeerRequest.
};

// Sends a client's request to another node. A request that can commit is sent again only if it
// provably did not run; otherwise its failure is kCommitUnknown. Thread-safe.
class Forwarder {
 public:
  // `report_suspicion` is called with the id of a member that is stalled, or has just become
  // suspected.
  Forwarder(PeerTransport& transport, Membership& membership,
            std::function<void(const std::string&)> report_suspicion)
      : transport_(transport),
        membership_(membership),
        report_suspicion_(std::move(report_suspicion)) {}

  // Returns the placement node's response, or nullopt if this node should run the request.
  Result<std::optional<HttpResponse>> ForwardToPlacement(const ForwardedRequest& request);
  // Returns kNotFound if the node is unknown or unreachable and the request has no lasting effect.
  Result<HttpResponse> ForwardToNode(std::string_view node_id, const ForwardedRequest& request);

 private:
  PeerReply Send(const Member& peer, const ForwardedRequest& request, Duration connect_timeout,
                 Duration continue_timeout);

  PeerTransport& transport_;
  Membership& membership_;
  const std::function<void(const std::string&)> report_suspicion_;
};

}  // namespace coldpage
