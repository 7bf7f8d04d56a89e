#include "snapshot/frame_store.h"

#include <algorithm>

#include "util/exceptions.h"

namespace coldpage {
namespace {

constexpr Duration kRecentMissInterval = std::chrono::seconds(3);
// Stored bytes that take about 0.2 ms to decompress, which is the most that a batch delays a
// reader.
constexpr uint64_t kDecodeBatchBytes = 64 * kKiB;
// Starting a worker costs about as much CPU time as caching this many frames.
constexpr size_t kMaxInlineFrameCount = 32;
constexpr size_t kBatchesPerWorker = 4;
// These decompress about 2 GB/s of stored bytes, which is more than SQLite reads.
constexpr size_t kMaxWorkerCount = 6;
// A larger round is a scan, which must not evict what other tenants use, in memory or on disk.
constexpr uint64_t kMaxDataRoundBytes = 4 * kMiB;

bool IsScanPriority(Priority priority) {
  return priority == Priority::kLarge || priority == Priority::kSpeculative;
}

bool IsInsideRange(const FrameLocation& location, const ObjectRange& range) {
  return location.object_identity == range.object_id && location.offset >= range.range.offset &&
         location.offset + location.length <= range.range.offset + range.range.length;
}

std::string_view GetFrameBytes(const Bytes& body, uint64_t body_offset,
                               const FrameLocation& location) {
  return body.view().substr(location.offset - body_offset, location.length);
}

}  // namespace

FrameStore::~FrameStore() {
  hydrator_->Stop();
  MutexLock lock(mutex_);
  decode_queue_.SetWindow(0, 0);
  while (worker_count_ > 0) state_changed_->WaitUntil(lock, kNoDeadline);
}

std::shared_ptr<const Frame> FrameStore::FindFrame(const FrameLocation& location) {
  FrameCache::ReadResult result = cache_.ReadFrame(location);
  if (result.batch) RecordFirstRead(*result.batch);
  return std::move(result.frame);
}

void FrameStore::InsertFrame(const FrameLocation& location, Bytes stored_bytes,
                             RetentionClass retention) {
  const auto entry = std::make_shared<CachedFrame>(location, std::move(stored_bytes), retention);
  cache_.InsertFrames({&entry, 1});
}

void FrameStore::Hydrate(const ContentView& view, bool is_transaction_end) {
  if (is_transaction_end) hydrator_->RecordTransactionEnd();
  hydrator_->HydrateIfDue(view, scan_range_count_ > 0);
}

bool FrameStore::HasRecentMisses() const {
  return runtime_.GetTime() < last_miss_time_.load() + kRecentMissInterval;
}

bool FrameStore::IsFrameRequested(const FrameLocation& location) {
  const MutexLock lock(mutex_);
  return in_flight_.contains(access_->MakeKey(location)) || cache_.Contains(location);
}

Result<std::shared_ptr<const Frame>> FrameStore::ReadFrame(const Content& content,
                                                           const FrameLocation& location,
                                                           const FetchContext& context) {
  const OrderedFrame ordered_frame{location};
  Status error;
  for (int attempt_count = 0; attempt_count < kMaxFetchAttemptCount;) {
    if (auto frame = FindFrame(location)) return frame;
    const RequestSet requests = RequestFrames(content, {&ordered_frame, 1}, context, true);
    if (requests.all.empty()) continue;  // The frame arrived after FindFrame.
    const SharedRequest& request = *requests.all.front();
    WorkUntilArrival(location, request);
    const Result<Bytes>& body = request.WaitForResult();
    ++attempt_count;
    if (body.ok()) {
      if (auto frame = FindFrame(location)) return frame;
      // The frame is damaged, or the cache has already evicted it.
      auto frame = DecodeFrame(GetFrameBytes(*body, request.GetOffset(), location), location);
      if (frame.ok()) return std::make_shared<const Frame>(*std::move(frame));
      error = frame.status();
      hydrator_->EraseFrame(location);
      continue;
    }
    error = body.status();
    // The request of another reader can fail for its own reasons, such as a lower priority.
    if (requests.started_count > 0) break;
  }
  ASSIGN_OR_RETURN(const ObjectName object_name, FindObjectName(content, location.object_identity));
  return access_->ExplainFailedRead(object_name, error);
}

Result<std::map<FrameLocation, Bytes>> FrameStore::ReadStoredFrames(
    const Content& content, std::vector<OrderedFrame> frames, const FetchContext& context) {
  std::map<FrameLocation, Bytes> stored_frames;
  const auto is_available = [&](const OrderedFrame& frame) {
    Bytes& bytes = stored_frames[frame.location];
    if (bytes.empty()) bytes = cache_.FindStoredBytes(frame.location);
    return !bytes.empty();
  };
  for (int attempt_count = 0; attempt_count < kMaxFetchAttemptCount; ++attempt_count) {
    std::erase_if(frames, is_available);
    if (frames.empty()) break;
    FrameRequests requests;
    RequestFrames(content, frames, context, true, &requests);
    for (auto& [location, request] : requests) {
      WorkUntilArrival(location, *request);
      const Result<Bytes>& body = request->WaitForResult();
      if (body.ok()) {
        Bytes& bytes = stored_frames[location] = cache_.FindStoredBytes(location);
        if (bytes.empty()) {
          bytes = Bytes(std::string(GetFrameBytes(*body, request->GetOffset(), location)));
        }
      } else if (attempt_count > 0) {  // The first request can be that of another reader.
        ASSIGN_OR_RETURN(const ObjectName name, FindObjectName(content, location.object_identity));
        return access_->ExplainFailedRead(name, body.status());
      }
      request.reset();  // A reply, with its gaps, is freed after its last frame.
    }
  }
  return stored_frames;
}

Future<Status> FrameStore::FetchFrames(const Content& content, std::span<const OrderedFrame> frames,
                                       const FetchContext& context, bool is_last_round) {
  return SharedRequest::JoinAll(runtime_,
                                RequestFrames(content, frames, context, is_last_round).all);
}

FrameStore::RequestSet FrameStore::RequestFrames(const Content& content,
                                                 std::span<const OrderedFrame> frames,
                                                 const FetchContext& context, bool is_last_round,
                                                 FrameRequests* frame_requests) {
  RequestSet requests;
  std::vector<OrderedFrame> missing_frames;
  MutexLock lock(mutex_);
  for (const OrderedFrame& frame : frames) {
    const auto found = in_flight_.find(access_->MakeKey(frame.location));
    if (found == in_flight_.end()) {
      if (!cache_.Contains(frame.location)) missing_frames.push_back(frame);
      continue;
    }
    if (frame_requests != nullptr) frame_requests->emplace_back(frame.location, found->second);
    if (requests.all.empty() || requests.all.back() != found->second) {
      requests.all.push_back(found->second);
    }
  }
  if (missing_frames.empty()) return requests;
  std::vector<RangeFetch> fetches = PlanRanges(missing_frames, context.priority);
  lock.unlock();

  access_->cache->CountMisses(missing_frames.size());
  if (context.priority != Priority::kBackground) last_miss_time_ = runtime_.GetTime();
  if (context.priority <= Priority::kLarge && !context.is_read_ahead) {
    hydrator_->RecordMiss(missing_frames.back().location.object_identity);
  }
  uint64_t byte_count = 0;
  for (const RangeFetch& fetch : fetches) {
    byte_count += fetch.range.range.length;
    requests.all.push_back(fetch.request);
    if (frame_requests == nullptr) continue;
    for (const OrderedFrame& frame : fetch.frames) {
      frame_requests->emplace_back(frame.location, fetch.request);
    }
  }
  requests.started_count = fetches.size();
  FetchOptions options =
      access_->MakeRoundOptions(context, fetches.size(), byte_count, is_last_round);
  // The bodies of duplicates take memory too.
  if (IsScanPriority(context.priority) && byte_count * options.copy_count > GetMaxPrefetchBytes()) {
    options.copy_count = 1;
  }
  // Sending a wide round takes milliseconds. The largest ranges take longest to arrive, but a scan
  // cannot start without its first one.
  std::ranges::stable_sort(fetches, {}, [](const RangeFetch& fetch) {
    return fetch.retention == RetentionClass::kData ? UINT64_MAX - fetch.range.range.length
                                                    : fetch.frames.front().position;
  });
  for (RangeFetch& fetch : fetches) SendRange(content, std::move(fetch), options);
  return requests;
}

std::vector<FrameStore::RangeFetch> FrameStore::PlanRanges(std::span<const OrderedFrame> frames,
                                                           Priority priority) {
  const uint64_t first_position = next_position_;
  if (in_flight_.empty()) {
    decode_queue_.SetWindow(first_position, access_->cache->GetDecodeWindowBytes());
  }
  std::vector<ObjectRange> ranges;
  uint64_t frame_bytes = 0;
  for (const auto& [location, position] : frames) {
    ranges.push_back({location.object_identity, {location.offset, location.length}});
    frame_bytes += location.length;
    next_position_ = std::max(next_position_, first_position + position + 1);
  }
  const RetentionClass retention =
      priority >= Priority::kSpeculative || frame_bytes > kMaxDataRoundBytes
          ? RetentionClass::kReadAhead
          : RetentionClass::kData;
  in_flight_.reserve(in_flight_.size() + frames.size());
  std::vector<RangeFetch> fetches;
  auto frame = frames.begin();
  for (const ObjectRange& range : access_->scheduler.MergeRanges(std::move(ranges), priority)) {
    RangeFetch& fetch = fetches.emplace_back(
        RangeFetch{.range = range,
                   .request = std::make_shared<SharedRequest>(runtime_, range.range.offset),
                   .priority = priority,
                   .retention = retention});
    for (; frame != frames.end() && IsInsideRange(frame->location, range); ++frame) {
      fetch.frames.push_back({frame->location, first_position + frame->position});
      in_flight_.emplace(access_->MakeKey(frame->location), fetch.request);
    }
    std::ranges::sort(fetch.frames, {}, &OrderedFrame::position);
    if (IsScanPriority(priority) && scan_range_count_++ == 0) {
      ++access_->cache->GetScanningDatabaseCount();
    }
  }
  return fetches;
}

void FrameStore::SendRange(const Content& content, RangeFetch fetch, const FetchOptions& options) {
  const Result<ObjectName> object_name = FindObjectName(content, fetch.range.object_id);
  if (!object_name.ok()) return FinishRange(fetch, object_name.status());
  StoreRequest request{.key = GetObjectKey(access_->database_name, *object_name),
                       .range = fetch.range.range};
  const ObjectRange range = fetch.range;
  // The store's reply or hydration delivers the range. The later one must not keep this object.
  struct Delivery {
    std::shared_ptr<FrameStore> store;
    RangeFetch fetch;
    std::atomic<bool> is_done = false;
  };
  const auto delivery = std::make_shared<Delivery>();
  delivery->store = shared_from_this();
  delivery->fetch = std::move(fetch);
  const auto deliver = [delivery](Result<Bytes> body) {
    if (delivery->is_done.exchange(true)) return;
    std::exchange(delivery->store, nullptr)
        ->HandleReply(std::move(delivery->fetch), std::move(body));
  };
  hydrator_->CallOnArrival(range, deliver);
  access_->scheduler.Submit(std::move(request), options, [deliver](Result<StoreResponse> response) {
    deliver(response.ok() ? Result<Bytes>(response->body) : response.status());
  });
}

void FrameStore::HandleReply(RangeFetch fetch, Result<Bytes> body) {
  if (body.ok() && body->size() != fetch.range.range.length) {
    body = MakeError(StatusCode::kOutOfRange, "the object ends inside the requested range");
  }
  if (!body.ok() || fetch.frames.size() <= kMaxInlineFrameCount ||
      fetch.priority == Priority::kBackground) {
    return FinishRange(fetch, std::move(body));
  }
  const MutexLock lock(mutex_);
  queued_replies_.emplace_back(std::move(fetch), *std::move(body));
  StartWorkerIfDue();
  if (worker_count_ == 0) RunNextJob();
}

void FrameStore::FinishRange(const RangeFetch& fetch, Result<Bytes> body) {
  std::vector<std::shared_ptr<DecodeBatch>> batches;
  for (std::span frames = fetch.frames; body.ok() && !frames.empty();) {
    batches.push_back(CacheBatch(fetch, *body, frames));
    frames = frames.subspan(batches.back()->frames.size());
  }
  {
    const MutexLock lock(mutex_);
    for (const OrderedFrame& frame : fetch.frames) {
      in_flight_.erase(access_->MakeKey(frame.location));
    }
    if (IsScanPriority(fetch.priority) && --scan_range_count_ == 0) {
      --access_->cache->GetScanningDatabaseCount();
    }
    if (in_flight_.empty()) in_flight_.rehash(0);  // An idle database keeps no table.
    if (fetch.priority != Priority::kBackground) {
      for (const auto& batch : batches) decode_queue_.AddBatch(batch);
    }
  }
  state_changed_->NotifyAll();
  fetch.request->Finish(std::move(body));
}

std::shared_ptr<DecodeBatch> FrameStore::CacheBatch(const RangeFetch& fetch, const Bytes& body,
                                                    std::span<const OrderedFrame> frames) {
  auto batch = std::make_shared<DecodeBatch>();
  batch->position = frames.front().position;
  batch->is_speculative = fetch.priority >= Priority::kSpeculative;
  std::vector<std::shared_ptr<CachedFrame>> entries;
  for (uint64_t byte_count = 0; byte_count < kDecodeBatchBytes && entries.size() < frames.size();) {
    const FrameLocation& location = frames[entries.size()].location;
    // The stored size of a frame that compresses very well understates its work.
    byte_count += std::max<uint64_t>(location.length, kKiB);
    // A slice would keep the whole reply in memory, gaps included, without being charged for it.
    const Bytes bytes(std::string(GetFrameBytes(body, fetch.range.range.offset, location)));
    entries.push_back(std::make_shared<CachedFrame>(location, bytes, fetch.retention));
    entries.back()->batch = batch;
    if (fetch.retention == RetentionClass::kData) {
      access_->cache->InsertOnDisk(access_->MakeKey(location), bytes);
    }
  }
  batch->frames.assign(entries.begin(), entries.end());
  cache_.InsertFrames(entries);
  return batch;
}

void FrameStore::WorkUntilArrival(const FrameLocation& location, const SharedRequest& request) {
  MutexLock lock(mutex_);
  const auto is_in_flight = [&]() REQUIRES(mutex_) {
    const auto found = in_flight_.find(access_->MakeKey(location));
    return found != in_flight_.end() && found->second.get() == &request;
  };
  while (is_in_flight()) {
    if (!RunNextJob()) state_changed_->WaitOnce(lock);
  }
}

void FrameStore::RecordFirstRead(DecodeBatch& batch) {
  const size_t read_count = ++batch.read_frame_count;
  const bool is_dense = batch.is_speculative && read_count == batch.frames.size() / 2 + 1;
  if (read_count > 1 && !is_dense) return;
  const MutexLock lock(mutex_);
  if (read_count > 1) decode_queue_.RecordDenseRead();
  decode_queue_.SetWindow(batch.position, access_->cache->GetDecodeWindowBytes());
  StartWorkerIfDue();
}

void FrameStore::StartWorkerIfDue() {
  if (worker_count_ == kMaxWorkerCount) return;
  const size_t needed_count = (worker_count_ + 1) * kBatchesPerWorker;
  if (queued_replies_.size() <= worker_count_ &&
      decode_queue_.CountDueBatches(needed_count) < needed_count) {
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
    while (!queued_replies_.empty() || total_count <= runtime_.GetIdleCpuCount()) {
      if (!RunNextJob()) return;
    }
  });
  --total_count;
  if (--worker_count_ == 0) state_changed_->NotifyAll();
}

bool FrameStore::RunNextJob() {
  if (!queued_replies_.empty()) {
    auto reply = std::move(queued_replies_.front());
    queued_replies_.erase(queued_replies_.begin());
    const ScopedUnlock unlock(mutex_);
    // Freeing the body can take a system call, so it ends before `mutex_` is taken again.
    const RangeFetch fetch = std::move(reply.first);
    FinishRange(fetch, std::move(reply.second));
    return true;
  }
  const std::shared_ptr<DecodeBatch> batch = decode_queue_.TakeBatch();
  if (!batch) return false;
  StartWorkerIfDue();
  const ScopedUnlock unlock(mutex_);
  cache_.DecodeAhead(*batch);
  return true;
}

}  // namespace coldpage
