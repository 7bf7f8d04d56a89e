#pragma once

#include <list>

#include "net/http_connection.h"
#include "util/future.h"

namespace coldpage {

// Sends "102 Processing" on the connections of running forwarded requests, so that the forwarding
// node can tell a slow request from a stopped node. A warm query ends before its first heartbeat.
// Thread-safe.
class HeartbeatSender {
 private:
  struct Entry {
    HttpConnection* connection = nullptr;
    TimePoint due_time;

    void SendHeartbeat(const HttpFields& fields, TimePoint now);
  };

 public:
  // Sends heartbeats while it exists. Its thread must not read or write `connection` meanwhile.
  class Registration {
   public:
    // With `acknowledges_at_once`, the first heartbeat precedes the request, which may crash.
    Registration(HeartbeatSender& sender, HttpConnection& connection, bool acknowledges_at_once);
    Registration(const Registration&) = delete;
    Registration& operator=(const Registration&) = delete;
    ~Registration();

   private:
    HeartbeatSender& sender_;
    std::list<Entry>::iterator entry_;
  };

  // While `is_stalled` returns true, heartbeats carry kStalledField.
  explicit HeartbeatSender(std::function<bool()> is_stalled);
  ~HeartbeatSender();

 private:
  void SendHeartbeats();

  const std::function<bool()> is_stalled_;
  Runtime& runtime_ = GetSystemRuntime();
  Mutex mutex_;
  const std::unique_ptr<Condition> state_changed_ = runtime_.CreateCondition();
  std::list<Entry> entries_ GUARDED_BY(mutex_);
  TimePoint wake_time_ GUARDED_BY(mutex_) = kNoDeadline;  // No entry is due earlier.
  bool is_stopping_ GUARDED_BY(mutex_) = false;
  const Future<bool> has_stopped_{runtime_};
};

}  // namespace coldpage
