#include "cache/memory_cache.h"

namespace coldpage {
namespace {

// Indexed by RetentionClass. kPinned has no share.
constexpr std::array<uint64_t, 5> kSharePercent = {5, 25, 30, 30, 10};
constexpr uint64_t kDatabaseShareDivisor = 3;

}  // namespace

template <MemoryCache::Hook MemoryCache::Entry::*kHook>
void MemoryCache::ClassQueues<kHook>::Add(Entry& entry) {
  const auto index = static_cast<size_t>(entry.retention);
  queues_[index].push_back(entry);
  class_bytes_[index] += entry.charged_bytes;
  total_bytes_ += entry.charged_bytes;
}

template <MemoryCache::Hook MemoryCache::Entry::*kHook>
void MemoryCache::ClassQueues<kHook>::Remove(Entry& entry) {
  const auto index = static_cast<size_t>(entry.retention);
  queues_[index].erase(queues_[index].iterator_to(entry));
  class_bytes_[index] -= entry.charged_bytes;
  total_bytes_ -= entry.charged_bytes;
}

template <MemoryCache::Hook MemoryCache::Entry::*kHook>
const MemoryCache::Entry& MemoryCache::ClassQueues<kHook>::ChooseEvictedEntry() const {
  constexpr auto kDecodedIndex = static_cast<size_t>(RetentionClass::kDecoded);
  if (class_bytes_[kDecodedIndex] * 100 > total_bytes_ * kSharePercent[kDecodedIndex]) {
    return queues_[kDecodedIndex].front();
  }
  size_t chosen = 0;
  for (size_t index = 1; index < kSharePercent.size(); ++index) {
    if (class_bytes_[index] * kSharePercent[chosen] > class_bytes_[chosen] * kSharePercent[index]) {
      chosen = index;
    }
  }
  if (queues_[chosen].empty()) chosen = static_cast<size_t>(RetentionClass::kPinned);
  return queues_[chosen].front();
}

MemoryCache::~MemoryCache() {
  const MutexLock lock(mutex_);
  while (!index_.empty()) {
    EntryList removed;
    RemoveEntry(entries_.ChooseEvictedEntry().key, removed);
  }
}

void MemoryCache::Insert(const CacheKey& key, std::shared_ptr<const void> value,
                         uint64_t value_bytes, RetentionClass retention,
                         std::span<const uint64_t> alias_positions) {
  auto new_entry = std::make_unique<Entry>(Entry{
      key,
      std::move(value),
      value_bytes + kCacheEntryOverheadBytes + alias_positions.size() * kCacheAliasOverheadBytes,
      retention,
      {alias_positions.begin(), alias_positions.end()}});
  EntryList removed;
  const MutexLock lock(mutex_);
  RemoveEntry(key, removed);
  if (new_entry->charged_bytes > capacity_bytes_) return;
  while (entries_.GetTotalBytes() + new_entry->charged_bytes > capacity_bytes_) {
    RemoveEntry(ChooseEvictedEntry(key.database_id).key, removed);
  }
  Entry*& indexed_entry = index_[key];
  try {
    new_entry->database = &databases_[key.database_id];
  } catch (const std::bad_alloc&) {
    index_.erase(key);
    throw;
  }
  Entry* const entry = indexed_entry = new_entry.release();
  entry->database->Add(*entry);
  entries_.Add(*entry);
  CacheKey alias = key;
  for (const uint64_t position : alias_positions) {
    alias.position = position;
    if (position == key.position || index_.try_emplace(alias, entry).second) continue;
    RemoveEntry(alias, removed);
    index_.emplace(alias, entry);
  }
}

void MemoryCache::SetRetention(const CacheKey& key, RetentionClass retention) {
  const MutexLock lock(mutex_);
  if (const auto found = index_.find(key); found != index_.end()) {
    RequeueEntry(*found->second, retention);
  }
}

void MemoryCache::RequeueEntry(Entry& entry, RetentionClass retention) {
  entries_.Remove(entry);
  entry.database->Remove(entry);
  entry.retention = retention;
  entries_.Add(entry);
  entry.database->Add(entry);
}

std::shared_ptr<const void> MemoryCache::FindValue(const CacheKey& key) {
  const MutexLock lock(mutex_);
  const auto found = index_.find(key);
  if (found == index_.end()) return nullptr;
  Entry& entry = *found->second;
  RequeueEntry(entry, entry.retention);
  return entry.value;
}

bool MemoryCache::Contains(const CacheKey& key) const {
  const MutexLock lock(mutex_);
  return index_.contains(key);
}

void MemoryCache::Erase(const CacheKey& key) {
  EntryList removed;
  const MutexLock lock(mutex_);
  RemoveEntry(key, removed);
}

void MemoryCache::EraseDatabase(uint64_t database_id) {
  EntryList removed;
  const MutexLock lock(mutex_);
  while (databases_.contains(database_id)) {
    RemoveEntry(databases_[database_id].ChooseEvictedEntry().key, removed);
  }
}

void MemoryCache::EvictBytes(uint64_t byte_count) {
  EntryList removed;
  const MutexLock lock(mutex_);
  const uint64_t kept_bytes =
      entries_.GetUnpinnedBytes() - std::min(byte_count, entries_.GetUnpinnedBytes());
  while (entries_.GetUnpinnedBytes() > kept_bytes) {
    RemoveEntry(entries_.ChooseEvictedEntry().key, removed);
  }
}

void MemoryCache::Clear() {
  EntryList removed;
  const MutexLock lock(mutex_);
  while (!index_.empty()) RemoveEntry(entries_.ChooseEvictedEntry().key, removed);
}

uint64_t MemoryCache::GetUsedBytes() const {
  const MutexLock lock(mutex_);
  return entries_.GetTotalBytes();
}

const MemoryCache::Entry& MemoryCache::ChooseEvictedEntry(uint64_t inserting_database_id) const {
  const Entry& candidate = entries_.ChooseEvictedEntry();
  if (candidate.retention == RetentionClass::kDecoded) return candidate;
  const auto database = databases_.find(inserting_database_id);
  const bool exceeds_share =
      database != databases_.end() &&
      database->second.GetUnpinnedBytes() > capacity_bytes_ / kDatabaseShareDivisor;
  return exceeds_share ? database->second.ChooseEvictedEntry() : candidate;
}

void MemoryCache::RemoveEntry(const CacheKey& key, EntryList& removed) {
  const auto found = index_.find(key);
  if (found == index_.end()) return;
  Entry& entry = *found->second;
  if (entry.key != key) {
    index_.erase(found);
    return;
  }
  removed.emplace_back().reset(&entry);
  index_.erase(found);
  CacheKey alias = entry.key;
  for (const uint64_t position : entry.alias_positions) {
    alias.position = position;
    const auto slot = index_.find(alias);
    if (slot != index_.end() && slot->second == &entry) index_.erase(slot);
  }
  entries_.Remove(entry);
  entry.database->Remove(entry);
  if (entry.database->GetTotalBytes() == 0) databases_.erase(entry.key.database_id);
}

}  // namespace coldpage
