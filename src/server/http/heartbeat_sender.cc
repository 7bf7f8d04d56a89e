#include "server/http/heartbeat_sender.h"

#include <poll.h>

#include "cluster/peer_protocol.h"

namespace coldpage {

void HeartbeatSender::Entry::SendHeartbeat(const HttpFields& fields, TimePoint now) {
  // A full socket buffer must not block the heartbeats of other connections.
  const bool has_failed = connection->GetSocket().HasEvents(POLLOUT) &&
                          !connection->WriteInterimResponse(102, fields).ok();
  due_time = has_failed ? kNoDeadline : now + kHeartbeatInterval;
}

HeartbeatSender::Registration::Registration(HeartbeatSender& sender, HttpConnection& connection,
                                            bool acknowledges_at_once)
    : sender_(sender) {
  const TimePoint now = sender_.runtime_.GetTime();
  Entry entry{&connection, now + kAcknowledgementDelay};
  if (acknowledges_at_once) entry.SendHeartbeat({}, now);
  const MutexLock lock(sender_.mutex_);
  entry_ = sender_.entries_.insert(sender_.entries_.end(), entry);
  if (entry.due_time >= sender_.wake_time_) return;
  sender_.wake_time_ = entry.due_time;
  sender_.state_changed_->NotifyAll();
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
    if (state_changed_->WaitUntil(lock, wake_time_)) continue;
    HttpFields fields;
    if (is_stalled_()) fields.Add(kStalledField, "true");
    const TimePoint now = runtime_.GetTime();
    wake_time_ = kNoDeadline;
    for (Entry& entry : entries_) {
      // Early heartbeats share a scan, which bounds the number of scans.
      if (entry.due_time <= now + kAcknowledgementDelay / 2) entry.SendHeartbeat(fields, now);
      wake_time_ = std::min(wake_time_, entry.due_time);
    }
  }
}

}  // namespace coldpage
