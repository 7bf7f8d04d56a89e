#include "snapshot/frame_store.h"

#include <algorithm>

#include "util/cancellation.h"
#include "util/database_scope.h"
#include "util/exceptions.h"

namespace coldpage {
namespace {

constexpr Duration kRecentMissInterval = std::chrono::seconds(3);
// Stored bytes that take about 0.2 ms to decompress, which is the most that an extent delays a
// reader.
constexpr uint64_t kExtentBytes = 64 * kKiB;
constexpr size_t kExtentsPerWorker = 4;
// Smaller, because no frame of such a batch is readable before its last one.
constexpr uint64_t kHydratedBatchBytes = kExtentBytes / 2;
constexpr uint64_t kExpectedCompressionRatio = 4;
// These decompress about 2 GB/s of stored bytes, which is more than SQLite reads.
constexpr size_t kMaxWorkerCount = 6;

}  // namespace

FrameStore::~FrameStore() {
  hydrator_->Stop();
  MutexLock lock(mutex_);
  if (pin_timer_) runtime_.CancelTimer(*pin_timer_);
  is_closing_ = true;
  hydrated_batches_.clear();
  while (worker_count_ > 0) state_changed_->WaitUntil(lock, kNoDeadline);
  for (const std::shared_ptr<FrameRound>& round : pinning_rounds_) UnpinRound(*round);
}

std::shared_ptr<const Frame> FrameStore::FindFrame(const FrameLocation& location) {
  FrameCache::ReadResult result = cache_.ReadFrame(location);
  if (result.extent) RecordFirstRead(*result.extent, result.read_frame_count);
  if (result.is_first_hydrated_read) RecordHydratedRead(location);
  return std::move(result.frame);
}

void FrameStore::InsertFrame(const FrameLocation& location, Bytes stored_bytes,
                             RetentionClass retention) {
  cache_.InsertFrame(location, std::move(stored_bytes), retention);
}

void FrameStore::StartHydration(const HydrationSource& source, bool is_transaction_end) {
  if (is_transaction_end) hydrator_->RecordTransactionEnd();
  hydrator_->HydrateIfDue(source, scan_range_count_ > 0);
}

bool FrameStore::HasRecentMisses() const {
  return runtime_.GetTime() < last_miss_time_.load() + kRecentMissInterval;
}

bool FrameStore::IsFrameRequested(const FrameLocation& location) {
  const MutexLock lock(mutex_);
  return FindRange(location) != nullptr || cache_.Contains(location);
}

Result<std::shared_ptr<const Frame>> FrameStore::ReadFrame(const Content& content,
                                                           const FrameLocation& location,
                                                           const FetchContext& context) {
  const OrderedFrame ordered_frame{location};
  Status error;
  int cached_miss_count = 0;
  for (int attempt_count = 0; attempt_count < kMaxFetchAttemptCount;) {
    if (auto frame = FindFrame(location)) return frame;
    AwaitedFrames awaited_frames;
    const RangeSet ranges =
        RequestFrames(content, {&ordered_frame, 1}, context, true, &awaited_frames);
    if (ranges.all.empty()) {
      // The frame arrived after FindFrame, or its cached block ends before it does.
      if (++cached_miss_count > 1) hydrator_->EraseFrame(location);
      continue;
    }
    FrameRange& range = *ranges.all.front();
    const Result<Bytes> body = WaitForFrame(location, range, context.scope.get());
    if (body.status().code() == StatusCode::kCancelled) return body.status();
    if (range.round->is_spill) continue;  // A scope spills each block a few times at most.
    ++attempt_count;
    if (body.ok()) {
      if (auto frame = FindFrame(location)) return frame;
      // The frame is damaged, or the cache has already evicted it.
      auto frame = DecodeFrame(body->view(), location);
      if (frame.ok()) return std::make_shared<const Frame>(*std::move(frame));
      error = frame.status();
      hydrator_->EraseFrame(location);
      continue;
    }
    error = body.status();
    // The request of another reader can fail for its own reasons, such as a lower priority.
    if (ranges.started_count > 0) break;
  }
  ASSIGN_OR_RETURN(const ObjectName object_name, FindObjectName(content, location.object_identity));
  return access_->ExplainFailedRead(object_name, error);
}

Result<std::map<FrameLocation, Bytes>> FrameStore::ReadStoredFrames(
    const Content& content, std::vector<OrderedFrame> frames, const FetchContext& context) {
  FetchContext unscoped_context = context;
  unscoped_context.scope.reset();  // The caller accounts for the frames that it receives.
  std::map<FrameLocation, Bytes> stored_frames;
  const auto is_available = [&](const OrderedFrame& frame) {
    Bytes& bytes = stored_frames[frame.location];
    if (bytes.empty()) bytes = cache_.FindStoredBytes(frame.location);
    return !bytes.empty();
  };
  for (int attempt_count = 0; attempt_count < kMaxFetchAttemptCount; ++attempt_count) {
    std::erase_if(frames, is_available);
    if (frames.empty()) break;
    AwaitedFrames awaited_frames;
    RequestFrames(content, frames, unscoped_context, true, &awaited_frames);
    for (auto& [location, range] : awaited_frames) {
      const Result<Bytes> body = WaitForFrame(location, *range, nullptr);
      if (body.ok()) {
        Bytes& bytes = stored_frames[location] = cache_.FindStoredBytes(location);
        if (bytes.empty()) bytes = Bytes(std::string(body->view()));
      } else if (attempt_count > 0) {  // The first request can be that of another reader.
        ASSIGN_OR_RETURN(const ObjectName name, FindObjectName(content, location.object_identity));
        return access_->ExplainFailedRead(name, body.status());
      }
      range.reset();  // A reply, with its gaps, is freed after its last frame.
    }
  }
  return stored_frames;
}

Future<Status> FrameStore::FetchFrames(const Content& content, std::span<const OrderedFrame> frames,
                                       const FetchContext& context, bool is_last_round) {
  const RangeSet ranges = RequestFrames(content, frames, context, is_last_round);
  std::vector<std::shared_ptr<SharedRequest>> requests;
  {
    const MutexLock lock(mutex_);
    for (const RangePointer& range : ranges.all) {
      if (range->round->waiting_ranges.empty()) requests.push_back(range->request);
    }
  }
  return SharedRequest::JoinAll(runtime_, requests);
}

std::shared_ptr<FrameExtent> FrameStore::CacheExtent(
    const FrameRange& range, const Bytes& body, std::span<const OrderedFrame> frames,
    const std::weak_ptr<ReservationQueue::Reservation>& frame_memory) {
  const FrameRound& round = *range.round;
  boost::container::small_vector<FrameLocation, 64> locations;
  for (uint64_t byte_count = 0; byte_count < kExtentBytes && locations.size() < frames.size();) {
    const FrameLocation& location = locations.emplace_back(frames[locations.size()].location);
    // The stored size of a frame that compresses very well understates its work.
    byte_count += std::max<uint64_t>(location.length, kKiB);
  }
  // A slice would keep the whole reply in memory, gaps included, without being charged for it.
  std::shared_ptr<FrameExtent> extent = cache_.CreateExtent({locations.data(), locations.size()},
                                                            body.view(), range.range.range.offset);
  extent->position = frames.front().position;
  extent->is_fetched = true;
  extent->is_read_ahead = round.retention == RetentionClass::kReadAhead;
  extent->is_speculative = round.priority >= Priority::kSpeculative;
  extent->frame_memory = frame_memory;
  extent->retention = round.retention;
  if (!frame_memory.expired()) {
    extent->pinned_bytes =
        extent->stored_bytes.size() + locations.size() * kCacheEntryOverheadBytes;
  }
  for (size_t index = 0; !extent->is_read_ahead && index < locations.size(); ++index) {
    access_->cache->InsertOnDisk(access_->MakeKey(locations[index]), extent->GetStoredBytes(index));
  }
  cache_.InsertExtent(extent);
  return extent;
}

Result<Bytes> FrameStore::WaitForFrame(const FrameLocation& location, FrameRange& range,
                                       const FetchScope* scope) {
  const CancellationCheck* const is_cancelled =
      scope != nullptr ? CancellationScope::GetCurrentCheck() : nullptr;
  MutexLock lock(mutex_);
  while (!range.is_finished) {
    if (!range.round->waiting_ranges.empty()) UnpinGrantedRounds(scope);
    if (RunNextJob()) continue;
    if (is_cancelled == nullptr) {
      state_changed_->WaitOnce(lock);
    } else if ((*is_cancelled)()) {
      --range.awaited_frame_count;
      return Status(StatusCode::kCancelled, "the request was stopped during a store read");
    } else {
      state_changed_->WaitOnce(lock, runtime_.GetTime() + kCancellationCheckInterval);
    }
  }
  lock.unlock();
  const Result<Bytes>& bytes = range.request->WaitForResult();
  if (!bytes.ok() || bytes->empty()) return bytes;
  return bytes->Slice(location.offset - range.awaited_start_offset, location.length);
}

void FrameStore::RecordFirstRead(FrameExtent& extent, size_t read_count) {
  if (read_count == extent.slots.size()) UnpinExtent(extent);
  const bool is_dense = extent.is_speculative && read_count == extent.slots.size() / 2 + 1;
  if (read_count > 1 && !is_dense) return;
  const MutexLock lock(mutex_);
  if (read_count > 1) decode_queue_.RecordDenseRead();
  SetDecodePosition(extent.position);
  StartWorkerIfDue();
}

void FrameStore::SetDecodePosition(uint64_t read_position) {
  const TieredCache& cache = *access_->cache;
  const bool has_pinned_frames = std::ranges::any_of(
      pinning_rounds_,
      [](const std::shared_ptr<FrameRound>& round) { return round->frame_memory != nullptr; });
  decode_queue_.SetWindow(read_position, has_pinned_frames ? cache.GetPinnedDecodeWindowBytes()
                                                           : cache.GetDecodeWindowBytes());
}

void FrameStore::RecordHydratedRead(const FrameLocation& location) {
  const MutexLock lock(mutex_);
  ScanDetector::Scan* const scan = scan_detector_.RecordRead(location);
  if (worker_count_ == 0 && access_->cache->GetWorkerCount() >= runtime_.GetIdleCpuCount()) return;
  if (!scan_detector_.IsLastReadDense()) ++scattered_decode_count_;
  if (scan == nullptr) return;
  scan->window_bytes = std::min(scan->window_bytes,
                                access_->cache->GetDecodeWindowBytes() / kExpectedCompressionRatio);
  const uint64_t batch_bytes = std::max(kHydratedBatchBytes, uint64_t{2} * location.length);
  while (scan->queued_end_offset < scan->read_end_offset + scan->window_bytes) {
    HydratedBatch batch = cache_.ReadHydratedBatch(
        {location.object_identity, {scan->queued_end_offset, batch_bytes}});
    if (batch.bytes.empty()) break;
    scan->queued_end_offset += batch.bytes.size();
    if (!batch.locations.empty()) hydrated_batches_.push_back(std::move(batch));
  }
  StartWorkerIfDue();
  if (worker_count_ == 0) hydrated_batches_.clear();
}

void FrameStore::DecodeHydratedFrames(std::span<const OrderedFrame> frames) {
  // After the wake, a frame is cached as stored when it is read, so that it outlives its block.
  if (!hydrator_->HasPinnedReplies()) return;
  const MutexLock lock(mutex_);
  uint64_t batch_bytes = kExtentBytes;
  for (const OrderedFrame& frame : frames) {
    if (batch_bytes >= kExtentBytes) {
      hydrated_batches_.emplace_back();
      batch_bytes = 0;
    }
    hydrated_batches_.back().locations.push_back(frame.location);
    batch_bytes += frame.location.length;
  }
  StartWorkerIfDue();
  if (worker_count_ == 0) hydrated_batches_.clear();
}

void FrameStore::StartWorkerIfDue() {
  if (worker_count_ == kMaxWorkerCount) return;
  const size_t needed_count = (worker_count_ + 1) * kExtentsPerWorker;
  if (queued_replies_.size() <= worker_count_ && hydrated_batches_.size() <= 2 * worker_count_ &&
      decode_queue_.CountDueExtents(needed_count) < needed_count) {
    return;
  }
  std::atomic<size_t>& total_count = access_->cache->GetWorkerCount();
  if (++total_count <= runtime_.GetIdleCpuCount() && runtime_.TrySpawn([this] { RunWorker(); })) {
    ++worker_count_;
  } else {
    --total_count;
  }
}

// A worker ends as soon as a query needs its CPU, but leaves no reply behind.
void FrameStore::RunWorker() {
  std::atomic<size_t>& total_count = access_->cache->GetWorkerCount();
  const MutexLock lock(mutex_);
  LogExceptions([&]() NO_THREAD_SAFETY_ANALYSIS {
    const DatabaseScope database_scope(&access_->database_name);
    while (!queued_replies_.empty() || total_count <= runtime_.GetIdleCpuCount()) {
      if (!RunNextJob()) return;
    }
  });
  --total_count;
  if (--worker_count_ > 0) return;
  hydrated_batches_.clear();
  state_changed_->NotifyAll();
}

bool FrameStore::RunNextJob() {
  if (!queued_replies_.empty()) {
    auto reply = std::move(queued_replies_.front());
    queued_replies_.erase(queued_replies_.begin());
    const ScopedUnlock unlock(mutex_);
    // Freeing the body can take a system call, so it ends before `mutex_` is taken again.
    const RangePointer range = std::move(reply.first);
    FinishRange(range, std::move(reply.second));
    return true;
  }
  if (!hydrated_batches_.empty()) {
    const HydratedBatch hydrated_batch = std::move(hydrated_batches_.front());
    hydrated_batches_.pop_front();
    StartWorkerIfDue();
    const ScopedUnlock unlock(mutex_);
    if (hydrated_batch.bytes.empty()) {
      cache_.DecodeScatteredFrames(hydrated_batch.locations);
    } else {
      cache_.DecodeHydratedBatch(hydrated_batch);
    }
    return true;
  }
  if (is_closing_) return false;
  SetDecodePosition(decode_queue_.GetReadPosition());  // The free memory changes with each job.
  const std::shared_ptr<FrameExtent> extent = decode_queue_.TakeExtent();
  if (!extent) return false;
  StartWorkerIfDue();
  const ScopedUnlock unlock(mutex_);
  cache_.DecodeAhead(*extent);
  return true;
}

}  // namespace coldpage
