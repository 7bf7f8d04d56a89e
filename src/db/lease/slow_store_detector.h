#pragma once

#include "util/runtime.h"

namespace coldpage {

// Decides from the replies to a lease's polls whether the store is slow. The replies that a pause
// or an outage has delayed arrive together, and do not change the result. Not thread-safe.
class SlowStoreDetector {
 public:
  bool IsStoreSlow() const { return is_store_slow_; }

  void RecordReply(TimePoint send_time, TimePoint now) {
    if ((now - send_time > kMaxPromptLatency) == is_store_slow_) {
      contrary_reply_count_ = 0;
    } else if (contrary_reply_count_++ == 0) {
      first_contrary_reply_time_ = now;
    } else if (contrary_reply_count_ >= kMinReplyCount &&
               now - first_contrary_reply_time_ >= kMinReplySpan) {
      is_store_slow_ = !is_store_slow_;
      contrary_reply_count_ = 0;
    }
  }

 private:
  // At this latency, about 40% of an owner's reads find the lease unconfirmed.
  static constexpr Duration kMaxPromptLatency = std::chrono::milliseconds(300);
  static constexpr int kMinReplyCount = 5;
  static constexpr Duration kMinReplySpan = std::chrono::seconds(1);

  bool is_store_slow_ = false;
  int contrary_reply_count_ = 0;  // Consecutive replies that contradict `is_store_slow_`.
  TimePoint first_contrary_reply_time_;
};

}  // namespace coldpage
