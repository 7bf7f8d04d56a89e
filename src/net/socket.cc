#include "net/socket.h"

#include <fcntl.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <openssl/err.h>
#include <openssl/ssl.h>
#include <openssl/x509v3.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include "util/bytes.h"
#include "util/file_descriptor.h"

namespace coldpage {
namespace {

constexpr size_t kMaxTransferBytes = kGiB;  // OpenSSL takes an int.
// OpenSSL's state for one connection, without and with its record and handshake buffers.
constexpr uint64_t kIdleTlsBytes = 16 * kKiB;
constexpr uint64_t kActiveTlsBytes = 64 * kKiB;

// SSL_get_error requires an empty error queue. ERR_clear_error visits every slot of an empty one.
void ClearTlsErrors() {
  if (ERR_peek_error() != 0) ERR_clear_error();
}

void SetTimeoutOption(int descriptor, int option, Duration timeout) {
  if (descriptor < 0) return;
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
  if (descriptor_ >= 0) close(descriptor_);
}

Result<std::unique_ptr<Socket>> Socket::Connect(const Address& address,
                                                const TlsContext& tls_context, Duration timeout) {
  ASSIGN_OR_RETURN(const ResolvedAddresses addresses, ResolveAddress(address));
  Status error;
  for (const addrinfo* entry = addresses.get(); entry != nullptr; entry = entry->ai_next) {
    const int descriptor =
        FileDescriptor(::socket(entry->ai_family, SOCK_STREAM | SOCK_CLOEXEC, 0)).release();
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
    if (!tls_context) return socket;
    RETURN_IF_ERROR(socket->StartClientTls(tls_context, address));
    error = socket->ContinueTlsHandshake();
    if (error.code() == StatusCode::kPermissionDenied)
      error = {StatusCode::kIoError, error.message()};
    RETURN_IF_ERROR(error);
    return socket;
  }
  return error;
}

Result<std::unique_ptr<Socket>> Socket::StartConnect(const SocketAddress& address) {
  const auto* const native_address = reinterpret_cast<const sockaddr*>(address.bytes.data());
  const int descriptor = FileDescriptor(::socket(native_address->sa_family,
                                                 SOCK_STREAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0))
                             .release();
  if (descriptor < 0) return MakeErrnoError("create socket");
  auto socket = std::make_unique<Socket>(descriptor);
  socket->is_blocking_ = false;
  const linger reset_on_close{.l_onoff = 1, .l_linger = 0};
  setsockopt(descriptor, SOL_SOCKET, SO_LINGER, &reset_on_close, sizeof(reset_on_close));
  if (connect(descriptor, native_address, address.bytes.size()) != 0 && errno != EINPROGRESS) {
    return MakeErrnoError("connect");
  }
  return socket;
}

Status Socket::FinishConnect() const {
  int error = 0;
  socklen_t size = sizeof(error);
  getsockopt(descriptor_, SOL_SOCKET, SO_ERROR, &error, &size);
  errno = error;
  return error == 0 ? Status() : MakeErrnoError("connect");
}

Status Socket::StartClientTls(const TlsContext& tls_context, const Address& server) {
  SSL* const tls = SSL_new(tls_context.get());
  BIO* const transport =
      tls_ == nullptr ? BIO_new_socket(descriptor_, BIO_NOCLOSE) : BIO_new(BIO_f_ssl());
  if (tls == nullptr || transport == nullptr) {
    SSL_free(tls);
    BIO_free(transport);
    return MakeTlsError("start TLS");
  }
  if (tls_ != nullptr) {
    SSL_set_app_data(tls_, nullptr);  // Its tickets are not those of the new `session_key_`.
    SSL_set_quiet_shutdown(tls_, 1);
    BIO_set_ssl(transport, tls_, BIO_CLOSE);
  }
  SSL_set_bio(tls, transport, transport);
  SSL_set_connect_state(tls);
  tls_ = tls;
  ++tls_layer_count_;
  std::string host = server.host;
  if (host.ends_with('.')) host.pop_back();
  SSL_set_hostflags(tls_, X509_CHECK_FLAG_NO_PARTIAL_WILDCARDS);
  // SSL_set1_host accepts both names and IP addresses, but SNI allows only names.
  if (host.empty() || SSL_set1_host(tls_, host.c_str()) != 1 ||
      (ParseIpAddress(host).empty() && SSL_set_tlsext_host_name(tls_, host.c_str()) != 1)) {
    return MakeTlsError("start TLS");
  }
  client_context_ = tls_context;
  session_key_ = server.ToString();
  ResumeTlsSession(*tls_, session_key_);
  return {};
}

Status Socket::ContinueTlsHandshake() {
  for (;;) {
    ERR_clear_error();
    const int result = SSL_do_handshake(tls_);
    if (result == 1) return {};
    if (const long verify_result = SSL_get_verify_result(tls_); verify_result != X509_V_OK) {
      ERR_clear_error();
      return MakeError(StatusCode::kPermissionDenied,
                       "TLS handshake: certificate verify failed: {}",
                       X509_verify_cert_error_string(verify_result));
    }
    RETURN_IF_ERROR(GetTransferError("TLS handshake", result));
  }
}

Status Socket::AcceptTls(const TlsContext& tls_context) {
  tls_ = SSL_new(tls_context.get());
  if (tls_ == nullptr || SSL_set_fd(tls_, descriptor_) != 1) return MakeTlsError("start TLS");
  SSL_set_accept_state(tls_);
  return {};
}

Result<std::unique_ptr<Socket>> Socket::Detach() {
  const int descriptor = fcntl(descriptor_, F_DUPFD_CLOEXEC, 0);
  if (descriptor < 0) return MakeErrnoError("duplicate socket");
  auto socket = std::make_unique<Socket>(descriptor);
  if (tls_ != nullptr && SSL_set_fd(tls_, descriptor) != 1) return MakeTlsError("move TLS");
  socket->tls_ = std::exchange(tls_, nullptr);
  socket->is_blocking_ = is_blocking_;
  return socket;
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

void Socket::SetReceiveThreshold(int byte_count) {
  // Each TLS layer can hold an incomplete record.
  byte_count = std::max(byte_count - tls_layer_count_ * SSL3_RT_MAX_PACKET_SIZE, 1);
  if (std::exchange(receive_threshold_, byte_count) == byte_count) return;
  setsockopt(descriptor_, SOL_SOCKET, SO_RCVLOWAT, &byte_count, sizeof(byte_count));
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
    if (tls_ != nullptr) ClearTlsErrors();
    const int result = tls_ != nullptr ? SSL_read(tls_, buffer.data(), capacity)
                                       : recv(descriptor_, buffer.data(), capacity, 0);
    if (result >= 0) return static_cast<size_t>(result);
    RETURN_IF_ERROR(GetTransferError("receive", result));
  }
}

Status Socket::SendRemaining(std::string_view& bytes) {
  while (!bytes.empty()) {
    const int size = static_cast<int>(std::min(bytes.size(), kMaxTransferBytes));
    if (tls_ != nullptr) ClearTlsErrors();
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

void Socket::Shutdown(int direction) const { shutdown(descriptor_, direction); }

bool Socket::HasBufferedInput() const { return tls_ != nullptr && SSL_pending(tls_) > 0; }

// The transport of a TLS connection through a proxy can be another one, with input of its own.
bool Socket::MayHaveInput() const {
  return HasEvents(POLLIN) ||
         (tls_ != nullptr && (SSL_has_pending(tls_) != 0 || BIO_pending(SSL_get_rbio(tls_)) > 0));
}

bool Socket::HasPartialTlsRecord() const { return tls_ != nullptr && SSL_has_pending(tls_) != 0; }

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

std::string Socket::GetRemoteAddress() const {
  sockaddr_storage storage{};
  auto* const address = reinterpret_cast<sockaddr*>(&storage);
  socklen_t length = sizeof(storage);
  std::array<char, NI_MAXHOST> text{};
  if (getpeername(descriptor_, address, &length) == 0) {
    getnameinfo(address, length, text.data(), text.size(), nullptr, 0, NI_NUMERICHOST);
  }
  return text.data();
}

}  // namespace coldpage
