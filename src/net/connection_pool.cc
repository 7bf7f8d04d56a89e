#include "net/connection_pool.h"

#include <poll.h>

#include <algorithm>

namespace coldpage {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

// Without TLS, further idle connections expire sooner, which bounds the ports of a host with many
// processes.
constexpr size_t kRetainedConnectionCount = 64;
constexpr Duration kMaxSurplusIdleTime = seconds(1);
constexpr Duration kPromotionInterval = seconds(1);
// Saturation for more requests than this is a lasting load, for which new connections pay off.
constexpr size_t kMaxBurstRequestsPerConnection = 8;
// More would delay the handshakes that requests wait for.
constexpr size_t kMaxOptionalTlsHandshakeCount = 8;
// A burst lasts while this many interactive requests run, and through the gaps between its rounds.
constexpr size_t kMinBurstConnectionCount = 8;
constexpr Duration kMaxBurstGap = milliseconds(50);
// A longer one is a lasting load, which needs its replacements.
constexpr Duration kMaxBurstDuration = milliseconds(1500);
constexpr Duration kLookupInterval = seconds(5);  // The TTL of Amazon S3's addresses.
// An address is overdue after twice the mean latency. The first value is that of RFC 8305.
constexpr Duration kInitialResponseTimeout = milliseconds(250);
constexpr Duration kMinResponseTimeout = milliseconds(50);
// A request that ends sooner without a response counts as cancelled, not as timed out.
constexpr Duration kMinTimedOutRequestDuration = seconds(1);
constexpr int kLatencyWindowSampleCount = 32;

size_t SubtractSaturating(size_t left, size_t right) { return left - std::min(left, right); }

bool IsClosedByServer(const PooledConnection& connection) {
  return connection.http->GetSocket().HasEvents(POLLRDHUP);
}

}  // namespace

ConnectionPool::ConnectionPool(std::function<TimePoint()> get_time, ConnectionPoolOptions options)
    : get_time_(std::move(get_time)),
      options_(std::move(options)),
      spare_connection_count_(std::min(options_.min_connection_count, kRetainedConnectionCount)),
      requested_connect_count_(GetMinConnectionCount()),
      mean_latency_(kInitialResponseTimeout / 2) {}

Duration ConnectionPool::GetResponseTimeout() const {
  return std::max(2 * mean_latency_, kMinResponseTimeout);
}

bool ConnectionPool::IsAvailable(const PoolAddress& address) const {
  return address.health.IsAvailable(now_, GetResponseTimeout());
}

ConnectionPool::Supply ConnectionPool::MeasureSupply() const {
  Supply available;
  Supply total;
  for (const PoolAddress& address : addresses_) {
    total.idle_count += address.idle_connections.size();
    total.opening_count += address.opening_count;
    if (!IsAvailable(address)) continue;
    available.has_available_address |= address.is_listed;
    available.idle_count += address.idle_connections.size();
    available.opening_count += address.opening_count;
  }
  return available.has_available_address ? available : total;
}

size_t ConnectionPool::CountConnections() const {
  size_t connection_count = 0;
  for (const PoolAddress& address : addresses_) connection_count += address.connection_count;
  return connection_count;
}

size_t ConnectionPool::GetReservedCount(TrafficClass traffic_class) const {
  if (traffic_class == TrafficClass::kControl) return 0;
  return spare_connection_count_ / (traffic_class == TrafficClass::kBulk ? 4 : 16);
}

size_t ConnectionPool::GetMinConnectionCount() const {
  return options_.uses_tls ? options_.min_connection_count : spare_connection_count_;
}

void ConnectionPool::SetInteractiveCount(size_t interactive_count) {
  interactive_count_ = interactive_count;
  if (interactive_count < kMinBurstConnectionCount) {
    burst_end_time_ = std::min(burst_end_time_, now_ + kMaxBurstGap);
  } else if (std::exchange(burst_end_time_, kNoDeadline) <= now_) {
    burst_start_time_ = now_;
    burst_connection_count_ = 0;
  }
}

