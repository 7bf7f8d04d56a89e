#pragma once

#include <sys/socket.h>

#include <span>

#include "net/address.h"
#include "net/tls_context.h"
#include "util/event_loop_pool.h"
#include "util/runtime.h"

namespace coldpage {

// A TCP connection, with or without TLS, which blocks by default. A timeout is kUnavailable, and
// any other failure is kIoError. The process must ignore SIGPIPE. Not thread-safe.
class Socket {
 public:
  // Takes ownership of a connected `descriptor`.
  explicit Socket(int descriptor);
  Socket(const Socket&) = delete;
  Socket& operator=(const Socket&) = delete;
  virtual ~Socket();

  // With `tls_context`, the handshake verifies `address.host`.
  static Result<std::unique_ptr<Socket>> Connect(const Address& address,
                                                 const TlsContext& tls_context, Duration timeout);
  // Returns a non-blocking socket. Call FinishConnect once it is writable. Closing it resets the
  // connection, so that its port is free at once.
  static Result<std::unique_ptr<Socket>> StartConnect(const SocketAddress& address);
  Status FinishConnect() const;
  // Makes this the client side of a TLS connection to `server`, inside any that it already has.
  Status StartClientTls(const TlsContext& tls_context, const Address& server);
  // Returns kPermissionDenied if the server's certificate is not valid for its host.
  Status ContinueTlsHandshake();
  // Makes this the server side of a TLS connection. The first Receive runs the handshake.
  Status AcceptTls(const TlsContext& tls_context);
  // Moves an accepted connection to the result. This socket can then only be shut down and closed.
  Result<std::unique_ptr<Socket>> Detach();

  // Each limits the time without progress.
  void SetReceiveTimeout(Duration timeout);
  void SetSendTimeout(Duration timeout);
  // A non-blocking socket behaves as if both timeouts were zero.
  void SetBlocking(bool is_blocking);
  // Lets poll(2) report no input until Receive can return about `byte_count` bytes. Requires that
  // the last Receive found no input, unless `byte_count` is 1.
  void SetReceiveThreshold(int byte_count);

  // Returns the number of bytes received, which is zero at the end of the stream.
  virtual Result<size_t> Receive(std::span<char> buffer);
  Status Send(std::string_view bytes) { return SendRemaining(bytes); }
  // Removes what it has sent from `bytes`. After a timeout, a call with the rest continues.
  virtual Status SendRemaining(std::string_view& bytes);
  // `direction` is that of shutdown(2). Thread-safe.
  virtual void Shutdown(int direction) const;
  void ShutdownSending() const { Shutdown(SHUT_WR); }
  // See EventLoopPool::WatchDescriptor.
  virtual bool StartWatch(EventLoopPool& loops, uint32_t events, Task task, TimePoint deadline) {
    return loops.WatchDescriptor(descriptor_, events, std::move(task), deadline);
  }

  // Returns whether one of the poll(2) `events`, or an error, is pending. Does not block.
  virtual bool HasEvents(int events) const;
  // Returns whether received bytes wait in the TLS layer, where poll(2) does not see them.
  bool HasBufferedInput() const;
  // Returns false only if Receive would find no input. That costs less than such a Receive.
  bool MayHaveInput() const;
  // Returns whether a TLS record has partly arrived. Requires that the last Receive found no input.
  bool HasPartialTlsRecord() const;
  // Returns whether the TLS layer must send before it can receive.
  bool HasUnsentTlsOutput() const;
  bool IsInTlsHandshake() const;
  uint64_t EstimateMemoryBytes() const;
  // Returns the IP address of the other end, or an empty string after a reset.
  std::string GetRemoteAddress() const;
  int GetDescriptor() const { return descriptor_; }

 protected:
  // For a channel of a MultiplexedConnection, which has no descriptor.
  Socket() : descriptor_(-1) {}

  bool IsBlocking() const { return is_blocking_; }
  Duration GetReceiveTimeout() const { return receive_timeout_; }
  Duration GetSendTimeout() const { return send_timeout_; }

 private:
  // Classifies a failed transfer. Returns success if it was interrupted and can be repeated.
  Status GetTransferError(std::string_view operation, int result) const;

  const int descriptor_;
  SSL* tls_ = nullptr;
  // The arguments of ResumeTlsSession, which must outlive `tls_`.
  TlsContext client_context_;
  std::string session_key_;
  int tls_layer_count_ = 0;
  int receive_threshold_ = 1;
  Duration receive_timeout_{0};
  Duration send_timeout_{0};
  bool is_blocking_ = true;
};

// A wait until `socket` is readable, for which a suspended request needs no thread.
struct InputWait {
  // Returns false if `function` will not run.
  template <typename Function>
  bool TryResumeAfter(EventLoopPool& loops, Function function) const try {
    return socket->StartWatch(loops, EPOLLIN, std::move(function), deadline);
  } catch (const std::bad_alloc&) {
    return false;
  }

  Socket* socket = nullptr;
  TimePoint deadline;
};

}  // namespace coldpage
