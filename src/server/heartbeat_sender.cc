#include "server/heartbeat_sender.h"

#include <poll.h>

#include "cluster/peer_protocol.h"

namespace coldpage {
namespace {

constexpr Duration kScanInterval = kHeartbeatInterval / 2;
constexpr Duration kMinHeartbeatGap = kHeartbeatInterval * 3 / 4;

}  // namespace

HeartbeatSender::Registration::Registration(HeartbeatSender& sender, HttpConnection& connection)
    : sender_(sender) {
  const MutexLock lock(sender_.mutex_);
  entry_ = sender_.entries_.emplace(sender_.entries_.end());
  entry_->connection = &connection;
  entry_->last_time = GetSystemRuntime().GetTime();
  if (std::exchange(sender_.is_idle_, false)) sender_.state_changed_.notify_one();
}

HeartbeatSender::Registration::~Registration() {
  const MutexLock lock(sender_.mutex_);
  sender_.entries_.erase(entry_);
}

HeartbeatSender::HeartbeatSender(std::function<bool()> is_stalled)
    : is_stalled_(std::move(is_stalled)), thread_([this] { SendHeartbeats(); }) {}

HeartbeatSender::~HeartbeatSender() {
  {
    const MutexLock lock(mutex_);
    is_stopping_ = true;
  }
  state_changed_.notify_one();
  thread_.join();
}

void HeartbeatSender::SendHeartbeats() {
  MutexLock lock(mutex_);
  while (!is_stopping_) {
    is_idle_ = entries_.empty();
    state_changed_.wait(lock, [this] { return !is_idle_ || is_stopping_; });
    state_changed_.wait_for(lock, kScanInterval, [this] { return is_stopping_; });
    const TimePoint now = GetSystemRuntime().GetTime();
    for (Entry& entry : entries_) {
      // A full socket buffer must not block the heartbeats of other connections.
      if (now - entry.last_time < kMinHeartbeatGap ||
          !entry.connection->GetSocket().HasEvents(POLLOUT)) {
        continue;
      }
      HttpFields fields;
      if (is_stalled_()) fields.Add(kStalledField, "true");
      const bool is_sent = entry.connection->WriteInterimResponse(102, fields).ok();
      entry.last_time = is_sent ? now : kNoDeadline;
    }
  }
}

}  // namespace coldpage
