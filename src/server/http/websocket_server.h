#pragma once

#include "server/http/client_connection.h"
#include "server/http/websocket.h"

namespace coldpage {

// Past either, the server closes the least recently used socket of the tenant with the most.
struct WebSocketLimits {
  size_t max_connection_count = 512;
  uint64_t max_buffer_bytes = 32 * kMiB;  // Of the memory that no MemoryAccount counts.
};

using WebSocketHandlerFactory = std::function<std::unique_ptr<WebSocketHandler>(WebSocket&)>;

bool IsWebSocketUpgrade(const HttpHead& head);
bool OffersSubprotocol(const HttpHead& head, std::string_view subprotocol);

class WebSocketClients;

// Serves all WebSockets of a node on its event loops. Thread-safe.
class WebSocketServer {
 public:
  // Only the budgets of `service` are used.
  WebSocketServer(const HttpService& service, EventLoopPool& loops, WebSocketLimits limits);
  ~WebSocketServer();

  // Takes over the connection of an upgrade request, and answers that request.
  Status AcceptConnection(HttpExchange& exchange, const std::string& subprotocol,
                          const WebSocketHandlerFactory& create_handler);
  size_t GetConnectionCount() const { return connection_count_; }
  // From now on, refuses new sockets, and closes each one once it has neither pending requests nor
  // state.
  void StartDraining() { drain_start_time_ = GetSystemRuntime().GetTime(); }
  // Starts WebSocketHandler::HandlePurge on each socket.
  void ReportPurge(const std::string& database_name);
  // Disconnects every client, and waits for the tasks. AcceptConnection must not follow.
  void Stop();

 private:
  friend class WebSocketClients;

  const HttpService& service_;
  EventLoopPool& loops_;
  const WebSocketLimits limits_;
  std::atomic<size_t> connection_count_ = 0;
  std::atomic<TimePoint> drain_start_time_ = kNoDeadline;
  Mutex mutex_;
  std::unique_ptr<WebSocketClients> clients_ GUARDED_BY(mutex_);  // Null before the first.
};

}  // namespace coldpage
