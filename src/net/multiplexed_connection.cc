#include "net/multiplexed_connection.h"

#include <poll.h>
#include <sys/socket.h>

#include <array>
#include <boost/endian/conversion.hpp>

#include "util/bytes.h"
#include "util/exceptions.h"

namespace coldpage {
namespace {

constexpr size_t kFrameHeaderBytes = 8;
constexpr size_t kFrameReceiveBytes = 16 * kKiB;
// After this many, other tasks run before the rest of the input.
constexpr int kMaxFrameReceiveCount = 16;
// A channel's state is at most this old when it reports that its peer has not closed it.
constexpr Duration kMaxChannelStateAge = std::chrono::milliseconds(1);
// A larger buffer is freed once it is empty.
constexpr size_t kMaxKeptBufferBytes = 16 * kKiB;

static_assert(POLLIN == EPOLLIN && POLLOUT == EPOLLOUT);

uint32_t ReadHeaderField(const std::string& header, size_t offset) {
  return boost::endian::load_little_u32(reinterpret_cast<const unsigned char*>(&header[offset]));
}

void ClearBuffer(std::string& buffer) {
  buffer.clear();
  if (buffer.capacity() > kMaxKeptBufferBytes) buffer.shrink_to_fit();
}

}  // namespace

template <typename Function>
void MultiplexedConnection::RunOrClose(const Function& run) {
  if (!is_closed_ && !CatchExceptions(run).ok()) CloseConnection();
}

class MultiplexedConnection::ChannelSocket final : public Socket {
 public:
  ChannelSocket(MultiplexedConnection& connection, std::shared_ptr<Channel> channel)
      : owner_(connection.shared_from_this()),
        connection_(connection),
        channel_(std::move(channel)) {
    const MutexLock lock(connection_.mutex_);
    ++connection_.socket_count_;
  }

  ~ChannelSocket() override {
    const MutexLock lock(connection_.mutex_);
    connection_.channels_.erase(channel_->id);
    if (--connection_.socket_count_ == 0 && !connection_.accept_) connection_.CloseConnection();
    connection_.EndOutput(*channel_);
  }

  Result<size_t> Receive(std::span<char> buffer) override {
    Channel& channel = *channel_;
    MutexLock lock(connection_.mutex_);
    if (!WaitForEvent(lock, POLLIN, GetReceiveTimeout())) {
      connection_.has_timed_out_ |= IsBlocking() && !connection_.accept_;
      return Status(StatusCode::kUnavailable, "receive: timeout");
    }
    const size_t size = channel.input.copy(buffer.data(), buffer.size(), channel.input_offset);
    channel.input_offset += size;
    if (channel.input_offset == channel.input.size()) {
      channel.input_offset = 0;
      ClearBuffer(channel.input);
    }
    return size;
  }

  Status SendRemaining(std::string_view& bytes) override {
    if (bytes.empty()) return {};
    MutexLock lock(connection_.mutex_);
    while (!bytes.empty()) {
      if (!WaitForEvent(lock, POLLOUT, GetSendTimeout())) {
        return {StatusCode::kUnavailable, "send: timeout"};
      }
      if (connection_.is_closed_ || channel_->has_input_ended || channel_->has_output_ended) {
        return {StatusCode::kIoError, "send: connection closed"};
      }
      const std::string_view frame = bytes.substr(0, connection_.GetOutputCapacity(*channel_));
      bytes.remove_prefix(frame.size());
      connection_.RunOrClose([&]() NO_THREAD_SAFETY_ANALYSIS {
        connection_.QueueFrame(*channel_, frame);
        connection_.ScheduleFlush();
      });
    }
    return {};
  }

  void Shutdown(int direction) const override {
    const MutexLock lock(connection_.mutex_);
    // A response can still follow SHUT_RD, but not the peer's close.
    channel_->is_input_shut_down |= direction != SHUT_WR;
    if (direction != SHUT_RD) connection_.EndOutput(*channel_);
    connection_.NotifyChannel(*channel_);
  }

  bool HasEvents(int events) const override {
    const MutexLock lock(connection_.mutex_);
    // After a pause of this process, the caller can precede the event loops.
    if (GetSystemRuntime().GetTime() > connection_.last_receive_time_ + kMaxChannelStateAge) {
      connection_.ReceiveFrames();
    }
    return (connection_.GetEvents(*channel_) & events) != 0;
  }

  bool StartWatch(EventLoopPool& /*loops*/, uint32_t events, Task task,
                  TimePoint deadline) override {
    const MutexLock lock(connection_.mutex_);
    connection_.StartDeadlineTimer(deadline);
    channel_->watch_task.swap(task);
    channel_->watched_events = events;
    channel_->watch_deadline = deadline;
    connection_.NotifyChannel(*channel_);
    return true;
  }

