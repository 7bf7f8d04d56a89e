#pragma once

#include <atomic>

#include "snapshot/database_access.h"
#include "snapshot/decode_queue.h"
#include "snapshot/hydrator.h"

namespace coldpage {

// The memory cache's entry for a frame.
struct CachedFrame {
  CachedFrame(const FrameLocation& frame_location, Bytes bytes, RetentionClass retention_class)
      : location(frame_location), stored_bytes(std::move(bytes)), retention(retention_class) {}

  const FrameLocation location;
  const Bytes stored_bytes;            // Must not be a slice of a larger buffer.
  std::shared_ptr<DecodeBatch> batch;  // Optional.
  // Owned by a cache entry of its own. It is written once, before `is_decoded` is set.
  std::weak_ptr<const Frame> decoded;
  std::atomic<bool> is_decoded = false;
  mutable std::atomic<RetentionClass> retention;
  mutable std::atomic<uint32_t> read_count = 0;
};

// Hydrated frames that a scan is about to read.
struct HydratedBatch {
  uint64_t offset = 0;  // Of `bytes` in their object.
  Bytes bytes;
  std::vector<FrameLocation> locations;  // Those in `bytes` that are not in the memory cache.
};

// The frames of one database in the memory and disk caches. Frames are cached as stored, and are
// verified and decompressed on their first read, or shortly before it. Thread-safe.
class FrameCache {
 public:
  struct ReadResult {
    std::shared_ptr<const Frame> frame;  // Null if the frame is in no cache.
    std::shared_ptr<DecodeBatch> batch;  // Set only on the first read of a frame.
    bool is_first_hydrated_read = false;
  };

  FrameCache(const DatabaseAccess& access, Hydrator& hydrator)
      : access_(access), hydrator_(hydrator) {}

  ReadResult ReadFrame(const FrameLocation& location);
  // Returns an empty range if the frame is in no cache.
  Bytes FindStoredBytes(const FrameLocation& location);
  bool Contains(const FrameLocation& location) const;

  // Adds to the memory cache. A pinned frame is not evicted before it is read or unpinned.
  void InsertFrames(std::span<const std::shared_ptr<CachedFrame>> entries, bool is_pinned = false);
  void UnpinFrames(const DecodeBatch& batch);
  // Decodes the unread frames of `batch`, which does not count as a read. Call it once at most.
  void DecodeAhead(const DecodeBatch& batch);
  // Returns the whole frames at the start of `range` that are hydrated. A frame must start there.
  HydratedBatch ReadHydratedBatch(const ObjectRange& range);
  void DecodeAhead(const HydratedBatch& batch);

 private:
  ReadResult ReadHydratedFrame(const FrameLocation& location);
  // Queues the frame at `location` for the disk cache unless it is part of a scan. The scan of
  // another database can evict its block from memory.
  void WriteHydratedFrameToDisk(const FrameLocation& location);
  CacheKey MakeKey(const FrameLocation& location, EntryKind kind) const;
  // Verifies and decompresses `entry`. Returns null for a damaged frame, and removes it.
  std::shared_ptr<const Frame> DecodeEntry(CachedFrame& entry);
  // As DecodeEntry, for a new entry that replaces any other.
  std::shared_ptr<const Frame> DecodeAndInsert(const FrameLocation& location, Bytes stored_bytes,
                                               RetentionClass retention);
  MemoryCache::Item MakeStoredItem(const std::shared_ptr<CachedFrame>& entry) const;
  MemoryCache::Item MakeDecodedItem(const FrameLocation& location,
                                    const std::shared_ptr<const Frame>& frame) const;
  // Returns the class of a frame from read-ahead or hydration at its first read.
  RetentionClass ClassifyFirstRead(const FrameLocation& location);

  const DatabaseAccess& access_;
  Hydrator& hydrator_;
  MemoryCache& memory_ = access_.cache->GetMemory();
  std::atomic<TimePoint> promotion_end_time_ = TimePoint::min();  // Of a token bucket.
};

}  // namespace coldpage
