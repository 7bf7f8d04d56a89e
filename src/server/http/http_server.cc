#include "server/http/http_server.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/epoll.h>

#include <algorithm>

#include "net/multiplexed_connection.h"
#include "server/api/api_error.h"
#include "util/exceptions.h"
#include "util/log.h"

namespace coldpage {
namespace {

constexpr std::chrono::milliseconds kDeadlineScanInterval = std::chrono::seconds(1);
// After the system has refused a descriptor.
constexpr std::chrono::milliseconds kResourceRetryDelay(10);
constexpr int kListenBacklog = 8192;
// Bounds the connections that can be evicted before any of them is read.
constexpr int kMaxAcceptBatchCount = 16;
// After Stop, a handler has this long to send its response.
constexpr Duration kFinalResponseTimeout = std::chrono::seconds(2);
// With a whole send buffer of unsent bytes, a slow reader's progress would cause no event in time.
constexpr int kMaxUnsentBytes = 128 * kKiB;

}  // namespace

Result<std::unique_ptr<HttpServer>> HttpServer::Bind(const Address& address, TlsContext tls_context,
                                                     size_t max_loop_count) {
  ASSIGN_OR_RETURN(const ResolvedAddresses resolved, ResolveAddress(address));
  std::unique_ptr<HttpServer> server(new HttpServer(max_loop_count));
  server->SetTlsContext(std::move(tls_context));
  server->is_loopback_ = IsLoopbackAddress(*resolved->ai_addr);
  server->is_wildcard_ = IsWildcardAddress(*resolved->ai_addr);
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

HttpServer::~HttpServer() {
  Stop();
  loops_.Stop();
}

size_t HttpServer::GetWorkerCount() const {
  const MutexLock lock(mutex_);
  return worker_count_;
}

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
  return std::ranges::any_of(scheduled_connection_ids_, is_selected);
}

ConnectionId HttpServer::GetLastConnectionId() const {
  const MutexLock lock(mutex_);
  return last_connection_id_;
}

Status HttpServer::Start(HttpService service, const HttpServerLimits& limits) {
  RETURN_IF_ERROR(StartThreads(std::move(service), limits));
  return Listen();
}

Status HttpServer::StartThreads(HttpService service, const HttpServerLimits& limits) {
  service_ = std::move(service);
  limits_ = limits;
  deadline_checker_.emplace(kDeadlineScanInterval, [this] { CheckDeadlines(); });
  return loops_.Start();
}

Status HttpServer::Listen() {
  if (listen(listener_.get(), kListenBacklog) != 0 || !WatchListener()) {
    return MakeErrnoError(fmt::format("listen on port {}", port_));
  }
  return {};
}

void HttpServer::StopAccepting() {
  {
    const MutexLock lock(mutex_);
    is_accepting_ = false;
  }
  // The shutdown resets the connections that are still in the backlog.
  while (AcceptConnection()) {
  }
  shutdown(listener_.get(), SHUT_RDWR);
}

void HttpServer::Stop() {
  DisableKeepAlive();
  StopAccepting();
  deadline_checker_.reset();
  MutexLock lock(mutex_);
  is_stopping_ = true;
  for (auto& [connection_id, client] : clients_) client.GetSocket().Shutdown(SHUT_RD);
  const auto deadline = std::chrono::steady_clock::now() + kFinalResponseTimeout;
  while (worker_count_ != 0 &&
         workers_ended_.wait_until(lock, deadline) != std::cv_status::timeout) {
  }
  for (auto& [connection_id, client] : clients_) {
    client.GetSocket().Shutdown(SHUT_RDWR);
  }
  while (worker_count_ != 0) workers_ended_.wait(lock);
  while (!clients_.empty()) CloseConnection(clients_.begin()->first);
}

bool HttpServer::WatchListener() {
  return loops_.WatchDescriptor(listener_.get(), EPOLLIN, [this] { HandleListenerEvent(); });
}

void HttpServer::HandleListenerEvent() {
  LogExceptions([this] {
    for (int count = 0; count < kMaxAcceptBatchCount && AcceptConnection(); ++count) {
    }
  });
  const MutexLock lock(mutex_);
  if (is_accepting_) WatchListener();
}

void HttpServer::CheckDeadlines() {
  const TimePoint now = GetSystemRuntime().GetTime();
  const MutexLock lock(mutex_);
  for (const ConnectionId expired_id : waiting_connections_.ListExpired(now)) {
    if (clients_.at(expired_id).GetResumeTime() <= now) {
      ScheduleConnection(expired_id);
    } else {
      CloseConnection(expired_id);
    }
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
  ScheduleConnection(largest.second);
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
  if (!tls_context_ || socket->AcceptTls(tls_context_).ok()) AddConnection(std::move(socket));
  return true;
}

HttpResponse HttpServer::AcceptMultiplexedConnection(HttpExchange& exchange) {
  Result<std::unique_ptr<Socket>> socket = exchange.DetachSocket();
  if (!socket.ok()) return MakeErrorResponse(socket.status());
  const auto accept_channel = [this](std::unique_ptr<Socket> channel) {
    const MutexLock lock(mutex_);
    if (is_accepting_) AddConnection(std::move(channel));
  };
  std::make_shared<MultiplexedConnection>(loops_, *std::move(socket), accept_channel)
      ->Start("HTTP/1.1 101 Switching Protocols\r\n\r\n");
  return {};
}

void HttpServer::AddConnection(std::unique_ptr<Socket> socket) {
  if (is_stopping_) return;
  const ConnectionId connection_id = ++last_connection_id_;
  ClientConnection& client =
      clients_.try_emplace(connection_id, std::move(socket), service_, allows_keep_alive_)
          .first->second;
  client.Suspend();
  ScheduleConnection(connection_id);
  AddWaitingConnection(connection_id, client);
}

void HttpServer::ScheduleConnection(ConnectionId connection_id) {
  loops_.PostTask([this, connection_id] { ServeConnection(connection_id); });
  scheduled_connection_ids_.insert(connection_id);
}

void HttpServer::ServeConnection(ConnectionId connection_id) {
  MutexLock lock(mutex_);
  if (is_stopping_ || !waiting_connections_.Remove(connection_id)) return;
  scheduled_connection_ids_.erase(connection_id);
  ClientEntry& entry = *clients_.find(connection_id);
  ++worker_count_;
  lock.unlock();
  AdvanceConnection(entry);
}

void HttpServer::AdvanceConnection(ClientEntry& entry) {
  ClientConnection& client = entry.second;
  using Event = ClientConnection::Event;
  bool is_open = false;
  bool is_suspended = false;
  const auto resume = [this, &entry] { AdvanceConnection(entry); };
  LogExceptions([&] {
    Event event = client.Advance();
    for (; event == Event::kRequestReceived; event = client.Advance()) {
      const std::optional<InputWait> wait = client.RunHandler();
      is_suspended = wait ? wait->TryResumeAfter(loops_, resume) : loops_.TryDeferTask(resume);
      if (is_suspended) return;
    }
    if (event == Event::kClosed) return;
    client.Suspend();
    is_open = event == Event::kResponseSent || GetSystemRuntime().GetTime() < client.GetDeadline();
  });
  if (is_suspended) return;
  const MutexLock lock(mutex_);
  if (--worker_count_ == 0 && is_stopping_) workers_ended_.notify_all();
  if (is_open) {
    ParkConnection(entry.first, client);
  } else {
    CloseConnection(entry.first);
  }
}

void HttpServer::ParkConnection(ConnectionId connection_id, ClientConnection& client) {
  if (client.HasBufferedRequest()) {
    ScheduleConnection(connection_id);
  } else if (!client.IsWaitingForTimer() &&
             !client.GetSocket().StartWatch(
                 loops_, client.IsWaitingToSend() ? EPOLLOUT : EPOLLIN,
                 [this, connection_id] { ServeConnection(connection_id); }, kNoDeadline)) {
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
  scheduled_connection_ids_.erase(connection_id);
  clients_.erase(connection_id);
}

}  // namespace coldpage
