#pragma once

#include "net/http_client_message.h"

namespace coldpage {

// Sends the request that is queued on a non-blocking connection, and receives its response. Each
// method that returns kUnavailable waits for the socket, and continues when it is called again.
class HttpTransfer {
 public:
  // With `reports_progress`, the start of the body is read in small batches.
  HttpTransfer(HttpConnection& connection, bool reports_progress)
      : connection_(connection), reports_progress_(reports_progress) {}

  Status ReceiveHead();
  // Requires the head. Unless `should_keep_body`, the rest of the body is read and dropped.
  Status ReceiveBody(bool should_keep_body);
  // Returns the epoll(7) events after which to continue.
  uint32_t GetAwaitedEvents() const;

  bool HasHead() const { return response_.status_code != 0; }
  bool IsRequestSent() const { return is_request_sent_; }
  // Returns UINT64_MAX if the size of the body is not known.
  uint64_t GetRemainingBytes() const;
  uint64_t GetReceivedBytes() const { return received_bytes_; }
  // Returns whether the last ReceiveBody stopped for other transfers, so that input may remain.
  bool HasYielded() const { return has_yielded_; }
  // Requires the whole body.
  bool IsConnectionReusable() const;
  HttpClientResponse& GetResponse() { return response_; }

 private:
  Status ReceiveSizedBody(uint64_t body_size, bool should_keep_body);

  HttpConnection& connection_;
  const bool reports_progress_;
  HttpClientResponse response_;
  std::optional<uint64_t> body_size_;
  std::shared_ptr<char[]> sized_body_;
  std::string unsized_body_;
  uint64_t received_bytes_ = 0;
  uint64_t populated_bytes_ = 0;  // The prefix of `sized_body_` whose pages are mapped.
  bool is_request_sent_ = false;
  bool is_keep_alive_ = false;
  bool has_yielded_ = false;
};

}  // namespace coldpage
