#pragma once

#include <atomic>
#include <boost/unordered/unordered_flat_map.hpp>
#include <list>
#include <map>

#include "snapshot/frame_cache.h"
#include "snapshot/frame_round.h"
#include "snapshot/scan_detector.h"
#include "snapshot/spill_policy.h"

namespace coldpage {

// The frames of one database, from the caches or the store. Concurrent misses share one request.
// Workers on idle CPUs cache the frames of large replies, and decompress them ahead of SQLite (see
// journal/wide-reads.md). The requests of a FetchScope reserve memory before they are sent (see
// journal/fetch-memory.md). Thread-safe.
class FrameStore : public std::enable_shared_from_this<FrameStore> {
 public:
  explicit FrameStore(std::shared_ptr<const DatabaseAccess> access) : access_(std::move(access)) {}
  // Waits for the workers, which start no further job.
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
  // `frames` is sorted by location and has no duplicates. See Snapshot::FetchPages.
  Future<Status> FetchFrames(const Content& content, std::span<const OrderedFrame> frames,
                             const FetchContext& context, bool is_last_round);
  // See Snapshot::FetchBlocks. They go to disk, or to memory beyond the scope's share of the disk.
  void FetchBlocks(const Content& content, std::span<const ObjectRange> blocks,
                   const FetchContext& context);

  // See Snapshot::StartHydration.
  void StartHydration(const HydrationSource& source, bool is_transaction_end);
  Hydrator& GetHydrator() { return *hydrator_; }
  // See Snapshot::GetScatteredDecodeCount and Snapshot::DecodePages.
  uint64_t GetScatteredDecodeCount() const { return scattered_decode_count_; }
  void DecodeHydratedFrames(std::span<const OrderedFrame> frames);

  // Adds to the memory cache. `stored_bytes` must not be a slice of a larger buffer.
  void InsertFrame(const FrameLocation& location, Bytes stored_bytes, RetentionClass retention);
  // Returns whether a foreground read requested a frame in the last few seconds.
  bool HasRecentMisses() const;
  // See Snapshot::GetMaxPrefetchBytes.
  uint64_t GetMaxPrefetchBytes() const { return access_->cache->GetMaxPrefetchBytes(); }

 private:
  using RangePointer = std::shared_ptr<FrameRange>;
  using AwaitedFrames = std::vector<std::pair<FrameLocation, RangePointer>>;

  struct RangeSet {
    std::vector<RangePointer> all;
    size_t started_count = 0;  // The others were already requested.
  };

  // frame_store_requests.cc

  // Returns the unfinished range that delivers `location`, or null.
  RangePointer FindRange(const FrameLocation& location) const REQUIRES(mutex_);
  // Returns the ranges that deliver the uncached ones of `frames`. The ranges of `awaited_frames`
  // are not cancelled, and their results hold those frames.
  RangeSet RequestFrames(const Content& content, std::span<const OrderedFrame> frames,
                         const FetchContext& context, bool is_last_round,
                         AwaitedFrames* awaited_frames = nullptr);
  // Divides `frames` among the ranges of a new round. Those of the objects that the scope's
  // SpillPolicy selects are left to `spill_ranges`, which are another round.
  std::vector<RangePointer> PlanRound(const Content& content, std::span<const OrderedFrame> frames,
                                      const FetchContext& context,
                                      std::vector<RangePointer>& spill_ranges) REQUIRES(mutex_);
  // Returns the unfinished range of a spill that has the byte at `offset`, or null.
  RangePointer FindSpillRange(uint64_t object_identity, uint64_t offset) const REQUIRES(mutex_);
  // Returns the ranges of a new round for those of `blocks` that are not cached or in flight.
  std::vector<RangePointer> PlanSpill(const Content& content, std::span<const ObjectRange> blocks,
                                      FrameRound round) REQUIRES(mutex_);
  RangePointer AddRange(const Content& content, const ObjectRange& request,
                        const std::shared_ptr<FrameRound>& round) REQUIRES(mutex_);
  void StartRound(std::span<const RangePointer> ranges, const FetchContext& context,
                  bool is_last_round);
  // Sends `range` once it has memory for its reply.
  void StartRange(const RangePointer& range);
  // These two run on a transfer thread.
  static void DeliverRange(const RangePointer& range, Result<Bytes> body);
  void HandleReply(const RangePointer& range, Result<Bytes> body);
  void CacheBlocks(const FrameRange& range, const Bytes& body);
  void FinishRange(const RangePointer& range, Result<Bytes> body);
  // The caller must hold a reference to `range`.
  void RemoveRange(FrameRange& range) REQUIRES(mutex_);

