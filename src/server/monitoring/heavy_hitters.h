#pragma once

#include <array>
#include <string>
#include <string_view>
#include <unordered_map>
#include <vector>

#include "server/monitoring/latency_histogram.h"

namespace coldpage {

enum class TopMetric { kCpu, kRequests, kBytes, kP99 };
inline constexpr std::array<std::string_view, 4> kTopMetricNames = {"cpu", "requests", "bytes",
                                                                    "p99"};

struct LoadTotals {
  void AddTotals(const LoadTotals& other);
  uint64_t GetValue(TopMetric metric) const;

  uint64_t cpu_nanoseconds = 0;
  uint64_t store_bytes = 0;
  uint64_t refused_count = 0;  // Of the requests that a rate limit refused.
  LatencyHistogram latencies;  // Of the other requests.
};

// The weighted majority vote of Boyer and Moore. The candidate has at least the weight `margin`.
struct MajorityVote {
  void AddVote(std::string_view name, uint64_t weight);

  std::string candidate;
  uint64_t margin = 0;
};

// A database or a statement.
struct HeavyHitter {
  void Merge(const HeavyHitter& other);

  std::string name;
  LoadTotals totals;
  MajorityVote main_database;  // Of a statement, by CPU time.
  // By TopMetric: the most that the key can have lost to evictions before its insertion.
  std::array<uint64_t, kTopMetricNames.size()> max_errors{};
};

using HeavyHitterMap = std::unordered_map<uint64_t, HeavyHitter>;

// Returns the `count` entries with the highest values of `metric`, in descending order.
std::vector<const HeavyHitterMap::value_type*> RankHeavyHitters(const HeavyHitterMap& entries,
                                                                TopMetric metric, size_t count);

// Keeps the totals of the heaviest keys of a stream, for all metrics at once: the Space-Saving
// sketch, with evictions in batches. See journal/top.md. Not thread-safe.
//
// Invariant: a key's CPU time, request count and bytes are never above the true ones, and below
// them by at most 1 / (kKeptCount + 1) of the stream's sum. An absent key has zeros.
class HeavyHitterSketch {
 public:
  static constexpr size_t kKeptCount = 128;  // For each metric.
  static constexpr size_t kMaxEntryCount = 1024;

  // The result is valid until the next call. `name` is used only for a new entry.
  HeavyHitter& FindOrInsert(uint64_t key, std::string_view name);
  // Keeps only the entries that are among the kKeptCount highest of some metric.
  void EvictLightEntries();
  const HeavyHitterMap& GetEntries() const { return entries_; }

 private:
  HeavyHitterMap entries_;
  // By TopMetric: an upper bound of the value of each absent key. A percentile has none.
  std::array<uint64_t, kTopMetricNames.size()> max_absent_values_{};
};

}  // namespace coldpage
