#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>

#include "snapshot/database_access.h"

namespace coldpage {

// Objects are cached in aligned blocks of this size. The last block of an object's frames is
// shorter.
inline constexpr uint64_t kHydrationBlockBytes = 64 * kKiB;

// Returns the key of the block that holds the byte at `offset`.
inline CacheKey MakeBlockKey(const DatabaseAccess& access, uint64_t object_identity,
                             uint64_t offset) {
  return {access.database_id, EntryKind::kObjectBlock, object_identity,
          offset / kHydrationBlockBytes};
}

// Whole blocks of one object.
struct ObjectExtent {
  uint64_t object_identity = 0;
  uint64_t offset = 0;
  std::string_view bytes;
};

// The unverified blocks of one database's objects in the memory and disk caches. Each reply of the
// store is one memory cache entry, so it is neither copied nor parsed. Not thread-safe.
class HydratedBlocks {
 public:
  explicit HydratedBlocks(const DatabaseAccess& access) : access_(access) {}

  // Caches `extents`, which are parts of `reply`. They are not evicted until UnpinReplies.
  void InsertPinned(const Bytes& reply, std::span<const ObjectExtent> extents, TimePoint now,
                    const std::shared_ptr<const BodyDecryptor>& decryptor = nullptr);
  // Returns the bytes of the pinned replies that arrived until `max_arrival_time`.
  uint64_t UnpinReplies(TimePoint max_arrival_time);
  bool HasPinnedReplies() const { return !pinned_replies_.empty(); }
  // Makes the unpinned replies the most recently used ones of the memory cache.
  void TouchReplies();

  // Queues blocks for the disk cache until its write queue is full.
  void WriteToDisk();
  bool HasUnwrittenBlocks() const { return !unwritten_keys_.empty(); }

  bool Contains(const ObjectRange& range) const;
  // Returns the longest prefix of `range` that is cached. The result can be a slice of a reply.
  Bytes ReadRange(const ObjectRange& range, bool reads_disk);
  void Erase(const ObjectRange& range);

 private:
  struct Block {
    std::weak_ptr<const Bytes> owner;  // The memory cache entry that holds `bytes`.
    std::string_view bytes;
    std::shared_ptr<const BodyDecryptor> decryptor;  // Null for plaintext.
  };

  struct PinnedReply {
    CacheKey key;
    uint64_t byte_count = 0;
    TimePoint arrival_time;
  };

  boost::container::small_vector<CacheKey, 2> ListBlockKeys(const ObjectRange& range) const;
  // Returns what the cached block has of `range`.
  Bytes ReadBlock(const CacheKey& key, bool reads_disk, ByteRange range = {});
  // Returns the key of the new entry.
  CacheKey InsertOwner(const std::shared_ptr<const Bytes>& owner, RetentionClass retention);

  const DatabaseAccess& access_;
  boost::unordered_flat_map<CacheKey, Block, CacheKeyHash> blocks_;
  std::deque<PinnedReply> pinned_replies_;  // Oldest first.
  std::vector<CacheKey> unpinned_keys_;
  std::deque<CacheKey> unwritten_keys_;
};

}  // namespace coldpage
