#include "cache/memory_cache.h"

namespace coldpage {
namespace {

// Indexed by RetentionClass.
constexpr std::array<uint64_t, 5> kSharePercent = {5, 25, 30, 30, 10};
// The list node, the index node and the control blocks of one entry.
constexpr uint64_t kEntryOverheadBytes = 320;

}  // namespace

void MemoryCache::Insert(const CacheKey& key, std::shared_ptr<const void> value,
                         uint64_t value_bytes, RetentionClass retention) {
  const uint64_t charged_bytes = value_bytes + kEntryOverheadBytes;
  std::list<Entry> removed;
  const std::lock_guard lock(mutex_);
  RemoveEntry(key, removed);
  if (charged_bytes > capacity_bytes_) return;
  while (used_bytes_ + charged_bytes > capacity_bytes_) {
    RemoveEntry(ChooseEvictionQueue().entries.front().key, removed);
  }
  Queue& queue = GetQueue(retention);
  index_[key] =
      queue.entries.insert(queue.entries.end(), {key, std::move(value), charged_bytes, retention});
  queue.charged_bytes += charged_bytes;
  used_bytes_ += charged_bytes;
}

std::shared_ptr<const void> MemoryCache::FindValue(const CacheKey& key) {
  const std::lock_guard lock(mutex_);
  const auto found = index_.find(key);
  if (found == index_.end()) return nullptr;
  std::list<Entry>& entries = GetQueue(found->second->retention).entries;
  entries.splice(entries.end(), entries, found->second);
  return found->second->value;
}

bool MemoryCache::Contains(const CacheKey& key) const {
  const std::lock_guard lock(mutex_);
  return index_.contains(key);
}

void MemoryCache::Erase(const CacheKey& key) {
  std::list<Entry> removed;
  const std::lock_guard lock(mutex_);
  RemoveEntry(key, removed);
}

void MemoryCache::Clear() {
  std::list<Entry> removed;
  const std::lock_guard lock(mutex_);
  while (!index_.empty()) RemoveEntry(index_.begin()->second->key, removed);
}

uint64_t MemoryCache::GetUsedBytes() const {
  const std::lock_guard lock(mutex_);
  return used_bytes_;
}

MemoryCache::Queue& MemoryCache::ChooseEvictionQueue() {
  constexpr auto kDecodedIndex = static_cast<size_t>(RetentionClass::kDecoded);
  if (queues_[kDecodedIndex].charged_bytes * 100 > capacity_bytes_ * kSharePercent[kDecodedIndex]) {
    return queues_[kDecodedIndex];
  }
  size_t chosen = 0;
  for (size_t index = 1; index < queues_.size(); ++index) {
    if (queues_[index].charged_bytes * kSharePercent[chosen] >
        queues_[chosen].charged_bytes * kSharePercent[index]) {
      chosen = index;
    }
  }
  return queues_[chosen];
}

void MemoryCache::RemoveEntry(const CacheKey& key, std::list<Entry>& removed) {
  const auto found = index_.find(key);
  if (found == index_.end()) return;
  Queue& queue = GetQueue(found->second->retention);
  queue.charged_bytes -= found->second->charged_bytes;
  used_bytes_ -= found->second->charged_bytes;
  removed.splice(removed.end(), queue.entries, found->second);
  index_.erase(found);
}

}  // namespace coldpage
