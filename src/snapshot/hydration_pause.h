#pragma once

#include <atomic>

#include "util/runtime.h"

namespace coldpage {

// A herd gives each node of a fleet a few wakes over several seconds, and the load state ends
// between them. So a cancellation also pauses hydration for the next wakes. Thread-safe.
class HydrationPause {
 public:
  void RecordCancellation(TimePoint now) {
    end_time_ = now + kMaxDuration;
    remaining_attempt_count_ = kSkippedAttemptCount;
  }

  void EndPause() { remaining_attempt_count_ = 0; }

  // Counts an attempt to hydrate a database, and returns whether to skip it.
  bool SkipsAttempt(TimePoint now) {
    return now < end_time_.load() && remaining_attempt_count_-- > 0;
  }

 private:
  static constexpr Duration kMaxDuration = std::chrono::seconds(10);
  static constexpr int kSkippedAttemptCount = 8;

  std::atomic<TimePoint> end_time_ = TimePoint::min();
  std::atomic<int> remaining_attempt_count_ = 0;
};

}  // namespace coldpage
