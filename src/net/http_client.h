#pragma once

#include <atomic>

#include "net/connector.h"
#include "net/transfer_loop.h"

namespace coldpage {

struct HttpClientOptions {
  std::string user_agent = "coldpage";
  std::string ca_bundle_path;                    // Empty: the system's certificates.
  Environment environment = GetProcessVariable;  // For the proxy variables and SSL_CERT_DIR.
  size_t min_connection_count = 0;               // See ConnectionPoolOptions.
  size_t thread_count = 1;                       // For interactive transfers.
  size_t handshake_thread_count = 1;
  AddressResolver resolve_address = ResolveSocketAddresses;
};

// An asynchronous HTTP/1.1 client of one server. Thread-safe.
class HttpClient {
 public:
  // All requests go to the server of `url`.
  static Result<std::unique_ptr<HttpClient>> Create(const std::string& url,
                                                    const HttpClientOptions& options);
  HttpClient(std::unique_ptr<Route> route, const HttpClientOptions& options);
  ~HttpClient();

  // Calls `build_request`, and later `callback`, on a thread of the client. Neither may block. Any
  // HTTP status is a success. After kUnavailable or kCancelled the server may have the request.
  uint64_t Submit(TrafficClass traffic_class, HttpRequestBuilder build_request,
                  HttpCallback callback);
  // Ends the request with kCancelled. If at most `max_drain_bytes` of its response remain, they are
  // dropped as they arrive, which keeps the connection. Otherwise the connection is closed.
  void Cancel(uint64_t request_id, uint64_t max_drain_bytes);

  // Opens connections until the client has `connection_count`. Does not block.
  void OpenConnections(size_t connection_count) { pool_->OpenConnections(connection_count); }
  // See ConnectionPool.
  void SetSaturated(bool is_saturated) { pool_->SetSaturated(is_saturated); }
  // Returns an estimate of the further interactive requests that would cause no handshake.
  size_t CountReadyConnections() const;
  // Cancels the current requests and all later ones, and blocks until no thread uses a connection.
  void Close();

 private:
  void WakeConnectors(size_t count);

  const std::unique_ptr<Route> route_;
  const std::shared_ptr<ConnectionPool> pool_;
  std::deque<Connector> connectors_;
  std::deque<TransferLoop> loops_;  // For control, bulk, and then interactive requests.
  std::atomic<uint64_t> request_count_ = 0;
  std::atomic<size_t> unstarted_request_count_ = 0;
};

// Sends one request on a new client, and blocks until its result. Obeys the CancellationScope.
Result<HttpClientResponse> ExecuteHttpRequest(const HttpClientRequest& request,
                                              HttpClientOptions options);

}  // namespace coldpage
