#include "cluster/multiplexed_peers.h"

namespace coldpage {

bool MultiplexedPeers::RecordRequest(const std::string& url, TimePoint now) {
  const MutexLock lock(mutex_);
  if (now >= next_cleanup_time_) {
    next_cleanup_time_ = now + kConnectInterval;
    std::erase_if(peers_, [now](const auto& entry) {
      return entry.second.connection.expired() &&
             now > entry.second.interval_start_time + kRateInterval;
    });
  }
  Peer& peer = peers_[url];
  if (now < peer.interval_start_time) return false;
  if (now > peer.interval_start_time + kRateInterval) {
    peer.interval_start_time = now;
    peer.request_count = 0;
  }
  if (++peer.request_count < kMinIntervalRequestCount) return false;
  peer.interval_start_time = now + kConnectInterval;
  peer.request_count = 0;
  return true;
}

void MultiplexedPeers::SetConnection(const std::string& url,
                                     std::weak_ptr<MultiplexedConnection> connection) {
  const MutexLock lock(mutex_);
  peers_[url].connection = std::move(connection);
}

std::unique_ptr<Socket> MultiplexedPeers::OpenChannel(const std::string& url) const {
  MutexLock lock(mutex_);
  const auto peer = peers_.find(url);
  const auto connection = peer != peers_.end() ? peer->second.connection.lock() : nullptr;
  lock.unlock();
  return connection ? connection->OpenChannel() : nullptr;
}

}  // namespace coldpage
