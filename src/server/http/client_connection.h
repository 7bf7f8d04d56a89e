#pragma once

#include <atomic>
#include <variant>

#include "server/http/http_exchange.h"

namespace coldpage {

// How long a connection that is being closed waits for its client to do the same.
inline constexpr Duration kLingerTimeout = std::chrono::seconds(2);

// How to serve an authenticated request.
struct HttpRoute {
  std::string tenant;  // The request counts against the shares of this tenant.
  // If false, `handle` starts before the body has arrived, and reads it with ReadBody. If true,
  // it can suspend. See HttpExchange::SuspendHandler.
  bool buffers_body = true;
  bool has_revocable_token = false;  // If so, a large buffered body causes checks of it.
  std::function<HttpResponse(HttpExchange&)> handle;  // May block.
  // Set if the token is not verified before `handle`: the error for a caller that cannot wait.
  std::optional<HttpResponse> provisional_refusal;
};

using HttpRouteOrResponse = std::variant<HttpRoute, HttpResponse>;

// What the connections of a server share. The functions are called on many threads at once.
struct HttpService {
  // Counts one request of `tenant` against `request_budget`, or returns kOverloaded.
  Result<std::unique_ptr<ResourceReservation>> ReserveRunningRequest(
      const std::string& tenant, bool holds_writer_lock = false) const;

  // Receives each request whose head has arrived. Must not block.
  std::function<HttpRouteOrResponse(HttpExchange&)> route_request;
  // Called once for each failed request of a client, on the node that the client is connected to.
  std::function<void(const HttpResponse&)> record_error_response = [](const HttpResponse&) {};
  // These three receive the baton of a held stream, or an empty string.
  // Called for a POST whose handler has not run, repeatedly until it returns true. The error is
  // then sent. It also receives the time since its first call. May block.
  std::function<bool(const std::string&, Duration)> handle_refused_body =
      [](const std::string&, Duration) { return true; };
  // Called when a buffered body has grown by kStreamRenewalBytes, or a response has filled the
  // socket again, and waits. Must not block.
  std::function<void(const std::string&)> handle_partial_body = [](const std::string&) {};
  // Returns whether the stream holds a writer lock.
  std::function<bool(std::string_view)> is_writer_request = [](std::string_view) { return false; };
  // Returns kTokenRevoked if the request's database has revoked its token. May block.
  std::function<Status(const HttpHead&)> check_revocation;
  // Call it before sending rows that were read earlier. Returns an error if the request's token is
  // no longer valid, or its database is deleted. May block.
  std::function<Status(const HttpHead&)> check_reply_token;
  // Counts the open connections that HttpExchange::DetachSocket has taken. Must not block.
  std::function<size_t()> count_detached_connections = [] { return 0; };
  MemoryBudget* memory_budget = nullptr;
  ResourceBudget* request_budget =
      nullptr;  // Counts running handlers, each of which can need a thread.
  // For holders of a writer lock, once the requests that wait for it have used `request_budget`.
  ResourceBudget* writer_request_budget = nullptr;
};

// The server's side of one HTTP connection, as a state machine. It stops wherever the socket is not
// ready, so it needs no thread while it waits for the client. Not thread-safe.
class ClientConnection {
 public:
  enum class Event { kWouldBlock, kRequestReceived, kResponseSent, kClosed };

  ClientConnection(std::unique_ptr<Socket> socket, const HttpService& service,
                   const std::atomic<bool>& allows_keep_alive);
  ClientConnection(const ClientConnection&) = delete;
  ClientConnection& operator=(const ClientConnection&) = delete;
  ~ClientConnection() { EndRequest(); }

  // Transfers bytes up to the next event. After kRequestReceived, call RunHandler.
  Event Advance();
  // Produces the response. May block. If it returns a wait, its next call blocks for that.
  std::optional<InputWait> RunHandler();
  // Prepares a wait without a thread, and frees unused buffers.
  void Suspend();

  Socket& GetSocket() { return connection_.GetSocket(); }
  // Returns whether Advance can continue even if the socket reports no event.
  bool HasBufferedRequest() const;
  bool HasRoutedRequest() const { return route_.handle != nullptr; }
  bool IsWaitingToSend();
  // Returns whether Advance continues only at GetResumeTime, whatever the socket reports.
  bool IsWaitingForTimer() const { return state_ == State::kRefused; }
  // Returns the time at which Advance continues without an event of the socket, or kNoDeadline.
  TimePoint GetResumeTime() const;
  // Returns the time at which a connection that is still waiting must be closed.
  TimePoint GetDeadline();
  // Returns when the current request, or the wait for the next one, was first suspended.
  TimePoint GetWaitStartTime() const { return wait_start_time_.value_or(kNoDeadline); }
  // Returns the tenant of the last routed request, or an empty string.
  const std::string& GetTenant() const { return route_.tenant; }
  // Estimates the memory of a suspended connection that no MemoryAccount counts.
  uint64_t EstimateMemoryBytes();
  // Returns the size of a suspended connection's unfinished body, or of its stalled response.
  uint64_t GetReclaimableBytes();
  // Frees those bytes. Advance then refuses the request, or closes the connection.
  void ReclaimMemory();

 private:
  enum class State {
    kIdle,
    kHead,
    kBody,
    kReclaimedBody,
    kReclaimedResponse,
    kRevocationCheck,
    kSkippedBody,
    kRefused,
    kResponse,
    kLingering
  };

  // One function for each state. Each returns nullopt if the next state can run at once.
  std::optional<Event> RunState();
  std::optional<Event> WaitForRequest();
  std::optional<Event> ReceiveHead();
  std::optional<Event> ReceiveBody();
  std::optional<Event> SkipBody();
  std::optional<Event> SendResponse();
  std::optional<Event> DiscardInput();

  // Enters kRevocationCheck and returns true if the buffered body needs that.
  bool StartRevocationCheckIfDue();
  void RunRevocationCheck();
  Status ReserveRunningRequest();
  std::optional<InputWait> RunRouteHandler();
  void SetResponse(HttpResponse response);
  // As SetResponse, for a request whose handler does not run.
  void RefuseRequest(HttpResponse response);
  void ReportRefusedBody();
  bool CanKeepAlive() const;
  std::optional<Event> FinishStreamedResponse();
  void StartResponse(bool is_request_read);
  void EndRequest();

  HttpConnection connection_;
  const HttpService& service_;
  const std::atomic<bool>& allows_keep_alive_;
  State state_ = State::kIdle;
  std::optional<TimePoint> wait_start_time_;
  std::optional<HttpExchange> exchange_;
  HttpRoute route_;  // `handle` is set from routing until the response is sent.
  std::unique_ptr<ResourceReservation> running_request_;  // Until the handler has ended.
  HttpResponse response_;
  // The times of the first and the next call of HttpService::handle_refused_body.
  TimePoint first_report_time_;
  TimePoint next_report_time_;
  std::optional<TimePoint> next_revocation_check_time_;
  bool has_checked_revocation_ = false;
  size_t reported_body_bytes_ = 0;  // At the last call of HttpService::handle_partial_body.
  bool has_refused_body_ = false;   // See HttpService::handle_refused_body.
  bool skips_body_ = false;  // The whole body is discarded, so that the connection stays usable.
  bool is_request_read_ = false;
  bool is_keep_alive_ = false;
};

}  // namespace coldpage
