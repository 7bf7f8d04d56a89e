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

// The memory cache's entry for a frame whose stored bytes stay in a hydrated block.
struct HydratedFrame {
  HydratedFrame(Frame decoded, bool is_being_read)
      : frame(std::move(decoded)), was_read(is_being_read) {}

  const Frame frame;
  mutable std::atomic<bool> was_read;
};

}  // namespace

FrameCache::ReadResult FrameCache::ReadFrame(const FrameLocation& location) {
  const CacheKey key = access_.MakeKey(location);
  const auto entry = memory_.Find<CachedFrame>(key);
  if (!entry) {
    if (const auto hydrated =
            memory_.Find<HydratedFrame>(MakeKey(location, EntryKind::kHydratedFrame))) {
      access_.cache->CountMemoryHit();
      const bool is_first_read = !hydrated->was_read && !hydrated->was_read.exchange(true);
      if (is_first_read) WriteHydratedFrameToDisk(location);
      return {.frame = {hydrated, &hydrated->frame}, .is_first_hydrated_read = is_first_read};
    }
    std::optional<Bytes> bytes = access_.cache->FindOnDisk(key);
    if (bytes) return {DecodeAndInsert(location, *std::move(bytes), RetentionClass::kData)};
    return ReadHydratedFrame(location);
  }
  const uint32_t read_count = ++entry->read_count;
  ReadResult result{entry->is_decoded ? entry->decoded.lock() : nullptr,
                    read_count == 1 ? entry->batch : nullptr};
  const RetentionClass old_retention = entry->retention;
  RetentionClass retention = old_retention;
  if (retention == RetentionClass::kReadAhead) {
    retention = ClassifyFirstRead(location);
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

FrameCache::ReadResult FrameCache::ReadHydratedFrame(const FrameLocation& location) {
  const Bytes bytes = hydrator_.ReadFrame(location);
  if (bytes.empty()) return {};
  // A frame that is decoded after the wake is in regular use, so it must outlive its block.
  if (!hydrator_.HasPinnedReplies()) {
    const Bytes copy(std::string(bytes.view()));
    const RetentionClass retention = ClassifyFirstRead(location);
    auto frame = DecodeAndInsert(location, copy, retention);
    if (frame && retention == RetentionClass::kData) {
      access_.cache->InsertOnDisk(access_.MakeKey(location), copy);
    }
    return {.frame = std::move(frame), .is_first_hydrated_read = true};
  }
  Result<Frame> frame = DecodeFrame(bytes.view(), location);
  if (!frame.ok()) {
    hydrator_.EraseFrame(location);
    return {};
  }
  const auto entry = std::make_shared<const HydratedFrame>(*std::move(frame), true);
  memory_.Insert(MakeKey(location, EntryKind::kHydratedFrame), entry, entry->frame.pages.size(),
                 RetentionClass::kDecoded);
  WriteHydratedFrameToDisk(location);
  return {.frame = {entry, &entry->frame}, .is_first_hydrated_read = true};
}

void FrameCache::WriteHydratedFrameToDisk(const FrameLocation& location) {
  if (!access_.cache->HasDisk() || ClassifyFirstRead(location) != RetentionClass::kData) return;
  // A slice would keep its whole reply allocated while it is in the write queue.
  Bytes copy(std::string(hydrator_.ReadFrame(location).view()));
  if (!copy.empty()) access_.cache->InsertOnDisk(access_.MakeKey(location), std::move(copy));
}

HydratedBatch FrameCache::ReadHydratedBatch(const ObjectRange& range) {
  const Bytes bytes = hydrator_.ReadRange(range);
  const uint64_t offset = range.range.offset;
  std::vector<FrameLocation> locations = SplitFrames(bytes.view(), range.object_id, offset);
  if (locations.empty()) return {};
  const uint64_t byte_count = locations.back().offset + locations.back().length - offset;
  std::erase_if(locations, [this](const FrameLocation& location) {
    return memory_.Contains(access_.MakeKey(location)) ||
           memory_.Contains(MakeKey(location, EntryKind::kHydratedFrame));
  });
  return {offset, bytes.Slice(0, byte_count), std::move(locations)};
}

void FrameCache::DecodeAhead(const HydratedBatch& batch) {
  std::vector<MemoryCache::Item> items;
  uint64_t decoded_bytes = 0;
  for (const FrameLocation& location : batch.locations) {
    Result<Frame> frame = DecodeFrame(
        batch.bytes.view().substr(location.offset - batch.offset, location.length), location);
    if (!frame.ok()) break;  // The reader of the frame handles the damage.
    const uint64_t byte_count = frame->pages.size();
    items.push_back({MakeKey(location, EntryKind::kHydratedFrame),
                     std::make_shared<const HydratedFrame>(*std::move(frame), false), byte_count,
                     RetentionClass::kDecoded});
    decoded_bytes += byte_count;
    if (decoded_bytes >= kMaxDecodedBatchBytes) break;
  }
  memory_.InsertItems(items);
}

RetentionClass FrameCache::ClassifyFirstRead(const FrameLocation& location) {
  const TimePoint now = access_.GetRuntime().GetTime();
  const TimePoint end_time =
      std::max(promotion_end_time_.load(), now) + kPromotionTimePerByte * int64_t{location.length};
  if (end_time > now + kPromotionBurstTime) return RetentionClass::kScanned;
  promotion_end_time_ = end_time;  // A concurrent call can go uncounted.
  return RetentionClass::kData;
}

Bytes FrameCache::FindStoredBytes(const FrameLocation& location) {
  const CacheKey key = access_.MakeKey(location);
  if (const auto entry = memory_.Find<CachedFrame>(key)) return entry->stored_bytes;
  std::optional<Bytes> bytes = access_.cache->FindOnDisk(key);
  return bytes ? *std::move(bytes) : Bytes(std::string(hydrator_.ReadFrame(location).view()));
}

bool FrameCache::Contains(const FrameLocation& location) const {
  return access_.cache->Contains(access_.MakeKey(location)) || hydrator_.Contains(location) ||
         memory_.Contains(MakeKey(location, EntryKind::kHydratedFrame));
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
  return {MakeKey(location, EntryKind::kDecodedFrame), frame, frame->pages.size(),
          RetentionClass::kDecoded};
}

CacheKey FrameCache::MakeKey(const FrameLocation& location, EntryKind kind) const {
  CacheKey key = access_.MakeKey(location);
  key.kind = kind;
  return key;
}

}  // namespace coldpage
