#pragma once

#include <atomic>
#include <condition_variable>
#include <thread>
#include <unordered_map>

#include "server/http_exchange.h"
#include "util/file_descriptor.h"

namespace coldpage {

// Called on many threads at once. May block.
using HttpHandler = std::function<HttpResponse(HttpExchange&)>;

// Serves HTTP/1.1 with blocking handlers. Thread-safe.
//
// A busy connection keeps its thread, so a request costs two system calls and no hand-off. An idle
// connection is parked in epoll and has no thread (journal/http-threading.md).
class HttpServer {
 public:
  // Binds `address`. Connections are refused until Start. `tls_context` is null for plain HTTP.
  static Result<std::unique_ptr<HttpServer>> Bind(const Address& address, TlsContext tls_context);
  // Calls Stop.
  ~HttpServer();

  uint16_t GetPort() const { return port_; }
  bool IsLoopback() const { return is_loopback_; }
  bool IsWildcard() const { return is_wildcard_; }
  size_t GetConnectionCount() const;
  size_t GetRunningRequestCount() const { return running_request_count_; }

  Status Start(HttpHandler handler);
  // Makes every later response close its connection.
  void DisableKeepAlive() { allows_keep_alive_ = false; }
  // Refuses new connections. Existing ones are still served.
  void StopAccepting();
  // Makes every client appear disconnected, and waits for the handlers.
  void Stop();

 private:
  struct Client {
    std::unique_ptr<HttpConnection> connection;
    std::optional<TimePoint> park_time;  // Set while no thread serves the connection.
  };

  HttpServer() = default;

  void RunEventLoop();
  void AcceptConnections();
  void CloseIdleConnections();
  // Serves requests until the connection ends or is parked.
  void ServeConnection(HttpConnection& connection);
  // Returns whether the connection can be used again.
  bool ServeRequest(HttpConnection& connection);
  // These require `mutex_`.
  void StartThread(Client& client);
  void ParkConnection(Client& client);

  FileDescriptor listener_;
  FileDescriptor epoll_;
  FileDescriptor stop_event_;
  TlsContext tls_context_;
  uint16_t port_ = 0;
  bool is_loopback_ = false;
  bool is_wildcard_ = false;
  HttpHandler handler_;
  std::thread event_thread_;
  std::atomic<bool> allows_keep_alive_ = true;
  std::atomic<size_t> running_request_count_ = 0;
  std::atomic<size_t> thread_count_ = 0;  // Changes under `mutex_`.

  mutable Mutex mutex_;
  std::condition_variable thread_ended_;
  std::unordered_map<int, Client> clients_;  // By descriptor.
};

}  // namespace coldpage
