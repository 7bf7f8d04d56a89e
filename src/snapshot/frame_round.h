#pragma once

// The state of FrameStore's fetches. Members below a line that says so are guarded by its mutex,
// and the others are constant once the round has been planned.

#include <boost/container/small_vector.hpp>
#include <list>

#include "cache/memory_cache.h"
#include "fetch/fetch_scheduler.h"
#include "format/frame.h"
#include "format/keys.h"
#include "snapshot/decode_queue.h"
#include "snapshot/shared_request.h"

namespace coldpage {

class FrameStore;
struct FrameRange;

struct OrderedFrame {
  FrameLocation location;
  uint64_t position = 0;  // The bytes of the pages that SQLite is expected to read before it.
};

inline bool IsScanPriority(Priority priority) {
  return priority == Priority::kLarge || priority == Priority::kSpeculative;
}

// The ranges that one call has planned together.
struct FrameRound {
  const FetchScope* scope = nullptr;  // Only compared, since the round can outlive it.
  Priority priority = Priority::kInteractive;
  bool is_read_ahead = false;
  bool is_spill = false;        // Its ranges are whole blocks, and list no frames.
  bool writes_to_disk = false;  // Of a spill. Otherwise its blocks go to the memory cache.
  RetentionClass retention = RetentionClass::kData;
  FetchOptions options;  // Set before the first range is started.

  // Guarded.
  // Null unless it pins its frames. A spill reserves the space of its blocks until it has them.
  std::shared_ptr<ReservationQueue::Reservation> frame_memory;
  std::vector<std::weak_ptr<FrameRange>> waiting_ranges;  // Until `frame_memory` is granted.
  std::vector<std::weak_ptr<FrameExtent>> pinned_extents;
  size_t unfinished_range_count = 0;
  TimePoint last_reply_time;
};

// One GET.
struct FrameRange {
  FrameRange(Runtime& runtime, const ObjectRange& object_range)
      : range(object_range), request(std::make_shared<SharedRequest>(runtime)) {}

  ObjectRange range;
  Result<ObjectName> object_name = ObjectName();
  std::vector<OrderedFrame> frames;  // In read order.
  std::shared_ptr<FrameRound> round;
  // Its result holds the bytes from `awaited_start_offset` to `awaited_end_offset`.
  std::shared_ptr<SharedRequest> request;
  // Set by the first of the store's reply, hydration and cancellation, which then takes `store`.
  std::atomic<bool> is_delivered = false;
  std::shared_ptr<FrameStore> store;

  // Guarded.
  std::list<std::shared_ptr<FrameRange>>::iterator position;
  std::unique_ptr<ReservationQueue::Reservation> reply_memory;
  std::optional<FetchId> fetch_id;
  bool is_waiting_for_memory = false;
  bool is_finished = false;
  boost::container::small_vector<const FetchScope*, 2> scopes;  // Those that need it.
  size_t awaited_frame_count = 0;  // While it is positive, the range is not cancelled.
  uint64_t awaited_start_offset = UINT64_MAX;
  uint64_t awaited_end_offset = 0;
};

}  // namespace coldpage
