#pragma once

#include "net/http_connection.h"
#include "server/admission/memory_budget.h"
#include "server/api/baton_scanner.h"

namespace coldpage {

// One received request, whose body has not been read yet. Not thread-safe.
class HttpExchange {
 public:
  HttpExchange(HttpConnection& connection, const HttpHead& head)
      : connection_(&connection), head_(head) {}
  // A request without a connection. Its body and response can only be buffered.
  HttpExchange(const HttpHead& head, std::string body, std::function<bool()> is_client_disconnected)
      : head_(head),
        is_client_disconnected_(std::move(is_client_disconnected)),
        body_(std::move(body)) {}

  HttpConnection& GetConnection() { return *connection_; }
  const HttpHead& GetHead() const { return head_; }
  std::string_view GetPath() const;
  // Empty without a connection.
  std::string GetClientAddress() const {
    return connection_ != nullptr ? connection_->GetSocket().GetRemoteAddress() : "";
  }
  // Returns the decoded value of a query parameter, or an empty string.
  std::string GetQueryParameter(std::string_view name) const;
  // Returns the value of each repetition of the parameter.
  std::vector<std::string> GetQueryValues(std::string_view name) const;
  // Returns false for a missing parameter, and an error unless its value is true or false.
  Result<bool> GetQueryFlag(std::string_view name) const;
  // Returns an error unless each query parameter is one of `names`, and has a value.
  Status CheckQueryParameters(std::span<const std::string_view> names) const;

  // Makes ReadBody refuse the bytes that arrive from then on. The time is in seconds since 1970.
  void SetTokenExpiryTime(int64_t expiry_seconds) { token_expiry_seconds_ = expiry_seconds; }
  // StreamResponse then calls CheckTokenIfDue before each chunk. `check_token` can be empty.
  void SetTokenCheck(std::function<Status(const HttpHead&)> check_token);
  // Calls that function at most once in kTokenCheckInterval. An error is final. May block.
  Status CheckTokenIfDue();
  // Makes ReadBody return kUnavailable after each piece for which `should_pause` is true.
  void SetPauseCondition(std::function<bool()> should_pause) {
    should_pause_ = std::move(should_pause);
  }
  // Passes the body to `consume`, in pieces. After kUnavailable, another call continues.
  Status ReadBody(uint64_t max_bytes, const BodyConsumer& consume);
  // Discards the body up to its baton, also after ReadBody has failed. Returns kUnavailable after
  // each read of the socket that does not reach it.
  Status SkipBodyUntilBaton();
  // A malformed request has no known end, so SkipBodyUntilBaton gives up at this time, unless
  // more bytes arrive. It is kNoDeadline for other requests.
  TimePoint GetMalformedInputDeadline() const { return malformed_input_deadline_; }
  std::string_view GetBaton() const { return baton_scanner_.GetBaton(); }
  // Returns the baton of a held stream in the bytes that were read, or an empty string.
  std::string GetHeldBaton() const { return baton_scanner_.GetHeldBaton(); }
  // The account lasts until the response is sent. Only the first call has an effect.
  MemoryAccount& OpenAccount(MemoryBudget& budget, std::string_view tenant) {
    return account_ ? *account_ : account_.emplace(budget, std::string(tenant));
  }
  // Reads the rest of the body into memory. The first call opens the request's account for
  // `tenant`.
  Status BufferBody(MemoryBudget& budget, std::string_view tenant);
  // These require BufferBody.
  std::string& GetBody() { return body_; }
  MemoryAccount& GetAccount() { return *account_; }
  // Frees the body, and shrinks the account to at most `kept_bytes`.
  void ReleaseMemory(uint64_t kept_bytes);
  // Returns whether the body is unread, has at most `max_bytes`, and needs no "100 Continue".
  bool CanSkipBody(uint64_t max_bytes) const;
  // Costs one system call.
  bool IsClientDisconnected() const;

  // Sends a 200 response with the body that `produce` passes to its argument. After an early
  // failure, an error can still be sent. A later failure resets the connection. Passing no bytes
  // sends the buffered ones. `run_send`, if set, calls each function that can wait for the client.
  using SendRunner = std::function<Status(const std::function<Status()>& send)>;
  Status StreamResponse(const std::string& content_type,
                        const std::function<Status(const BodyConsumer&)>& produce,
                        const HttpFields& fields = {}, const SendRunner& run_send = nullptr);
  // StreamResponse calls `callback` before it sends its first byte. It can be empty.
  void SetStreamStartCallback(std::function<void()> callback) {
    stream_start_callback_ = std::move(callback);
  }
  bool IsResponseStreamed() const { return is_streamed_; }
  bool IsStreamComplete() const { return is_stream_complete_; }
  // Leaves the response and the rest of the connection to the caller. That counts as streamed.
  Result<std::unique_ptr<Socket>> DetachSocket();

  // A handler can wait without a thread, if its caller allows that. It calls SuspendHandler, and
  // returns an empty response. After the wait it is called again, and must call ResumeHandler.
  void AllowSuspension() { allows_suspension_ = true; }
  bool AllowsSuspension() const { return allows_suspension_; }
  void SuspendHandler(InputWait wait, std::shared_ptr<void> state) {
    wait_ = wait;
    handler_state_ = std::move(state);
  }
  // Returns nullopt unless the handler is suspended.
  const std::optional<InputWait>& GetWait() const { return wait_; }
  // Returns the state from SuspendHandler, or null in the handler's first call.
  std::shared_ptr<void> ResumeHandler() {
    wait_.reset();
    return std::move(handler_state_);
  }

  // Exempts the request from ConvertErrorForServerlessClient.
  void KeepHttpErrors() { keeps_http_errors_ = true; }
  bool KeepsHttpErrors() const { return keeps_http_errors_; }

  // These fields are for whichever response the request gets.
  void SetCommonFields(HttpHeaders fields) { common_fields_ = std::move(fields); }
  void AddCommonFields(HttpResponse& response) const;

 private:
  Status ScanBodyPiece();
  Status ScanMalformedInput();

  HttpConnection* const connection_ = nullptr;
  const HttpHead& head_;
  const std::function<bool()> is_client_disconnected_;  // If there is no connection.
  std::function<bool()> should_pause_;
  std::function<void()> stream_start_callback_;
  std::function<Status(const HttpHead&)> check_token_;
  TimePoint next_token_check_time_ = kNoDeadline;
  HttpHeaders common_fields_;
  std::optional<MemoryAccount> account_;
  std::string body_;
  BatonScanner baton_scanner_;
  uint64_t received_body_bytes_ = 0;
  int64_t token_expiry_seconds_ = INT64_MAX;
  TimePoint malformed_input_deadline_ = kNoDeadline;
  bool has_started_body_ = false;
  bool is_streamed_ = false;
  bool is_stream_complete_ = false;
  bool keeps_http_errors_ = false;
  bool allows_suspension_ = false;
  std::optional<InputWait> wait_;
  std::shared_ptr<void> handler_state_;  // It can use the other members.
};

}  // namespace coldpage
