#pragma once

#include <unordered_map>

#include "net/socket.h"

namespace coldpage {

// Carries many channels on one socket, so that the messages of a loop's queued tasks share a system
// call and a packet. A channel is a Socket that behaves like a connection of its own. Thread-safe.
//
// A frame is a channel id and a size, both 32 bits and little-endian, and then that many bytes. The
// client opens a channel by sending a higher id than before. An empty frame closes the channel,
// which cancels its request. No channel waits for the reader of another (journal/event-loops.md).
class MultiplexedConnection : public std::enable_shared_from_this<MultiplexedConnection> {
 public:
  using AcceptFunction = std::function<void(std::unique_ptr<Socket> channel)>;

  // The unsent bytes that one channel can put ahead of the others, and the size of a frame.
  static constexpr size_t kMaxQueuedChannelBytes = 32 * 1024;
  // The server closes a channel that has more unread bytes.
  static constexpr size_t kMaxUnreadRequestBytes = 128 * 1024;

  // `accept` is null on the client's side. It runs on one of `loops`, which must outlive the
  // channels. The client's side closes with its last channel.
  MultiplexedConnection(EventLoopPool& loops, std::shared_ptr<Socket> socket,
                        AcceptFunction accept);

  // Sends `preface` before any frame.
  void Start(std::string preface);
  // Returns null after a failure, or after a channel's receive has timed out. The connection may
  // then be losing its packets, so its other channels report POLLRDHUP.
  std::unique_ptr<Socket> OpenChannel();

 private:
  class ChannelSocket;

  struct Channel : std::enable_shared_from_this<Channel> {
    uint32_t id = 0;  // Zero until the client's first frame.
    std::string input;
    size_t input_offset = 0;
    bool has_input_ended = false;  // By the peer.
    bool is_input_shut_down = false;
    bool has_output_ended = false;
    size_t queued_bytes = 0;  // In `queued_output_`, if `output_generation` is the current one.
    uint64_t output_generation = 0;
    Task watch_task;
    uint32_t watched_events = 0;
    TimePoint watch_deadline;
    std::unique_ptr<Condition> state_changed;  // Null until the channel first has to block.
  };

  // Returns poll(2) events.
  uint32_t GetEvents(const Channel& channel) const REQUIRES(mutex_);
  size_t GetOutputCapacity(const Channel& channel) const REQUIRES(mutex_);
  // Ends the channel's wait if it is ready.
  void NotifyChannel(Channel& channel) REQUIRES(mutex_);
  void RunWatchTask(Channel& channel) REQUIRES(mutex_);
  void QueueFrame(Channel& channel, std::string_view bytes) REQUIRES(mutex_);
  void EndOutput(Channel& channel) REQUIRES(mutex_);
  void ScheduleFlush() REQUIRES(mutex_);
  void FlushAndWatch() REQUIRES(mutex_);
  void FlushOutput() REQUIRES(mutex_);
  void ReceiveFrames() REQUIRES(mutex_);
  void ParseFrames(std::string_view bytes) REQUIRES(mutex_);
  void DeliverBytes(uint32_t channel_id, std::string_view bytes) REQUIRES(mutex_);
  void WatchSocket() REQUIRES(mutex_);
  void HandleSocketEvent();
  void StartDeadlineTimer(TimePoint deadline) REQUIRES(mutex_);
  void CheckDeadlines();
  void CloseConnection() REQUIRES(mutex_);
  // After an exception, a frame can be incomplete.
  template <typename Function>
  void RunOrClose(const Function& run) REQUIRES(mutex_);

  EventLoopPool& loops_;
  const AcceptFunction accept_;
  Mutex mutex_;
  const std::shared_ptr<Socket> socket_;  // Used only under `mutex_`.
  std::unordered_map<uint32_t, std::shared_ptr<Channel>> channels_ GUARDED_BY(mutex_);
  size_t socket_count_ GUARDED_BY(mutex_) = 0;  // Includes the channels without an id.
  uint32_t last_channel_id_ GUARDED_BY(mutex_) = 0;
  bool is_closed_ GUARDED_BY(mutex_) = false;
  bool has_timed_out_ GUARDED_BY(mutex_) = false;
  TimePoint timer_deadline_ GUARDED_BY(mutex_) = kNoDeadline;

  std::string frame_header_ GUARDED_BY(mutex_);  // The received part of the current one.
  size_t remaining_frame_bytes_ GUARDED_BY(mutex_) = 0;
  TimePoint last_receive_time_ GUARDED_BY(mutex_);

  std::string queued_output_ GUARDED_BY(mutex_);
  uint64_t output_generation_ GUARDED_BY(mutex_) = 1;
  std::string sending_output_ GUARDED_BY(mutex_);  // TLS requires that it does not move.
  std::string_view unsent_output_ GUARDED_BY(mutex_);
  bool has_full_channel_ GUARDED_BY(mutex_) = false;
  bool is_flush_scheduled_ GUARDED_BY(mutex_) = false;
};

}  // namespace coldpage
