#pragma once

#include "server/http/client_connection.h"

namespace coldpage {

// A request that a node makes of its own HTTP API, on behalf of a client of another protocol. It is
// authenticated, routed and admitted like one from the network. Its response counts against the
// memory budget until it is destroyed. Not thread-safe.
class InternalRequest {
 public:
  InternalRequest(HttpHead head, std::string body, std::function<bool()> is_client_disconnected)
      : head_(std::move(head)),
        exchange_(head_, std::move(body), std::move(is_client_disconnected)) {}
  InternalRequest(const InternalRequest&) = delete;
  InternalRequest& operator=(const InternalRequest&) = delete;

  // Makes Run produce the body, once it has charged `byte_count`. Requires an empty body.
  void DeferBody(uint64_t byte_count, std::function<std::string()> make_body) {
    deferred_byte_count_ = byte_count;
    make_body_ = std::move(make_body);
  }
  // Sets the response. Blocks. The caller counts as a running request of `service`.
  void Run(const HttpService& service);
  // As Run, but the handler can suspend. The result is then its wait, after which another call
  // continues.
  std::optional<InputWait> RunUntilWait(const HttpService& service);
  HttpResponse& GetResponse() { return response_; }
  // Moves the response, and its charge, to the request of `account`.
  HttpResponse TakeResponse(MemoryAccount& account);

 private:
  Status RunHandler(const HttpService& service);

  const HttpHead head_;
  HttpExchange exchange_;
  HttpRouteOrResponse route_;
  HttpResponse response_;
  bool allows_suspension_ = false;
  uint64_t deferred_byte_count_ = 0;
  std::function<std::string()> make_body_;
};

}  // namespace coldpage
