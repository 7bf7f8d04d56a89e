#pragma once

#include <sys/epoll.h>

#include <boost/asio/execution.hpp>
#include <boost/asio/execution_context.hpp>
#include <boost/beast/core/buffers_prefix.hpp>
#include <boost/beast/core/role.hpp>

#include "net/socket.h"
#include "util/bytes.h"
#include "util/exceptions.h"
#include "util/strand.h"

namespace coldpage {

// A Strand as the executor that Asio requires, which chooses the names in lower case.
struct StrandExecutor {
  bool operator==(const StrandExecutor&) const noexcept = default;
  boost::asio::execution_context& query(boost::asio::execution::context_t) const noexcept {
    return *context;
  }
  static constexpr boost::asio::execution::blocking_t::never_t query(
      boost::asio::execution::blocking_t) noexcept {
    return {};
  }
  template <typename Function>
  void execute(Function function) const {
    strand->PostFunction(std::move(function));
  }

  Strand* strand = nullptr;
  boost::asio::execution_context* context = nullptr;  // Only holds Beast's services.
};

// A Socket, with or without TLS, as the AsyncStream that Beast requires. Beast chooses the names in
// lower case. One read and one write can be pending. All calls are on the executor's strand.
class AsyncSocket {
 public:
  using executor_type = StrandExecutor;
  using ErrorCode = boost::system::error_code;

  // `handle_partial_record` is called whenever a read waits for the rest of a TLS record.
  AsyncSocket(EventLoopPool& loops, executor_type executor, std::shared_ptr<Socket> socket,
              Task handle_partial_record)
      : loops_(loops),
        executor_(executor),
        socket_(std::move(socket)),
        handle_partial_record_(std::move(handle_partial_record)) {
    socket_->SetBlocking(false);
  }

  // Call it before the first transfer. `owner` owns this socket and the strand.
  void SetOwner(const std::shared_ptr<void>& owner) {
    self_ = std::shared_ptr<AsyncSocket>(owner, this);
  }
  const Socket& GetSocket() const { return *socket_; }
  TimePoint GetLastReceiveTime() const { return last_receive_time_; }
  // Returns the start time of the pending write, which has at most kMaxWriteBytes.
  std::optional<TimePoint> GetWriteStartTime() const { return write_start_time_; }
  // Makes pending and later operations fail.
  void Shutdown() const { socket_->Shutdown(SHUT_RDWR); }

  executor_type get_executor() { return executor_; }

  template <typename Buffers, typename Handler>
  void async_read_some(const Buffers& buffers, Handler&& handler) {
    const boost::asio::mutable_buffer buffer = boost::beast::buffers_front(buffers);
    input_ = {static_cast<char*>(buffer.data()), buffer.size()};
    StartRead(std::forward<Handler>(handler));
  }

  template <typename Buffers, typename Handler>
  void async_write_some(const Buffers& buffers, Handler&& handler) {
    // The copy puts a frame's header and payload into one packet and one TLS record.
    output_.resize(std::min(boost::asio::buffer_size(buffers), kMaxWriteBytes));
    boost::asio::buffer_copy(boost::asio::buffer(output_), buffers);
    unsent_output_ = output_;
    write_start_time_ = GetSystemRuntime().GetTime();
    write_ = MakeTransfer(std::forward<Handler>(handler));
    ContinueWrite();
    if (write_) WatchSocket();
  }

  template <typename Handler>
  friend void async_teardown(boost::beast::role_type, AsyncSocket& socket, Handler&& handler) {
    // Closing with unread input would reset the connection, and the client could lose messages.
    socket.socket_->ShutdownSending();
    socket.DiscardInput(std::vector<char>(kDiscardedChunkBytes), std::forward<Handler>(handler));
  }

  friend void beast_close_socket(AsyncSocket& socket) { socket.Shutdown(); }

 private:
  struct Transfer {
    virtual ~Transfer() = default;
    virtual void CallHandler(ErrorCode error, size_t byte_count) = 0;
  };