// A handshake takes as much CPU time as 20 requests.
bool ConnectionPool::AreOptionalConnectsPostponed() const {
  return options_.uses_tls && options_.min_connection_count > 0 &&
         now_ < std::min(burst_end_time_, burst_start_time_ + kMaxBurstDuration) &&
         CountConnections() >= std::max(options_.min_connection_count / 2, burst_connection_count_);
}

size_t ConnectionPool::CountRequiredConnects(const Supply& supply) const {
  if (waiting_requests_.empty()) return 0;
  const size_t demand =
      waiting_requests_.size() + GetReservedCount(waiting_requests_.rbegin()->first.first);
  // In a burst, handshakes would take longer than a queue of half of the pool.
  const size_t connection_count = CountConnections();
  const bool is_burst =
      is_saturated_ && saturated_request_count_ < kMaxBurstRequestsPerConnection * connection_count;
  const bool is_control_waiting = waiting_requests_.begin()->first.first == TrafficClass::kControl;
  const size_t tolerated_count = is_burst && !is_control_waiting ? connection_count / 2 : 0;
  return SubtractSaturating(demand, supply.idle_count + supply.opening_count + tolerated_count);
}

size_t ConnectionPool::CountDueConnects() const {
  if (is_closed_) return 0;
  const Supply supply = MeasureSupply();
  if (is_saturated_ || AreOptionalConnectsPostponed()) return CountRequiredConnects(supply);
  size_t optional_count = requested_connect_count_;
  if (options_.uses_tls) {
    optional_count = std::min(
        optional_count, SubtractSaturating(kMaxOptionalTlsHandshakeCount, supply.opening_count));
  }
  return std::max(CountRequiredConnects(supply), optional_count);
}

ConnectionPointer ConnectionPool::TakeIdleConnection(const ConnectionRequest& request) {
  const Supply supply = MeasureSupply();
  if (supply.idle_count <= GetReservedCount(request.traffic_class)) return nullptr;
  const bool can_probe =
      !request.prefers_recent_connection && request.traffic_class != TrafficClass::kControl;
  const auto get_rank = [&](const PoolAddress& address) {
    return std::tuple(!can_probe && address.health.GetFailureTime(),
                      address.health.GetPendingCount(),
                      address.idle_connections.front()->state_start_time);
  };
  PoolAddress* best = nullptr;
  for (PoolAddress& address : addresses_) {
    if (address.idle_connections.empty()) continue;
    if (supply.has_available_address && !IsAvailable(address)) continue;
    if (best == nullptr || get_rank(address) < get_rank(*best)) best = &address;
  }
  COLDPAGE_CHECK(best != nullptr);
  auto& idle_connections = best->idle_connections;
  const bool is_recent = request.prefers_recent_connection || !supply.has_available_address ||
                         now_ < recent_preference_end_time_;
  const auto entry = is_recent ? std::prev(idle_connections.end()) : idle_connections.begin();
  ConnectionPointer connection = std::move(*entry);
  idle_connections.erase(entry);
  best->health.BeginOperation(now_);
  connection->was_idle |= connection->state_start_time != now_;
  connection->state_start_time = now_;
  connection->is_awaiting_response = true;
  connection->may_have_unread_tickets = false;
  connection->is_interactive = request.traffic_class == TrafficClass::kInteractive;
  if (connection->is_interactive) SetInteractiveCount(interactive_count_ + 1);
  return connection;
}

void ConnectionPool::ServeWaitingRequests() {
  while (!waiting_requests_.empty()) {
    ConnectionPointer connection = TakeIdleConnection(waiting_requests_.begin()->second);
    if (!connection) return;
    waiting_requests_.extract(waiting_requests_.begin()).mapped().deliver(std::move(connection));
  }
}

void ConnectionPool::FailFirstRequest(const Status& error) {
  if (waiting_requests_.empty()) return;
  waiting_requests_.extract(waiting_requests_.begin()).mapped().deliver(error);
}

