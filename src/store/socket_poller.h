#pragma once

#include <curl/curl.h>

#include <unordered_map>

#include "util/file_descriptor.h"
#include "util/runtime.h"

namespace coldpage {

// Drives the sockets and the timer of one libcurl multi handle with epoll, and tracks which of its
// connections are idle. Only Interrupt is thread-safe. Must outlive the multi handle.
class SocketPoller {
 public:
  SocketPoller();
  SocketPoller(const SocketPoller&) = delete;
  SocketPoller& operator=(const SocketPoller&) = delete;

  // Returns false if the process could not open the poller's file descriptors.
  bool IsValid() const { return epoll_descriptor_.IsOpen() && interrupt_descriptor_.IsOpen(); }
  void AttachMultiHandle(CURLM* multi_handle);
  void AttachEasyHandle(CURL* easy_handle);

  // Advances the transfers after waiting for an event, an Interrupt or `deadline`.
  void ProcessEvents(TimePoint deadline);
  void Interrupt() const;

  // Returns the number of open connections that have been unused for less than `max_idle_time`.
  size_t CountIdleConnections(Duration max_idle_time) const;

 private:
  struct Socket {
    bool is_connection = false;  // False for the descriptors of libcurl's resolver.
    bool is_registered = false;
    bool is_in_use = false;
    bool is_closed_by_peer = false;
    TimePoint last_use_time;
  };

  static curl_socket_t OpenSocket(void* poller, curlsocktype, curl_sockaddr* address);
  static int CloseSocket(void* poller, curl_socket_t descriptor);
  static int UpdateSocket(CURL*, curl_socket_t descriptor, int action, void* poller, void*);
  static int UpdateTimer(CURLM*, long timeout_ms, void* poller);
  void SetEvents(int descriptor, Socket& socket, uint32_t events) const;
  void HandleEvent(int descriptor, uint32_t events);

  const FileDescriptor epoll_descriptor_;
  const FileDescriptor interrupt_descriptor_;
  CURLM* multi_handle_ = nullptr;
  TimePoint timer_deadline_ = kNoDeadline;
  std::unordered_map<int, Socket> sockets_;
};

}  // namespace coldpage
