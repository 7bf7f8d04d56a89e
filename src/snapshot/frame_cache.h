#pragma once

#include <atomic>

#include "snapshot/database_access.h"
#include "snapshot/frame_extent.h"
#include "snapshot/hydrator.h"

namespace coldpage {

// Hydrated frames that a statement is about to read.
struct HydratedBatch {
  uint64_t offset = 0;                   // Of `bytes` in their object.
  Bytes bytes;                           // Empty if `locations` are scattered.
  std::vector<FrameLocation> locations;  // Those in `bytes` that are not in the memory cache.
};

// The frames of one database in the memory and disk caches. Frames are cached as stored, and are
// verified and decompressed on their first read, or shortly before it. Thread-safe.
class FrameCache {
 public:
  struct ReadResult {
    std::shared_ptr<const Frame> frame;  // Null if the frame is in no cache.
    // Set only on the first read of a fetched frame, with the number of its frames that were read.
    std::shared_ptr<FrameExtent> extent;
    size_t read_frame_count = 0;
    bool is_first_hydrated_read = false;
  };

  FrameCache(const DatabaseAccess& access, Hydrator& hydrator)
      : access_(access), hydrator_(hydrator) {}

  ReadResult ReadFrame(const FrameLocation& location);
  // Returns an empty range if the frame is in no cache.
  Bytes FindStoredBytes(const FrameLocation& location);
  bool Contains(const FrameLocation& location) const;

  // Returns an extent with a copy of the frames at `locations`, which are in one object. `bytes`
  // starts at `offset` of that object.
  std::shared_ptr<FrameExtent> CreateExtent(std::span<const FrameLocation> locations,
                                            std::string_view bytes, uint64_t offset) const;
  // Adds to the memory cache. While it has `pinned_bytes`, it is not evicted.
  void InsertExtent(const std::shared_ptr<FrameExtent>& extent);
  // Adds one frame to the memory cache. `stored_bytes` must not be a slice of a larger buffer.
  std::shared_ptr<FrameExtent> InsertFrame(const FrameLocation& location, Bytes stored_bytes,
                                           RetentionClass retention);
  // Applies the retention class of `extent`, unless it is pinned.
  void UpdateRetention(const FrameExtent& extent);
  // Decodes the unread frames of `extent`, which does not count as a read. A pinned extent keeps
  // them if they fit TieredCache::GetDecodeMemory, since the cache evicts decoded frames first.
  void DecodeAhead(FrameExtent& extent);
  // Moves the frames that `extent` keeps to the cache. Requires that `extent.pinned_bytes` is zero.
  void UnpinDecodedFrames(FrameExtent& extent);
  // Returns the whole frames at the start of `range` that are hydrated. A frame must start there.
  HydratedBatch ReadHydratedBatch(const ObjectRange& range);
  // Returns null if the first frame is damaged.
  std::shared_ptr<FrameExtent> DecodeHydratedBatch(const HydratedBatch& batch);
  // Decodes those of `locations` that are hydrated and not in the memory cache.
  void DecodeScatteredFrames(std::span<const FrameLocation> locations);

 private:
  using SlotIndexes = boost::container::small_vector<uint32_t, 64>;

  // Returns an extent without bytes.
  std::shared_ptr<FrameExtent> CreateEmptyExtent(std::span<const FrameLocation> locations) const;
  ReadResult ReadFromExtent(std::shared_ptr<FrameExtent> extent, const FrameLocation& location);
  ReadResult ReadHydratedFrame(const FrameLocation& location);
  // Verifies and decompresses the frames at `indexes` in that order, up to a limit of bytes. Each
  // is readable at once. A damaged one ends the call, and is removed from the caches.
  // `stored_bytes` has the layout of FrameExtent::stored_bytes.
  std::shared_ptr<DecodedFrames> DecodeSlots(FrameExtent& extent, const SlotIndexes& indexes,
                                             std::string_view stored_bytes);
  // As DecodeSlots for the stored bytes of `extent`. Returns null if the first frame is damaged.
  std::shared_ptr<const DecodedFrames> DecodeStoredSlots(FrameExtent& extent,
                                                         const SlotIndexes& indexes);
  // Returns false if `extent` is unpinned or already keeps frames, or if no memory is available.
  bool TryPinDecodedFrames(FrameExtent& extent,
                           const std::shared_ptr<const DecodedFrames>& decoded);
  void InsertDecodedFrames(const FrameExtent& extent,
                           const std::shared_ptr<const DecodedFrames>& decoded);
  // Queues a frame from read-ahead or hydration for the disk cache unless it is part of a scan, and
  // returns its class. Call it at the first read of the frame.
  RetentionClass ClassifyFirstRead(const FrameLocation& location, const FrameExtent& extent,
                                   size_t index, bool is_sequential);

  const DatabaseAccess& access_;
  Hydrator& hydrator_;
  MemoryCache& memory_ = access_.cache->GetMemory();
  std::atomic<TimePoint> promotion_end_time_ = TimePoint::min();  // Of a token bucket.
};

}  // namespace coldpage
