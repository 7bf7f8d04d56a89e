#include "server/monitoring/heavy_hitters.h"

#include <algorithm>
#include <cstddef>
#include <tuple>

namespace coldpage {

void LoadTotals::AddTotals(const LoadTotals& other) {
  cpu_nanoseconds += other.cpu_nanoseconds;
  store_bytes += other.store_bytes;
  refused_count += other.refused_count;
  for (const LatencyHistogram::Bucket& bucket : other.latencies.GetBuckets()) {
    latencies.AddBucket(bucket);
  }
}

uint64_t LoadTotals::GetValue(TopMetric metric) const {
  if (metric == TopMetric::kCpu) return cpu_nanoseconds;
  if (metric == TopMetric::kRequests) return latencies.GetCount() + refused_count;
  return metric == TopMetric::kBytes ? store_bytes : latencies.GetP99Nanoseconds();
}

void MajorityVote::AddVote(std::string_view name, uint64_t weight) {
  if (name == candidate) {
    margin += weight;
  } else if (weight <= margin) {
    margin -= weight;
  } else {
    candidate = name;
    margin = weight - margin;
  }
}

void HeavyHitter::Merge(const HeavyHitter& other) {
  if (name.empty()) name = other.name;
  totals.AddTotals(other.totals);
  main_database.AddVote(other.main_database.candidate, other.main_database.margin);
}

std::vector<const HeavyHitterMap::value_type*> RankHeavyHitters(const HeavyHitterMap& entries,
                                                                TopMetric metric, size_t count) {
  std::vector<const HeavyHitterMap::value_type*> ranked;
  ranked.reserve(entries.size());
  for (const auto& entry : entries) ranked.push_back(&entry);
  count = std::min(count, ranked.size());
  std::ranges::partial_sort(ranked, ranked.begin() + static_cast<std::ptrdiff_t>(count),
                            std::greater(), [metric](const HeavyHitterMap::value_type* entry) {
                              const LoadTotals& totals = entry->second.totals;
                              return std::tuple(totals.GetValue(metric), totals.cpu_nanoseconds,
                                                entry->first);
                            });
  ranked.resize(count);
  return ranked;
}

HeavyHitter& HeavyHitterSketch::FindOrInsert(uint64_t key, std::string_view name) {
  if (const auto entry = entries_.find(key); entry != entries_.end()) return entry->second;
  if (entries_.size() == kMaxEntryCount) EvictLightEntries();
  return entries_
      .emplace(key, HeavyHitter{.name = std::string(name), .max_errors = max_absent_values_})
      .first->second;
}

void HeavyHitterSketch::EvictLightEntries() {
  if (entries_.size() <= kKeptCount) return;
  // The upper bounds decide, or else a key that starts late would never outgrow the kept ones.
  const auto get_upper_bound = [](const HeavyHitter& entry, size_t metric_index) {
    return entry.totals.GetValue(static_cast<TopMetric>(metric_index)) +
           entry.max_errors[metric_index];
  };
  std::array<std::vector<uint64_t>, kTopMetricNames.size()> bounds;
  for (std::vector<uint64_t>& values : bounds) values.reserve(entries_.size());
  for (const auto& [key, entry] : entries_) {
    for (size_t index = 0; index < bounds.size(); ++index) {
      bounds[index].push_back(get_upper_bound(entry, index));
    }
  }
  std::array<uint64_t, kTopMetricNames.size()> thresholds{};
  for (size_t index = 0; index < bounds.size(); ++index) {
    std::ranges::nth_element(bounds[index], bounds[index].begin() + kKeptCount, std::greater());
    thresholds[index] = bounds[index][kKeptCount];
    if (static_cast<TopMetric>(index) == TopMetric::kP99) continue;
    max_absent_values_[index] = std::max(max_absent_values_[index], thresholds[index]);
  }
  std::erase_if(entries_, [&](const auto& entry) {
    for (size_t index = 0; index < thresholds.size(); ++index) {
      if (get_upper_bound(entry.second, index) > thresholds[index]) return false;
    }
    return true;
  });
}

}  // namespace coldpage