  template <typename Handler>
  struct TransferWithHandler final : Transfer {
    explicit TransferWithHandler(Handler handler) : handler(std::move(handler)) {}
    void CallHandler(ErrorCode error, size_t byte_count) override { handler(error, byte_count); }

    Handler handler;
  };

  static constexpr size_t kMaxWriteBytes = 64 * kKiB;
  static constexpr size_t kDiscardedChunkBytes = 4 * kKiB;

  template <typename Handler>
  static std::unique_ptr<Transfer> MakeTransfer(Handler handler) {
    return std::make_unique<TransferWithHandler<Handler>>(std::move(handler));
  }

  template <typename Handler>
  void StartRead(Handler handler) {
    read_ = MakeTransfer(std::move(handler));
    if (may_have_input_ || input_.empty() || socket_->HasBufferedInput()) ContinueRead();
    if (read_) WatchSocket();
  }

  void ContinueRead() {
    if (input_.empty()) return FinishTransfer(read_, 0);
    const Result<size_t> size = socket_->Receive(input_);
    may_have_input_ = size.ok() && *size == input_.size();
    if (size.status().code() == StatusCode::kUnavailable) {
      if (socket_->HasPartialTlsRecord()) handle_partial_record_();
      return;
    }
    if (!size.ok() || *size == 0) return FinishTransfer(read_, std::nullopt);
    last_receive_time_ = GetSystemRuntime().GetTime();
    FinishTransfer(read_, *size);
  }

  void ContinueWrite() {
    const Status status = socket_->SendRemaining(unsent_output_);
    if (status.code() == StatusCode::kUnavailable) return;
    if (!status.ok()) return FinishTransfer(write_, std::nullopt);
    write_start_time_.reset();
    FinishTransfer(write_, std::exchange(output_, {}).size());
  }

  // Does nothing unless `transfer` is pending. `byte_count` is nullopt after a failure.
  void FinishTransfer(std::unique_ptr<Transfer>& transfer, std::optional<size_t> byte_count) const {
    if (!transfer) return;
    executor_.strand->PostFunction([transfer = std::move(transfer), byte_count] {
      transfer->CallHandler(byte_count ? ErrorCode() : boost::asio::error::eof,
                            byte_count.value_or(0));
    });
  }

  void WatchSocket() {
    const uint32_t events = (read_ ? uint32_t{EPOLLIN} : 0) | (write_ ? uint32_t{EPOLLOUT} : 0);
    bool is_watched = false;
    LogExceptions([&] {
      // The task of a replaced watch can already be queued, and so can outlive the transfers.
      is_watched = loops_.WatchDescriptor(socket_->GetDescriptor(), events, [self = self_.lock()] {
        self->executor_.strand->DispatchFunction([self] { self->HandleEvent(); });
      });
    });
    if (is_watched) return;
    FinishTransfer(read_, std::nullopt);
    FinishTransfer(write_, std::nullopt);
  }

  void HandleEvent() {
    if (read_) ContinueRead();
    if (write_) ContinueWrite();
    if (read_ || write_) WatchSocket();
  }

  template <typename Handler>
  void DiscardInput(std::vector<char> buffer, Handler handler) {
    input_ = buffer;
    StartRead([this, buffer = std::move(buffer), handler = std::move(handler)](ErrorCode error,
                                                                               size_t) mutable {
      if (error) return handler(ErrorCode());
      DiscardInput(std::move(buffer), std::move(handler));
    });
  }

  EventLoopPool& loops_;
  const executor_type executor_;
  const std::shared_ptr<Socket> socket_;
  const Task handle_partial_record_;
  std::weak_ptr<AsyncSocket> self_;
  std::unique_ptr<Transfer> read_;  // Null unless it is pending, as is the next.
  std::unique_ptr<Transfer> write_;
  std::span<char> input_;
  bool may_have_input_ = false;  // The last read has filled its buffer.
  std::string output_;
  std::string_view unsent_output_;
  TimePoint last_receive_time_ = GetSystemRuntime().GetTime();
  std::optional<TimePoint> write_start_time_;
};

}  // namespace coldpage