 private:
  bool WaitForEvent(MutexLock& lock, uint32_t event, Duration timeout)
      REQUIRES(connection_.mutex_) {
    const auto is_ready = [&]() REQUIRES(connection_.mutex_) {
      return (connection_.GetEvents(*channel_) & event) != 0;
    };
    if (is_ready() || !IsBlocking()) return is_ready();
    Runtime& runtime = GetSystemRuntime();
    if (!channel_->state_changed) channel_->state_changed = runtime.CreateCondition();
    const TimePoint deadline =
        timeout > Duration::zero() ? runtime.GetTime() + timeout : kNoDeadline;
    if (channel_->state_changed->WaitUntil(lock, deadline, is_ready)) return true;
    connection_.ReceiveFrames();  // A backlog of this node's loops is no failure of the peer.
    return is_ready();
  }

  const std::shared_ptr<MultiplexedConnection> owner_;
  MultiplexedConnection& connection_;
  const std::shared_ptr<Channel> channel_;
};

MultiplexedConnection::MultiplexedConnection(EventLoopPool& loops, std::shared_ptr<Socket> socket,
                                             AcceptFunction accept)
    : loops_(loops), accept_(std::move(accept)), socket_(std::move(socket)) {
  socket_->SetBlocking(false);
  // Nothing else closes the server's side after its client's host has failed.
  const int is_enabled = 1;
  setsockopt(socket_->GetDescriptor(), SOL_SOCKET, SO_KEEPALIVE, &is_enabled, sizeof(is_enabled));
}

void MultiplexedConnection::Start(std::string preface) {
  const MutexLock lock(mutex_);
  queued_output_ = std::move(preface);
  FlushOutput();
  WatchSocket();
}

std::unique_ptr<Socket> MultiplexedConnection::OpenChannel() {
  {
    const MutexLock lock(mutex_);
    if (is_closed_ || has_timed_out_ || last_channel_id_ > INT32_MAX) return nullptr;
  }
  return std::make_unique<ChannelSocket>(*this, std::make_shared<Channel>());
}

size_t MultiplexedConnection::GetOutputCapacity(const Channel& channel) const {
  return kMaxQueuedChannelBytes -
         (channel.output_generation == output_generation_ ? channel.queued_bytes : 0);
}

uint32_t MultiplexedConnection::GetEvents(const Channel& channel) const {
  if (is_closed_ || channel.has_input_ended) return POLLIN | POLLOUT | POLLRDHUP;
  uint32_t events = has_timed_out_ ? POLLRDHUP : 0;
  if (channel.is_input_shut_down) events |= POLLIN | POLLRDHUP;
  if (!channel.input.empty()) events |= POLLIN;
  if (channel.has_output_ended || GetOutputCapacity(channel) != 0) events |= POLLOUT;
  return events;
}

void MultiplexedConnection::NotifyChannel(Channel& channel) {
  if (channel.state_changed) channel.state_changed->NotifyAll();
  if (channel.watch_task && (GetEvents(channel) & channel.watched_events) != 0) {
    RunWatchTask(channel);
  }
}

void MultiplexedConnection::RunWatchTask(Channel& channel) {
  LogExceptions([&] { loops_.PostTask(std::exchange(channel.watch_task, nullptr)); });
}

void MultiplexedConnection::QueueFrame(Channel& channel, std::string_view bytes) {
  if (channel.id == 0) {
    channel.id = ++last_channel_id_;
    channels_.emplace(channel.id, channel.shared_from_this());
  }
  std::array<unsigned char, kFrameHeaderBytes> header{};
  boost::endian::store_little_u32(header.data(), channel.id);
  boost::endian::store_little_u32(&header[4], bytes.size());
  queued_output_.append(reinterpret_cast<const char*>(header.data()), header.size()).append(bytes);
  channel.queued_bytes = kMaxQueuedChannelBytes - GetOutputCapacity(channel) + bytes.size();
  channel.output_generation = output_generation_;
  has_full_channel_ |= channel.queued_bytes == kMaxQueuedChannelBytes;
}

void MultiplexedConnection::EndOutput(Channel& channel) {
  if (std::exchange(channel.has_output_ended, true) || channel.id == 0) return;
  RunOrClose([&]() NO_THREAD_SAFETY_ANALYSIS {
    QueueFrame(channel, {});
    ScheduleFlush();
  });
}

void MultiplexedConnection::ScheduleFlush() {
  if (!unsent_output_.empty()) return;  // The socket is full, and is watched.
  if (!is_flush_scheduled_) {
    is_flush_scheduled_ = loops_.TryDeferTask([self = shared_from_this()] {
      const MutexLock lock(self->mutex_);
      self->is_flush_scheduled_ = false;
      self->FlushAndWatch();
    });
  }
  // A heartbeat must not wait for the tasks of a loop.
  if (!is_flush_scheduled_ || !IsOnEventLoop()) FlushAndWatch();
}

void MultiplexedConnection::FlushAndWatch() {
  FlushOutput();
  if (!unsent_output_.empty()) WatchSocket();
}

void MultiplexedConnection::FlushOutput() {
  while (!is_closed_) {
    const Status status = socket_->SendRemaining(unsent_output_);
    if (status.code() == StatusCode::kUnavailable) return;
    if (!status.ok()) return CloseConnection();
    ClearBuffer(sending_output_);
    if (queued_output_.empty()) return;
    sending_output_.swap(queued_output_);
    unsent_output_ = sending_output_;
    ++output_generation_;
    if (!std::exchange(has_full_channel_, false)) continue;
    for (const auto& [channel_id, channel] : channels_) NotifyChannel(*channel);
  }
}

void MultiplexedConnection::ReceiveFrames() {
  last_receive_time_ = GetSystemRuntime().GetTime();
  RunOrClose([this]() NO_THREAD_SAFETY_ANALYSIS {
    std::array<char, kFrameReceiveBytes> buffer;
    for (int count = 0; count < kMaxFrameReceiveCount && !is_closed_; ++count) {
      const Result<size_t> size = socket_->Receive(buffer);
      if (size.status().code() == StatusCode::kUnavailable) return;
      if (!size.ok() || *size == 0) return CloseConnection();
      ParseFrames({buffer.data(), *size});
    }
    // The TLS layer can hold input, which causes no event.
    loops_.PostTask([self = shared_from_this()] { self->HandleSocketEvent(); });
  });
}

void MultiplexedConnection::ParseFrames(std::string_view bytes) {
  while (!bytes.empty()) {
    if (frame_header_.size() < kFrameHeaderBytes) {
      const std::string_view part = bytes.substr(0, kFrameHeaderBytes - frame_header_.size());
      bytes.remove_prefix(part.size());
      if (frame_header_.append(part).size() < kFrameHeaderBytes) return;
      remaining_frame_bytes_ = ReadHeaderField(frame_header_, 4);
      if (remaining_frame_bytes_ > kMaxQueuedChannelBytes) return CloseConnection();
      if (remaining_frame_bytes_ != 0) continue;
    }
    const std::string_view part = bytes.substr(0, remaining_frame_bytes_);
    bytes.remove_prefix(part.size());
    remaining_frame_bytes_ -= part.size();
    DeliverBytes(ReadHeaderField(frame_header_, 0), part);
    if (remaining_frame_bytes_ == 0) frame_header_.clear();
  }
}

void MultiplexedConnection::DeliverBytes(uint32_t channel_id, std::string_view bytes) {
  if (accept_ && channel_id > last_channel_id_) {
    const auto channel = std::make_shared<Channel>();
    channel->id = last_channel_id_ = channel_id;
    channels_.emplace(channel_id, channel);
    // The caller can hold any lock.
    loops_.PostTask([self = shared_from_this(), channel] {
      self->accept_(std::make_unique<ChannelSocket>(*self, channel));
    });
  }
  const auto entry = channels_.find(channel_id);
  if (entry == channels_.end() || entry->second->has_input_ended) return;
  Channel& channel = *entry->second;
  channel.has_input_ended =
      bytes.empty() || (accept_ && channel.input.size() + bytes.size() > kMaxUnreadRequestBytes);
  if (!channel.has_input_ended) channel.input.append(bytes);
  NotifyChannel(channel);
}

void MultiplexedConnection::WatchSocket() {
  RunOrClose([this]() NO_THREAD_SAFETY_ANALYSIS {
    const uint32_t events = unsent_output_.empty() ? EPOLLIN : EPOLLIN | EPOLLOUT;
    if (!socket_->StartWatch(
            loops_, events, [self = shared_from_this()] { self->HandleSocketEvent(); },
            kNoDeadline)) {
      CloseConnection();
    }
  });
}

void MultiplexedConnection::HandleSocketEvent() {
  const MutexLock lock(mutex_);
  ReceiveFrames();
  if (!unsent_output_.empty()) FlushOutput();
  WatchSocket();
}

void MultiplexedConnection::StartDeadlineTimer(TimePoint deadline) {
  if (deadline >= timer_deadline_) return;
  Runtime& runtime = GetSystemRuntime();
  runtime.StartTimer(deadline - runtime.GetTime(), [weak_self = weak_from_this()] {
    if (const auto self = weak_self.lock()) self->CheckDeadlines();
  });
  timer_deadline_ = deadline;
}

void MultiplexedConnection::CheckDeadlines() {
  const MutexLock lock(mutex_);
  const TimePoint now = GetSystemRuntime().GetTime();
  if (now < timer_deadline_) return;  // A later timer is pending.
  timer_deadline_ = kNoDeadline;
  TimePoint next_deadline = kNoDeadline;
  for (const auto& [channel_id, channel] : channels_) {
    if (channel->watch_task && channel->watch_deadline <= now) RunWatchTask(*channel);
    if (channel->watch_task) next_deadline = std::min(next_deadline, channel->watch_deadline);
  }
  RunOrClose([&]() NO_THREAD_SAFETY_ANALYSIS { StartDeadlineTimer(next_deadline); });
}

void MultiplexedConnection::CloseConnection() {
  if (std::exchange(is_closed_, true)) return;
  socket_->Shutdown(SHUT_RDWR);  // The resulting event releases the watch's reference.
  for (const auto& [channel_id, channel] : channels_) NotifyChannel(*channel);
}

}  // namespace coldpage
