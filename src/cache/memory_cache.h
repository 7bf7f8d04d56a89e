#pragma once

#include <array>
#include <boost/unordered/unordered_flat_map.hpp>
#include <list>
#include <memory>
#include <mutex>

#include "cache/cache_key.h"

namespace coldpage {

// A class can use the whole cache while it is not full. After that, eviction takes from the class
// that is furthest above its share, so a scan cannot evict what other tenants use.
enum class RetentionClass {
  kScanned,    // Read-ahead that has been read.
  kReadAhead,  // Fetched on speculation, and not yet read.
  kData,
  kMetadata,
  kDecoded,  // Can be recomputed without a request, so it is evicted first, down to its share.
};

// A least-recently-used cache with a byte limit. Thread-safe.
class MemoryCache {
 public:
  explicit MemoryCache(uint64_t capacity_bytes) : capacity_bytes_(capacity_bytes) {}

  // Replaces an existing entry. The kind of `key` determines the type of `value`.
  void Insert(const CacheKey& key, std::shared_ptr<const void> value, uint64_t value_bytes,
              RetentionClass retention);

  template <typename T>
  std::shared_ptr<const T> Find(const CacheKey& key) {
    return std::static_pointer_cast<const T>(FindValue(key));
  }

  bool Contains(const CacheKey& key) const;
  void Erase(const CacheKey& key);
  void Clear();
  uint64_t GetUsedBytes() const;

 private:
  struct Entry {
    CacheKey key;
    std::shared_ptr<const void> value;
    uint64_t charged_bytes;
    RetentionClass retention;
  };

  struct Queue {
    std::list<Entry> entries;  // Least recently used first.
    uint64_t charged_bytes = 0;
  };

  std::shared_ptr<const void> FindValue(const CacheKey& key);
  Queue& GetQueue(RetentionClass retention) { return queues_[static_cast<size_t>(retention)]; }
  Queue& ChooseEvictionQueue();
  // Moves the entry to `removed`, which the caller destroys after it releases `mutex_`.
  void RemoveEntry(const CacheKey& key, std::list<Entry>& removed);

  const uint64_t capacity_bytes_;
  mutable std::mutex mutex_;
  std::array<Queue, 5> queues_;
  boost::unordered_flat_map<CacheKey, std::list<Entry>::iterator, CacheKeyHash> index_;
  uint64_t used_bytes_ = 0;
};

}  // namespace coldpage
