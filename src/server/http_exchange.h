#pragma once

#include "cluster/http_connection.h"

namespace coldpage {

// One received request, whose body has not been read yet. Not thread-safe.
class HttpExchange {
 public:
  HttpExchange(HttpConnection& connection, const HttpHead& head)
      : connection_(connection), head_(head) {}

  HttpConnection& GetConnection() { return connection_; }
  const HttpHead& GetHead() const { return head_; }
  std::string_view GetPath() const;
  // Returns the decoded value of a query parameter, or an empty string.
  std::string GetQueryParameter(std::string_view name) const;
  // Returns an error unless each query parameter is one of `names`, and has a value.
  Status CheckQueryParameters(std::span<const std::string_view> names) const;

  // Call it at most once.
  Status ReadBody(uint64_t max_bytes, const BodyConsumer& consume);
  // Keeps `resource` alive until the response is sent.
  void KeepUntilSent(std::shared_ptr<void> resource) { resource_ = std::move(resource); }
  // Costs one system call.
  bool IsClientDisconnected() const;

  // Sends a 200 response with the body that `produce` passes to its argument. After an early
  // failure, Finish can still send an error. A later failure truncates the response.
  Status StreamResponse(const std::string& content_type,
                        const std::function<Status(const BodyConsumer&)>& produce);
  // Sends `response`, unless one was streamed. Returns whether the connection can be used again.
  bool Finish(const HttpResponse& response, bool allows_keep_alive);

 private:
  // Reads a short body that the handler ignored. Returns whether the request is completely read.
  bool SkipBody();

  HttpConnection& connection_;
  const HttpHead& head_;
  std::shared_ptr<void> resource_;
  bool has_started_body_ = false;
  bool is_streamed_ = false;
};

// Discards input for a short time. Closing with unread input would reset the connection, and the
// client could lose the response.
void LingerBeforeClose(Socket& socket);

}  // namespace coldpage
