#pragma once

#include <atomic>
#include <boost/unordered/unordered_flat_map.hpp>
#include <map>

#include "snapshot/frame_cache.h"
#include "snapshot/shared_request.h"

namespace coldpage {

struct OrderedFrame {
  FrameLocation location;
  uint64_t position = 0;  // The bytes of the pages that SQLite is expected to read before it.
};

// The frames of one database, from the caches or the store. Concurrent misses share one request.
// Workers on idle CPUs cache the frames of large replies, and decompress them ahead of SQLite (see
// journal/wide-reads.md). Thread-safe.
class FrameStore : public std::enable_shared_from_this<FrameStore> {
 public:
  explicit FrameStore(std::shared_ptr<const DatabaseAccess> access) : access_(std::move(access)) {}
  // Waits for the workers, which start no further batch.
  ~FrameStore();

  // Returns null if the frame is in no cache.
  std::shared_ptr<const Frame> FindFrame(const FrameLocation& location);
  // Returns an empty range if the frame is in no cache.
  Bytes FindStoredBytes(const FrameLocation& location) { return cache_.FindStoredBytes(location); }
  bool IsFrameRequested(const FrameLocation& location);

  // Blocks. `content` supplies the name of the object.
  Result<std::shared_ptr<const Frame>> ReadFrame(const Content& content,
                                                 const FrameLocation& location,
                                                 const FetchContext& context);
  // Returns the unverified bytes of the sorted `frames`, also if the cache has no space for them.
  // Blocks for one round.
  Result<std::map<FrameLocation, Bytes>> ReadStoredFrames(const Content& content,
                                                          std::vector<OrderedFrame> frames,
                                                          const FetchContext& context);
  // `frames` is sorted by location and has no duplicates.
  Future<Status> FetchFrames(const Content& content, std::span<const OrderedFrame> frames,
                             const FetchContext& context, bool is_last_round);

  // See Snapshot::Hydrate.
  void Hydrate(const ContentView& view, bool is_transaction_end);
  Hydrator& GetHydrator() { return *hydrator_; }

  // Adds to the memory cache. `stored_bytes` must not be a slice of a larger buffer.
  void InsertFrame(const FrameLocation& location, Bytes stored_bytes, RetentionClass retention);
  // Returns whether a foreground read requested a frame in the last few seconds.
  bool HasRecentMisses() const;
  // See Snapshot::GetMaxPrefetchBytes.
  uint64_t GetMaxPrefetchBytes() const {
    return access_->cache->GetMaxPrefetchBytes(scan_range_count_ > 0, runtime_.GetTime());
  }

 private:
  using FrameRequests = std::vector<std::pair<FrameLocation, std::shared_ptr<SharedRequest>>>;
  struct RangeFetch {
    ObjectRange range;
    std::vector<OrderedFrame> frames;  // In read order.
    std::shared_ptr<SharedRequest> request;
    Priority priority = Priority::kInteractive;
    RetentionClass retention = RetentionClass::kData;
  };

  struct RequestSet {
    std::vector<std::shared_ptr<SharedRequest>> all;
    size_t started_count = 0;  // The others were already in flight.
  };

  // Returns the requests that deliver the uncached ones of `frames`, new or in flight.
  RequestSet RequestFrames(const Content& content, std::span<const OrderedFrame> frames,
                           const FetchContext& context, bool is_last_round,
                           FrameRequests* frame_requests = nullptr);
  // Divides `frames` among requests, and marks them as in flight.
  std::vector<RangeFetch> PlanRanges(std::span<const OrderedFrame> frames, Priority priority)
      REQUIRES(mutex_);
  void SendRange(const Content& content, RangeFetch fetch, const FetchOptions& options);
  // Runs on a transfer thread.
  void HandleReply(RangeFetch fetch, Result<Bytes> body);
  void FinishRange(const RangeFetch& fetch, Result<Bytes> body);
  // Caches the first few of `frames`, which are in the reply `body` to `fetch`.
  std::shared_ptr<DecodeBatch> CacheBatch(const RangeFetch& fetch, const Bytes& body,
                                          std::span<const OrderedFrame> frames);

  // Blocks while `location` is in flight, and meanwhile acts as a worker.
  void WorkUntilArrival(const FrameLocation& location, const SharedRequest& request);
  void RecordFirstRead(DecodeBatch& batch);
  // Starts one more worker if there is enough work for it, and an idle CPU.
  void StartWorkerIfDue() REQUIRES(mutex_);
  void RunWorker();
  // Caches one reply or decodes one batch, with `mutex_` released. Returns false if none is due.
  bool RunNextJob() REQUIRES(mutex_);

  const std::shared_ptr<const DatabaseAccess> access_;
  Runtime& runtime_ = access_->GetRuntime();  // Workers can outlive the scheduler of `access_`.
  const std::shared_ptr<Hydrator> hydrator_ = std::make_shared<Hydrator>(*access_);
  FrameCache cache_{*access_, *hydrator_};
  std::atomic<TimePoint> last_miss_time_ = TimePoint::min();
  std::atomic<size_t> scan_range_count_ = 0;  // In flight. Changes only under `mutex_`.
  Mutex mutex_;
  // Notified when a range has finished or a worker has ended.
  const std::unique_ptr<Condition> state_changed_ = runtime_.CreateCondition();
  boost::unordered_flat_map<CacheKey, std::shared_ptr<SharedRequest>, CacheKeyHash> in_flight_
      GUARDED_BY(mutex_);
  // Empty unless a worker is running.
  std::vector<std::pair<RangeFetch, Bytes>> queued_replies_ GUARDED_BY(mutex_);
  DecodeQueue decode_queue_ GUARDED_BY(mutex_);
  uint64_t next_position_ GUARDED_BY(mutex_) = 0;
  size_t worker_count_ GUARDED_BY(mutex_) = 0;
};

}  // namespace coldpage
