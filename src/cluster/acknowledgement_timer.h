#pragma once

#include <algorithm>
#include <cmath>

#include "cluster/peer_protocol.h"
#include "util/mutex.h"

namespace coldpage {

// Chooses how long a node waits for a peer's first byte: a multiple of the slowest recent one. Load
// that delays healthy peers therefore lengthens the timeout. Thread-safe.
class AcknowledgementTimer {
 public:
  Duration GetTimeout() const {
    const MutexLock lock(mutex_);
    return timeout_;
  }

  void RecordDelay(Duration delay, TimePoint now) {
    const MutexLock lock(mutex_);
    // A time without samples says nothing about the peers.
    const Duration elapsed_time = std::clamp<Duration>(now - sample_time_, {}, kMaxSampleInterval);
    sample_time_ = now;
    const auto decayed_timeout = std::chrono::duration_cast<Duration>(
        timeout_ * std::exp2(-ToSeconds(elapsed_time) / ToSeconds(kHalfLife)));
    timeout_ = std::clamp(std::max(decayed_timeout, kDelayFactor * delay),
                          kMinAcknowledgementTimeout, kInactivityTimeout);
  }

 private:
  static constexpr int kDelayFactor = 4;
  static constexpr Duration kHalfLife = std::chrono::seconds(5);
  static constexpr Duration kMaxSampleInterval = std::chrono::seconds(1);
  static_assert(kDelayFactor * kAcknowledgementDelay < kMinAcknowledgementTimeout);

  mutable Mutex mutex_;
  Duration timeout_ GUARDED_BY(mutex_) = kInactivityTimeout;
  TimePoint sample_time_ GUARDED_BY(mutex_);
};

}  // namespace coldpage
