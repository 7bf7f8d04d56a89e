#include "net/socket.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <openssl/err.h>
#include <openssl/ssl.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include "util/bytes.h"

namespace coldpage {
namespace {

constexpr size_t kMaxTransferBytes = kGiB;  // OpenSSL takes an int.
// OpenSSL's state for one connection, without and with its record and handshake buffers.
constexpr uint64_t kIdleTlsBytes = 16 * kKiB;
constexpr uint64_t kActiveTlsBytes = 64 * kKiB;

void SetTimeoutOption(int descriptor, int option, Duration timeout) {
  const int64_t microseconds = std::chrono::ceil<std::chrono::microseconds>(timeout).count();
  const timeval value{.tv_sec = microseconds / 1000000, .tv_usec = microseconds % 1000000};
  setsockopt(descriptor, SOL_SOCKET, option, &value, sizeof(value));
}

}  // namespace

Socket::Socket(int descriptor) : descriptor_(descriptor) {
  const int is_enabled = 1;
  setsockopt(descriptor_, IPPROTO_TCP, TCP_NODELAY, &is_enabled, sizeof(is_enabled));
}

Socket::~Socket() {
  SSL_free(tls_);
  close(descriptor_);
}

Result<std::unique_ptr<Socket>> Socket::Connect(const Address& address,
                                                const TlsContext& tls_context, Duration timeout) {
  ASSIGN_OR_RETURN(const ResolvedAddresses addresses, ResolveAddress(address));
  Status error;
  for (const addrinfo* entry = addresses.get(); entry != nullptr; entry = entry->ai_next) {
    const int descriptor = ::socket(entry->ai_family, SOCK_STREAM | SOCK_CLOEXEC, 0);
    if (descriptor < 0) {
      error = MakeErrnoError("create socket");
      continue;
    }
    auto socket = std::make_unique<Socket>(descriptor);
    socket->SetSendTimeout(timeout);  // Linux applies it to connect.
    socket->SetReceiveTimeout(timeout);
    if (connect(descriptor, entry->ai_addr, entry->ai_addrlen) != 0) {
      error = errno == EINPROGRESS ? Status(StatusCode::kUnavailable, "connect: timeout")
                                   : MakeErrnoError("connect");
      continue;
    }
    if (tls_context) RETURN_IF_ERROR(socket->ConnectTls(tls_context, address.host));
    return socket;
  }
  return error;
}

Status Socket::ConnectTls(const TlsContext& tls_context, const std::string& host) {
  tls_ = SSL_new(tls_context.get());
  // SSL_set1_host accepts both names and IP addresses.
  if (tls_ == nullptr || SSL_set_fd(tls_, descriptor_) != 1 ||
      SSL_set1_host(tls_, host.c_str()) != 1) {
    return MakeTlsError("start TLS");
  }
  for (int result = SSL_connect(tls_); result != 1; result = SSL_connect(tls_)) {
    RETURN_IF_ERROR(GetTransferError("TLS handshake", result));
  }
  return {};
}

Status Socket::AcceptTls(const TlsContext& tls_context) {
  tls_ = SSL_new(tls_context.get());
  if (tls_ == nullptr || SSL_set_fd(tls_, descriptor_) != 1) return MakeTlsError("start TLS");
  SSL_set_accept_state(tls_);
  return {};
}

void Socket::SetReceiveTimeout(Duration timeout) {
  if (std::exchange(receive_timeout_, timeout) == timeout) return;
  SetTimeoutOption(descriptor_, SO_RCVTIMEO, timeout);
}

void Socket::SetSendTimeout(Duration timeout) {
  if (std::exchange(send_timeout_, timeout) == timeout) return;
  SetTimeoutOption(descriptor_, SO_SNDTIMEO, timeout);
}

void Socket::SetBlocking(bool is_blocking) {
  if (std::exchange(is_blocking_, is_blocking) == is_blocking) return;
  int is_non_blocking = is_blocking ? 0 : 1;
  ioctl(descriptor_, FIONBIO, &is_non_blocking);
}

Status Socket::GetTransferError(std::string_view operation, int result) const {
  const int system_error = errno;
  if (tls_ != nullptr) {
    const int tls_error = SSL_get_error(tls_, result);
    if (tls_error == SSL_ERROR_SSL || tls_error == SSL_ERROR_ZERO_RETURN) {
      return MakeTlsError(operation);
    }
  }
  if (system_error == EINTR) return {};
  if (system_error == EAGAIN) return MakeError(StatusCode::kUnavailable, "{}: timeout", operation);
  errno = system_error;
  return MakeErrnoError(operation);
}

Result<size_t> Socket::Receive(std::span<char> buffer) {
  const int capacity = static_cast<int>(std::min(buffer.size(), kMaxTransferBytes));
  for (;;) {
    if (tls_ != nullptr) ERR_clear_error();
    const int result = tls_ != nullptr ? SSL_read(tls_, buffer.data(), capacity)
                                       : recv(descriptor_, buffer.data(), capacity, 0);
    if (result >= 0) return static_cast<size_t>(result);
    RETURN_IF_ERROR(GetTransferError("receive", result));
  }
}

Status Socket::SendRemaining(std::string_view& bytes) {
  while (!bytes.empty()) {
    const int size = static_cast<int>(std::min(bytes.size(), kMaxTransferBytes));
    if (tls_ != nullptr) ERR_clear_error();
    const int result = tls_ != nullptr ? SSL_write(tls_, bytes.data(), size)
                                       : send(descriptor_, bytes.data(), size, MSG_NOSIGNAL);
    if (result > 0) {
      bytes.remove_prefix(result);
    } else {
      RETURN_IF_ERROR(GetTransferError("send", result));
    }
  }
  return {};
}

void Socket::ShutdownSending() const { shutdown(descriptor_, SHUT_WR); }

bool Socket::HasBufferedInput() const { return tls_ != nullptr && SSL_pending(tls_) > 0; }

bool Socket::HasUnsentTlsOutput() const { return tls_ != nullptr && SSL_want_write(tls_); }

bool Socket::IsInTlsHandshake() const { return tls_ != nullptr && SSL_is_init_finished(tls_) == 0; }

uint64_t Socket::EstimateMemoryBytes() const {
  if (tls_ == nullptr) return sizeof(*this);
  const bool has_buffers = IsInTlsHandshake() || HasUnsentTlsOutput() || SSL_has_pending(tls_) != 0;
  return has_buffers ? kActiveTlsBytes : kIdleTlsBytes;
}

bool Socket::HasEvents(int events) const {
  pollfd request{.fd = descriptor_, .events = static_cast<int16_t>(events)};
  return poll(&request, 1, 0) > 0;
}

}  // namespace coldpage
