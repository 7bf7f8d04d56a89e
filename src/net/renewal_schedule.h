#pragma once

#include <algorithm>
#include <vector>

#include "util/runtime.h"

namespace coldpage {

// Decides when a pool opens connections that no request waits for, so that it keeps its size while
// idle connections expire. See journal/idle-connections.md. Not thread-safe.
class RenewalSchedule {
 public:
  // The time between two calls of CountDueRenewals.
  static constexpr Duration kInterval = std::chrono::milliseconds(200);
  // Until RecordLongestIdleTime has shown the server's timeout.
  static constexpr Duration kInitialIdleTime = std::chrono::seconds(15);
  // A firewall can drop an idle connection without a reset.
  static constexpr Duration kMaxIdleTime = std::chrono::seconds(30);

  // Returns the idle time after which the pool closes a connection, before the server does.
  Duration GetMaxIdleTime() const { return max_idle_time_; }
  // `idle_time` is the longest of all idle connections, those that the server has closed included.
  void RecordLongestIdleTime(Duration idle_time, bool has_server_closed_any);
  // Suspends renewals until the unused connections have expired, which leaves them to other clients
  // of a server that limits their number.
  void RecordConnectFailure(TimePoint now) {
    resume_time_ = now + std::max(max_idle_time_, kInitialIdleTime);
  }

  // Returns the connections to open now, so that `connection_count` stay open. `idle_times` has an
  // entry for each one that exists. `cpu_time` is the total of the thread that opens them.
  size_t CountDueRenewals(TimePoint now, Duration cpu_time, size_t connection_count,
                          std::vector<Duration> idle_times);

 private:
  Duration max_idle_time_ = kInitialIdleTime;
  TimePoint resume_time_;
  Duration last_cpu_time_{0};
  TimePoint cpu_repayment_time_;  // When the allowed share of a core covers the CPU time so far.
};

}  // namespace coldpage
