#pragma once

#include <array>
#include <boost/container/small_vector.hpp>
#include <boost/intrusive/list.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <memory>
#include <span>
#include <unordered_map>
#include <vector>

#include "cache/cache_key.h"
#include "util/mutex.h"

namespace coldpage {

// Charged for each entry: its node, its slot in the index and the control blocks of its value.
inline constexpr uint64_t kCacheEntryOverheadBytes = 320;
// Charged for each alias of an entry.
inline constexpr uint64_t kCacheAliasOverheadBytes = 80;

// A class can use the whole cache while it is not full. After that, eviction takes from the class
// that is furthest above its share, so a scan cannot evict what other tenants use.
enum class RetentionClass {
  kScanned,    // Read-ahead that has been read.
  kReadAhead,  // Fetched on speculation, and not yet read.
  kData,
  kMetadata,
  kDecoded,  // Can be recomputed without a request, so it is evicted first, down to its share.
  kPinned,   // Evicted only if no other entry is left. The caller limits its size.
};

// A least-recently-used cache with a byte limit. Thread-safe.
//
// When the cache is full, a database that holds more than a third of it replaces its own entries.
class MemoryCache {
 public:
  explicit MemoryCache(uint64_t capacity_bytes) : capacity_bytes_(capacity_bytes) {}
  ~MemoryCache();

  // Replaces an existing entry. The kind of `key` determines the type of `value`. The entry also
  // has the keys that differ from `key` only by one of `alias_positions`. Erasing or replacing such
  // an alias leaves the entry under its other keys.
  void Insert(const CacheKey& key, std::shared_ptr<const void> value, uint64_t value_bytes,
              RetentionClass retention, std::span<const uint64_t> alias_positions = {});
  // Has no effect if `key` is absent.
  void SetRetention(const CacheKey& key, RetentionClass retention);

  template <typename T>
  std::shared_ptr<const T> Find(const CacheKey& key) {
    return std::static_pointer_cast<const T>(FindValue(key));
  }

  bool Contains(const CacheKey& key) const;
  void Erase(const CacheKey& key);
  void EraseDatabase(uint64_t database_id);
  // Evicts `byte_count`, or else all entries that are not pinned.
  void EvictBytes(uint64_t byte_count);
  void Clear();
  uint64_t GetUsedBytes() const;

 private:
  using Hook = boost::intrusive::list_member_hook<>;
  struct DatabaseEntries;

  struct Entry {
    CacheKey key;
    std::shared_ptr<const void> value;
    uint64_t charged_bytes = 0;
    RetentionClass retention = RetentionClass::kData;
    std::vector<uint64_t> alias_positions;
    DatabaseEntries* database = nullptr;
    Hook cache_hook;
    Hook database_hook;
  };

  // One queue for each class, with the least recently used entry first. Owns no entry.
  template <Hook Entry::*kHook>
  class ClassQueues {
   public:
    void Add(Entry& entry);
    void Remove(Entry& entry);
    // Requires an entry.
    const Entry& ChooseEvictedEntry() const;
    uint64_t GetTotalBytes() const { return total_bytes_; }
    uint64_t GetUnpinnedBytes() const {
      return total_bytes_ - class_bytes_[static_cast<size_t>(RetentionClass::kPinned)];
    }

   private:
    static constexpr size_t kClassCount = 6;

    std::array<boost::intrusive::list<Entry, boost::intrusive::member_hook<Entry, Hook, kHook>>,
               kClassCount>
        queues_;
    std::array<uint64_t, kClassCount> class_bytes_{};
    uint64_t total_bytes_ = 0;
  };

  struct DatabaseEntries : ClassQueues<&Entry::database_hook> {};
  using EntryList = boost::container::small_vector<std::unique_ptr<Entry>, 4>;

  std::shared_ptr<const void> FindValue(const CacheKey& key);
  const Entry& ChooseEvictedEntry(uint64_t inserting_database_id) const REQUIRES(mutex_);
  // Makes `entry` the most recently used one of the class `retention`.
  void RequeueEntry(Entry& entry, RetentionClass retention) REQUIRES(mutex_);
  // Moves the entry to `removed`, which the caller destroys after it releases `mutex_`. If `key` is
  // an alias, it removes only that.
  void RemoveEntry(const CacheKey& key, EntryList& removed) REQUIRES(mutex_);

  const uint64_t capacity_bytes_;
  mutable Mutex mutex_;
  // The slot of an entry's own key owns it.
  boost::unordered_flat_map<CacheKey, Entry*, CacheKeyHash> index_ GUARDED_BY(mutex_);
  ClassQueues<&Entry::cache_hook> entries_ GUARDED_BY(mutex_);
  std::unordered_map<uint64_t, DatabaseEntries> databases_ GUARDED_BY(mutex_);
};

}  // namespace coldpage
