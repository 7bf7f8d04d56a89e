#pragma once

#include <atomic>
#include <condition_variable>
#include <deque>
#include <unordered_map>

#include "server/http/client_connection.h"
#include "server/http/waiting_connections.h"
#include "util/file_descriptor.h"

namespace coldpage {

// Past either of the first two, the server closes connections that wait for their client.
struct HttpServerLimits {
  size_t max_connection_count = 1024;
  uint64_t max_waiting_connection_bytes = 64 * kMiB;
  // Above this many workers, a connection gives up its thread as soon as its response is sent.
  size_t max_keep_alive_worker_count = 512;
};

// Serves HTTP/1.1 with blocking handlers. Thread-safe.
//
// A connection that waits for its client is parked in epoll and has no thread. A few I/O workers
// advance the ready ones, and never block. A worker that has received a whole authenticated request
// leaves that group to run the handler. It then stays with the connection while that is busy, so a
// request costs two system calls and no hand-off (journal/http-threading.md).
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
  size_t GetWorkerCount() const { return worker_count_; }
  // Returns whether a request has arrived whose response is not sent yet, on a connection that was
  // accepted no later than `last_id`.
  bool HasRequests(ConnectionId last_id = UINT64_MAX) const;
  ConnectionId GetLastConnectionId() const;

  Status Start(HttpService service, const HttpServerLimits& limits);
  // Implements MemoryBudget::ReclaimFunction, with the requests that wait for their client.
  bool ReclaimMemory(const std::string& tenant);
  // Applies to new connections.
  void SetTlsContext(TlsContext tls_context);
  // Makes every later response close its connection.
  void DisableKeepAlive() { allows_keep_alive_ = false; }
  // Refuses new connections. Existing ones are still served.
  void StopAccepting();
  // Makes every client appear disconnected, and waits for the handlers.
  void Stop();

 private:
  static constexpr ConnectionId kListenerId = 0;
  static constexpr ConnectionId kWakeEventId = 1;

  HttpServer() = default;

  void RunEventLoop();
  // Returns false once the backlog is empty.
  bool AcceptConnection();
  // Starts an I/O worker if ready connections need one. The caller must not hold `mutex_`.
  void StartWorker();
  void RunWorker();
  // Advances `client` until it has to wait. Clears `is_io_worker` before it runs a handler. Returns
  // whether the connection stays open.
  bool ServeConnection(ClientConnection& client, bool& is_io_worker);
  void AddWaitingConnection(ConnectionId connection_id, ClientConnection& client) REQUIRES(mutex_);
  void ParkConnection(ConnectionId connection_id, ClientConnection& client) REQUIRES(mutex_);
  void EvictConnections() REQUIRES(mutex_);
  void CloseConnection(ConnectionId connection_id) REQUIRES(mutex_);

  FileDescriptor listener_;
  FileDescriptor epoll_;
  FileDescriptor wake_event_;  // Interrupts the event loop's wait.
  uint16_t port_ = 0;
  bool is_loopback_ = false;
  bool is_wildcard_ = false;
  HttpService service_;
  HttpServerLimits limits_;
  std::atomic<bool> allows_keep_alive_ = true;
  std::atomic<bool> is_out_of_threads_ = false;  // The last attempt to start a worker failed.
  std::atomic<size_t> worker_count_ = 0;         // Changes under `mutex_`.

  mutable Mutex mutex_;
  std::condition_variable task_ended_;
  TlsContext tls_context_ GUARDED_BY(mutex_);
  bool is_event_loop_running_ GUARDED_BY(mutex_) = false;
  bool is_stopping_ GUARDED_BY(mutex_) = false;
  size_t io_worker_count_ GUARDED_BY(mutex_) = 0;
  size_t starting_worker_count_ GUARDED_BY(mutex_) = 0;  // Among the I/O workers.
  ConnectionId last_connection_id_ GUARDED_BY(mutex_) = kWakeEventId;
  std::unordered_map<ConnectionId, ClientConnection> clients_ GUARDED_BY(mutex_);
  // Every connection that no worker holds.
  WaitingConnections waiting_connections_ GUARDED_BY(mutex_);
  // Waiting connections that can advance. Some may have been closed since.
  std::deque<ConnectionId> ready_connection_ids_ GUARDED_BY(mutex_);
};

}  // namespace coldpage