ConnectionPointer ConnectionPool::AcquireConnection(ConnectionRequest request) {
  const MutexLock lock(mutex_);
  now_ = get_time_();
  saturated_request_count_ = is_saturated_ ? saturated_request_count_ + 1 : 0;
  ServeWaitingRequests();
  ConnectionPointer connection = TakeIdleConnection(request);
  const std::pair key(request.traffic_class, request.id);
  if (!connection) waiting_requests_.emplace(key, std::move(request));
  options_.wake_connectors(CountDueConnects());
  return connection;
}

void ConnectionPool::CancelRequest(TrafficClass traffic_class, uint64_t request_id) {
  const MutexLock lock(mutex_);
  waiting_requests_.erase({traffic_class, request_id});
  waiting_requests_.erase({TrafficClass::kInteractive, request_id});  // If it was promoted.
}

void ConnectionPool::RecordResponse(PooledConnection& connection, bool is_latency_sample) {
  const MutexLock lock(mutex_);
  now_ = get_time_();
  connection.is_awaiting_response = false;
  connection.address->health.EndOperation();
  connection.address->health.RecordResponse(now_);
  if (!is_latency_sample) return;
  const Duration latency = std::min(now_ - connection.state_start_time, 2 * GetResponseTimeout());
  mean_latency_ += (latency - mean_latency_) / kLatencyWindowSampleCount;
}

void ConnectionPool::ReleaseConnection(const ConnectionPointer& connection,
                                       Disposition disposition) {
  const MutexLock lock(mutex_);
  now_ = get_time_();
  PoolAddress& address = *connection->address;
  if (std::exchange(connection->is_awaiting_response, false)) {
    if (disposition == Disposition::kFailed ||
        address.health.IsOverdue(now_, GetResponseTimeout())) {
      address.health.RecordFailure(now_);
    }
    address.health.EndOperation();
    if (connection->was_idle &&
        now_ - connection->state_start_time >= kMinTimedOutRequestDuration) {
      recent_preference_end_time_ = now_ + RenewalSchedule::kMaxIdleTime;
    }
  }
  if (disposition == Disposition::kReuse && !is_closed_) {
    connection->state_start_time = now_;
    connection->was_idle = true;
    address.idle_connections.push_back(connection);
  } else {
    --address.connection_count;
    // A connection that was in use is replaced, unlike one that has expired. Under saturation,
    // CountDueConnects postpones that.
    const Supply supply = MeasureSupply();
    if (disposition != Disposition::kExpired &&
        supply.idle_count + supply.opening_count + requested_connect_count_ <
            std::max(spare_connection_count_, GetMinConnectionCount())) {
      ++requested_connect_count_;
    }
  }
  if (connection->is_interactive) SetInteractiveCount(interactive_count_ - 1);
  ServeWaitingRequests();
  options_.wake_connectors(CountDueConnects());
}

void ConnectionPool::OpenConnections(size_t connection_count) {
  const MutexLock lock(mutex_);
  const size_t missing_count = SubtractSaturating(connection_count, CountConnections());
  requested_connect_count_ = std::max(requested_connect_count_, missing_count);
  burst_connection_count_ = std::max(burst_connection_count_, connection_count);
  options_.wake_connectors(missing_count);
}

size_t ConnectionPool::CountReadyConnections() {
  const MutexLock lock(mutex_);
  now_ = get_time_();
  const Supply supply = MeasureSupply();
  return SubtractSaturating(
      supply.idle_count + supply.opening_count,
      waiting_requests_.size() + GetReservedCount(TrafficClass::kInteractive));
}

void ConnectionPool::Close() {
  const MutexLock lock(mutex_);
  is_closed_ = true;
  CloseExpiredConnections();
  timeout_probe_.reset();
}

bool ConnectionPool::BeginLookup() {
  const MutexLock lock(mutex_);
  now_ = get_time_();
  const bool is_due =
      now_ >= next_lookup_time_ || (addresses_.empty() && !waiting_requests_.empty());
  if (!is_due || next_lookup_time_ == kNoDeadline || CountDueConnects() == 0) return false;
  next_lookup_time_ = kNoDeadline;
  return true;
}

