#include "fetch/fair_queue.h"

#include <algorithm>

namespace coldpage {

uint64_t FairQueue::PushItem(uint64_t item_id, const std::string& tenant, uint64_t cost) {
  const auto [backlog, is_new] = backlogs_.try_emplace(tenant);
  // A tenant that never has a backlog pays in advance, or it could hold the virtual time still.
  const uint64_t start_tag =
      is_new ? virtual_time_ + cost : std::max(backlog->second.end_tag, virtual_time_);
  backlog->second.end_tag = start_tag + cost;
  ++backlog->second.item_count;
  items_.emplace(std::pair(start_tag, item_id), backlog);
  return start_tag;
}

uint64_t FairQueue::PopItem() {
  const auto [start_tag, item_id] = items_.begin()->first;
  virtual_time_ = start_tag;
  RemoveItem(item_id, start_tag);
  return item_id;
}

void FairQueue::RemoveItem(uint64_t item_id, uint64_t start_tag) {
  const BacklogMap::iterator backlog = items_.extract({start_tag, item_id}).mapped();
  if (--backlog->second.item_count == 0) backlogs_.erase(backlog);
}

size_t FairQueue::GetItemCount(const std::string& tenant) const {
  const auto backlog = backlogs_.find(tenant);
  return backlog == backlogs_.end() ? 0 : backlog->second.item_count;
}

}  // namespace coldpage
