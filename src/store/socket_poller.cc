#include "store/socket_poller.h"

#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>

namespace coldpage {
namespace {

constexpr int kMaxEventCount = 64;
constexpr Duration kMaxWaitTime = std::chrono::hours(1);

TimePoint GetTime() { return GetSystemRuntime().GetTime(); }

}  // namespace

SocketPoller::SocketPoller()
    : epoll_descriptor_(epoll_create1(EPOLL_CLOEXEC)),
      interrupt_descriptor_(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)) {
  Socket interrupt_socket;
  if (IsValid()) SetEvents(interrupt_descriptor_.get(), interrupt_socket, EPOLLIN);
}

void SocketPoller::AttachMultiHandle(CURLM* multi_handle) {
  multi_handle_ = multi_handle;
  curl_multi_setopt(multi_handle, CURLMOPT_SOCKETFUNCTION, &UpdateSocket);
  curl_multi_setopt(multi_handle, CURLMOPT_SOCKETDATA, this);
  curl_multi_setopt(multi_handle, CURLMOPT_TIMERFUNCTION, &UpdateTimer);
  curl_multi_setopt(multi_handle, CURLMOPT_TIMERDATA, this);
}

void SocketPoller::AttachEasyHandle(CURL* easy_handle) {
  curl_easy_setopt(easy_handle, CURLOPT_OPENSOCKETFUNCTION, &OpenSocket);
  curl_easy_setopt(easy_handle, CURLOPT_OPENSOCKETDATA, this);
  curl_easy_setopt(easy_handle, CURLOPT_CLOSESOCKETFUNCTION, &CloseSocket);
  curl_easy_setopt(easy_handle, CURLOPT_CLOSESOCKETDATA, this);
}

void SocketPoller::ProcessEvents(TimePoint deadline) {
  const Duration wait_time =
      std::clamp(std::min(deadline, timer_deadline_) - GetTime(), Duration::zero(), kMaxWaitTime);
  epoll_event events[kMaxEventCount];
  const int event_count =
      epoll_wait(epoll_descriptor_.get(), events, kMaxEventCount,
                 std::chrono::ceil<std::chrono::milliseconds>(wait_time).count());
  for (int index = 0; index < event_count; ++index) {
    HandleEvent(events[index].data.fd, events[index].events);
  }
  if (timer_deadline_ <= GetTime()) {
    timer_deadline_ = kNoDeadline;
    int running_count = 0;
    curl_multi_socket_action(multi_handle_, CURL_SOCKET_TIMEOUT, 0, &running_count);
    // libcurl does not repeat UpdateTimer for an unchanged deadline, which it rounds down.
    long timeout_ms = -1;
    curl_multi_timeout(multi_handle_, &timeout_ms);
    UpdateTimer(multi_handle_, timeout_ms, this);
  }
}

void SocketPoller::Interrupt() const { eventfd_write(interrupt_descriptor_.get(), 1); }

size_t SocketPoller::CountIdleConnections(Duration max_idle_time) const {
  const TimePoint oldest_time = GetTime() - max_idle_time;
  return std::ranges::count_if(sockets_, [&](const auto& entry) {
    const Socket& socket = entry.second;
    return socket.is_connection && !socket.is_in_use && !socket.is_closed_by_peer &&
           socket.last_use_time > oldest_time;
  });
}

void SocketPoller::HandleEvent(int descriptor, uint32_t events) {
  if (descriptor == interrupt_descriptor_.get()) {
    eventfd_t interrupt_count = 0;
    eventfd_read(interrupt_descriptor_.get(), &interrupt_count);
    return;
  }
  const auto entry = sockets_.find(descriptor);
  if (entry == sockets_.end()) return;
  if (Socket& socket = entry->second; socket.is_in_use) {
    const int curl_events = ((events & (EPOLLIN | EPOLLHUP)) != 0 ? CURL_CSELECT_IN : 0) |
                            ((events & EPOLLOUT) != 0 ? CURL_CSELECT_OUT : 0) |
                            ((events & EPOLLERR) != 0 ? CURL_CSELECT_ERR : 0);
    int running_count = 0;
    curl_multi_socket_action(multi_handle_, descriptor, curl_events, &running_count);
  } else if ((events & (EPOLLRDHUP | EPOLLHUP | EPOLLERR)) != 0) {
    socket.is_closed_by_peer = true;
    SetEvents(descriptor, socket, 0);
    // libcurl takes a connection with unread bytes, such as a TLS close alert, to be alive.
    recv(descriptor, nullptr, INT_MAX, MSG_TRUNC | MSG_DONTWAIT);
  }
}

void SocketPoller::SetEvents(int descriptor, Socket& socket, uint32_t events) const {
  epoll_event event{.events = events, .data = {.fd = descriptor}};
  const int operation = socket.is_registered ? EPOLL_CTL_MOD : EPOLL_CTL_ADD;
  epoll_ctl(epoll_descriptor_.get(), events == 0 ? EPOLL_CTL_DEL : operation, descriptor, &event);
  socket.is_registered = events != 0;
}

curl_socket_t SocketPoller::OpenSocket(void* poller, curlsocktype, curl_sockaddr* address) {
  auto& self = *static_cast<SocketPoller*>(poller);
  const int descriptor =
      ::socket(address->family, address->socktype | SOCK_CLOEXEC, address->protocol);
  if (descriptor < 0) return CURL_SOCKET_BAD;
  Socket& socket = self.sockets_[descriptor] = {.is_connection = true, .last_use_time = GetTime()};
  self.SetEvents(descriptor, socket, EPOLLRDHUP);
  return descriptor;
}

int SocketPoller::CloseSocket(void* poller, curl_socket_t descriptor) {
  auto& self = *static_cast<SocketPoller*>(poller);
  // A forked child's copy of the descriptor would keep it registered.
  if (auto entry = self.sockets_.extract(descriptor)) self.SetEvents(descriptor, entry.mapped(), 0);
  return close(descriptor);
}

int SocketPoller::UpdateSocket(CURL*, curl_socket_t descriptor, int action, void* poller, void*) {
  auto& self = *static_cast<SocketPoller*>(poller);
  Socket& socket = self.sockets_[descriptor];
  socket.is_in_use = action != CURL_POLL_REMOVE;
  if (socket.is_in_use) {
    self.SetEvents(descriptor, socket,
                   ((action & CURL_POLL_IN) != 0 ? EPOLLIN : 0U) |
                       ((action & CURL_POLL_OUT) != 0 ? EPOLLOUT : 0U));
  } else if (socket.is_connection) {
    socket.last_use_time = GetTime();
    self.SetEvents(descriptor, socket, EPOLLRDHUP);
  } else {
    self.SetEvents(descriptor, socket, 0);
    self.sockets_.erase(descriptor);
  }
  return 0;
}

int SocketPoller::UpdateTimer(CURLM*, long timeout_ms, void* poller) {
  static_cast<SocketPoller*>(poller)->timer_deadline_ =
      timeout_ms < 0 ? kNoDeadline : GetTime() + std::chrono::milliseconds(timeout_ms);
  return 0;
}

}  // namespace coldpage
