#pragma once

#include <atomic>
#include <boost/container/small_vector.hpp>

#include "cache/memory_cache.h"
#include "format/frame.h"
#include "snapshot/reservation_queue.h"

namespace coldpage {

// Frames that were decompressed together, into one buffer.
struct DecodedFrames {
  boost::container::small_vector<Frame, 1> frames;  // Never resized after its creation.
  uint64_t byte_count = 0;                          // Of the buffer.
  uint64_t first_frame_offset = 0;                  // In the object.
};

// Frames of one object that SQLite is expected to read at about the same time. It is the unit of
// the memory cache, of pinning and of decompression (journal/wide-reads.md).
struct FrameExtent {
  struct Slot {
    uint64_t offset = 0;  // In the object.
    uint32_t length = 0;
    uint32_t stored_offset = 0;  // In `stored_bytes`.
    uint32_t read_count = 0;
    // Its DecodedFrames is a cache entry of its own, `owned_frames` or `pinned_frames`.
    std::weak_ptr<const Frame> decoded;
  };

  FrameLocation GetLocation(size_t index) const {
    return {key.identity, slots[index].offset, slots[index].length};
  }
  Bytes GetStoredBytes(size_t index) const {
    return stored_bytes.Slice(slots[index].stored_offset, slots[index].length);
  }

  // Constant once it is in the cache.
  CacheKey key;
  Bytes stored_bytes;  // Not a slice of a larger buffer. Empty if `owned_frames` is set.
  std::shared_ptr<const DecodedFrames> owned_frames;  // Of frames that stay in hydrated blocks.
  // The bytes of the pages that were requested before its first one. They give the read order.
  uint64_t position = 0;
  bool is_fetched = false;     // Whether it is a part of a reply.
  bool is_read_ahead = false;  // Its frames go to the disk cache only when they are read.
  bool is_speculative = false;
  std::weak_ptr<ReservationQueue::Reservation> frame_memory;

  std::atomic<uint64_t> pinned_bytes = 0;  // Its part of `frame_memory`, until it is unpinned.
  std::atomic<RetentionClass> retention = RetentionClass::kData;  // Applies while it is unpinned.

  Mutex mutex;
  // In read order. `mutex` guards `read_count` and `decoded`, and the other members are constant.
  boost::container::small_vector<Slot, 1> slots;
  uint32_t read_frame_count GUARDED_BY(mutex) = 0;
  uint32_t next_index GUARDED_BY(mutex) = 0;  // Follows the slot of the last read.
  bool is_being_decoded GUARDED_BY(mutex) = false;
  // Decoded ahead of the reader, and their reservation. Both are null once it is unpinned.
  std::shared_ptr<const DecodedFrames> pinned_frames GUARDED_BY(mutex);
  std::unique_ptr<ReservationQueue::Reservation> decode_memory GUARDED_BY(mutex);
};

}  // namespace coldpage
