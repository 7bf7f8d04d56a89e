#include "cluster/peer_transport.h"

#include <poll.h>

#include "cluster/peer_protocol.h"

namespace coldpage {
namespace {

constexpr size_t kMaxIdleConnectionCount = 2048;
// Shorter than the server's idle timeout, so that no request races with the server's close.
constexpr Duration kIdleConnectionTimeout = std::chrono::minutes(4);
constexpr uint64_t kMaxResponseBytes = kGiB;

// Reads the final response into `reply`, and returns whether the connection can be used again.
Result<bool> ReadResponse(HttpConnection& connection, const PeerRequest& request,
                          PeerReply& reply) {
  const HttpHead* head = nullptr;
  do {
    ASSIGN_OR_RETURN(head, connection.ReadResponseHead());
    if (!request.check_progress) continue;
    if (Status status = request.check_progress(head->content_length.value_or(0)); !status.ok()) {
      reply.outcome = PeerOutcome::kAbandoned;
      return status;
    }
  } while (head->status_code < 200);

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
  auto connected = Connect(peer.url, request.connect_timeout);
  if (!connected.ok()) return {PeerOutcome::kNotRun, connected.status()};
  std::unique_ptr<HttpConnection> connection = *std::move(connected);
  connection->GetSocket().SetSendTimeout(request.silence_timeout);
  connection->GetSocket().SetReceiveTimeout(request.silence_timeout);

  request.fields.Add("Host", std::string_view(peer.url).substr(peer.url.rfind('/') + 1));
  request.fields.Add(kTargetNodeField, peer.node_id);
  if (!authorization_.empty()) request.fields.Add("Authorization", authorization_);
  // A node runs a request only after it has received the last byte.
  Status sent = connection->WriteRequest("POST", request.target, request.fields, request.body);
  if (!sent.ok()) return {PeerOutcome::kNotRun, std::move(sent)};

  PeerReply reply{.outcome = PeerOutcome::kNoReply};
  const Result<bool> is_reusable = ReadResponse(*connection, request, reply);
  if (!is_reusable.ok()) return {reply.outcome, is_reusable.status()};
  if (reply.response.status_code == kNotServingStatusCode) {
    return {PeerOutcome::kNotRun, {StatusCode::kCancelled, "the node is not serving"}};
  }
  if (*is_reusable && request.keeps_connection) {
    idle_connections_.Add(peer.url, std::move(connection), 1);
  }
  reply.outcome = PeerOutcome::kReplied;
  return reply;
}

Result<std::unique_ptr<HttpConnection>> PeerTransport::Connect(const std::string& url,
                                                               Duration timeout) {
  idle_connections_.Trim(kMaxIdleConnectionCount, kIdleConnectionTimeout);
  while (std::unique_ptr<HttpConnection> connection = idle_connections_.Take(url)) {
    // An idle connection is readable only if the peer has closed it.
    if (!connection->GetSocket().HasEvents(POLLIN)) return connection;
  }
  ASSIGN_OR_RETURN(const NodeUrl parsed_url, ParseNodeUrl(url));
  ASSIGN_OR_RETURN(
      std::unique_ptr<Socket> socket,
      Socket::Connect(parsed_url.address, parsed_url.uses_tls ? tls_context_ : nullptr, timeout));
  return std::make_unique<HttpConnection>(std::move(socket));
}

}  // namespace coldpage