  // frame_store_reservations.cc

  // Makes the end of `scope` call EndScope, and returns its policy. Idempotent.
  SpillPolicy& RegisterScope(FetchScope& scope) REQUIRES(mutex_);
  // Returns false if the round of `ranges` has to wait. StartWaitingRanges then continues it.
  bool ReserveFrameMemory(std::span<const RangePointer> ranges);
  void MarkWaitingForMemory(FrameRange& range) REQUIRES(mutex_);
  void StartWaitingRanges(FrameRound& round);
  void UnpinExtent(FrameExtent& extent);
  void UnpinRound(FrameRound& round) REQUIRES(mutex_);
  void UnpinGrantedRounds(const FetchScope* scope) REQUIRES(mutex_);
  void StartPinTimer() REQUIRES(mutex_);
  void UnpinExpiredRounds();
  void EndScope(const FetchScope* scope, bool is_cancelled);

  // frame_store.cc

  // Caches the first few of `frames`, which are in the reply `body` to `range`. They are pinned
  // unless `frame_memory` has expired.
  std::shared_ptr<FrameExtent> CacheExtent(
      const FrameRange& range, const Bytes& body, std::span<const OrderedFrame> frames,
      const std::weak_ptr<ReservationQueue::Reservation>& frame_memory);
  // Blocks until `range` has finished, and meanwhile acts as a worker. Returns the stored bytes of
  // `location`, or an empty range after a spill. The current CancellationScope ends a scope's wait.
  Result<Bytes> WaitForFrame(const FrameLocation& location, FrameRange& range,
                             const FetchScope* scope);
  void RecordFirstRead(FrameExtent& extent, size_t read_count);
  // Centers the window of `decode_queue_` on `read_position`, and sizes it for the free memory.
  void SetDecodePosition(uint64_t read_position) REQUIRES(mutex_);
  // Queues the hydrated frames that follow `location` for the workers, if it belongs to a scan.
  void RecordHydratedRead(const FrameLocation& location);
  // Starts one more worker if there is enough work for it, and an idle CPU.
  void StartWorkerIfDue() REQUIRES(mutex_);
  void RunWorker();
  // Caches one reply or decodes one extent, with `mutex_` released. Returns false if none is due.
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
  std::list<RangePointer> ranges_ GUARDED_BY(mutex_);  // The unfinished ones.
  boost::unordered_flat_map<CacheKey, RangePointer, CacheKeyHash> in_flight_ GUARDED_BY(mutex_);
  // By object identity and end offset.
  std::map<std::pair<uint64_t, uint64_t>, RangePointer> spill_ranges_ GUARDED_BY(mutex_);
  std::map<const FetchScope*, SpillPolicy> scopes_ GUARDED_BY(mutex_);
  std::list<std::shared_ptr<FrameRound>> pinning_rounds_ GUARDED_BY(mutex_);
  std::optional<TimerId> pin_timer_ GUARDED_BY(mutex_);
  // Empty unless a worker is running.
  std::vector<std::pair<RangePointer, Bytes>> queued_replies_ GUARDED_BY(mutex_);
  DecodeQueue decode_queue_ GUARDED_BY(mutex_);
  std::atomic<uint64_t> scattered_decode_count_ = 0;
  ScanDetector scan_detector_ GUARDED_BY(mutex_);
  std::list<HydratedBatch> hydrated_batches_ GUARDED_BY(mutex_);  // Empty unless a worker runs.
  uint64_t next_position_ GUARDED_BY(mutex_) = 0;
  size_t worker_count_ GUARDED_BY(mutex_) = 0;
  bool is_closing_ GUARDED_BY(mutex_) = false;
};

}  // namespace coldpage
