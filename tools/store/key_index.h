#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <string_view>

namespace coldpage::rig {

struct IndexEntry {
  uint64_t blob_id = 0;
  uint64_t modified_at_ms = 0;  // Since the Unix epoch.
};

// A sorted map of object keys, in prefix-compressed blocks. Not thread-safe.
class KeyIndex {
 public:
  using Visitor = std::function<bool(std::string_view key, const IndexEntry& entry)>;

  std::optional<IndexEntry> FindEntry(std::string_view key) const;
  // Inserts or replaces the entry of `key`, or erases it if `entry` is nullopt. Returns the
  // previous entry.
  std::optional<IndexEntry> ExchangeEntry(std::string_view key, std::optional<IndexEntry> entry);
  // Visits the keys from `first_key` on, in order, until `visit` returns false.
  void VisitFrom(std::string_view first_key, const Visitor& visit) const;

  uint64_t GetKeyCount() const { return key_count_; }

 private:
  using BlockMap = std::map<std::string, std::string, std::less<>>;

  void SplitBlock(BlockMap::iterator block);

  // Maps the lower bound of each block's keys to its entries. The first block is never erased.
  BlockMap blocks_ = {{"", ""}};
  uint64_t key_count_ = 0;
};

}  // namespace coldpage::rig
