#include "server/http/client_connection.h"

#include "cluster/peer_protocol.h"
#include "server/admission/limits.h"
#include "server/api/api_error.h"
#include "util/exceptions.h"

namespace coldpage {
namespace {

// After AllowBlocking, the connection keeps its thread for this long without progress.
constexpr Duration kBlockingTimeout = std::chrono::milliseconds(100);
// Discarding a longer body costs more than a new connection.
constexpr uint64_t kMaxSkippedBodyBytes = 256 * kKiB;
constexpr size_t kDiscardBufferBytes = 256 * kKiB;
constexpr size_t kRefusedBodyEdgeBytes = kKiB;  // Kept of its start, and of its end.

void SetSocketTimeouts(Socket& socket, Duration timeout) {
  socket.SetReceiveTimeout(timeout);
  socket.SetSendTimeout(timeout);
}

bool WouldBlock(const Status& status) { return status.code() == StatusCode::kUnavailable; }

ClientConnection::Event GetFailureEvent(const Status& status) {
  return WouldBlock(status) ? ClientConnection::Event::kWouldBlock
                            : ClientConnection::Event::kClosed;
}

// Returns whether more of the body must be read before an error is sent. The baton of a JSON
// object can be its last member.
bool NeedsMoreRefusedBytes(const HttpHead& head, std::string_view refused_body) {
  return refused_body.size() < kRefusedBodyEdgeBytes ||
         (head.content_length.value_or(UINT64_MAX) <= kMaxRequestBodyBytes &&
          refused_body.starts_with('{') &&
          refused_body.substr(0, kRefusedBodyEdgeBytes).find(R"("baton")") ==
              std::string_view::npos);
}

}  // namespace

Result<std::unique_ptr<ResourceReservation>> HttpService::ReserveRunningRequest(
    const std::string& tenant, bool holds_writer_lock) const {
  auto reservation = std::make_unique<ResourceReservation>(request_budget, tenant);
  if (reservation->TryResize(1)) return reservation;
  reservation = std::make_unique<ResourceReservation>(writer_request_budget, tenant);
  if (holds_writer_lock && reservation->TryResize(1)) return reservation;
  return MakeError(StatusCode::kOverloaded,
                   "{} has used its share of the node's {} running requests", tenant,
                   request_budget->GetLimit());
}

ClientConnection::ClientConnection(std::unique_ptr<Socket> socket, const HttpService& service,
                                   const std::atomic<bool>& allows_keep_alive,
                                   std::atomic<size_t>& request_count)
    : connection_(std::move(socket)),
      service_(service),
      allows_keep_alive_(allows_keep_alive),
      request_count_(request_count) {
  SetSocketTimeouts(GetSocket(), kBlockingTimeout);
}

ClientConnection::Event ClientConnection::Advance() {
  for (;;) {
    if (const std::optional<Event> event = RunState()) return *event;
  }
}

std::optional<ClientConnection::Event> ClientConnection::RunState() {
  switch (state_) {
    case State::kIdle:
      return WaitForRequest();
    case State::kHead:
      return ReceiveHead();
    case State::kBody:
      return ReceiveBody();
    case State::kSkippedBody:
      return SkipBody();
    case State::kRefused:
      return Event::kRequestReceived;
    case State::kResponse:
      return SendResponse();
    case State::kLingering:
      return DiscardInput();
  }
  return Event::kClosed;
}

std::optional<ClientConnection::Event> ClientConnection::WaitForRequest() {
  if (const Status status = connection_.WaitForMessage(); !status.ok()) {
    return GetFailureEvent(status);
  }
  state_ = State::kHead;
  wait_start_time_.reset();
  return std::nullopt;
}

std::optional<ClientConnection::Event> ClientConnection::ReceiveHead() {
  const Result<const HttpHead*> head = connection_.ReadRequestHead();
  if (!head.ok()) {
    const StatusCode code = head.status().code();
    if (code != StatusCode::kInvalidArgument && code != StatusCode::kLimitExceeded) {
      return GetFailureEvent(head.status());
    }
    response_ = MakeErrorResponse(head.status());
    StartResponse(/*is_request_read=*/false);
    return std::nullopt;
  }
  HttpRouteOrResponse result = service_.route_request(exchange_.emplace(connection_, **head));
  if (auto* const response = std::get_if<HttpResponse>(&result)) {
    RefuseRequest(std::move(*response));
    return std::nullopt;
  }
  route_ = std::get<HttpRoute>(std::move(result));
  ++request_count_;
  state_ = State::kBody;
  return std::nullopt;
}

std::optional<ClientConnection::Event> ClientConnection::ReceiveBody() {
  if (!route_.buffers_body) return Event::kRequestReceived;
  const Status status = exchange_->BufferBody(*service_.memory_budget, route_.tenant);
  if (status.ok()) return Event::kRequestReceived;
  if (WouldBlock(status)) {
    service_.handle_partial_body(exchange_->GetBody());
    return Event::kWouldBlock;
  }
  RefuseRequest(MakeErrorResponse(status));
  return std::nullopt;
}

void ClientConnection::RunHandler() {
  if (state_ == State::kRefused) return ReportRefusedBody();
  auto running_request = service_.ReserveRunningRequest(route_.tenant);
  if (!running_request.ok() && service_.is_writer_request(exchange_->GetBody())) {
    running_request = service_.ReserveRunningRequest(route_.tenant, /*holds_writer_lock=*/true);
  }
  if (!running_request.ok()) return RefuseRequest(MakeErrorResponse(running_request.status()));
  if (!route_.buffers_body) {
    AllowBlocking();
    SetSocketTimeouts(GetSocket(), kTransferProgressTimeout);
  }
  const Status status = CatchExceptions([this] { SetResponse(route_.handle(*exchange_)); });
  if (!status.ok()) SetResponse(MakeErrorResponse(status));
  SetSocketTimeouts(GetSocket(), kBlockingTimeout);
}

void ClientConnection::SetResponse(HttpResponse response) {
  response_ = std::move(response);
  exchange_->AddCommonFields(response_);
  if (response_.status_code >= 400) service_.record_error_response(response_.status_code);
  exchange_->ReleaseMemory(/*kept_bytes=*/response_.body.size());
  state_ = State::kSkippedBody;
}

void ClientConnection::RefuseRequest(HttpResponse response) {
  // A peer handles the error itself, and must get it in place of "100 Continue".
  const bool is_from_peer = !exchange_->GetHead().FindField(kTargetNodeField).empty();
  if (response.status_code >= 400 && exchange_->GetHead().method == "POST" &&
      exchange_->GetHead().content_length != 0 && !is_from_peer) {
    refused_body_.emplace();
    KeepRefusedBytes(exchange_->GetBody());
  }
  SetResponse(std::move(response));
}

void ClientConnection::KeepRefusedBytes(std::string_view bytes) {
  if (!refused_body_) return;
  std::string& body = *refused_body_;
  const std::string_view start =
      bytes.substr(0, kRefusedBodyEdgeBytes - std::min(body.size(), kRefusedBodyEdgeBytes));
  bytes.remove_prefix(start.size());
  body.append(start).append(
      bytes.substr(bytes.size() - std::min(bytes.size(), kRefusedBodyEdgeBytes)));
  if (body.size() > 2 * kRefusedBodyEdgeBytes) {
    body.erase(kRefusedBodyEdgeBytes, body.size() - 2 * kRefusedBodyEdgeBytes);
  }
}

void ClientConnection::ReportRefusedBody() {
  service_.handle_refused_body(std::exchange(refused_body_, {}).value_or(""));
  StartResponse(connection_.IsBodyRead());
}

std::optional<ClientConnection::Event> ClientConnection::SkipBody() {
  if (exchange_->IsResponseStreamed()) return Event::kClosed;
  if (!connection_.IsBodyRead() && exchange_->CanSkipBody(kMaxSkippedBodyBytes)) {
    const Status status =
        connection_.ReadBody(kMaxSkippedBodyBytes, [this](std::string_view bytes) {
          KeepRefusedBytes(bytes);
          return Status();
        });
    if (WouldBlock(status)) return Event::kWouldBlock;
  } else if (!connection_.IsBodyRead() && refused_body_ &&
             NeedsMoreRefusedBytes(exchange_->GetHead(), *refused_body_)) {
    const Status status = exchange_->ReadBody(UINT64_MAX, [this](std::string_view bytes) -> Status {
      KeepRefusedBytes(bytes);
      if (NeedsMoreRefusedBytes(exchange_->GetHead(), refused_body_.value_or(""))) return {};
      return {StatusCode::kCancelled, "the request is refused"};
    });
    if (WouldBlock(status)) return Event::kWouldBlock;
  }
  if (refused_body_) {
    state_ = State::kRefused;
  } else {
    StartResponse(connection_.IsBodyRead());
  }
  return std::nullopt;
}

void ClientConnection::StartResponse(bool is_request_read) {
  is_request_read_ = is_request_read;
  // The response to HEAD has a body too, which the client does not expect.
  is_keep_alive_ = is_request_read && allows_keep_alive_ && exchange_->GetHead().is_keep_alive &&
                   exchange_->GetHead().method != std::string_view("HEAD");
  connection_.QueueResponse(response_, is_keep_alive_);
  state_ = State::kResponse;
}

std::optional<ClientConnection::Event> ClientConnection::SendResponse() {
  if (const Status status = connection_.FlushOutput(); !status.ok()) return GetFailureEvent(status);
  EndRequest();
  wait_start_time_.reset();
  if (is_request_read_) {
    state_ = State::kIdle;
    return is_keep_alive_ ? Event::kResponseSent : Event::kClosed;
  }
  // Closing with unread input would reset the connection, and the client could lose the response.
  GetSocket().ShutdownSending();
  state_ = State::kLingering;
  return Event::kWouldBlock;
}

std::optional<ClientConnection::Event> ClientConnection::DiscardInput() {
  // One read at a time, so that a fast sender does not keep the thread.
  std::string discarded(kDiscardBufferBytes, '\0');
  const Result<size_t> size = GetSocket().Receive(discarded);
  if (!size.ok()) return GetFailureEvent(size.status());
  return *size == 0 ? Event::kClosed : Event::kWouldBlock;
}

void ClientConnection::EndRequest() {
  std::string().swap(response_.body);
  exchange_.reset();
  if (route_.handle) --request_count_;
  route_.handle = nullptr;
}

void ClientConnection::Suspend() {
  GetSocket().SetBlocking(false);
  connection_.ShrinkBuffers();
  if (!wait_start_time_) wait_start_time_ = GetSystemRuntime().GetTime();
}

bool ClientConnection::HasBufferedRequest() const {
  return state_ == State::kIdle && connection_.HasBufferedInput();
}

bool ClientConnection::IsWaitingToSend() {
  return state_ == State::kResponse || GetSocket().HasUnsentTlsOutput();
}

TimePoint ClientConnection::GetDeadline() {
  if (state_ == State::kBody || state_ == State::kResponse) {
    return GetSystemRuntime().GetTime() + kTransferProgressTimeout;
  }
  if (state_ == State::kLingering) return GetWaitStartTime() + kLingerTimeout;
  const bool is_idle = state_ == State::kIdle && !GetSocket().IsInTlsHandshake();
  return GetWaitStartTime() + (is_idle ? kConnectionIdleTimeout : kHttpHeadTimeout);
}

uint64_t ClientConnection::EstimateMemoryBytes() {
  // An account does not count its last, partial granule.
  const uint64_t body_bytes =
      (exchange_ ? exchange_->GetBody().capacity() : 0) + response_.body.size();
  return sizeof(*this) + connection_.EstimateMemoryBytes() +
         std::min<uint64_t>(body_bytes, MemoryAccount::kGranuleBytes);
}

}  // namespace coldpage
