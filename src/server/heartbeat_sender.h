#pragma once

#include <condition_variable>
#include <list>
#include <thread>

#include "cluster/http_connection.h"

namespace coldpage {

// Sends "102 Processing" on the connections of running forwarded requests, so that the forwarding
// node can tell a slow request from a stopped node. A warm query ends before its first heartbeat.
// Thread-safe.
class HeartbeatSender {
 private:
  struct Entry {
    HttpConnection* connection = nullptr;
    TimePoint last_time;
  };

 public:
  // Sends heartbeats while it exists. Its thread must not read or write `connection` meanwhile.
  class Registration {
   public:
    Registration(HeartbeatSender& sender, HttpConnection& connection);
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
  Mutex mutex_;
  std::condition_variable state_changed_;
  std::list<Entry> entries_;
  bool is_idle_ = false;
  bool is_stopping_ = false;
  std::thread thread_;
};

}  // namespace coldpage