void ConnectionPool::FinishLookup(const Result<std::vector<SocketAddress>>& socket_addresses) {
  const MutexLock lock(mutex_);
  now_ = get_time_();
  next_lookup_time_ = now_ + kLookupInterval;
  if (is_closed_) return;
  if (!socket_addresses.ok()) {
    // The addresses of an earlier lookup stay in use.
    while (addresses_.empty() && !waiting_requests_.empty()) {
      FailFirstRequest(socket_addresses.status());
    }
    return;
  }
  for (PoolAddress& address : addresses_) address.is_listed = false;
  for (const SocketAddress& socket_address : *socket_addresses) {
    auto entry = std::ranges::find(addresses_, socket_address, &PoolAddress::socket_address);
    if (entry == addresses_.end()) entry = addresses_.insert(entry, PoolAddress{socket_address});
    entry->is_listed = true;
  }
  options_.wake_connectors(CountDueConnects());
}

PoolAddress* ConnectionPool::BeginConnect() {
  const MutexLock lock(mutex_);
  now_ = get_time_();
  if (CountDueConnects() == 0) return nullptr;
  const auto get_rank = [this](const PoolAddress& address) REQUIRES(mutex_) {
    const bool is_available = IsAvailable(address);
    return std::tuple(!is_available, is_available ? std::nullopt : address.health.GetFailureTime(),
                      address.connection_count);
  };
  PoolAddress* best = nullptr;
  for (PoolAddress& address : addresses_) {
    if (address.is_listed && (best == nullptr || get_rank(address) < get_rank(*best))) {
      best = &address;
    }
  }
  if (best == nullptr) return nullptr;
  if (requested_connect_count_ > 0) --requested_connect_count_;
  ++best->connection_count;
  ++best->opening_count;
  best->health.BeginOperation(now_);
  return best;
}

void ConnectionPool::FinishConnect(PoolAddress& address,
                                   Result<std::unique_ptr<HttpConnection>> http) {
  const MutexLock lock(mutex_);
  now_ = get_time_();
  --address.opening_count;
  address.health.EndOperation();
  if (http.ok() && !is_closed_) {
    address.idle_connections.push_back(
        std::make_shared<PooledConnection>(PooledConnection{*std::move(http), &address, now_}));
    return ServeWaitingRequests();
  }
  --address.connection_count;
  if (is_closed_ || http.status().code() == StatusCode::kCancelled) return;
  address.health.RecordFailure(now_);
  ServeWaitingRequests();
  const bool has_other_address = std::ranges::any_of(addresses_, [](const PoolAddress& other) {
    return other.is_listed && !other.health.GetFailureTime();
  });
  if (has_other_address && http.status().code() != StatusCode::kPermissionDenied) return;
  requested_connect_count_ = 0;
  renewal_schedule_.RecordConnectFailure(now_);
  FailFirstRequest(http.status());
}

void ConnectionPool::MeasureServerTimeout() {
  TimePoint oldest_time = now_;
  bool has_server_closed_any = false;
  const auto inspect_connection = [&](const PooledConnection& connection) {
    oldest_time = std::min(oldest_time, connection.state_start_time);
    has_server_closed_any |= IsClosedByServer(connection);
  };
  if (timeout_probe_) inspect_connection(*timeout_probe_);
  for (const PoolAddress& address : addresses_) {
    if (!address.idle_connections.empty()) inspect_connection(*address.idle_connections.front());
  }
  renewal_schedule_.RecordLongestIdleTime(now_ - oldest_time, has_server_closed_any);
  if (has_server_closed_any ||
      renewal_schedule_.GetMaxIdleTime() == RenewalSchedule::kMaxIdleTime) {
    timeout_probe_.reset();
  }
}

