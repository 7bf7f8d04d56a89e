#pragma once

#include <unordered_map>

#include "net/multiplexed_connection.h"

namespace coldpage {

// The MultiplexedConnection to each peer that gets many reads, by URL. With few reads, each would
// have its own packet anyway, and one lost packet would delay several. Thread-safe.
class MultiplexedPeers {
 public:
  static constexpr Duration kRateInterval = std::chrono::milliseconds(250);
  static constexpr int kMinIntervalRequestCount = 64;
  // After an attempt to connect, whatever its result.
  static constexpr Duration kConnectInterval = std::chrono::seconds(10);

  // Counts a fast read that had no channel. Returns whether the caller should now connect.
  bool RecordRequest(const std::string& url, TimePoint now);
  void SetConnection(const std::string& url, std::weak_ptr<MultiplexedConnection> connection);
  // Returns null if the peer has no usable connection.
  std::unique_ptr<Socket> OpenChannel(const std::string& url) const;

 private:
  struct Peer {
    std::weak_ptr<MultiplexedConnection> connection;
    TimePoint interval_start_time = TimePoint::min();  // In the future after an attempt.
    int request_count = 0;
  };

  mutable Mutex mutex_;
  std::unordered_map<std::string, Peer> peers_ GUARDED_BY(mutex_);
  TimePoint next_cleanup_time_ GUARDED_BY(mutex_) = TimePoint::min();
};

}  // namespace coldpage
