#include "snapshot/frame_cache.h"

#include <algorithm>

namespace coldpage {
namespace {

// A scan reads each page of a frame about once. A frame that is read more often is in regular use.
constexpr size_t kPromotionReadsPerPage = 3;
// Read-ahead that a database reads at up to 1 MB/s, in bursts of 8 MB, is not part of a scan.
constexpr Duration kPromotionTimePerByte = std::chrono::microseconds(1);
constexpr Duration kPromotionBurstTime = std::chrono::seconds(8);

}  // namespace

struct FrameCache::Entry {
  Entry(Bytes bytes, RetentionClass retention_class, std::shared_ptr<DecodeBatch> decode_batch)
      : stored_bytes(std::move(bytes)),
        batch(std::move(decode_batch)),
        retention(retention_class) {}

  Bytes stored_bytes;
  std::shared_ptr<DecodeBatch> batch;
  std::weak_ptr<const Frame> decoded;  // Owned by a cache entry of its own.
  mutable std::atomic<RetentionClass> retention;
  mutable std::atomic<uint32_t> read_count = 0;
};

FrameCache::ReadResult FrameCache::ReadFrame(const FrameLocation& location) {
  const CacheKey key = access_.MakeKey(location);
  const auto entry = memory_.Find<Entry>(key);
  if (!entry) {
    std::optional<Bytes> bytes = access_.cache->FindOnDisk(key);
    if (!bytes) return {};
    return {DecodeEntry(
        location, std::make_shared<Entry>(*std::move(bytes), RetentionClass::kData, nullptr))};
  }
  const uint32_t read_count = ++entry->read_count;
  ReadResult result{entry->decoded.lock(), read_count == 1 ? entry->batch : nullptr};
  const RetentionClass old_retention = entry->retention;
  RetentionClass retention = old_retention;
  if (retention == RetentionClass::kReadAhead) {
    retention = PromoteReadAhead(key, entry->stored_bytes);
  } else if (!result.frame ||  // A frame that is decoded a second time is in regular use too.
             read_count == kPromotionReadsPerPage * result.frame->page_numbers.size()) {
    retention = RetentionClass::kData;
  }
  if (!result.frame) {
    result.frame =
        DecodeEntry(location, std::make_shared<Entry>(entry->stored_bytes, retention, nullptr));
    return result;
  }
  access_.cache->CountMemoryHit();
  if (retention != old_retention) {
    entry->retention = retention;
    memory_.SetRetention(key, retention);
  }
  return result;
}

RetentionClass FrameCache::PromoteReadAhead(const CacheKey& key, const Bytes& stored_bytes) {
  const TimePoint now = access_.GetRuntime().GetTime();
  const TimePoint end_time =
      std::max(promotion_end_time_.load(), now) + kPromotionTimePerByte * std::ssize(stored_bytes);
  if (end_time > now + kPromotionBurstTime) return RetentionClass::kScanned;
  promotion_end_time_ = end_time;  // A concurrent call can go uncounted.
  access_.cache->InsertOnDisk(key, stored_bytes);
  return RetentionClass::kData;
}

Bytes FrameCache::FindStoredBytes(const FrameLocation& location) {
  const CacheKey key = access_.MakeKey(location);
  if (const auto entry = memory_.Find<Entry>(key)) return entry->stored_bytes;
  return access_.cache->FindOnDisk(key).value_or(Bytes());
}

bool FrameCache::Contains(const FrameLocation& location) const {
  return access_.cache->Contains(access_.MakeKey(location));
}

void FrameCache::InsertFrames(std::span<const StoredFrame> frames, RetentionClass retention) {
  std::vector<MemoryCache::Item> items;
  items.reserve(frames.size());
  for (const StoredFrame& frame : frames) {
    items.push_back({access_.MakeKey(frame.location),
                     std::make_shared<Entry>(frame.bytes, retention, frame.batch),
                     frame.bytes.size(), retention});
  }
  memory_.InsertItems(items);
}

void FrameCache::DecodeAhead(const FrameLocation& location) {
  const auto entry = memory_.Find<Entry>(access_.MakeKey(location));
  if (!entry || !entry->batch || entry->read_count > 0) return;
  DecodeEntry(location,
              std::make_shared<Entry>(entry->stored_bytes, entry->retention, entry->batch));
}

std::shared_ptr<const Frame> FrameCache::DecodeEntry(const FrameLocation& location,
                                                     std::shared_ptr<Entry> entry) {
  const CacheKey key = access_.MakeKey(location);
  Result<Frame> frame = DecodeFrame(entry->stored_bytes.view(), location);
  if (!frame.ok()) {
    access_.cache->Erase(key);
    return nullptr;
  }
  auto decoded = std::make_shared<const Frame>(*std::move(frame));
  entry->decoded = decoded;
  CacheKey decoded_key = key;
  decoded_key.kind = EntryKind::kDecodedFrame;
  const RetentionClass retention = entry->retention;
  MemoryCache::Item items[] = {
      {key, std::move(entry), location.length, retention},
      {decoded_key, decoded, decoded->pages.size(), RetentionClass::kDecoded}};
  memory_.InsertItems(items);
  return decoded;
}

}  // namespace coldpage
