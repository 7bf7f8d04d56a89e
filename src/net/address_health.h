#pragma once

#include <optional>

#include "util/runtime.h"

namespace coldpage {

// Whether one address of a server responds. An operation is a connection attempt or a request.
class AddressHealth {
 public:
  // After a failure and this delay, the address gets one operation at a time until it responds.
  static constexpr Duration kRetryDelay = std::chrono::seconds(5);

  void BeginOperation(TimePoint now) {
    if (pending_count_++ == 0) wait_start_time_ = now;
  }
  void EndOperation() { --pending_count_; }
  void RecordResponse(TimePoint now) {
    wait_start_time_ = now;
    failure_time_.reset();
  }
  void RecordFailure(TimePoint now) { failure_time_ = now; }

  // Returns whether operations have been pending for `timeout` without any response.
  bool IsOverdue(TimePoint now, Duration timeout) const {
    return pending_count_ > 0 && now - wait_start_time_ > timeout;
  }
  bool IsAvailable(TimePoint now, Duration timeout) const {
    return failure_time_ ? pending_count_ == 0 && now >= *failure_time_ + kRetryDelay
                         : !IsOverdue(now, timeout);
  }
  size_t GetPendingCount() const { return pending_count_; }
  // Returns the time of the last failure, unless the address has responded since.
  std::optional<TimePoint> GetFailureTime() const { return failure_time_; }

 private:
  size_t pending_count_ = 0;
  TimePoint wait_start_time_;
  std::optional<TimePoint> failure_time_;
};

}  // namespace coldpage
