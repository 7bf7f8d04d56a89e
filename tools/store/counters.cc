#include "tools/store/counters.h"

#include <fnmatch.h>

#include <algorithm>
#include <nlohmann/json.hpp>

namespace coldpage::rig {
namespace {

// Requests of further User-Agents or prefixes count only in the totals.
constexpr size_t kMaxGroupCount = 500'000;

template <typename Map>
TrafficCounters* FindOrAddGroup(Map& groups, const std::string& name) {
  return groups.size() < kMaxGroupCount || groups.contains(name) ? &groups[name] : nullptr;
}

nlohmann::json FormatCounters(const TrafficCounters& counters) {
  nlohmann::json requests;
  for (size_t index = 0; index < kCountedMethods.size(); ++index) {
    requests[kCountedMethods[index]] = counters.request_counts[index].load();
  }
  return {{"requests", requests},
          {"list_requests", counters.list_count.load()},
          {"copy_requests", counters.copy_count.load()},
          {"bytes_sent", counters.sent_bytes.load()},
          {"bytes_received", counters.received_bytes.load()}};
}

}  // namespace

void RequestAccount::AddSentBytes(uint64_t byte_count) const {
  for (TrafficCounters* counters : counters_) {
    if (counters != nullptr) counters->sent_bytes += byte_count;
  }
}

void RequestAccount::AddReceivedBytes(uint64_t byte_count) const {
  for (TrafficCounters* counters : counters_) {
    if (counters != nullptr) counters->received_bytes += byte_count;
  }
}

RequestAccount Counters::CountRequest(const Request& request) {
  const std::string resource = request.GetResource();
  const std::string user_agent(request.GetHeader("user-agent"));
  RequestAccount account;
  {
    const std::lock_guard lock(mutex_);
    account.counters_ = {&totals_, FindOrAddGroup(by_user_agent_, user_agent), nullptr, nullptr};
    if (!tracked_parent_.empty() && resource.starts_with(tracked_parent_)) {
      const size_t begin = tracked_parent_.size();
      account.counters_[2] =
          FindOrAddGroup(by_prefix_, resource.substr(begin, resource.find('/', begin) - begin));
    }
    const auto pattern = std::ranges::find_if(tracked_patterns_, [&](const std::string& glob) {
      return fnmatch(glob.c_str(), resource.c_str(), 0) == 0;
    });
    if (pattern != tracked_patterns_.end()) {
      account.counters_[3] = FindOrAddGroup(by_pattern_, *pattern);
    }
  }
  const size_t method_index =
      std::find(kCountedMethods.begin(), kCountedMethods.end() - 1, request.method) -
      kCountedMethods.begin();
  for (TrafficCounters* counters : account.counters_) {
    if (counters == nullptr) continue;
    ++counters->request_counts[method_index];
    if (request.IsListing()) ++counters->list_count;
    if (request.IsCopy()) ++counters->copy_count;
  }
  return account;
}

void Counters::TrackPrefixes(const std::string& parent) {
  const std::lock_guard lock(mutex_);
  tracked_parent_ = parent;
}

void Counters::TrackPatterns(std::vector<std::string> patterns) {
  const std::lock_guard lock(mutex_);
  tracked_patterns_ = std::move(patterns);
}

void Counters::CountReplyLag(Duration lag) {
  for (size_t index = 0; index < kReplyLagBoundsMs.size(); ++index) {
    if (ToMilliseconds(lag) > kReplyLagBoundsMs[index]) ++late_reply_counts_[index];
  }
}

nlohmann::json Counters::FormatStats(std::string_view grouping) const {
  nlohmann::json stats = FormatCounters(totals_);
  const uint64_t closed_count = closed_connection_count_;
  stats["connections_opened"] = opened_connection_count_.load();
  stats["open_connections"] = opened_connection_count_ - closed_count;
  for (size_t index = 0; index < kReplyLagBoundsMs.size(); ++index) {
    stats["replies_late_by_ms"][fmt::to_string(kReplyLagBoundsMs[index])] =
        late_reply_counts_[index].load();
  }
  if (grouping.empty()) return stats;

  // Formatting takes long, and requests wait for the mutex.
  std::vector<const CounterMap::value_type*> entries;
  {
    const std::lock_guard lock(mutex_);
    const CounterMap& counters = grouping == "prefix"    ? by_prefix_
                                 : grouping == "pattern" ? by_pattern_
                                                         : by_user_agent_;
    for (const auto& entry : counters) entries.push_back(&entry);
  }
  nlohmann::json& groups = stats["groups"] = nlohmann::json::object();
  for (const auto* entry : entries) groups[entry->first] = FormatCounters(entry->second);
  return stats;
}

}  // namespace coldpage::rig
