#pragma once

#include <arpa/inet.h>
#include <poll.h>

#include <atomic>
#include <deque>
#include <mutex>
#include <thread>
#include <vector>

#include "util/file_descriptor.h"
#include "util/status.h"

namespace coldpage {

// A loopback server that answers each request with the next queued bytes. Thread-safe.
class ScriptedHttpServer {
 public:
  ScriptedHttpServer() {
    sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
    socklen_t size = sizeof(address);
    auto* const generic_address = reinterpret_cast<sockaddr*>(&address);
    COLDPAGE_CHECK(bind(listener_.get(), generic_address, size) == 0 &&
                   listen(listener_.get(), SOMAXCONN) == 0 &&
                   getsockname(listener_.get(), generic_address, &size) == 0);
    url_ = fmt::format("http://127.0.0.1:{}", ntohs(address.sin_port));
    thread_ = std::jthread([this](const std::stop_token& stop) {
      while (!stop.stop_requested()) ServeConnections();
    });
  }

  const std::string& GetUrl() const { return url_; }
  size_t GetAcceptedCount() const { return accepted_count_; }
  void CloseConnections() { should_close_connections_ = true; }

  // Each of `header_lines` ends with CRLF.
  void AddReply(int status_code, std::string_view header_lines = "", std::string_view body = "") {
    AddRawReply(fmt::format("HTTP/1.1 {} X\r\n{}Content-Length: {}\r\n\r\n{}", status_code,
                            header_lines, body.size(), body),
                false);
  }
  void AddRawReply(std::string bytes, bool should_close) {
    const std::lock_guard lock(mutex_);
    replies_.emplace_back(std::move(bytes), should_close);
  }
  std::vector<std::string> GetRequests() const {
    const std::lock_guard lock(mutex_);
    return requests_;
  }

 private:
  struct Connection {
    FileDescriptor socket;
    std::string input;
  };

  void ServeConnections() {
    if (should_close_connections_.exchange(false)) connections_.clear();
    pollfd listener{listener_.get(), POLLIN};
    if (poll(&listener, 1, 1) == 1) {
      connections_.push_back({FileDescriptor(accept(listener_.get(), nullptr, nullptr))});
      ++accepted_count_;
    }
    for (Connection& connection : connections_) {
      char buffer[4096];
      const ssize_t size = recv(connection.socket.get(), buffer, sizeof(buffer), MSG_DONTWAIT);
      if (size <= 0) continue;
      connection.input.append(buffer, size);
      if (IsRequestComplete(connection.input)) SendReply(connection);
    }
  }

  static bool IsRequestComplete(const std::string& input) {
    constexpr std::string_view kLengthHeader = "Content-Length:";
    const size_t header_end = input.find("\r\n\r\n");
    if (header_end == std::string::npos) return false;
    const size_t offset = input.find(kLengthHeader);
    return offset == std::string::npos ||
           input.size() >= header_end + 4 + std::stoul(input.substr(offset + kLengthHeader.size()));
  }

  void SendReply(Connection& connection) {
    const std::lock_guard lock(mutex_);
    requests_.push_back(std::exchange(connection.input, ""));
    if (replies_.empty()) return;
    const auto& [bytes, should_close] = replies_.front();
    send(connection.socket.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
    if (should_close) connection.socket = FileDescriptor();
    replies_.pop_front();
  }

  const FileDescriptor listener_{socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0)};
  std::string url_;
  std::vector<Connection> connections_;
  std::atomic<size_t> accepted_count_ = 0;
  std::atomic<bool> should_close_connections_ = false;
  mutable std::mutex mutex_;
  std::deque<std::pair<std::string, bool>> replies_;
  std::vector<std::string> requests_;
  std::jthread thread_;
};

}  // namespace coldpage
