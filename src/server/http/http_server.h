#pragma once

#include <atomic>
#include <condition_variable>
#include <unordered_map>
#include <unordered_set>

#include "server/http/client_connection.h"
#include "server/http/waiting_connections.h"
#include "util/event_loop_pool.h"
#include "util/file_descriptor.h"
#include "util/periodic_task.h"

namespace coldpage {

// Past either of the first two, the server closes connections that wait for their client.
struct HttpServerLimits {
  size_t max_connection_count = 1024;
  uint64_t max_waiting_connection_bytes = 64 * kMiB;
};

// Serves HTTP/1.1 with blocking handlers. Thread-safe.
//
// A connection that waits for its client is parked in epoll and has no thread. An event loop
// advances each ready one, and runs its handler (journal/event-loops.md).
class HttpServer {
 public:
  // Binds `address`. Connections are refused until Start. `tls_context` is null for plain HTTP.
  static Result<std::unique_ptr<HttpServer>> Bind(const Address& address, TlsContext tls_context,
                                                  size_t max_loop_count);
  // Calls Stop, and stops the event loops.
  ~HttpServer();

  uint16_t GetPort() const { return port_; }
  bool IsLoopback() const { return is_loopback_; }
  bool IsWildcard() const { return is_wildcard_; }
  size_t GetConnectionCount() const;
  size_t GetWorkerCount() const;
  // They run from Start until destruction.
  EventLoopPool& GetEventLoops() { return loops_; }
  // Returns whether a request has arrived whose response is not sent yet, on a connection that was
  // accepted no later than `last_id`.
  bool HasRequests(ConnectionId last_id = UINT64_MAX) const;
  ConnectionId GetLastConnectionId() const;

  Status Start(HttpService service, const HttpServerLimits& limits);
  // The two steps of Start. Only the second opens the port.
  Status StartThreads(HttpService service, const HttpServerLimits& limits);
  Status Listen();
  // Implements MemoryBudget::ReclaimFunction, with the requests that wait for their client.
  bool ReclaimMemory(const std::string& tenant);
  // Takes over the connection of a request for kMultiplexPath. Each of its channels then counts as
  // a connection.
  HttpResponse AcceptMultiplexedConnection(HttpExchange& exchange);
  // Applies to new connections.
  void SetTlsContext(TlsContext tls_context);
  // Makes every later response close its connection.
  void DisableKeepAlive() { allows_keep_alive_ = false; }
  // Refuses new connections. Existing ones are still served.
  void StopAccepting();
  // Makes every client appear disconnected, and waits for the handlers.
  void Stop();

 private:
  using ClientEntry = std::pair<const ConnectionId, ClientConnection>;

  explicit HttpServer(size_t max_loop_count) : loops_(max_loop_count) {}

  bool WatchListener();
  void HandleListenerEvent();
  // Returns false once the backlog is empty.
  bool AcceptConnection();
  void AddConnection(std::unique_ptr<Socket> socket) REQUIRES(mutex_);
  void CheckDeadlines();
  // Makes a waiting connection advance without an event of its socket.
  void ScheduleConnection(ConnectionId connection_id) REQUIRES(mutex_);
  // Does nothing unless the connection is waiting.
  void ServeConnection(ConnectionId connection_id);
  // Advances a connection that counts as a worker, until it has to wait or has sent one response.
  void AdvanceConnection(ClientEntry& entry);
  void AddWaitingConnection(ConnectionId connection_id, ClientConnection& client) REQUIRES(mutex_);
  void ParkConnection(ConnectionId connection_id, ClientConnection& client) REQUIRES(mutex_);
  void EvictConnections() REQUIRES(mutex_);
  void CloseConnection(ConnectionId connection_id) REQUIRES(mutex_);

  EventLoopPool loops_;
  FileDescriptor listener_;
  uint16_t port_ = 0;
  bool is_loopback_ = false;
  bool is_wildcard_ = false;
  HttpService service_;
  HttpServerLimits limits_;
  std::atomic<bool> allows_keep_alive_ = true;
  std::optional<PeriodicTask> deadline_checker_;

  mutable Mutex mutex_;
  std::condition_variable workers_ended_;
  TlsContext tls_context_ GUARDED_BY(mutex_);
  bool is_accepting_ GUARDED_BY(mutex_) = true;
  bool is_stopping_ GUARDED_BY(mutex_) = false;
  size_t worker_count_ GUARDED_BY(mutex_) =
      0;  // The connections that advance, or whose handler is suspended.
  ConnectionId last_connection_id_ GUARDED_BY(mutex_) = 0;
  std::unordered_map<ConnectionId, ClientConnection> clients_ GUARDED_BY(mutex_);
  // Every connection that no worker holds.
  WaitingConnections waiting_connections_ GUARDED_BY(mutex_);
  // The waiting connections that ScheduleConnection has queued.
  std::unordered_set<ConnectionId> scheduled_connection_ids_ GUARDED_BY(mutex_);
};

}  // namespace coldpage
