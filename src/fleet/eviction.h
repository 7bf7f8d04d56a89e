#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

namespace coldpage {

// Rounds a day of use down, so that an entry that stays in use is stored again only once a week.
inline uint32_t RoundUseDay(uint32_t day) { return day - day % 7; }

// Erases the entries of `map` with the lowest `last_use_day` if their total weight exceeds
// `max_weight`. It frees an eighth at once, so that most insertions need no eviction.
template <typename Map, typename GetWeight>
void EvictOldEntries(Map& map, size_t max_weight, GetWeight get_weight) {
  size_t total_weight = 0;
  for (const auto& entry : map) total_weight += get_weight(entry);
  if (total_weight <= max_weight) return;
  std::vector<typename Map::iterator> entries;
  for (auto entry = map.begin(); entry != map.end(); ++entry) entries.push_back(entry);
  std::ranges::stable_sort(entries, {}, [](auto entry) { return entry->second.last_use_day; });
  for (size_t index = 0; total_weight > max_weight * 7 / 8; ++index) {
    total_weight -= get_weight(*entries[index]);
    map.erase(entries[index]);
  }
}

}  // namespace coldpage
