#include "server/http/client_connection.h"

#include "cluster/peer_protocol.h"
#include "server/admission/limits.h"
#include "server/api/api_error.h"
#include "server/http/replica_errors.h"
#include "server/http/serverless_client.h"
#include "util/cancellation.h"
#include "util/event_loop_pool.h"
#include "util/exceptions.h"

namespace coldpage {
namespace {

// Discarding a longer body costs more than a new connection.
constexpr uint64_t kMaxSkippedBodyBytes = 256 * kKiB;
constexpr size_t kDiscardBufferBytes = 256 * kKiB;
// A check can cost a store request. So the first one waits for the interval too, unless the tenant
// holds more than the memory budget divided by kUncheckedMemoryDivisor.
constexpr Duration kBodyRevocationCheckInterval = std::chrono::seconds(2);
constexpr Duration kBodyRevocationCheckTimeout = std::chrono::seconds(1);
constexpr int64_t kUncheckedMemoryDivisor = 32;
constexpr size_t kResponseBatonBytes = kKiB;  // A response starts with its baton.
constexpr Duration kRefusalReportInterval = std::chrono::milliseconds(500);

bool IsFromPeer(const HttpHead& head) { return !head.FindField(kTargetNodeField).empty(); }

bool WouldBlock(const Status& status) { return status.code() == StatusCode::kUnavailable; }

ClientConnection::Event GetFailureEvent(const Status& status) {
  return WouldBlock(status) ? ClientConnection::Event::kWouldBlock
                            : ClientConnection::Event::kClosed;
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
                                   const std::atomic<bool>& allows_keep_alive)
    : connection_(std::move(socket)), service_(service), allows_keep_alive_(allows_keep_alive) {
  GetSocket().SetBlocking(false);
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
    case State::kReclaimedBody:
      RefuseRequest(MakeErrorResponse(
          Status(StatusCode::kOverloaded,
                 "the node is short of request memory, and this database holds much of it")));
      return std::nullopt;
    case State::kReclaimedResponse:
      return Event::kClosed;
    case State::kRevocationCheck:
      return Event::kRequestReceived;
    case State::kSkippedBody:
      return SkipBody();
    case State::kRefused:
      return GetSystemRuntime().GetTime() < next_report_time_ ? Event::kWouldBlock
                                                              : Event::kRequestReceived;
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
    exchange_.emplace(connection_, connection_.GetLastHead());
    RefuseRequest(MakeErrorResponse(head.status()));
    return std::nullopt;
  }
  HttpRouteOrResponse result = service_.route_request(exchange_.emplace(connection_, **head));
  if (auto* const response = std::get_if<HttpResponse>(&result)) {
    RefuseRequest(std::move(*response));
    return std::nullopt;
  }
  route_ = std::get<HttpRoute>(std::move(result));
  reported_body_bytes_ = 0;
  next_revocation_check_time_.reset();
  has_checked_revocation_ = false;
  if (route_.buffers_body && route_.has_revocable_token) {
    exchange_->SetPauseCondition([this] { return StartRevocationCheckIfDue(); });
  }
  state_ = State::kBody;
  return std::nullopt;
}

std::optional<ClientConnection::Event> ClientConnection::ReceiveBody() {
  if (!route_.buffers_body || exchange_->GetWait()) return Event::kRequestReceived;
  const Status status = exchange_->BufferBody(*service_.memory_budget, route_.tenant);
  if (status.ok()) return Event::kRequestReceived;
  if (WouldBlock(status)) {
    if (exchange_->GetBody().size() >= reported_body_bytes_ + kStreamRenewalBytes) {
      reported_body_bytes_ = exchange_->GetBody().size();
      service_.handle_partial_body(exchange_->GetHeldBaton());
    }
    return state_ == State::kRevocationCheck ? Event::kRequestReceived : Event::kWouldBlock;
  }
  RefuseRequest(MakeErrorResponse(status));
  return std::nullopt;
}

bool ClientConnection::StartRevocationCheckIfDue() {
  if (state_ != State::kBody || exchange_->GetBody().capacity() < MemoryAccount::kGranuleBytes) {
    return false;
  }
  const TimePoint now = GetSystemRuntime().GetTime();
  if (!next_revocation_check_time_)
    next_revocation_check_time_ = now + kBodyRevocationCheckInterval;
  const MemoryBudget& budget = *service_.memory_budget;
  if (now >= *next_revocation_check_time_ ||
      (!has_checked_revocation_ &&
       budget.GetUsage(route_.tenant) > budget.GetLimit() / kUncheckedMemoryDivisor)) {
    state_ = State::kRevocationCheck;
  }
  return state_ == State::kRevocationCheck;
}

// The handler checks the token again, so any other failure lets the body continue.
void ClientConnection::RunRevocationCheck() {
  Runtime& runtime = GetSystemRuntime();
  const TimePoint deadline = runtime.GetTime() + kBodyRevocationCheckTimeout;
  const CancellationCheck is_cancelled = [&] { return runtime.GetTime() >= deadline; };
  const Status status = CatchExceptions([&]() -> Status {
    ASSIGN_OR_RETURN(const auto running_request, service_.ReserveRunningRequest(route_.tenant));
    const CancellationScope cancellation_scope(&is_cancelled);
    return service_.check_revocation(exchange_->GetHead());
  });
  state_ = State::kBody;
  has_checked_revocation_ = true;
  next_revocation_check_time_ = runtime.GetTime() + kBodyRevocationCheckInterval;
  if (status.code() == StatusCode::kTokenRevoked) RefuseRequest(MakeErrorResponse(status));
}

std::optional<InputWait> ClientConnection::RunHandler() {
  if (state_ == State::kRevocationCheck) {
    RunRevocationCheck();
  } else if (state_ == State::kRefused) {
    ReportRefusedBody();
  } else if (const Status status = ReserveRunningRequest(); !status.ok()) {
    RefuseRequest(MakeErrorResponse(status));
  } else {
    return RunRouteHandler();
  }
  return std::nullopt;
}

Status ClientConnection::ReserveRunningRequest() {
  if (running_request_) return {};
  auto reservation = service_.ReserveRunningRequest(route_.tenant);
  if (!reservation.ok() && service_.is_writer_request(exchange_->GetHeldBaton())) {
    reservation = service_.ReserveRunningRequest(route_.tenant, /*holds_writer_lock=*/true);
  }
  ASSIGN_OR_RETURN(running_request_, std::move(reservation));
  return {};
}

std::optional<InputWait> ClientConnection::RunRouteHandler() {
  if (route_.buffers_body) {
    exchange_->AllowSuspension();
  } else {
    exchange_->SetTokenCheck(service_.check_reply_token);
    HandOffEventLoop();
    GetSocket().SetBlocking(true);
    GetSocket().SetReceiveTimeout(kTransferProgressTimeout);
    GetSocket().SetSendTimeout(kTransferProgressTimeout);
  }
  const Status status = CatchExceptions([this] {
    HttpResponse response = route_.handle(*exchange_);
    if (!exchange_->GetWait()) SetResponse(std::move(response));
  });
  if (exchange_->GetWait()) return exchange_->GetWait();
  if (!status.ok()) SetResponse(MakeErrorResponse(status));
  running_request_.reset();
  GetSocket().SetBlocking(false);
  return std::nullopt;
}

void ClientConnection::SetResponse(HttpResponse response) {
  response_ = std::move(response);
  exchange_->AddCommonFields(response_);
  // A peer handles its error or passes it to its client, and that of /health is a state.
  if (response_.status_code >= 400 && !IsFromPeer(exchange_->GetHead()) &&
      exchange_->GetPath() != "/health") {
    service_.record_error_response(response_);
  }
  const uint64_t body_bytes = response_.body.size();
  exchange_->ReleaseMemory(/*kept_bytes=*/body_bytes);
  // No response waits for its client outside the budget, whichever handler has made it.
  if (body_bytes >= MemoryAccount::kGranuleBytes && service_.memory_budget != nullptr) {
    MemoryAccount& account = exchange_->OpenAccount(*service_.memory_budget, route_.tenant);
    account.ForceAdd(body_bytes - account.GetUsedBytes());
  }
  skips_body_ = exchange_->CanSkipBody(kMaxSkippedBodyBytes);
  state_ = State::kSkippedBody;
}

void ClientConnection::RefuseRequest(HttpResponse response) {
  // A peer handles the error itself, and must get it in place of "100 Continue".
  const bool is_from_peer = IsFromPeer(exchange_->GetHead());
  const std::string& method = exchange_->GetHead().method;  // Empty after a malformed start line.
  has_refused_body_ =
      response.status_code >= 400 && (method == "POST" || method.empty()) && !is_from_peer;
  if (has_refused_body_) wait_start_time_.reset();  // The search for the baton has its own timeout.
  SetResponse(std::move(response));
}

void ClientConnection::ReportRefusedBody() {
  Runtime& runtime = GetSystemRuntime();
  if (service_.handle_refused_body(exchange_->GetHeldBaton(),
                                   runtime.GetTime() - first_report_time_)) {
    return StartResponse(connection_.IsBodyRead());
  }
  next_report_time_ = runtime.GetTime() + kRefusalReportInterval;
}

std::optional<ClientConnection::Event> ClientConnection::SkipBody() {
  if (exchange_->IsResponseStreamed()) return FinishStreamedResponse();
  if (skips_body_ && WouldBlock(exchange_->ReadBody(kMaxSkippedBodyBytes,
                                                    [](std::string_view) { return Status(); }))) {
    return Event::kWouldBlock;
  }
  if (has_refused_body_ && WouldBlock(exchange_->SkipBodyUntilBaton())) return Event::kWouldBlock;
  if (std::exchange(has_refused_body_, false) && !exchange_->GetHeldBaton().empty()) {
    state_ = State::kRefused;
    first_report_time_ = next_report_time_ = GetSystemRuntime().GetTime();
  } else {
    StartResponse(connection_.IsBodyRead());
  }
  return std::nullopt;
}

bool ClientConnection::CanKeepAlive() const {
  const HttpHead& head = exchange_->GetHead();
  // The response to HEAD has a body too, which the client does not expect.
  return is_request_read_ && allows_keep_alive_ && head.is_keep_alive &&
         head.method != std::string_view("HEAD");
}

std::optional<ClientConnection::Event> ClientConnection::FinishStreamedResponse() {
  if (!exchange_->IsStreamComplete()) return Event::kClosed;
  is_request_read_ = connection_.IsBodyRead();
  is_keep_alive_ = CanKeepAlive() && !exchange_->GetHead().is_http_1_0;
  state_ = State::kResponse;
  return std::nullopt;
}

void ClientConnection::StartResponse(bool is_request_read) {
  if (response_.status_code >= 400 && !IsFromPeer(exchange_->GetHead())) {
    ConvertErrorForLibsqlReplica(*exchange_, response_);
    ConvertErrorForServerlessClient(*exchange_, response_);
  }
  is_request_read_ = is_request_read;
  is_keep_alive_ = CanKeepAlive();
  connection_.QueueResponse(response_, is_keep_alive_);
  state_ = State::kResponse;
  wait_start_time_.reset();
}

std::optional<ClientConnection::Event> ClientConnection::SendResponse() {
  if (const Status status = connection_.FlushOutput(); !status.ok()) {
    if (WouldBlock(status)) {
      service_.handle_partial_body(
          FindHeldBaton(std::string_view(response_.body).substr(0, kResponseBatonBytes)));
    }
    return GetFailureEvent(status);
  }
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
  route_.handle = nullptr;
}

void ClientConnection::Suspend() {
  connection_.ShrinkBuffers();
  if (!wait_start_time_) wait_start_time_ = GetSystemRuntime().GetTime();
}

bool ClientConnection::HasBufferedRequest() const {
  return state_ == State::kIdle && connection_.HasBufferedInput();
}

bool ClientConnection::IsWaitingToSend() {
  return state_ == State::kResponse || GetSocket().HasUnsentTlsOutput();
}

TimePoint ClientConnection::GetResumeTime() const {
  if (state_ == State::kRefused) return next_report_time_;
  return state_ == State::kSkippedBody ? exchange_->GetMalformedInputDeadline() : kNoDeadline;
}

TimePoint ClientConnection::GetDeadline() {
  if (state_ == State::kBody || state_ == State::kResponse) {
    return GetSystemRuntime().GetTime() + kTransferProgressTimeout;
  }
  if (state_ == State::kLingering) return GetWaitStartTime() + kLingerTimeout;
  const bool is_idle = state_ == State::kIdle && !GetSocket().IsInTlsHandshake();
  return GetWaitStartTime() + (is_idle ? kConnectionIdleTimeout : kHttpHeadTimeout);
}

uint64_t ClientConnection::GetReclaimableBytes() {
  if (state_ == State::kBody) return exchange_->GetBody().capacity();
  const bool is_stalled =
      state_ == State::kResponse &&
      GetSystemRuntime().GetTime() - GetWaitStartTime() >= kMinReclaimedResponseAge;
  return is_stalled ? response_.body.size() : 0;
}

void ClientConnection::ReclaimMemory() {
  state_ = state_ == State::kBody ? State::kReclaimedBody : State::kReclaimedResponse;
  std::string().swap(response_.body);
  exchange_->ReleaseMemory(/*kept_bytes=*/0);
}

uint64_t ClientConnection::EstimateMemoryBytes() {
  // An account does not count its last, partial granule.
  const uint64_t body_bytes =
      (exchange_ ? exchange_->GetBody().capacity() : 0) + response_.body.size();
  return sizeof(*this) + connection_.EstimateMemoryBytes() +
         std::min<uint64_t>(body_bytes, MemoryAccount::kGranuleBytes);
}

}  // namespace coldpage
