#include "snapshot/frame_cache.h"

#include <algorithm>

namespace coldpage {
namespace {

// A scan reads each page of a frame about once. A frame that is read more often is in regular use.
constexpr size_t kPromotionReadsPerPage = 3;
// Read-ahead that a database reads at up to 1 MB/s, in bursts of 8 MB, is not part of a scan.
constexpr Duration kPromotionTimePerByte = std::chrono::microseconds(1);
constexpr Duration kPromotionBurstTime = std::chrono::seconds(8);
// The cache is charged for a batch only at its end, so this limits what is in no account.
constexpr uint64_t kMaxDecodedBatchBytes = 2 * kMiB;

}  // namespace

FrameCache::ReadResult FrameCache::ReadFrame(const FrameLocation& location) {
  const CacheKey key = access_.MakeKey(location);
  const auto entry = memory_.Find<CachedFrame>(key);
  if (!entry) {
    std::optional<Bytes> bytes = access_.cache->FindOnDisk(key);
    if (bytes) return {DecodeAndInsert(location, *std::move(bytes), RetentionClass::kData)};
    const Bytes hydrated = hydrator_.CopyFrame(location);
    if (hydrated.empty()) return {};
    const RetentionClass retention = ClassifyFirstRead(hydrated);
    auto frame = DecodeAndInsert(location, hydrated, retention);
    if (frame && retention == RetentionClass::kData) access_.cache->InsertOnDisk(key, hydrated);
    return {std::move(frame)};
  }
  const uint32_t read_count = ++entry->read_count;
  ReadResult result{entry->is_decoded ? entry->decoded.lock() : nullptr,
                    read_count == 1 ? entry->batch : nullptr};
  const RetentionClass old_retention = entry->retention;
  RetentionClass retention = old_retention;
  if (retention == RetentionClass::kReadAhead) {
    retention = ClassifyFirstRead(entry->stored_bytes);
    if (retention == RetentionClass::kData) access_.cache->InsertOnDisk(key, entry->stored_bytes);
  } else if (!result.frame ||  // A frame that is decoded a second time is in regular use too.
             read_count == kPromotionReadsPerPage * result.frame->page_numbers.size()) {
    retention = RetentionClass::kData;
  }
  if (!result.frame) {
    result.frame = DecodeAndInsert(location, entry->stored_bytes, retention);
    return result;
  }
  access_.cache->CountMemoryHit();
  if (retention != old_retention) {
    entry->retention = retention;
    memory_.SetRetention(key, retention);
  }
  return result;
}

RetentionClass FrameCache::ClassifyFirstRead(const Bytes& stored_bytes) {
  const TimePoint now = access_.GetRuntime().GetTime();
  const TimePoint end_time =
      std::max(promotion_end_time_.load(), now) + kPromotionTimePerByte * std::ssize(stored_bytes);
  if (end_time > now + kPromotionBurstTime) return RetentionClass::kScanned;
  promotion_end_time_ = end_time;  // A concurrent call can go uncounted.
  return RetentionClass::kData;
}

Bytes FrameCache::FindStoredBytes(const FrameLocation& location) {
  const CacheKey key = access_.MakeKey(location);
  if (const auto entry = memory_.Find<CachedFrame>(key)) return entry->stored_bytes;
  std::optional<Bytes> bytes = access_.cache->FindOnDisk(key);
  return bytes ? *std::move(bytes) : hydrator_.CopyFrame(location);
}

bool FrameCache::Contains(const FrameLocation& location) const {
  return access_.cache->Contains(access_.MakeKey(location)) || hydrator_.Contains(location);
}

void FrameCache::InsertFrames(std::span<const std::shared_ptr<CachedFrame>> entries,
                              bool is_pinned) {
  std::vector<MemoryCache::Item> items;
  items.reserve(entries.size());
  for (const auto& entry : entries) {
    items.push_back(MakeStoredItem(entry));
    if (is_pinned) items.back().retention = RetentionClass::kPinned;
  }
  memory_.InsertItems(items);
}

void FrameCache::UnpinFrames(const DecodeBatch& batch) {
  for (const std::weak_ptr<CachedFrame>& frame : batch.frames) {
    if (const auto entry = frame.lock()) {
      memory_.SetRetention(access_.MakeKey(entry->location), entry->retention);
    }
  }
}

// Each frame is readable at once, but the cache's lock, which readers need, is taken only once.
void FrameCache::DecodeAhead(const DecodeBatch& batch) {
  std::vector<MemoryCache::Item> items;
  items.reserve(batch.frames.size());
  uint64_t decoded_bytes = 0;
  // A reader that reaches the batch meanwhile starts at the other end, so no work is repeated.
  for (size_t index = batch.frames.size(); index-- > 0 && decoded_bytes < kMaxDecodedBatchBytes;) {
    const std::shared_ptr<CachedFrame> entry = batch.frames[index].lock();
    const auto frame = entry && entry->read_count == 0 ? DecodeEntry(*entry) : nullptr;
    if (!frame) continue;
    decoded_bytes += frame->pages.size();
    items.push_back(MakeDecodedItem(entry->location, frame));
  }
  memory_.InsertItems(items);
}

std::shared_ptr<const Frame> FrameCache::DecodeEntry(CachedFrame& entry) {
  Result<Frame> frame = DecodeFrame(entry.stored_bytes.view(), entry.location);
  if (!frame.ok()) {
    access_.cache->Erase(access_.MakeKey(entry.location));
    hydrator_.EraseFrame(entry.location);
    return nullptr;
  }
  auto decoded = std::make_shared<const Frame>(*std::move(frame));
  entry.decoded = decoded;
  entry.is_decoded = true;
  return decoded;
}

std::shared_ptr<const Frame> FrameCache::DecodeAndInsert(const FrameLocation& location,
                                                         Bytes stored_bytes,
                                                         RetentionClass retention) {
  const auto entry = std::make_shared<CachedFrame>(location, std::move(stored_bytes), retention);
  auto frame = DecodeEntry(*entry);
  if (!frame) return nullptr;
  std::array items = {MakeStoredItem(entry), MakeDecodedItem(location, frame)};
  memory_.InsertItems(items);
  return frame;
}

MemoryCache::Item FrameCache::MakeStoredItem(const std::shared_ptr<CachedFrame>& entry) const {
  return {access_.MakeKey(entry->location), entry, entry->stored_bytes.size(), entry->retention};
}

MemoryCache::Item FrameCache::MakeDecodedItem(const FrameLocation& location,
                                              const std::shared_ptr<const Frame>& frame) const {
  CacheKey key = access_.MakeKey(location);
  key.kind = EntryKind::kDecodedFrame;
  return {key, frame, frame->pages.size(), RetentionClass::kDecoded};
}

}  // namespace coldpage
