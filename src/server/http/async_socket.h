#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/posix/stream_descriptor.hpp>
#include <boost/asio/post.hpp>
#include <boost/beast/core/bind_handler.hpp>
#include <boost/beast/core/buffers_prefix.hpp>
#include <boost/beast/core/role.hpp>

#include "net/socket.h"
#include "util/bytes.h"

namespace coldpage {

// A Socket, with or without TLS, as the AsyncStream that Beast requires. Beast chooses the names in
// lower case. One read and one write can be pending. Not thread-safe.
class AsyncSocket {
 public:
  using executor_type = boost::asio::io_context::executor_type;
  using ErrorCode = boost::system::error_code;

  // `handle_partial_record` is called whenever a read waits for the rest of a TLS record.
  AsyncSocket(executor_type executor, std::shared_ptr<Socket> socket, Task handle_partial_record)
      : socket_(std::move(socket)),
        handle_partial_record_(std::move(handle_partial_record)),
        descriptor_(executor, socket_->GetDescriptor()) {
    socket_->SetBlocking(false);
  }
  ~AsyncSocket() { descriptor_.release(); }

  const Socket& GetSocket() const { return *socket_; }
  TimePoint GetLastReceiveTime() const { return last_receive_time_; }
  // Returns the start time of the pending write, which has at most kMaxWriteBytes.
  std::optional<TimePoint> GetWriteStartTime() const { return write_start_time_; }
  // Makes pending and later operations fail.
  void Shutdown() const { shutdown(socket_->GetDescriptor(), SHUT_RDWR); }

  executor_type get_executor() { return descriptor_.get_executor(); }

  template <typename Buffers, typename Handler>
  void async_read_some(const Buffers& buffers, Handler&& handler) {
    const boost::asio::mutable_buffer buffer = boost::beast::buffers_front(buffers);
    input_ = {static_cast<char*>(buffer.data()), buffer.size()};
    ContinueTransfer(Descriptor::wait_read, std::forward<Handler>(handler));
  }

  template <typename Buffers, typename Handler>
  void async_write_some(const Buffers& buffers, Handler&& handler) {
    // The copy puts a frame's header and payload into one packet and one TLS record.
    output_.resize(std::min(boost::asio::buffer_size(buffers), kMaxWriteBytes));
    boost::asio::buffer_copy(boost::asio::buffer(output_), buffers);
    unsent_output_ = output_;
    write_start_time_ = GetSystemRuntime().GetTime();
    ContinueTransfer(Descriptor::wait_write, std::forward<Handler>(handler));
  }

  template <typename Handler>
  friend void async_teardown(boost::beast::role_type, AsyncSocket& socket, Handler&& handler) {
    // Closing with unread input would reset the connection, and the client could lose messages.
    socket.socket_->ShutdownSending();
    socket.DiscardInput(std::vector<char>(kDiscardedChunkBytes), std::forward<Handler>(handler));
  }

  friend void beast_close_socket(AsyncSocket& socket) { socket.Shutdown(); }

 private:
  using Descriptor = boost::asio::posix::basic_stream_descriptor<executor_type>;

  static constexpr size_t kMaxWriteBytes = 64 * kKiB;
  static constexpr size_t kDiscardedChunkBytes = 4 * kKiB;

  Result<size_t> TryReceive() {
    if (input_.empty()) return size_t{0};
    ASSIGN_OR_RETURN(const size_t size, socket_->Receive(input_));
    if (size == 0) return Status(StatusCode::kIoError, "connection closed");
    last_receive_time_ = GetSystemRuntime().GetTime();
    return size;
  }

  Result<size_t> TrySend() {
    RETURN_IF_ERROR(socket_->SendRemaining(unsent_output_));
    write_start_time_.reset();
    return std::exchange(output_, {}).size();
  }

  template <typename Handler>
  void ContinueTransfer(Descriptor::wait_type direction, Handler handler) {
    const Result<size_t> size = direction == Descriptor::wait_read ? TryReceive() : TrySend();
    if (size.status().code() == StatusCode::kUnavailable) {
      if (direction == Descriptor::wait_read && socket_->HasPartialTlsRecord()) {
        handle_partial_record_();
      }
      return descriptor_.async_wait(
          direction, [this, direction, handler = std::move(handler)](ErrorCode error) mutable {
            if (error) return handler(error, size_t{0});
            ContinueTransfer(direction, std::move(handler));
          });
    }
    const ErrorCode error = size.ok() ? ErrorCode() : boost::asio::error::eof;
    boost::asio::post(get_executor(), boost::beast::bind_front_handler(std::move(handler), error,
                                                                       size.ok() ? *size : 0));
  }

  template <typename Handler>
  void DiscardInput(std::vector<char> buffer, Handler handler) {
    input_ = buffer;
    ContinueTransfer(Descriptor::wait_read,
                     [this, buffer = std::move(buffer), handler = std::move(handler)](
                         ErrorCode error, size_t) mutable {
                       if (error) return handler(ErrorCode());
                       DiscardInput(std::move(buffer), std::move(handler));
                     });
  }

  const std::shared_ptr<Socket> socket_;
  const Task handle_partial_record_;
  Descriptor descriptor_;
  std::span<char> input_;
  std::string output_;
  std::string_view unsent_output_;
  TimePoint last_receive_time_ = GetSystemRuntime().GetTime();
  std::optional<TimePoint> write_start_time_;
};

}  // namespace coldpage
