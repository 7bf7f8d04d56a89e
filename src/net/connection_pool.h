#pragma once

// The connections to one server, which all transfer threads share.
//
//  - A request goes to the available address with the fewest pending operations, so duplicates use
//    different addresses. Unavailable addresses are used only if the server has no other.
//  - A read takes the least recently used connection, so ordinary traffic keeps the pool open.
//    While no address responds, and after a timeout, it takes the most recently used one, because
//    a firewall may have dropped the others without a reset.
//  - A request without a connection takes the first one that is opened or released.
//  - A pool with a minimum size replaces its idle connections before they expire.
//  - TLS handshakes that no request waits for are postponed during a burst of requests.
//
// See journal/store-transport.md, journal/idle-connections.md and journal/herd-cpu.md.

#include <atomic>
#include <deque>
#include <list>
#include <map>

#include "net/address_health.h"
#include "net/http_connection.h"
#include "net/renewal_schedule.h"

namespace coldpage {

// Each class has its own threads, and leaves some idle connections to the classes before it.
enum class TrafficClass { kControl, kInteractive, kBulk };

struct PooledConnection;
using ConnectionPointer = std::shared_ptr<PooledConnection>;

// Only `socket_address` may be read outside the pool.
struct PoolAddress {
  SocketAddress socket_address;
  bool is_listed = true;  // In the last lookup.
  AddressHealth health;
  size_t connection_count = 0;  // Opening, in use or idle.
  size_t opening_count = 0;
  std::deque<ConnectionPointer> idle_connections;  // The least recently used is first.
};

struct PooledConnection {
  std::unique_ptr<HttpConnection> http;
  PoolAddress* address = nullptr;
  TimePoint state_start_time;   // When it became idle, or was acquired.
  bool is_interactive = false;  // Whether its current or last request is.
  bool is_awaiting_response = false;
  bool was_idle = false;                // If so, a request can cross the server's close.
  bool may_have_unread_tickets = true;  // Until its first request, or ReadSessionTickets.
};

struct ConnectionRequest {
  uint64_t id = 0;  // Waiting requests of one class are served in this order.
  TrafficClass traffic_class = TrafficClass::kInteractive;
  // Selects the connection that is least likely to fail, for a request that is costly to repeat.
  bool prefers_recent_connection = false;
  // Called with the pool's mutex held, if the request had to wait.
  std::function<void(Result<ConnectionPointer>)> deliver;
};

struct ConnectionPoolOptions {
  size_t min_connection_count = 0;  // Kept open without requests; without TLS, at most 64.
  bool uses_tls = false;
  // Asks up to `count` connectors to call the pool. Called with the pool's mutex held.
  std::function<void(size_t count)> wake_connectors;
  // Of the connector that calls RunMaintenance.
  std::function<Duration()> get_cpu_time;
};

// Does no I/O other than closing sockets and reading session tickets. Thread-safe.
class ConnectionPool {
 public:
  ConnectionPool(std::function<TimePoint()> get_time, ConnectionPoolOptions options);

  // Returns null if the request has to wait. Each connection must be released.
  ConnectionPointer AcquireConnection(ConnectionRequest request);
  void CancelRequest(TrafficClass traffic_class, uint64_t request_id);
  // Called when a response starts. The latency of an upload does not show that of the server.
  void RecordResponse(PooledConnection& connection, bool is_latency_sample);
  enum class Disposition {
    kReuse,
    kClose,
    kExpired,  // The server had closed it before it was acquired.
    kFailed,
  };
  void ReleaseConnection(const ConnectionPointer& connection, Disposition disposition);

  // Opens connections until the pool has `connection_count`.
  void OpenConnections(size_t connection_count);
  // While the process is saturated, a TLS pool grows only for a long queue or a lasting load.
  void SetSaturated(bool is_saturated) { is_saturated_ = is_saturated && options_.uses_tls; }
  // Returns the number of interactive requests that would cause no further handshake.
  size_t CountReadyConnections();
  // Closes the idle connections. Afterwards the pool keeps and opens none.
  void Close();

