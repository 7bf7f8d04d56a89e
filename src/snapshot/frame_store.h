#pragma once

#include <atomic>
#include <map>

#include "snapshot/database_access.h"
#include "snapshot/shared_request.h"

namespace coldpage {

// The frames of one database, from the caches or the store. Frames are cached as stored, and are
// verified and decompressed on their first read. Concurrent misses share one request. Thread-safe.
class FrameStore : public std::enable_shared_from_this<FrameStore> {
 public:
  explicit FrameStore(std::shared_ptr<const DatabaseAccess> access)
      : access_(std::move(access)), range_finished_(access_->GetRuntime().CreateCondition()) {}

  // Returns null if the frame is in no cache.
  std::shared_ptr<const Frame> FindFrame(const FrameLocation& location);
  // Returns an empty range if the frame is in no cache.
  Bytes FindStoredBytes(const FrameLocation& location);
  bool IsFrameRequested(const FrameLocation& location);

  // Blocks. `content` supplies the name of the object.
  Result<std::shared_ptr<const Frame>> ReadFrame(const Content& content,
                                                 const FrameLocation& location,
                                                 const FetchContext& context);
  // `locations` is sorted and has no duplicates.
  Future<Status> FetchFrames(const Content& content, std::span<const FrameLocation> locations,
                             const FetchContext& context, bool is_last_round);

  // Adds to the memory cache. `stored_bytes` must not be a slice of a larger buffer.
  void InsertFrame(const FrameLocation& location, Bytes stored_bytes, RetentionClass retention,
                   const std::shared_ptr<const Frame>& decoded = nullptr);
  // Returns whether a foreground read requested a frame in the last few seconds.
  bool HasRecentMisses() const;

 private:
  struct CachedFrame;

  struct RangeFetch {
    ObjectRange range;
    std::vector<FrameLocation> frames;
    std::shared_ptr<SharedRequest> request;
  };

  struct RequestSet {
    std::vector<std::shared_ptr<SharedRequest>> all;
    size_t started_count = 0;  // The others were already in flight.
  };

  // Returns the requests that deliver the uncached frames of `locations`, new or in flight.
  RequestSet RequestFrames(const Content& content, std::span<const FrameLocation> locations,
                           const FetchContext& context, bool is_last_round);
  void SendRange(const Content& content, RangeFetch fetch, const FetchOptions& options);
  void FinishRange(const RangeFetch& fetch, Priority priority, Result<Bytes> body);
  // Blocks while `location` is in flight. Meanwhile it decodes the exactly predicted frames that
  // have arrived, so that little work remains after the last reply.
  void DecodeUntilArrival(const FrameLocation& location, const SharedRequest& request);
  // Returns whether `byte_count` more bytes of read-ahead may be cached as data, also on disk.
  bool AdmitPromotion(uint64_t byte_count);
  // Verifies, decompresses and caches a frame. A damaged frame is removed from the caches.
  Result<std::shared_ptr<const Frame>> DecodeAndCache(const FrameLocation& location,
                                                      Bytes stored_bytes, RetentionClass retention);

  const std::shared_ptr<const DatabaseAccess> access_;
  std::atomic<TimePoint> last_miss_time_ = TimePoint::min();
  std::atomic<TimePoint> promotion_end_time_ = TimePoint::min();  // Of a token bucket.
  Mutex mutex_;
  std::map<FrameLocation, std::shared_ptr<SharedRequest>> in_flight_ GUARDED_BY(mutex_);
  const std::unique_ptr<Condition> range_finished_;
  // Empty unless a request is in flight.
  std::vector<FrameLocation> undecoded_frames_ GUARDED_BY(mutex_);
};

}  // namespace coldpage
