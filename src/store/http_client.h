#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "store/object_store.h"

namespace coldpage {

using HttpHeaders = std::vector<std::pair<std::string, std::string>>;

struct HttpClientRequest {
  std::string method = "GET";
  std::string url;
  HttpHeaders headers;  // Names are in lower case.
  Bytes body;           // PUT and POST.
  bool should_bypass_proxy = false;
  std::chrono::milliseconds timeout{0};  // 0: none, while the transfer makes progress.
  std::function<void(uint64_t body_size)> on_headers;  // See StoreRequest::on_headers.
};

struct HttpClientResponse {
  // Returns the value of the header `name` (lower case), or an empty string.
  std::string_view GetHeader(std::string_view name) const;

  int status_code = 0;
  HttpHeaders headers;
  std::string body;
  // Whether an earlier copy of the request went out on a connection that closed without a reply.
  bool was_resent = false;
};

using HttpCallback = std::function<void(Result<HttpClientResponse>)>;

struct HttpClientOptions {
  std::string user_agent = "coldpage";
  std::string ca_bundle_path;  // Empty: the system's bundle.
  // Without `ca_bundle_path`: the system's certificates by hashed name. Empty: libcurl's default.
  std::string ca_directory;
  // The client keeps this many unused connections open to the server of `pool_url`.
  size_t idle_connection_count = 0;
  std::string pool_url;
};

// An HTTP/1.1 client on libcurl's multi interface, with one thread of its own. Thread-safe. The
// destructor ends outstanding requests with kCancelled.
class HttpClient {
 public:
  using RequestBuilder = std::function<Result<HttpClientRequest>()>;

  static Result<std::unique_ptr<HttpClient>> Create(HttpClientOptions options);
  virtual ~HttpClient() = default;

  // Calls `build_request`, and later `callback`, on the client's thread. Neither may block. Any
  // HTTP status is a success. After kUnavailable or kCancelled the server may have the request.
  virtual uint64_t Submit(RequestBuilder build_request, HttpCallback callback) = 0;
  // Closes the request's connection.
  virtual void Cancel(uint64_t request_id) = 0;
  // Opens connections to the server of `pool_url` until the client has `connection_count`. They are
  // not replaced when they expire. Does not block.
  virtual void OpenConnections(size_t connection_count) = 0;
  // Ends the work of OpenConnections, and blocks until none of its handshakes runs.
  virtual void CancelHandshakes() = 0;
  // Returns an estimate of the connections, open or opening, that no submitted request uses.
  virtual size_t GetIdleConnectionCount() const = 0;

  // Submits `request` and blocks until its result.
  Result<HttpClientResponse> Execute(HttpClientRequest request);
};

}  // namespace coldpage
