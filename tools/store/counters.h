#pragma once

#include <array>
#include <atomic>
#include <mutex>
#include <nlohmann/json_fwd.hpp>
#include <unordered_map>

#include "tools/store/http_message.h"

namespace coldpage::rig {

inline constexpr std::array<std::string_view, 6> kCountedMethods = {"GET",    "HEAD", "PUT",
                                                                    "DELETE", "POST", "OTHER"};

inline constexpr std::array kReplyLagBoundsMs = {2, 10, 50};

// Byte counts are of bodies, without HTTP headers.
struct TrafficCounters {
  std::array<std::atomic<uint64_t>, kCountedMethods.size()> request_counts{};
  std::atomic<uint64_t> list_count = 0;  // Also counted as GET.
  std::atomic<uint64_t> copy_count = 0;  // Also counted as PUT.
  std::atomic<uint64_t> sent_bytes = 0;
  std::atomic<uint64_t> received_bytes = 0;
};

// The counters of one request: the totals, and those of its User-Agent, key prefix and pattern.
class RequestAccount {
 public:
  void AddSentBytes(uint64_t byte_count) const;
  void AddReceivedBytes(uint64_t byte_count) const;

 private:
  friend class Counters;

  std::array<TrafficCounters*, 4> counters_{};  // Elements can be null.
};

// Thread-safe.
class Counters {
 public:
  // The result is valid as long as this object.
  RequestAccount CountRequest(const Request& request);
  void CountOpenedConnection() { ++opened_connection_count_; }
  void CountClosedConnection() { ++closed_connection_count_; }
  // Also counts each later request for "`parent`NAME/..." under NAME. `parent` starts with a
  // bucket.
  void TrackPrefixes(const std::string& parent);
  // Also counts each later request under the first glob pattern that matches its "BUCKET/KEY".
  void TrackPatterns(std::vector<std::string> patterns);
  // `lag` is the time by which the rig ended a reply later than its profile requires.
  void CountReplyLag(Duration lag);

  // `grouping` is "user_agent", "prefix", "pattern" or empty.
  nlohmann::json FormatStats(std::string_view grouping) const;

 private:
  using CounterMap = std::unordered_map<std::string, TrafficCounters>;

  TrafficCounters totals_;
  std::atomic<uint64_t> opened_connection_count_ = 0;
  std::atomic<uint64_t> closed_connection_count_ = 0;
  std::array<std::atomic<uint64_t>, kReplyLagBoundsMs.size()> late_reply_counts_{};

  mutable std::mutex mutex_;
  std::string tracked_parent_;
  CounterMap by_user_agent_;  // Entries are never erased.
  CounterMap by_prefix_;
  std::vector<std::string> tracked_patterns_;
  CounterMap by_pattern_;
};

}  // namespace coldpage::rig
