#include "server/http_server.h"

#include <netinet/in.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>

#include <array>

#include "server/api_error.h"
#include "server/limits.h"
#include "util/log.h"

namespace coldpage {
namespace {

// The longest time without progress inside a message, and the idle time before parking.
constexpr Duration kSocketTimeout = std::chrono::seconds(10);
// Above this many threads, a connection is parked as soon as its response is sent.
constexpr size_t kMaxWaitingThreadCount = 512;
constexpr std::chrono::milliseconds kIdleScanInterval = std::chrono::seconds(10);
constexpr Duration kAcceptRetryDelay = std::chrono::milliseconds(10);
constexpr int kListenBacklog = 8192;

bool WatchDescriptor(int epoll, int descriptor) {
  epoll_event event{.events = EPOLLIN, .data = {.fd = descriptor}};
  return epoll_ctl(epoll, EPOLL_CTL_ADD, descriptor, &event) == 0;
}

}  // namespace

Result<std::unique_ptr<HttpServer>> HttpServer::Bind(const Address& address,
                                                     TlsContext tls_context) {
  ASSIGN_OR_RETURN(const ResolvedAddresses resolved, ResolveAddress(address));
  std::unique_ptr<HttpServer> server(new HttpServer);
  server->tls_context_ = std::move(tls_context);
  server->is_loopback_ = IsLoopbackAddress(*resolved->ai_addr);
  server->is_wildcard_ = IsWildcardAddress(*resolved->ai_addr);
  server->epoll_ = FileDescriptor(epoll_create1(EPOLL_CLOEXEC));
  server->stop_event_ = FileDescriptor(eventfd(0, EFD_CLOEXEC));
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

Status HttpServer::Start(HttpHandler handler) {
  handler_ = std::move(handler);
  if (listen(listener_.get(), kListenBacklog) != 0 ||
      !WatchDescriptor(epoll_.get(), listener_.get()) ||
      !WatchDescriptor(epoll_.get(), stop_event_.get())) {
    return MakeErrnoError(fmt::format("listen on port {}", port_));
  }
  event_thread_ = std::thread([this] { RunEventLoop(); });
  return {};
}

void HttpServer::StopAccepting() {
  epoll_ctl(epoll_.get(), EPOLL_CTL_DEL, listener_.get(), nullptr);
  AcceptConnections();  // The shutdown resets the connections that are still in the backlog.
  shutdown(listener_.get(), SHUT_RDWR);
}

void HttpServer::Stop() {
  if (!event_thread_.joinable()) return;
  DisableKeepAlive();
  StopAccepting();
  eventfd_write(stop_event_.get(), 1);
  event_thread_.join();
  MutexLock lock(mutex_);
  for (const auto& [descriptor, client] : clients_) shutdown(descriptor, SHUT_RD);
  thread_ended_.wait(lock, [this] { return thread_count_ == 0; });
  clients_.clear();
}

void HttpServer::RunEventLoop() {
  std::array<epoll_event, 64> events{};
  TimePoint scan_time = GetSystemRuntime().GetTime();
  for (;;) {
    const int event_count =
        epoll_wait(epoll_.get(), events.data(), events.size(), kIdleScanInterval.count());
    for (const epoll_event& event : std::span(events).first(std::max(event_count, 0))) {
      const int descriptor = event.data.fd;
      if (descriptor == stop_event_.get()) return;
      if (descriptor == listener_.get()) {
        AcceptConnections();
        continue;
      }
      epoll_ctl(epoll_.get(), EPOLL_CTL_DEL, descriptor, nullptr);
      const MutexLock lock(mutex_);
      StartThread(clients_.at(descriptor));
    }
    if (const TimePoint now = GetSystemRuntime().GetTime(); now - scan_time >= kIdleScanInterval) {
      scan_time = now;
      CloseIdleConnections();
    }
  }
}

void HttpServer::AcceptConnections() {
  for (;;) {
    const int descriptor = accept4(listener_.get(), nullptr, nullptr, SOCK_CLOEXEC);
    if (descriptor < 0) {
      if (errno != EMFILE && errno != ENFILE) return;
      GetLogger().error("{}", MakeErrnoError("accept connection").message());
      GetSystemRuntime().SleepFor(kAcceptRetryDelay);
      return;
    }
    auto socket = std::make_unique<Socket>(descriptor);
    socket->SetReceiveTimeout(kSocketTimeout);
    socket->SetSendTimeout(kSocketTimeout);
    if (tls_context_ && !socket->AcceptTls(tls_context_).ok()) continue;
    const MutexLock lock(mutex_);
    if (clients_.size() >= kMaxClientConnectionCount) continue;
    Client& client = clients_[descriptor];
    client.connection = std::make_unique<HttpConnection>(std::move(socket));
    if (thread_count_ < kMaxWaitingThreadCount) {
      StartThread(client);
    } else {
      ParkConnection(client);
    }
  }
}

void HttpServer::CloseIdleConnections() {
  const TimePoint oldest_time = GetSystemRuntime().GetTime() - kConnectionIdleTimeout;
  const MutexLock lock(mutex_);
  std::erase_if(clients_, [&](const auto& entry) {
    return entry.second.park_time.value_or(kNoDeadline) < oldest_time;
  });
}

void HttpServer::StartThread(Client& client) {
  client.park_time.reset();
  ++thread_count_;
  GetSystemRuntime().Spawn([this, &client] { ServeConnection(*client.connection); });
}

void HttpServer::ParkConnection(Client& client) {
  const int descriptor = client.connection->GetSocket().GetDescriptor();
  client.connection->ReleaseBuffer();
  client.park_time = GetSystemRuntime().GetTime();
  if (!WatchDescriptor(epoll_.get(), descriptor)) clients_.erase(descriptor);
}

void HttpServer::ServeConnection(HttpConnection& connection) {
  bool is_open = true;
  do {
    if (const Status status = connection.WaitForMessage(); !status.ok()) {
      is_open = status.code() == StatusCode::kUnavailable;
      break;
    }
    ++running_request_count_;
    is_open = ServeRequest(connection);
    --running_request_count_;
  } while (is_open && (thread_count_ <= kMaxWaitingThreadCount || connection.HasBufferedInput()));

  const int descriptor = connection.GetSocket().GetDescriptor();
  const MutexLock lock(mutex_);
  if (is_open) {
    ParkConnection(clients_.at(descriptor));
  } else {
    clients_.erase(descriptor);
  }
  if (--thread_count_ == 0) thread_ended_.notify_all();
}

bool HttpServer::ServeRequest(HttpConnection& connection) {
  const Result<const HttpHead*> head = connection.ReadRequestHead();
  if (head.ok()) {
    HttpExchange exchange(connection, **head);
    const HttpResponse response = handler_(exchange);
    return exchange.Finish(response, allows_keep_alive_);
  }
  const StatusCode code = head.status().code();
  if ((code == StatusCode::kInvalidArgument || code == StatusCode::kLimitExceeded) &&
      connection.WriteResponse(MakeErrorResponse(head.status()), false).ok()) {
    LingerBeforeClose(connection.GetSocket());
  }
  return false;
}

}  // namespace coldpage
