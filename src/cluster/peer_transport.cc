#include "cluster/peer_transport.h"

#include <poll.h>

#include "cluster/peer_protocol.h"
#include "util/exceptions.h"
#include "util/text.h"

namespace coldpage {
namespace {

constexpr size_t kMaxIdleConnectionCount = 2048;
constexpr uint64_t kMaxResponseBytes = kGiB;
// The send buffer of an idle connection accepts such a body at once.
constexpr size_t kMaxNonBlockingBodyBytes = 8 * kKiB;

Status MakeNotServingError() { return {StatusCode::kCancelled, "the node is not serving"}; }

bool IsCongested(const PeerRequest& request) {
  return request.is_congested && request.is_congested();
}

Duration GetAcknowledgementTimeout(const PeerRequest& request) {
  return request.acknowledgement_timeout.value_or(request.inactivity_timeout);
}

// Precedes each receive that can block, other than that of the first reply.
void PrepareWait(HttpConnection& connection, Duration timeout) {
  HandOffEventLoop();
  connection.GetSocket().SetReceiveTimeout(timeout);
}

Result<const HttpHead*> ReadNextHead(HttpConnection& connection, const PeerRequest& request) {
  if (Status status = connection.WaitForMessage(); !status.ok()) {
    if (status.code() != StatusCode::kUnavailable || !IsCongested(request)) return status;
    PrepareWait(connection, kCongestionTimeout);
    RETURN_IF_ERROR(connection.WaitForMessage());
    PrepareWait(connection, request.inactivity_timeout);
  }
  return connection.ReadResponseHead();
}

void WriteRequest(PendingPeerRequest& pending) {
  const PeerRequest& request = pending.request;
  HttpConnection& connection = *pending.connection;
  if (request.body.size() > kMaxNonBlockingBodyBytes) HandOffEventLoop();
  pending.start_time = GetSystemRuntime().GetTime();
  connection.GetSocket().SetSendTimeout(request.inactivity_timeout);
  pending.write_status =
      request.waits_for_continue
          ? connection.WriteRequestHead(request.method, request.target, request.fields,
                                        request.body.size())
          : connection.WriteRequest(request.method, request.target, request.fields, request.body);
  pending.acknowledgement_deadline =
      GetSystemRuntime().GetTime() + GetAcknowledgementTimeout(request);
}

// Returns the head of the first response to the whole request. Sets `reply.outcome` to kNoReply
// once the peer can run the request.
Result<const HttpHead*> ReadFirstHead(HttpConnection& connection, const PendingPeerRequest& pending,
                                      PeerReply& reply) {
  RETURN_IF_ERROR(pending.write_status);
  const PeerRequest& request = pending.request;
  // A node runs a request after its last byte.
  if (!request.waits_for_continue) reply.outcome = PeerOutcome::kNoReply;
  Socket& socket = connection.GetSocket();
  const bool has_timed_out =
      GetSystemRuntime().GetTime() >= pending.acknowledgement_deadline && !socket.HasEvents(POLLIN);
  socket.SetReceiveTimeout(has_timed_out ? Duration(1) : GetAcknowledgementTimeout(request));
  ASSIGN_OR_RETURN(const HttpHead* head, ReadNextHead(connection, request));
  reply.acknowledgement_delay = GetSystemRuntime().GetTime() - pending.start_time;
  if (head->status_code >= 200 && connection.IsBodyBuffered()) return head;
  PrepareWait(connection, request.inactivity_timeout);
  if (head->status_code != 100 || !request.waits_for_continue) return head;
  RETURN_IF_ERROR(socket.Send(request.body));
  reply.outcome = PeerOutcome::kNoReply;
  return ReadNextHead(connection, request);
}

// Reads the final response into `reply`, and returns whether the connection can be used again.
// `try_cancel` receives each error of `check_progress`, and returns whether the wait continues.
Result<bool> ReadResponse(HttpConnection& connection, const PendingPeerRequest& pending,
                          const std::function<bool(const Status&)>& try_cancel, PeerReply& reply) {
  const PeerRequest& request = pending.request;
  ASSIGN_OR_RETURN(const HttpHead* head, ReadFirstHead(connection, pending, reply));
  for (;;) {
    if (request.check_progress) {
      const Status status = request.check_progress(head->content_length.value_or(0));
      if (!status.ok() && !try_cancel(status)) return status;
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

// Returns null if there is none.
std::unique_ptr<HttpConnection> TakeOpenConnection(IdlePool<HttpConnection>& pool,
                                                   const std::string& url) {
  std::unique_ptr<HttpConnection> connection = pool.Take(url);
  // An idle connection is readable only if the peer has closed it.
  while (connection && connection->GetSocket().HasEvents(POLLIN | POLLRDHUP)) {
    connection = pool.Take(url);
  }
  return connection;
}

}  // namespace

std::optional<InputWait> PendingPeerRequest::GetWait() const {
  if (!connection || !write_status.ok()) return std::nullopt;
  return InputWait{&connection->GetSocket(), acknowledgement_deadline};
}

PeerRequest MakeProbeRequest(Duration timeout) {
  return {.target = kProbePath, .connect_timeout = timeout, .inactivity_timeout = timeout};
}

PeerTransport::PeerTransport(const std::string& token, TlsContext tls_context,
                             Duration idle_timeout, Runtime& runtime)
    : authorization_(token.empty() ? "" : "Bearer " + token),
      tls_context_(std::move(tls_context)),
      idle_timeout_(idle_timeout),
      idle_connections_(runtime),
      idle_channels_(runtime) {}

PeerReply PeerTransport::Send(const Member& peer, PeerRequest request) {
  HandOffEventLoop();
  return FinishRequest(StartRequest(peer, std::move(request)));
}

void PeerTransport::AddPeerFields(const Member& peer, HttpFields& fields) const {
  fields.Add("Host", std::string_view(peer.url).substr(peer.url.rfind('/') + 1));
  fields.Add(kTargetNodeField, peer.node_id);
  if (store_identity_ != 0) fields.Add(kStoreIdentityField, std::to_string(store_identity_));
  if (!authorization_.empty()) fields.Add("Authorization", authorization_);
}

void PeerTransport::CloseIdleConnections() {
  idle_connections_.Trim(0, idle_timeout_);
  idle_channels_.Trim(0, idle_timeout_);
}

bool PeerTransport::CanUseChannel(const PeerRequest& request) const {
  return loops_ != nullptr && request.can_multiplex &&
         request.body.size() <= kMaxNonBlockingBodyBytes;
}

std::unique_ptr<HttpConnection> PeerTransport::TakeChannel(const std::string& url) {
  idle_channels_.Trim(kMaxIdleConnectionCount, idle_timeout_);
  if (auto connection = TakeOpenConnection(idle_channels_, url)) return connection;
  std::unique_ptr<Socket> channel = multiplexed_peers_.OpenChannel(url);
  return channel ? std::make_unique<HttpConnection>(std::move(channel)) : nullptr;
}

Status PeerTransport::StartMultiplexing(const Member& peer, Duration timeout) {
  HandOffEventLoop();
  ASSIGN_OR_RETURN(const std::shared_ptr<HttpConnection> connection, Connect(peer.url, timeout));
  HttpFields fields;
  AddPeerFields(peer, fields);
  RETURN_IF_ERROR(connection->WriteRequest("GET", kMultiplexPath, fields, {}));
  ASSIGN_OR_RETURN(const HttpHead* head, connection->ReadResponseHead());
  if (head->status_code != 101) return {StatusCode::kUnsupported, "the node does not multiplex"};
  const auto multiplexed = std::make_shared<MultiplexedConnection>(
      *loops_, std::shared_ptr<Socket>(connection, &connection->GetSocket()), nullptr);
  auto channel = std::make_unique<HttpConnection>(multiplexed->OpenChannel());
  multiplexed->Start("");
  multiplexed_peers_.SetConnection(peer.url, multiplexed);
  idle_channels_.Add(peer.url, std::move(channel), 1);
  return {};
}

PendingPeerRequest PeerTransport::StartRequest(Member peer, PeerRequest request) {
  AddPeerFields(peer, request.fields);
  if (request.waits_for_continue) request.fields.Add("Expect", "100-continue");
  PendingPeerRequest pending{std::move(peer), std::move(request)};
  if (CanUseChannel(pending.request)) pending.connection = TakeChannel(pending.peer.url);
  pending.is_channel = pending.connection != nullptr;
  if (pending.is_channel) {
    WriteRequest(pending);
  } else {
    WriteOnIdleConnection(pending);
  }
  return pending;
}

void PeerTransport::WriteOnIdleConnection(PendingPeerRequest& pending) {
  idle_connections_.Trim(kMaxIdleConnectionCount, idle_timeout_);
  pending.connection = TakeOpenConnection(idle_connections_, pending.peer.url);
  pending.is_channel = false;
  if (pending.connection) WriteRequest(pending);
}

PeerReply PeerTransport::FinishRequest(PendingPeerRequest pending) {
  const PeerRequest& request = pending.request;
  // An attempt that did not run says nothing about an earlier one, which may have killed the peer.
  std::optional<PeerReply> lost_reply;
  for (; pending.connection; WriteOnIdleConnection(pending)) {
    PeerReply reply = ReadReply(pending);
    const bool can_repeat = reply.outcome == PeerOutcome::kNotRun ||
                            (reply.outcome == PeerOutcome::kNoReply && request.is_repeatable);
    if (!can_repeat || reply.error.code() != StatusCode::kIoError) return reply;
    if (reply.outcome == PeerOutcome::kNoReply && !lost_reply) lost_reply = std::move(reply);
    HandOffEventLoop();
  }
  HandOffEventLoop();
  auto connection =
      Connect(pending.peer.url,
              request.connect_timeout + (IsCongested(request) ? kCongestionTimeout : Duration()));
  PeerReply reply{PeerOutcome::kNotRun, connection.status()};
  if (connection.ok()) {
    pending.connection = *std::move(connection);
    WriteRequest(pending);
    reply = ReadReply(pending);
  }
  if (lost_reply && reply.error.code() == StatusCode::kIoError) return *std::move(lost_reply);
  return reply;
}

PeerReply PeerTransport::ReadReply(PendingPeerRequest& pending) {
  const Member& peer = pending.peer;
  const PeerRequest& request = pending.request;
  std::unique_ptr<HttpConnection> connection = std::move(pending.connection);
  PeerReply reply{.outcome = PeerOutcome::kNotRun};
  Status cancellation;
  bool awaits_reply = false;
  const auto try_cancel = [&](const Status& reason) {
    if (std::exchange(cancellation, reason).ok() && request.get_cancellation_target) {
      const std::string target = request.get_cancellation_target();
      if (target.empty()) return false;
      const PeerReply confirmation = Send(peer, {.target = target,
                                                 .connect_timeout = kProbeTimeout,
                                                 .inactivity_timeout = kProbeTimeout});
      awaits_reply = request.awaits_cancelled_reply && !pending.is_channel &&
                     confirmation.outcome == PeerOutcome::kReplied;
      if (awaits_reply) connection->GetSocket().ShutdownSending();
    }
    return awaits_reply && reason.code() == StatusCode::kCancelled;
  };
  const Result<bool> is_reusable = ReadResponse(*connection, pending, std::ref(try_cancel), reply);
  if (!cancellation.ok() &&
      (!is_reusable.ok() || reply.response.status_code == kNotServingStatusCode)) {
    return {PeerOutcome::kAbandoned, cancellation, {}, reply.acknowledgement_delay};
  }
  if (!is_reusable.ok()) {
    return {reply.outcome, is_reusable.status(), {}, reply.acknowledgement_delay, reply.is_stalled};
  }
  if (*is_reusable && request.keeps_connection && cancellation.ok()) {
    (pending.is_channel ? idle_channels_ : idle_connections_)
        .Add(peer.url, std::move(connection), 1);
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
  // The peer has just replied, so this takes about two round trips. Wakes never cause it.
  if (const TimePoint now = GetSystemRuntime().GetTime();
      !pending.is_channel && CanUseChannel(request) &&
      now < pending.start_time + kAcknowledgementDelay &&
      multiplexed_peers_.RecordRequest(peer.url, now)) {
    LogExceptions([&] { return StartMultiplexing(peer, request.connect_timeout); });
  }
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
