#include "snapshot/frame_store.h"

#include <algorithm>

namespace coldpage {
namespace {

// A scan reads each page of a frame about once. A frame that is read more often is in regular use.
constexpr size_t kPromotionReadsPerPage = 3;
// Read-ahead that a database reads at up to 1 MB/s, in bursts of 8 MB, is not part of a scan.
constexpr Duration kPromotionTimePerByte = std::chrono::microseconds(1);
constexpr Duration kPromotionBurstTime = std::chrono::seconds(8);
constexpr Duration kRecentMissInterval = std::chrono::seconds(3);
constexpr size_t kMaxUndecodedFrameCount = 1024;

RetentionClass GetRetention(Priority priority) {
  return priority >= Priority::kSpeculative ? RetentionClass::kReadAhead : RetentionClass::kData;
}

bool IsInsideRange(const FrameLocation& location, const ObjectRange& range) {
  return location.object_identity == range.object_id && location.offset >= range.range.offset &&
         location.offset + location.length <= range.range.offset + range.range.length;
}

// A slice would keep the whole response in memory, gaps included, without being charged for it.
Bytes CopyFrame(const Bytes& body, uint64_t body_offset, const FrameLocation& location) {
  return Bytes(std::string(body.view().substr(location.offset - body_offset, location.length)));
}

}  // namespace

struct FrameStore::CachedFrame {
  Bytes stored_bytes;
  RetentionClass retention = RetentionClass::kData;
  std::weak_ptr<const Frame> decoded;  // Owned by a cache entry of its own.
  mutable std::atomic<uint32_t> read_count = 0;
};

std::shared_ptr<const Frame> FrameStore::FindFrame(const FrameLocation& location) {
  TieredCache& cache = *access_->cache;
  const CacheKey key = access_->MakeKey(location);
  const auto cached = cache.GetMemory().Find<CachedFrame>(key);
  if (auto frame = cached ? cached->decoded.lock() : nullptr) {
    cache.CountMemoryHit();
    if (cached->retention == RetentionClass::kScanned &&
        ++cached->read_count == kPromotionReadsPerPage * frame->page_numbers.size()) {
      InsertFrame(location, cached->stored_bytes, RetentionClass::kData, frame);
    }
    return frame;
  }
  std::optional<Bytes> stored_bytes = cached ? cached->stored_bytes : cache.FindOnDisk(key);
  if (!stored_bytes) return nullptr;
  // A frame that is decoded a second time is in regular use too.
  const bool is_read_ahead = cached && cached->retention == RetentionClass::kReadAhead;
  const bool is_scanned = is_read_ahead && !AdmitPromotion(location.length);
  if (is_read_ahead && !is_scanned) cache.InsertOnDisk(key, *stored_bytes);
  auto frame = DecodeAndCache(location, *std::move(stored_bytes),
                              is_scanned ? RetentionClass::kReadAhead : RetentionClass::kData);
  return frame.ok() ? *std::move(frame) : nullptr;
}

bool FrameStore::AdmitPromotion(uint64_t byte_count) {
  const TimePoint now = access_->GetRuntime().GetTime();
  const TimePoint end_time = std::max(promotion_end_time_.load(), now) +
                             kPromotionTimePerByte * static_cast<int64_t>(byte_count);
  if (end_time > now + kPromotionBurstTime) return false;
  promotion_end_time_ = end_time;  // A concurrent call can go uncounted.
  return true;
}

Bytes FrameStore::FindStoredBytes(const FrameLocation& location) {
  const CacheKey key = access_->MakeKey(location);
  if (const auto cached = access_->cache->GetMemory().Find<CachedFrame>(key))
    return cached->stored_bytes;
  return access_->cache->FindOnDisk(key).value_or(Bytes());
}

bool FrameStore::HasRecentMisses() const {
  return access_->GetRuntime().GetTime() < last_miss_time_.load() + kRecentMissInterval;
}

bool FrameStore::IsFrameRequested(const FrameLocation& location) {
  const MutexLock lock(mutex_);
  return in_flight_.contains(location) || access_->cache->Contains(access_->MakeKey(location));
}

Result<std::shared_ptr<const Frame>> FrameStore::ReadFrame(const Content& content,
                                                           const FrameLocation& location,
                                                           const FetchContext& context) {
  Status error;
  for (int attempt_count = 0; attempt_count < kMaxFetchAttemptCount;) {
    if (auto frame = FindFrame(location)) return frame;
    const RequestSet requests = RequestFrames(content, {&location, 1}, context, true);
    if (requests.all.empty()) continue;  // The frame arrived after FindFrame.
    const SharedRequest& request = *requests.all.front();
    DecodeUntilArrival(location, request);
    const Result<Bytes>& body = request.WaitForResult();
    ++attempt_count;
    if (body.ok()) {
      if (auto frame = FindFrame(location)) return frame;
      // The frame is damaged, or the cache has already evicted it.
      auto frame = DecodeAndCache(location, CopyFrame(*body, request.GetOffset(), location),
                                  GetRetention(context.priority));
      if (frame.ok()) return frame;
      error = frame.status();
      continue;
    }
    error = body.status();
    // The request of another reader can fail for its own reasons, such as a lower priority.
    if (requests.started_count > 0) break;
  }
  ASSIGN_OR_RETURN(const ObjectName object_name, FindObjectName(content, location.object_identity));
  return access_->ExplainFailedRead(object_name, error);
}

void FrameStore::DecodeUntilArrival(const FrameLocation& location, const SharedRequest& request) {
  MutexLock lock(mutex_);
  const auto is_in_flight = [&]() REQUIRES(mutex_) {
    const auto found = in_flight_.find(location);
    return found != in_flight_.end() && found->second.get() == &request;
  };
  while (is_in_flight()) {
    if (undecoded_frames_.empty()) {
      range_finished_->WaitOnce(lock);
      continue;
    }
    const FrameLocation arrived = undecoded_frames_.back();
    undecoded_frames_.pop_back();
    lock.unlock();
    FindFrame(arrived);
    lock.lock();
  }
}

Future<Status> FrameStore::FetchFrames(const Content& content,
                                       std::span<const FrameLocation> locations,
                                       const FetchContext& context, bool is_last_round) {
  return SharedRequest::JoinAll(access_->GetRuntime(),
                                RequestFrames(content, locations, context, is_last_round).all);
}

void FrameStore::InsertFrame(const FrameLocation& location, Bytes stored_bytes,
                             RetentionClass retention,
                             const std::shared_ptr<const Frame>& decoded) {
  const auto cached = std::make_shared<CachedFrame>();
  cached->stored_bytes = std::move(stored_bytes);
  cached->retention = retention;
  cached->decoded = decoded;
  access_->cache->GetMemory().Insert(access_->MakeKey(location), cached,
                                     cached->stored_bytes.size(), retention);
}

FrameStore::RequestSet FrameStore::RequestFrames(const Content& content,
                                                 std::span<const FrameLocation> locations,
                                                 const FetchContext& context, bool is_last_round) {
  RequestSet requests;
  std::vector<FrameLocation> missing_frames;
  std::vector<ObjectRange> ranges;
  MutexLock lock(mutex_);
  for (const FrameLocation& location : locations) {
    if (const auto found = in_flight_.find(location); found != in_flight_.end()) {
      if (requests.all.empty() || requests.all.back() != found->second)
        requests.all.push_back(found->second);
    } else if (!access_->cache->Contains(access_->MakeKey(location))) {
      missing_frames.push_back(location);
      ranges.push_back({location.object_identity, {location.offset, location.length}});
    }
  }
  if (ranges.empty()) return requests;

  std::vector<RangeFetch> fetches;
  uint64_t byte_count = 0;
  auto next_frame = missing_frames.begin();
  for (const ObjectRange& range :
       access_->scheduler.MergeRanges(std::move(ranges), context.priority)) {
    RangeFetch fetch{
        range, {}, std::make_shared<SharedRequest>(access_->GetRuntime(), range.range.offset)};
    for (; next_frame != missing_frames.end() && IsInsideRange(*next_frame, range); ++next_frame) {
      fetch.frames.push_back(*next_frame);
      in_flight_.emplace(*next_frame, fetch.request);
    }
    byte_count += range.range.length;
    requests.all.push_back(fetch.request);
    fetches.push_back(std::move(fetch));
  }
  lock.unlock();

  access_->cache->CountMisses(missing_frames.size());
  if (context.priority != Priority::kBackground) last_miss_time_ = access_->GetRuntime().GetTime();
  requests.started_count = fetches.size();
  const FetchOptions options =
      access_->MakeRoundOptions(context, fetches.size(), byte_count, is_last_round);
  // Sending a wide round takes milliseconds, and the largest ranges take longest to arrive.
  std::ranges::stable_sort(fetches, std::greater(),
                           [](const RangeFetch& fetch) { return fetch.range.range.length; });
  for (RangeFetch& fetch : fetches) SendRange(content, std::move(fetch), options);
  return requests;
}

void FrameStore::SendRange(const Content& content, RangeFetch fetch, const FetchOptions& options) {
  const Priority priority = options.context.priority;
  const Result<ObjectName> object_name = FindObjectName(content, fetch.range.object_id);
  if (!object_name.ok()) return FinishRange(fetch, priority, object_name.status());
  StoreRequest request{.key = GetObjectKey(access_->database_name, *object_name),
                       .range = fetch.range.range};
  access_->scheduler.Submit(
      std::move(request), options,
      [self = shared_from_this(), fetch = std::move(fetch),
       priority](Result<StoreResponse> response) {
        self->FinishRange(fetch, priority,
                          response.ok() ? Result<Bytes>(response->body) : response.status());
      });
}

void FrameStore::FinishRange(const RangeFetch& fetch, Priority priority, Result<Bytes> body) {
  if (body.ok() && body->size() != fetch.range.range.length) {
    body = MakeError(StatusCode::kOutOfRange, "the object ends inside the requested range");
  }
  std::vector<Bytes> stored_frames;
  if (body.ok()) {
    for (const FrameLocation& location : fetch.frames) {
      stored_frames.push_back(CopyFrame(*body, fetch.range.range.offset, location));
      InsertFrame(location, stored_frames.back(), GetRetention(priority));
    }
  }
  {
    const MutexLock lock(mutex_);
    for (const FrameLocation& location : fetch.frames) in_flight_.erase(location);
    if (in_flight_.empty()) {
      undecoded_frames_ = {};
    } else if (body.ok() && GetRetention(priority) == RetentionClass::kData &&
               undecoded_frames_.size() < kMaxUndecodedFrameCount) {
      undecoded_frames_.insert(undecoded_frames_.end(), fetch.frames.begin(), fetch.frames.end());
    }
  }
  range_finished_->NotifyAll();
  // Read-ahead stays off the disk, so that a scan evicts nothing there.
  if (GetRetention(priority) == RetentionClass::kData) {
    for (size_t index = 0; index < stored_frames.size(); ++index) {
      access_->cache->InsertOnDisk(access_->MakeKey(fetch.frames[index]), stored_frames[index]);
    }
  }
  fetch.request->Finish(std::move(body));
}

Result<std::shared_ptr<const Frame>> FrameStore::DecodeAndCache(const FrameLocation& location,
                                                                Bytes stored_bytes,
                                                                RetentionClass retention) {
  const CacheKey key = access_->MakeKey(location);
  Result<Frame> frame = DecodeFrame(stored_bytes.view(), location);
  if (!frame.ok()) {
    access_->cache->Erase(key);
    return frame.status();
  }
  const auto decoded = std::make_shared<const Frame>(*std::move(frame));
  InsertFrame(location, std::move(stored_bytes),
              retention == RetentionClass::kReadAhead ? RetentionClass::kScanned : retention,
              decoded);
  CacheKey decoded_key = key;
  decoded_key.kind = EntryKind::kDecodedFrame;
  access_->cache->GetMemory().Insert(decoded_key, decoded, decoded->pages.size(),
                                     RetentionClass::kDecoded);
  return decoded;
}

}  // namespace coldpage