void ConnectionPool::CloseExpiredConnections() {
  size_t idle_count = 0;
  for (const PoolAddress& address : addresses_) idle_count += address.idle_connections.size();
  const Duration max_idle_time = renewal_schedule_.GetMaxIdleTime();
  const Duration max_surplus_time = options_.uses_tls ? max_idle_time : kMaxSurplusIdleTime;
  for (PoolAddress& address : addresses_) {
    for (auto& connections = address.idle_connections; !connections.empty();) {
      const ConnectionPointer& oldest = connections.front();
      const bool has_expired =
          now_ - oldest->state_start_time >=
          (idle_count > kRetainedConnectionCount ? max_surplus_time : max_idle_time);
      if (!is_closed_ && !IsClosedByServer(*oldest)) {
        if (!has_expired) break;
        if (!timeout_probe_ && options_.min_connection_count > 0 &&
            max_idle_time < RenewalSchedule::kMaxIdleTime)
          timeout_probe_ = oldest;
      }
      connections.pop_front();
      --address.connection_count;
      --idle_count;
    }
  }
  addresses_.remove_if([](const PoolAddress& address) {
    return !address.is_listed && address.connection_count == 0;
  });
}

// A server sends them one round trip after the handshake. Most requests of a herd are the first of
// their connection, and would otherwise read them before they are sent.
void ConnectionPool::ReadSessionTickets() {
  for (PoolAddress& address : addresses_) {
    address.connection_count -=
        std::erase_if(address.idle_connections, [now = now_](const ConnectionPointer& connection) {
          if (now - connection->state_start_time < RenewalSchedule::kInterval ||
              !std::exchange(connection->may_have_unread_tickets, false)) {
            return false;
          }
          const bool is_usable = connection->http->CheckIdleState();
          connection->http->ShrinkBuffers();
          return !is_usable;
        });
  }
}

void ConnectionPool::RequestRenewals() {
  std::vector<Duration> idle_times;
  size_t opening_count = 0;
  for (const PoolAddress& address : addresses_) {
    opening_count += address.opening_count;
    for (const ConnectionPointer& connection : address.idle_connections) {
      idle_times.push_back(now_ - connection->state_start_time);
    }
  }
  const size_t used_count = CountConnections() - idle_times.size() - opening_count;
  idle_times.resize(CountConnections(), Duration::zero());
  const size_t renewal_count = renewal_schedule_.CountDueRenewals(
      now_, options_.get_cpu_time(),
      std::max(GetMinConnectionCount(), used_count + spare_connection_count_),
      std::move(idle_times));
  requested_connect_count_ = std::max(requested_connect_count_, renewal_count);
  options_.wake_connectors(CountDueConnects());
}

// Sustained queries would otherwise starve the uploads that commits need.
void ConnectionPool::PromoteBulkRequests() {
  auto entry = waiting_requests_.lower_bound({TrafficClass::kBulk, 0});
  for (size_t count = 0;
       entry != waiting_requests_.end() && count < GetReservedCount(TrafficClass::kBulk); ++count) {
    auto request = waiting_requests_.extract(entry++);
    request.key().first = request.mapped().traffic_class = TrafficClass::kInteractive;
    waiting_requests_.insert(std::move(request));
  }
}

TimePoint ConnectionPool::RunMaintenance() {
  const MutexLock lock(mutex_);
  now_ = get_time_();
  const bool renews_connections = options_.min_connection_count > 0 && !is_closed_;
  if (now_ >= next_expiry_time_) {
    if (renews_connections) MeasureServerTimeout();
    CloseExpiredConnections();
    if (options_.uses_tls && !is_saturated_ && !AreOptionalConnectsPostponed())
      ReadSessionTickets();
    if (renews_connections) RequestRenewals();
    next_expiry_time_ =
        now_ + (renews_connections ? RenewalSchedule::kInterval : kMaxSurplusIdleTime);
  }
  if (now_ >= next_promotion_time_) {
    PromoteBulkRequests();
    next_promotion_time_ = now_ + kPromotionInterval;
  }
  // The availability of an address changes with time.
  ServeWaitingRequests();
  if (!waiting_requests_.empty()) return now_ + kMinResponseTimeout;
  if (requested_connect_count_ > 0 && AreOptionalConnectsPostponed()) return now_ + kMaxBurstGap;
  return renews_connections || CountConnections() > 0 ? next_expiry_time_ : kNoDeadline;
}

}  // namespace coldpage
