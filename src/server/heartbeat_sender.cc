#include "server/heartbeat_sender.h"

#include <poll.h>

#include "cluster/peer_protocol.h"

namespace coldpage {
namespace {

constexpr Duration kScanInterval = kHeartbeatInterval / 2;
constexpr Duration kMinHeartbeatGap = kHeartbeatInterval * 3 / 4;

}  // namespace

void HeartbeatSender::Entry::SendHeartbeat(const HttpFields& fields, TimePoint now) {
  // A full socket buffer must not block the heartbeats of other connections.
  if (!connection->GetSocket().HasEvents(POLLOUT)) return;
  last_time = connection->WriteInterimResponse(102, fields).ok() ? now : kNoDeadline;
}

HeartbeatSender::Registration::Registration(HeartbeatSender& sender, HttpConnection& connection)
    : sender_(sender) {
  const MutexLock lock(sender_.mutex_);
  entry_ = sender_.entries_.emplace(sender_.entries_.end());
  entry_->connection = &connection;
  entry_->last_time = sender_.runtime_.GetTime();
  if (std::exchange(sender_.is_idle_, false)) sender_.state_changed_->NotifyAll();
}

HeartbeatSender::Registration::~Registration() {
  const MutexLock lock(sender_.mutex_);
  sender_.entries_.erase(entry_);
}

HeartbeatSender::HeartbeatSender(std::function<bool()> is_stalled)
    : is_stalled_(std::move(is_stalled)) {
  runtime_.Spawn([this, has_stopped = has_stopped_] {
    SendHeartbeats();
    has_stopped.SetValue(true);
  });
}

HeartbeatSender::~HeartbeatSender() {
  {
    const MutexLock lock(mutex_);
    is_stopping_ = true;
  }
  state_changed_->NotifyAll();
  has_stopped_.WaitForValue();
}

void HeartbeatSender::SendHeartbeats() {
  MutexLock lock(mutex_);
  while (!is_stopping_) {
    is_idle_ = entries_.empty();
    state_changed_->WaitUntil(lock, kNoDeadline,
                              [this]() REQUIRES(mutex_) { return !is_idle_ || is_stopping_; });
    state_changed_->WaitUntil(lock, runtime_.GetTime() + kScanInterval,
                              [this]() REQUIRES(mutex_) { return is_stopping_; });
    HttpFields fields;
    if (is_stalled_()) fields.Add(kStalledField, "true");
    const TimePoint now = runtime_.GetTime();
    for (Entry& entry : entries_) {
      if (now - entry.last_time < kMinHeartbeatGap) continue;
      entry.SendHeartbeat(fields, now);
    }
  }
}

}  // namespace coldpage
