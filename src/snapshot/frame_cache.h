#pragma once

#include <atomic>

#include "snapshot/database_access.h"
#include "snapshot/decode_queue.h"

namespace coldpage {

struct StoredFrame {
  FrameLocation location;
  Bytes bytes;                         // Must not be a slice of a larger buffer.
  std::shared_ptr<DecodeBatch> batch;  // Optional.
};

// The frames of one database in the memory and disk caches. Frames are cached as stored, and are
// verified and decompressed on their first read, or shortly before it. Thread-safe.
class FrameCache {
 public:
  struct ReadResult {
    std::shared_ptr<const Frame> frame;  // Null if the frame is in no cache.
    std::shared_ptr<DecodeBatch> batch;  // Set only on the first read of a frame.
  };

  explicit FrameCache(const DatabaseAccess& access) : access_(access) {}

  ReadResult ReadFrame(const FrameLocation& location);
  // Returns an empty range if the frame is in no cache.
  Bytes FindStoredBytes(const FrameLocation& location);
  bool Contains(const FrameLocation& location) const;

  // Adds to the memory cache.
  void InsertFrames(std::span<const StoredFrame> frames, RetentionClass retention);
  // Decodes the frame if it is in memory only as stored. That does not count as a read.
  void DecodeAhead(const FrameLocation& location);

 private:
  struct Entry;

  // Verifies, decompresses and caches a frame. Returns null for a damaged frame, and removes it.
  std::shared_ptr<const Frame> DecodeEntry(const FrameLocation& location,
                                           std::shared_ptr<Entry> entry);
  // Returns the class of read-ahead at its first read. If that is kData, it also goes to disk.
  RetentionClass PromoteReadAhead(const CacheKey& key, const Bytes& stored_bytes);

  const DatabaseAccess& access_;
  MemoryCache& memory_ = access_.cache->GetMemory();
  std::atomic<TimePoint> promotion_end_time_ = TimePoint::min();  // Of a token bucket.
};

}  // namespace coldpage