  // For connectors. Returns true if the caller must look up the addresses and call FinishLookup.
  bool BeginLookup();
  void FinishLookup(const Result<std::vector<SocketAddress>>& socket_addresses);
  // Returns null, or an address that the caller must connect to and pass to FinishConnect.
  PoolAddress* BeginConnect();
  // kCancelled counts as neither success nor failure.
  void FinishConnect(PoolAddress& address, Result<std::unique_ptr<HttpConnection>> http);
  // Closes expired connections and requests renewals. Returns the time by which to call it again.
  TimePoint RunMaintenance();

 private:
  struct Supply {
    bool has_available_address = false;
    size_t idle_count = 0;  // Both counts cover the usable addresses.
    size_t opening_count = 0;
  };

  Duration GetResponseTimeout() const REQUIRES(mutex_);
  bool IsAvailable(const PoolAddress& address) const REQUIRES(mutex_);
  Supply MeasureSupply() const REQUIRES(mutex_);
  size_t CountConnections() const REQUIRES(mutex_);
  size_t GetMinConnectionCount() const;
  size_t GetReservedCount(TrafficClass traffic_class) const;
  void SetInteractiveCount(size_t interactive_count) REQUIRES(mutex_);
  bool AreOptionalConnectsPostponed() const REQUIRES(mutex_);
  size_t CountRequiredConnects(const Supply& supply) const REQUIRES(mutex_);
  size_t CountDueConnects() const REQUIRES(mutex_);
  ConnectionPointer TakeIdleConnection(const ConnectionRequest& request) REQUIRES(mutex_);
  void ServeWaitingRequests() REQUIRES(mutex_);
  void FailFirstRequest(const Status& error) REQUIRES(mutex_);
  void PromoteBulkRequests() REQUIRES(mutex_);
  void MeasureServerTimeout() REQUIRES(mutex_);
  void CloseExpiredConnections() REQUIRES(mutex_);
  void ReadSessionTickets() REQUIRES(mutex_);
  void RequestRenewals() REQUIRES(mutex_);

  const std::function<TimePoint()> get_time_;
  const ConnectionPoolOptions options_;
  const size_t spare_connection_count_;  // Kept beside those in use.
  std::atomic<bool> is_saturated_ = false;
  Mutex mutex_;
  TimePoint now_ GUARDED_BY(mutex_);  // Read once by each public method that needs it.
  std::list<PoolAddress> addresses_ GUARDED_BY(mutex_);
  std::map<std::pair<TrafficClass, uint64_t>, ConnectionRequest> waiting_requests_
      GUARDED_BY(mutex_);
  RenewalSchedule renewal_schedule_ GUARDED_BY(mutex_);
  // An expired connection that stays open and unused, to measure the server's idle timeout.
  ConnectionPointer timeout_probe_ GUARDED_BY(mutex_);
  size_t requested_connect_count_ GUARDED_BY(mutex_);      // No request waits for these.
  size_t saturated_request_count_ GUARDED_BY(mutex_) = 0;  // Since saturation began.
  Duration mean_latency_ GUARDED_BY(mutex_);
  size_t interactive_count_ GUARDED_BY(mutex_) = 0;  // Of the connections in use.
  TimePoint burst_start_time_ GUARDED_BY(mutex_);
  TimePoint burst_end_time_ GUARDED_BY(mutex_);  // kNoDeadline while `interactive_count_` is high.
  // The largest argument of OpenConnections since the last burst began.
  size_t burst_connection_count_ GUARDED_BY(mutex_) = 0;
  TimePoint next_lookup_time_ GUARDED_BY(mutex_);  // kNoDeadline during a lookup.
  // When all connections that were idle at the last timeout of a request have expired.
  TimePoint recent_preference_end_time_ GUARDED_BY(mutex_);
  TimePoint next_expiry_time_ GUARDED_BY(mutex_);
  TimePoint next_promotion_time_ GUARDED_BY(mutex_);
  bool is_closed_ GUARDED_BY(mutex_) = false;
};

}  // namespace coldpage
