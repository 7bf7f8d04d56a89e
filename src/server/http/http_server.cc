#include "server/http/http_server.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>

#include <array>

#include "util/exceptions.h"
#include "util/log.h"

namespace coldpage {
namespace {

// I/O workers only parse and run TLS handshakes, so more of them than CPUs gain nothing.
constexpr size_t kMaxIoWorkerCount = 16;
constexpr std::chrono::milliseconds kDeadlineScanInterval = std::chrono::seconds(1);
// After the system has refused a descriptor or a thread.
constexpr std::chrono::milliseconds kResourceRetryDelay(10);
constexpr int kListenBacklog = 8192;
// Bounds the connections that can be evicted before any of them is read.
constexpr int kMaxAcceptBatchCount = 16;
// After Stop, a handler has this long to send its response.
constexpr Duration kFinalResponseTimeout = std::chrono::seconds(2);
// With a whole send buffer of unsent bytes, a slow reader's progress would cause no event in time.
constexpr int kMaxUnsentBytes = 128 * kKiB;

bool WatchDescriptor(int epoll, int operation, int descriptor, uint32_t events, uint64_t event_id) {
  epoll_event event{.events = events, .data = {.u64 = event_id}};
  return epoll_ctl(epoll, operation, descriptor, &event) == 0;
}

}  // namespace

Result<std::unique_ptr<HttpServer>> HttpServer::Bind(const Address& address,
                                                     TlsContext tls_context) {
  ASSIGN_OR_RETURN(const ResolvedAddresses resolved, ResolveAddress(address));
  std::unique_ptr<HttpServer> server(new HttpServer);
  server->SetTlsContext(std::move(tls_context));
  server->is_loopback_ = IsLoopbackAddress(*resolved->ai_addr);
  server->is_wildcard_ = IsWildcardAddress(*resolved->ai_addr);
  server->epoll_ = FileDescriptor(epoll_create1(EPOLL_CLOEXEC));
  server->wake_event_ = FileDescriptor(eventfd(0, EFD_CLOEXEC));
  server->listener_ =
      FileDescriptor(socket(resolved->ai_family, SOCK_STREAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0));
  const int listener = server->listener_.get();
  const int is_enabled = 1;
  sockaddr_in6 bound_address{};  // The port has the same offset in sockaddr_in.
  socklen_t bound_size = sizeof(bound_address);
  if (setsockopt(listener, SOL_SOCKET, SO_REUSEADDR, &is_enabled, sizeof(is_enabled)) != 0 ||
      bind(listener, resolved->ai_addr, resolved->ai_addrlen) != 0 ||
      getsockname(listener, reinterpret_cast<sockaddr*>(&bound_address), &bound_size) != 0) {
    return MakeErrnoError(fmt::format("listen on {}", address.ToString()));
  }
  server->port_ = ntohs(bound_address.sin6_port);
  return server;
}

HttpServer::~HttpServer() { Stop(); }

size_t HttpServer::GetConnectionCount() const {
  const MutexLock lock(mutex_);
  return clients_.size();
}

bool HttpServer::HasRequests(ConnectionId last_id) const {
  const auto is_selected = [&](ConnectionId connection_id) { return connection_id <= last_id; };
  const MutexLock lock(mutex_);
  for (const auto& [connection_id, client] : clients_) {
    if (!is_selected(connection_id)) continue;
    if (!waiting_connections_.Contains(connection_id) || client.HasRoutedRequest()) return true;
  }
  return std::ranges::any_of(ready_connection_ids_, is_selected);
}

ConnectionId HttpServer::GetLastConnectionId() const {
  const MutexLock lock(mutex_);
  return last_connection_id_;
}

Status HttpServer::Start(HttpService service, const HttpServerLimits& limits) {
  service_ = std::move(service);
  limits_ = limits;
  if (listen(listener_.get(), kListenBacklog) != 0 ||
      !WatchDescriptor(epoll_.get(), EPOLL_CTL_ADD, listener_.get(), EPOLLIN, kListenerId) ||
      !WatchDescriptor(epoll_.get(), EPOLL_CTL_ADD, wake_event_.get(), EPOLLIN | EPOLLET,
                       kWakeEventId)) {
    return MakeErrnoError(fmt::format("listen on port {}", port_));
  }
  const MutexLock lock(mutex_);
  is_event_loop_running_ = true;
  GetSystemRuntime().Spawn([this] {
    while (!CatchExceptions([this] { RunEventLoop(); }).ok()) {
      GetSystemRuntime().SleepFor(kResourceRetryDelay);
    }
  });
  return {};
}

void HttpServer::StopAccepting() {
  epoll_ctl(epoll_.get(), EPOLL_CTL_DEL, listener_.get(), nullptr);
  // The shutdown resets the connections that are still in the backlog.
  while (AcceptConnection()) StartWorker();
  shutdown(listener_.get(), SHUT_RDWR);
}

void HttpServer::Stop() {
  DisableKeepAlive();
  StopAccepting();
  MutexLock lock(mutex_);
  is_stopping_ = true;
  eventfd_write(wake_event_.get(), 1);
  for (auto& [connection_id, client] : clients_)
    shutdown(client.GetSocket().GetDescriptor(), SHUT_RD);
  const auto deadline = std::chrono::steady_clock::now() + kFinalResponseTimeout;
  while (worker_count_ != 0 && task_ended_.wait_until(lock, deadline) != std::cv_status::timeout) {
  }
  for (auto& [connection_id, client] : clients_) {
    shutdown(client.GetSocket().GetDescriptor(), SHUT_RDWR);
  }
  while (is_event_loop_running_ || worker_count_ != 0) task_ended_.wait(lock);
  while (!clients_.empty()) CloseConnection(clients_.begin()->first);
}

void HttpServer::RunEventLoop() {
  std::array<epoll_event, 64> events{};
  TimePoint scan_time = GetSystemRuntime().GetTime();
  for (;;) {
    const auto timeout = is_out_of_threads_ ? kResourceRetryDelay : kDeadlineScanInterval;
    const int event_count = epoll_wait(epoll_.get(), events.data(), events.size(), timeout.count());
    int accept_count = 0;
    MutexLock lock(mutex_);
    if (is_stopping_) {
      is_event_loop_running_ = false;
      return task_ended_.notify_all();
    }
    for (const epoll_event& event : std::span(events).first(std::max(event_count, 0))) {
      const ConnectionId connection_id = event.data.u64;
      if (connection_id == kListenerId) accept_count = kMaxAcceptBatchCount;
      if (connection_id > kWakeEventId) ready_connection_ids_.push_back(connection_id);
    }
    if (const TimePoint now = GetSystemRuntime().GetTime();
        now - scan_time >= kDeadlineScanInterval) {
      scan_time = now;
      for (const ConnectionId expired_id : waiting_connections_.ListExpired(now)) {
        if (clients_.at(expired_id).GetResumeTime() <= now) {
          ready_connection_ids_.push_back(expired_id);
        } else {
          CloseConnection(expired_id);
        }
      }
    }
    lock.unlock();
    StartWorker();
    for (; accept_count > 0 && AcceptConnection(); --accept_count) StartWorker();
  }
}

bool HttpServer::ReclaimMemory(const std::string& tenant) {
  const MutexLock lock(mutex_);
  std::pair<uint64_t, ConnectionId> largest;
  for (const ConnectionId connection_id : waiting_connections_.ListTenantConnections(tenant)) {
    largest = std::max(largest, {clients_.at(connection_id).GetReclaimableBytes(), connection_id});
  }
  if (largest.first < MemoryAccount::kGranuleBytes) return false;
  clients_.at(largest.second).ReclaimMemory();
  ready_connection_ids_.push_back(largest.second);
  eventfd_write(wake_event_.get(), 1);
  return true;
}

void HttpServer::SetTlsContext(TlsContext tls_context) {
  const MutexLock lock(mutex_);
  tls_context_ = std::move(tls_context);
}

bool HttpServer::AcceptConnection() {
  const int descriptor = accept4(listener_.get(), nullptr, nullptr, SOCK_CLOEXEC);
  if (descriptor < 0) {
    if (errno != EMFILE && errno != ENFILE) return false;
    GetLogger().error("{}", MakeErrnoError("accept connection").message());
    GetSystemRuntime().SleepFor(kResourceRetryDelay);
    return false;
  }
  setsockopt(descriptor, IPPROTO_TCP, TCP_NOTSENT_LOWAT, &kMaxUnsentBytes, sizeof(kMaxUnsentBytes));
  auto socket = std::make_unique<Socket>(descriptor);
  const MutexLock lock(mutex_);
  if (tls_context_ && !socket->AcceptTls(tls_context_).ok()) return true;
  const ConnectionId connection_id = ++last_connection_id_;
  ClientConnection& client =
      clients_.try_emplace(connection_id, std::move(socket), service_, allows_keep_alive_)
          .first->second;
  client.Suspend();
  ready_connection_ids_.push_back(connection_id);
  AddWaitingConnection(connection_id, client);
  return true;
}

void HttpServer::StartWorker() {
  MutexLock lock(mutex_);
  if (ready_connection_ids_.size() <= starting_worker_count_ ||
      io_worker_count_ >= kMaxIoWorkerCount) {
    is_out_of_threads_ = false;
    return;
  }
  ++worker_count_;
  ++io_worker_count_;
  ++starting_worker_count_;
  lock.unlock();
  if (GetSystemRuntime().TrySpawn([this] { RunWorker(); })) return;
  lock.lock();
  --starting_worker_count_;
  --io_worker_count_;
  --worker_count_;
  if (!is_out_of_threads_.exchange(true)) eventfd_write(wake_event_.get(), 1);
}

void HttpServer::RunWorker() {
  MutexLock lock(mutex_);
  --starting_worker_count_;
  while (!ready_connection_ids_.empty() && io_worker_count_ <= kMaxIoWorkerCount) {
    const ConnectionId connection_id = ready_connection_ids_.front();
    ready_connection_ids_.pop_front();
    if (!waiting_connections_.Remove(connection_id)) continue;
    ClientConnection& client = clients_.at(connection_id);
    lock.unlock();
    StartWorker();
    bool is_io_worker = true;
    bool is_open = false;
    LogExceptions([&] { is_open = ServeConnection(client, is_io_worker); });
    lock.lock();
    if (!is_io_worker) ++io_worker_count_;
    if (is_open) {
      ParkConnection(connection_id, client);
    } else {
      CloseConnection(connection_id);
    }
  }
  --io_worker_count_;
  if (--worker_count_ == 0) task_ended_.notify_all();
}

bool HttpServer::ServeConnection(ClientConnection& client, bool& is_io_worker) {
  using Event = ClientConnection::Event;
  for (Event event = client.Advance(); event != Event::kClosed; event = client.Advance()) {
    if (event == Event::kRequestReceived) {
      if (std::exchange(is_io_worker, false)) {
        MutexLock lock(mutex_);
        --io_worker_count_;
        lock.unlock();
        StartWorker();
      }
      client.RunHandler();
    } else if (event == Event::kResponseSent && !is_io_worker && !is_out_of_threads_ &&
               worker_count_ <= limits_.max_keep_alive_worker_count) {
      client.AllowBlocking();
    } else {
      client.Suspend();
      return GetSystemRuntime().GetTime() < client.GetDeadline();
    }
  }
  return false;
}

void HttpServer::ParkConnection(ConnectionId connection_id, ClientConnection& client) {
  const auto watch_socket = [&](int operation) {
    return WatchDescriptor(epoll_.get(), operation, client.GetSocket().GetDescriptor(),
                           (client.IsWaitingToSend() ? EPOLLOUT : EPOLLIN) | EPOLLONESHOT,
                           connection_id);
  };
  if (client.HasBufferedRequest()) {
    ready_connection_ids_.push_back(connection_id);
  } else if (!client.IsWaitingForTimer() && !watch_socket(EPOLL_CTL_MOD) &&
             !watch_socket(EPOLL_CTL_ADD)) {
    return CloseConnection(connection_id);
  }
  AddWaitingConnection(connection_id, client);
}

void HttpServer::AddWaitingConnection(ConnectionId connection_id, ClientConnection& client) {
  // The weight is the larger of the connection's fractions of the two limits, in bytes.
  const uint64_t min_weight = limits_.max_waiting_connection_bytes / limits_.max_connection_count;
  waiting_connections_.Add(connection_id,
                           {.tenant = client.GetTenant(),
                            .weight = std::max(client.EstimateMemoryBytes(), min_weight),
                            .start_time = client.GetWaitStartTime(),
                            .deadline = std::min(client.GetDeadline(), client.GetResumeTime())});
  EvictConnections();
}

void HttpServer::EvictConnections() {
  while (clients_.size() + service_.count_detached_connections() > limits_.max_connection_count ||
         waiting_connections_.GetTotalWeight() > limits_.max_waiting_connection_bytes) {
    const std::optional<ConnectionId> connection_id = waiting_connections_.FindEvictionCandidate();
    if (!connection_id) return;
    CloseConnection(*connection_id);
  }
}

void HttpServer::CloseConnection(ConnectionId connection_id) {
  waiting_connections_.Remove(connection_id);
  clients_.erase(connection_id);
}

}  // namespace coldpage
