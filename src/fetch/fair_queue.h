#pragma once

#include <cstdint>
#include <map>
#include <string>

namespace coldpage {

// Orders items so that tenants with a backlog are served at equal rates of cost (start-time fair
// queuing), and each tenant's items in order. Not thread-safe.
class FairQueue {
 public:
  // Item IDs are unique. Returns the start tag that RemoveItem needs.
  uint64_t PushItem(uint64_t item_id, const std::string& tenant, uint64_t cost);
  // These require an item.
  uint64_t GetFirstItem() const { return items_.begin()->first.second; }
  uint64_t PopItem();
  void RemoveItem(uint64_t item_id, uint64_t start_tag);

  size_t GetItemCount() const { return items_.size(); }
  size_t GetItemCount(const std::string& tenant) const;
  size_t GetTenantCount() const { return backlogs_.size(); }

 private:
  struct Backlog {
    size_t item_count = 0;
    uint64_t end_tag = 0;
  };
  using BacklogMap = std::map<std::string, Backlog>;

  BacklogMap backlogs_;
  std::map<std::pair<uint64_t, uint64_t>, BacklogMap::iterator> items_;  // By start tag and ID.
  uint64_t virtual_time_ = 0;
};

}  // namespace coldpage
