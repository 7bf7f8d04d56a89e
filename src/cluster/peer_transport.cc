#include "cluster/peer_transport.h"

#include <poll.h>

#include "cluster/peer_protocol.h"
#include "util/text.h"

namespace coldpage {
namespace {

constexpr size_t kMaxIdleConnectionCount = 2048;
// Shorter than the server's idle timeout, so that no request races with the server's close.
constexpr Duration kIdleConnectionTimeout = std::chrono::minutes(4);
constexpr uint64_t kMaxResponseBytes = kGiB;

// Sends the request, and returns the head of the first response to it. Sets `reply.outcome` to
// kNoReply once the peer can run the request.
Result<const HttpHead*> SendRequest(HttpConnection& connection, const PeerRequest& request,
                                    PeerReply& reply) {
  Socket& socket = connection.GetSocket();
  socket.SetSendTimeout(request.silence_timeout);
  if (request.continue_timeout) {
    socket.SetReceiveTimeout(*request.continue_timeout);
    RETURN_IF_ERROR(
        connection.WriteRequestHead("POST", request.target, request.fields, request.body.size()));
    ASSIGN_OR_RETURN(const HttpHead* head, connection.ReadResponseHead());
    if (head->status_code != 100) return head;
    RETURN_IF_ERROR(socket.Send(request.body));
  } else {
    RETURN_IF_ERROR(connection.WriteRequest("POST", request.target, request.fields, request.body));
  }
  reply.outcome = PeerOutcome::kNoReply;  // A node runs a request after its last byte.
  socket.SetReceiveTimeout(request.silence_timeout);
  return connection.ReadResponseHead();
}

// Reads the final response into `reply`, and returns whether the connection can be used again.
Result<bool> Exchange(HttpConnection& connection, const PeerRequest& request, PeerReply& reply) {
  ASSIGN_OR_RETURN(const HttpHead* head, SendRequest(connection, request, reply));
  const auto abandon_on_error = [&reply](PeerOutcome outcome, Status status) {
    if (!status.ok()) reply.outcome = outcome;
    return status;
  };
  for (;;) {
    if (request.check_progress) {
      RETURN_IF_ERROR(abandon_on_error(PeerOutcome::kAbandoned,
                                       request.check_progress(head->content_length.value_or(0))));
    }
    if (head->status_code >= 200) break;
    if (request.handle_stall && !head->FindField(kStalledField).empty()) {
      RETURN_IF_ERROR(abandon_on_error(PeerOutcome::kStalled, request.handle_stall()));
    }
    ASSIGN_OR_RETURN(head, connection.ReadResponseHead());
  }

  if (const auto uptime = ParseUnsigned(head->FindField(kUptimeField))) {
    reply.uptime = std::chrono::milliseconds(*uptime);
  }
  reply.build = ParseBuildFields(*head);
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

PeerTransport::PeerTransport(const std::string& token, TlsContext tls_context)
    : authorization_(token.empty() ? "" : "Bearer " + token),
      tls_context_(std::move(tls_context)) {}

PeerReply PeerTransport::Send(const Member& peer, PeerRequest request) {
  request.fields.Add("Host", std::string_view(peer.url).substr(peer.url.rfind('/') + 1));
  request.fields.Add(kTargetNodeField, peer.node_id);
  if (!authorization_.empty()) request.fields.Add("Authorization", authorization_);
  if (request.continue_timeout) request.fields.Add("Expect", "100-continue");

  // An attempt that did not run says nothing about an earlier one, which may have killed the peer.
  std::optional<PeerReply> lost_reply;
  idle_connections_.Trim(kMaxIdleConnectionCount, kIdleConnectionTimeout);
  while (std::unique_ptr<HttpConnection> connection = idle_connections_.Take(peer.url)) {
    // An idle connection is readable only if the peer has closed it.
    if (connection->GetSocket().HasEvents(POLLIN)) continue;
    PeerReply reply = SendOnConnection(std::move(connection), peer, request);
    const bool can_repeat = reply.outcome == PeerOutcome::kNotRun ||
                            (reply.outcome == PeerOutcome::kNoReply && !request.continue_timeout);
    if (!can_repeat || reply.error.code() != StatusCode::kIoError) return reply;
    if (reply.outcome == PeerOutcome::kNoReply && !lost_reply) lost_reply = std::move(reply);
  }
  auto connection = Connect(peer.url, request.connect_timeout);
  PeerReply reply = connection.ok() ? SendOnConnection(*std::move(connection), peer, request)
                                    : PeerReply{PeerOutcome::kNotRun, connection.status()};
  if (lost_reply && reply.error.code() == StatusCode::kIoError) return *std::move(lost_reply);
  return reply;
}

PeerReply PeerTransport::SendProbe(const Member& peer) {
  return Send(peer, {.target = kProbePath,
                     .connect_timeout = kReadSilenceTimeout,
                     .silence_timeout = kReadSilenceTimeout});
}

PeerReply PeerTransport::SendOnConnection(std::unique_ptr<HttpConnection> connection,
                                          const Member& peer, const PeerRequest& request) {
  PeerReply reply{.outcome = PeerOutcome::kNotRun};
  const Result<bool> is_reusable = Exchange(*connection, request, reply);
  if (!is_reusable.ok()) return {reply.outcome, is_reusable.status()};
  if (reply.response.status_code == kNotServingStatusCode) {
    return {.outcome = PeerOutcome::kNotRun,
            .error = {StatusCode::kCancelled, "the node is not serving"},
            .uptime = reply.uptime};
  }
  if (*is_reusable && request.keeps_connection) {
    idle_connections_.Add(peer.url, std::move(connection), 1);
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
