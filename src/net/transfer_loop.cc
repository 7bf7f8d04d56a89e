#include "net/transfer_loop.h"

#include <poll.h>

namespace coldpage {
namespace {

using Disposition = ConnectionPool::Disposition;

constexpr std::chrono::seconds kInactivityTimeout(20);
constexpr std::chrono::seconds kDrainTimeout(1);
constexpr std::chrono::seconds kTimeoutCheckInterval(1);

Status MakeCancelledError() { return {StatusCode::kCancelled, "the request was cancelled"}; }

bool HasLineBreak(std::string_view text) {
  return text.find('\r') != std::string_view::npos || text.find('\n') != std::string_view::npos;
}

}  // namespace

void TransferLoop::StartRequest(uint64_t request_id, const HttpRequestBuilder& build_request,
                                HttpCallback callback) {
  if (is_closed_) return callback(MakeCancelledError());
  Result<HttpClientRequest> request = build_request();
  if (!request.ok()) return callback(request.status());
  request->headers.emplace_back("user-agent", user_agent_);
  for (const auto& [name, value] : request->headers) {
    if (!HasLineBreak(value)) continue;
    return callback(
        MakeError(StatusCode::kInvalidArgument, "the header {} has a line break", name));
  }
  AcquireConnection(calls_[request_id] = {request_id, *std::move(request), std::move(callback),
                                          GetSystemRuntime().GetTime() + kInactivityTimeout});
}

void TransferLoop::CancelRequest(uint64_t request_id, uint64_t max_drain_bytes) {
  const auto entry = calls_.find(request_id);
  if (entry == calls_.end() || !entry->second.callback) return;
  Call& call = entry->second;
  const HttpTransfer* const transfer = call.transfer.get();
  if (transfer == nullptr || !transfer->IsRequestSent() ||
      (transfer->HasHead() ? transfer->GetRemainingBytes() : call.request.expected_body_bytes) >
          max_drain_bytes) {
    return FinishCall(call, MakeCancelledError());
  }
  call.max_drain_bytes = max_drain_bytes;
  call.deadline = GetSystemRuntime().GetTime() + kDrainTimeout;
  call.request.on_headers = nullptr;
  call.request.on_progress = nullptr;
  std::exchange(call.callback, nullptr)(MakeCancelledError());
}

void TransferLoop::Close() {
  is_closed_ = true;
  while (!calls_.empty()) FinishCall(calls_.begin()->second, MakeCancelledError());
}

void TransferLoop::AcquireConnection(Call& call) {
  const auto deliver = [this, request_id = call.id](Result<ConnectionPointer> connection) {
    PostTask([this, request_id, connection = std::move(connection)] {
      ReceiveConnection(request_id, connection);
    });
  };
  const bool prefers_recent_connection = call.was_resent || call.request.method != "GET";
  for (;;) {
    call.connection =
        pool_.AcquireConnection({call.id, traffic_class_, prefers_recent_connection, deliver});
    if (!call.connection) return;
    if (call.connection->http->CheckIdleState()) break;
    ReleaseConnection(call, Disposition::kExpired);
  }
  SendRequest(call);
}

void TransferLoop::ReceiveConnection(uint64_t request_id,
                                     const Result<ConnectionPointer>& connection) {
  const auto entry = calls_.find(request_id);
  if (entry == calls_.end()) {
    if (connection.ok()) pool_.ReleaseConnection(*connection, Disposition::kReuse);
    return;
  }
  if (!connection.ok()) return FailCall(entry->second, connection.status());
  entry->second.connection = *connection;
  SendRequest(entry->second);
}

void TransferLoop::SendRequest(Call& call) {
  HttpFields fields;
  const std::string target = route_.PrepareRequest(call.request.url, fields);
  for (const auto& [name, value] : call.request.headers) {
    if (name != "host") fields.Add(name, value);
  }
  HttpConnection& http = *call.connection->http;
  http.QueueRequest(call.request.method, target, fields, call.request.body.view());
  call.transfer = std::make_unique<HttpTransfer>(http, call.request.on_progress != nullptr);
  AdvanceCall(call);
}

void TransferLoop::HandleEvent(uint64_t request_id) {
  const auto entry = calls_.find(request_id);
  if (entry == calls_.end() || !entry->second.transfer) return;
  Call& call = entry->second;
  if (call.callback) call.deadline = GetSystemRuntime().GetTime() + kInactivityTimeout;
  AdvanceCall(call);
}

Status TransferLoop::ReceiveResponse(Call& call) {
  HttpTransfer& transfer = *call.transfer;
  if (!transfer.HasHead()) {
    RETURN_IF_ERROR(transfer.ReceiveHead());
    pool_.RecordResponse(*call.connection, call.request.body.empty());
    if (!call.callback && transfer.GetRemainingBytes() > call.max_drain_bytes) {
      return MakeCancelledError();
    }
    if (call.request.on_headers && transfer.GetResponse().status_code < 300) {
      call.request.on_headers(transfer.GetRemainingBytes());
    }
  }
  Status status = transfer.ReceiveBody(call.callback != nullptr);
  if (call.request.on_progress && status.code() == StatusCode::kUnavailable &&
      !transfer.HasYielded() && transfer.GetResponse().status_code < 300) {
    call.request.on_progress(transfer.GetReceivedBytes());
  }
  return status;
}

void TransferLoop::AdvanceCall(Call& call) {
  const Status status = ReceiveResponse(call);
  HttpTransfer& transfer = *call.transfer;
  HttpConnection& http = *call.connection->http;
  if (status.code() == StatusCode::kUnavailable) {
    return SetEvents(http.GetSocket().GetDescriptor(), call.id, call.events,
                     transfer.GetAwaitedEvents());
  }
  if (status.ok()) {
    HttpClientResponse response = std::move(transfer.GetResponse());
    response.was_resent = call.was_resent;
    http.ShrinkBuffers();
    ReleaseConnection(call,
                      transfer.IsConnectionReusable() ? Disposition::kReuse : Disposition::kClose);
    return FinishCall(call, std::move(response));
  }
  const bool may_have_crossed_close = status.code() == StatusCode::kIoError &&
                                      call.connection->was_idle && !transfer.HasHead() &&
                                      !http.HasBufferedInput();
  if (!may_have_crossed_close || !call.callback || call.was_resent) return FailCall(call, status);
  ReleaseConnection(call, Disposition::kFailed);
  call.was_resent = true;
  AcquireConnection(call);
}

// Only an error that proves that the server has not applied the request keeps its code.
void TransferLoop::FailCall(Call& call, const Status& error) {
  const bool is_definite =
      (error.code() == StatusCode::kPermissionDenied && !call.was_resent) ||
      (error.code() == StatusCode::kLimitExceeded && call.request.method == "GET");
  if (call.connection && call.callback) ReleaseConnection(call, Disposition::kFailed);
  FinishCall(call, is_definite ? error : Status(StatusCode::kUnavailable, error.message()));
}

void TransferLoop::FinishCall(Call& call, Result<HttpClientResponse> result) {
  if (call.connection) ReleaseConnection(call, Disposition::kClose);
  if (!result.ok()) pool_.CancelRequest(traffic_class_, call.id);
  const HttpCallback callback = std::move(calls_.extract(call.id).mapped().callback);
  if (callback) callback(std::move(result));
}

void TransferLoop::ReleaseConnection(Call& call, Disposition disposition) {
  SetEvents(call.connection->http->GetSocket().GetDescriptor(), call.id, call.events, 0);
  call.transfer.reset();
  pool_.ReleaseConnection(std::exchange(call.connection, nullptr), disposition);
}

TimePoint TransferLoop::PrepareWait(TimePoint now) {
  if (now >= next_timeout_check_) {
    next_timeout_check_ = now + kTimeoutCheckInterval;
    for (auto entry = calls_.begin(); entry != calls_.end();) {
      Call& call = entry++->second;
      if (now < call.deadline) continue;
      // A slow transfer can have received less than the threshold of its socket.
      if (call.callback && call.connection) {
        Socket& socket = call.connection->http->GetSocket();
        socket.SetReceiveThreshold(1);
        if (socket.HasEvents(POLLIN)) continue;
      }
      FailCall(call, MakeError(StatusCode::kUnavailable, "the server sent nothing for {} s",
                               kInactivityTimeout.count()));
    }
  }
  return calls_.empty() ? kNoDeadline : next_timeout_check_;
}

}  // namespace coldpage
