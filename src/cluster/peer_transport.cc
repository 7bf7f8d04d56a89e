#include "cluster/peer_transport.h"

#include <poll.h>

#include "cluster/peer_protocol.h"
#include "util/text.h"

namespace coldpage {
namespace {

constexpr size_t kMaxIdleConnectionCount = 2048;
constexpr uint64_t kMaxResponseBytes = kGiB;

Status MakeNotServingError() { return {StatusCode::kCancelled, "the node is not serving"}; }

bool IsCongested(const PeerRequest& request) {
  return request.is_congested && request.is_congested();
}

Result<const HttpHead*> ReadNextHead(HttpConnection& connection, const PeerRequest& request) {
  if (Status status = connection.WaitForMessage(); !status.ok()) {
    if (status.code() != StatusCode::kUnavailable || !IsCongested(request)) return status;
    connection.GetSocket().SetReceiveTimeout(kCongestionTimeout);
    RETURN_IF_ERROR(connection.WaitForMessage());
    connection.GetSocket().SetReceiveTimeout(request.inactivity_timeout);
  }
  return connection.ReadResponseHead();
}

// Sends the request, and returns the head of the first response to it. Sets `reply.outcome` to
// kNoReply once the peer can run the request.
Result<const HttpHead*> SendRequest(HttpConnection& connection, const PeerRequest& request,
                                    PeerReply& reply) {
  Socket& socket = connection.GetSocket();
  const TimePoint start_time = GetSystemRuntime().GetTime();
  socket.SetSendTimeout(request.inactivity_timeout);
  socket.SetReceiveTimeout(request.acknowledgement_timeout.value_or(request.inactivity_timeout));
  if (request.waits_for_continue) {
    RETURN_IF_ERROR(connection.WriteRequestHead(request.method, request.target, request.fields,
                                                request.body.size()));
  } else {
    RETURN_IF_ERROR(
        connection.WriteRequest(request.method, request.target, request.fields, request.body));
    reply.outcome = PeerOutcome::kNoReply;  // A node runs a request after its last byte.
  }
  ASSIGN_OR_RETURN(const HttpHead* head, ReadNextHead(connection, request));
  reply.acknowledgement_delay = GetSystemRuntime().GetTime() - start_time;
  socket.SetReceiveTimeout(request.inactivity_timeout);
  if (head->status_code != 100 || !request.waits_for_continue) return head;
  RETURN_IF_ERROR(socket.Send(request.body));
  reply.outcome = PeerOutcome::kNoReply;
  return ReadNextHead(connection, request);
}

// Reads the final response into `reply`, and returns whether the connection can be used again.
Result<bool> Exchange(HttpConnection& connection, const PeerRequest& request, PeerReply& reply) {
  ASSIGN_OR_RETURN(const HttpHead* head, SendRequest(connection, request, reply));
  for (;;) {
    if (request.check_progress) {
      const Status status = request.check_progress(head->content_length.value_or(0));
      if (!status.ok()) reply.outcome = PeerOutcome::kAbandoned;
      RETURN_IF_ERROR(status);
    }
    if (head->status_code >= 200) break;
    if (request.stops_at_stall && !head->FindField(kStalledField).empty() &&
        request.stops_at_stall()) {
      reply.is_stalled = true;
      return Status(StatusCode::kUnavailable, "the node gets no replies from the store");
    }
    ASSIGN_OR_RETURN(head, ReadNextHead(connection, request));
  }

  if (!head->FindField(kPeerRefusedField).empty()) {
    reply.outcome = PeerOutcome::kNotRun;
    return Status(StatusCode::kUnavailable, "it does not accept this node's COLDPAGE_TOKEN");
  }
  if (const auto uptime = ParseUnsigned(head->FindField(kUptimeField))) {
    reply.uptime = std::chrono::milliseconds(*uptime);
  }
  reply.is_stalled = !head->FindField(kStalledField).empty();
  reply.is_settled = !head->FindField(kSettledField).empty();
  reply.build = ParseBuildFields(*head);
  reply.load = ParseNodeLoad(head->FindField(kLoadField));
  HttpResponse& response = reply.response;
  response.status_code = head->status_code;
  response.content_type = head->FindField("Content-Type");
  for (const std::string_view name : {"Server-Timing", "Retry-After"}) {
    if (const auto value = head->FindField(name); !value.empty()) response.fields.Add(name, value);
  }
  response.body.reserve(std::min(head->content_length.value_or(0), kMaxResponseBytes));
  RETURN_IF_ERROR(connection.ReadBody(kMaxResponseBytes, [&](std::string_view bytes) {
    response.body.append(bytes);
    return Status();
  }));
  return head->is_keep_alive;
}

}  // namespace

PeerRequest MakeProbeRequest(Duration timeout) {
  return {.target = kProbePath, .connect_timeout = timeout, .inactivity_timeout = timeout};
}

PeerTransport::PeerTransport(const std::string& token, TlsContext tls_context,
                             Duration idle_timeout, Runtime& runtime)
    : authorization_(token.empty() ? "" : "Bearer " + token),
      tls_context_(std::move(tls_context)),
      idle_timeout_(idle_timeout),
      idle_connections_(runtime) {}

PeerReply PeerTransport::Send(const Member& peer, PeerRequest request) {
  request.fields.Add("Host", std::string_view(peer.url).substr(peer.url.rfind('/') + 1));
  request.fields.Add(kTargetNodeField, peer.node_id);
  if (store_identity_ != 0)
    request.fields.Add(kStoreIdentityField, std::to_string(store_identity_));
  if (!authorization_.empty()) request.fields.Add("Authorization", authorization_);
  if (request.waits_for_continue) request.fields.Add("Expect", "100-continue");

  // An attempt that did not run says nothing about an earlier one, which may have killed the peer.
  std::optional<PeerReply> lost_reply;
  idle_connections_.Trim(kMaxIdleConnectionCount, idle_timeout_);
  while (std::unique_ptr<HttpConnection> connection = idle_connections_.Take(peer.url)) {
    // An idle connection is readable only if the peer has closed it.
    if (connection->GetSocket().HasEvents(POLLIN)) continue;
    PeerReply reply = SendOnConnection(std::move(connection), peer, request);
    const bool can_repeat = reply.outcome == PeerOutcome::kNotRun ||
                            (reply.outcome == PeerOutcome::kNoReply && request.is_repeatable);
    if (!can_repeat || reply.error.code() != StatusCode::kIoError) return reply;
    if (reply.outcome == PeerOutcome::kNoReply && !lost_reply) lost_reply = std::move(reply);
  }
  auto connection = Connect(
      peer.url, request.connect_timeout + (IsCongested(request) ? kCongestionTimeout : Duration()));
  PeerReply reply = connection.ok() ? SendOnConnection(*std::move(connection), peer, request)
                                    : PeerReply{PeerOutcome::kNotRun, connection.status()};
  if (lost_reply && reply.error.code() == StatusCode::kIoError) return *std::move(lost_reply);
  return reply;
}

PeerReply PeerTransport::SendOnConnection(std::unique_ptr<HttpConnection> connection,
                                          const Member& peer, const PeerRequest& request) {
  PeerReply reply{.outcome = PeerOutcome::kNotRun};
  const Result<bool> is_reusable = Exchange(*connection, request, reply);
  if (reply.outcome == PeerOutcome::kAbandoned && request.get_cancellation_target) {
    if (const std::string target = request.get_cancellation_target(); !target.empty()) {
      Send(peer, {.target = target,
                  .connect_timeout = kProbeTimeout,
                  .inactivity_timeout = kProbeTimeout});
    }
  }
  if (!is_reusable.ok()) {
    return {reply.outcome, is_reusable.status(), {}, reply.acknowledgement_delay, reply.is_stalled};
  }
  if (*is_reusable && request.keeps_connection) {
    idle_connections_.Add(peer.url, std::move(connection), 1);
  }
  if (reply.response.status_code == kNotServingStatusCode) {
    return {.outcome = PeerOutcome::kNotRun,
            .error = MakeNotServingError(),
            .is_stalled = reply.is_stalled,
            .uptime = reply.uptime,
            .build = reply.build,
            .load = reply.load};
  }
  reply.outcome = PeerOutcome::kReplied;
  return reply;
}

Result<std::unique_ptr<HttpConnection>> PeerTransport::Connect(const std::string& url,
                                                               Duration timeout) {
  ASSIGN_OR_RETURN(const NodeUrl parsed_url, ParseNodeUrl(url));
  ASSIGN_OR_RETURN(
      std::unique_ptr<Socket> socket,
      Socket::Connect(parsed_url.address, parsed_url.uses_tls ? tls_context_ : nullptr, timeout));
  return std::make_unique<HttpConnection>(std::move(socket));
}

}  // namespace coldpage
