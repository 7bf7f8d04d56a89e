#include "snapshot/frame_cache.h"

#include <algorithm>
#include <numeric>

namespace coldpage {
namespace {

// A scan reads each page of a frame about once. A frame that is read more often is in regular use.
constexpr size_t kPromotionReadsPerPage = 3;
// Read-ahead that a database reads at up to 1 MB/s, in bursts of 8 MB, is not part of a scan.
constexpr Duration kPromotionTimePerByte = std::chrono::microseconds(1);
constexpr Duration kPromotionBurstTime = std::chrono::seconds(8);
// The cache is charged for decoded frames only after the last, so this limits what is in no
// account.
constexpr uint64_t kMaxDecodedExtentBytes = 2 * kMiB;

// The key of an extent of several frames has a position at which no frame can be.
uint64_t GenerateExtentPosition() {
  static constinit std::atomic<uint64_t> next_position = uint64_t{1} << 63;
  return next_position.fetch_add(1, std::memory_order_relaxed);
}

// Requires that `extent` has a frame at `offset`.
size_t FindSlotIndex(const FrameExtent& extent, uint64_t offset, size_t expected_index = 0) {
  if (expected_index < extent.slots.size() && extent.slots[expected_index].offset == offset) {
    return expected_index;
  }
  return std::ranges::find(extent.slots, offset, &FrameExtent::Slot::offset) - extent.slots.begin();
}

}  // namespace

FrameCache::ReadResult FrameCache::ReadFrame(const FrameLocation& location) {
  const CacheKey key = access_.MakeKey(location);
  if (auto extent = memory_.Find<FrameExtent>(key)) {
    return ReadFromExtent(std::const_pointer_cast<FrameExtent>(std::move(extent)), location);
  }
  std::optional<Bytes> bytes = access_.cache->FindOnDisk(key);
  if (!bytes) return ReadHydratedFrame(location);
  return ReadFromExtent(InsertFrame(location, *std::move(bytes), RetentionClass::kData), location);
}

FrameCache::ReadResult FrameCache::ReadFromExtent(std::shared_ptr<FrameExtent> extent,
                                                  const FrameLocation& location) {
  ReadResult result;
  SlotIndexes undecoded_indexes;
  MutexLock lock(extent->mutex);
  const size_t index = FindSlotIndex(*extent, location.offset, extent->next_index);
  const bool is_sequential = index > 0 && index == extent->next_index;
  extent->next_index = index + 1;
  const uint32_t read_count = ++extent->slots[index].read_count;
  if (read_count == 1) result.read_frame_count = ++extent->read_frame_count;
  result.frame = extent->slots[index].decoded.lock();
  if (!result.frame) {
    // A scan that no worker is ahead of decodes the rest of the extent.
    const size_t end =
        is_sequential && !extent->is_being_decoded ? extent->slots.size() : index + 1;
    for (size_t next = index; next < end && extent->slots[next].decoded.expired(); ++next) {
      undecoded_indexes.push_back(next);
    }
    if (undecoded_indexes.size() > 1) extent->is_being_decoded = true;
  }
  lock.unlock();

  const RetentionClass old_retention = extent->retention;
  RetentionClass retention = old_retention;
  if (read_count == 1 && extent->is_read_ahead) {
    const RetentionClass read_retention =
        ClassifyFirstRead(location, *extent, index, is_sequential);
    if (retention == RetentionClass::kReadAhead &&
        result.read_frame_count > extent->slots.size() / 2) {
      retention = read_retention;
    }
  } else if (!extent->owned_frames &&
             (!result.frame ||  // A frame that is decoded a second time is in regular use too.
              read_count == kPromotionReadsPerPage * result.frame->page_numbers.size())) {
    retention = RetentionClass::kData;
  }
  if (retention != old_retention) {
    extent->retention = retention;
    UpdateRetention(*extent);
  }
  if (result.frame) {
    access_.cache->CountMemoryHit();
  } else if (const auto decoded = DecodeStoredSlots(*extent, undecoded_indexes)) {
    InsertDecodedFrames(*extent, decoded);
    result.frame = {decoded, &decoded->frames.front()};
  }
  result.is_first_hydrated_read = read_count == 1 && extent->owned_frames;
  if (read_count == 1 && extent->is_fetched) result.extent = std::move(extent);
  return result;
}

FrameCache::ReadResult FrameCache::ReadHydratedFrame(const FrameLocation& location) {
  const Bytes bytes = hydrator_.ReadFrame(location);
  if (bytes.empty()) return {};
  // A frame that is decoded after the wake is in regular use, so it must outlive its block.
  std::shared_ptr<FrameExtent> extent =
      hydrator_.HasPinnedReplies()
          ? DecodeHydratedBatch({location.offset, bytes, {location}})
          : InsertFrame(location, Bytes(std::string(bytes.view())), RetentionClass::kReadAhead);
  if (!extent) return {};
  ReadResult result = ReadFromExtent(std::move(extent), location);
  result.is_first_hydrated_read = true;
  return result;
}

HydratedBatch FrameCache::ReadHydratedBatch(const ObjectRange& range) {
  const Bytes bytes = hydrator_.ReadRange(range);
  const uint64_t offset = range.range.offset;
  std::vector<FrameLocation> locations = SplitFrames(bytes.view(), range.object_id, offset);
  if (locations.empty()) return {};
  const uint64_t byte_count = locations.back().offset + locations.back().length - offset;
  std::erase_if(locations, [this](const FrameLocation& location) {
    return memory_.Contains(access_.MakeKey(location));
  });
  return {offset, bytes.Slice(0, byte_count), std::move(locations)};
}

std::shared_ptr<FrameExtent> FrameCache::DecodeHydratedBatch(const HydratedBatch& batch) {
  std::shared_ptr<FrameExtent> extent = CreateEmptyExtent(batch.locations);
  SlotIndexes indexes;
  for (FrameExtent::Slot& slot : extent->slots) {
    slot.stored_offset = slot.offset - batch.offset;
    indexes.push_back(indexes.size());
  }
  extent->owned_frames = DecodeSlots(*extent, indexes, batch.bytes.view());
  while (!extent->slots.empty() && extent->slots.back().decoded.expired()) extent->slots.pop_back();
  if (extent->slots.empty()) return nullptr;
  extent->retention = RetentionClass::kDecoded;
  extent->is_read_ahead = true;
  InsertExtent(extent);
  return extent;
}

// A reader that reaches these frames meanwhile starts at the other end, so no work is repeated.
void FrameCache::DecodeScatteredFrames(std::span<const FrameLocation> locations) {
  for (auto location = locations.rbegin(); location != locations.rend(); ++location) {
    if (memory_.Contains(access_.MakeKey(*location))) continue;
    const Bytes bytes = hydrator_.ReadFrame(*location);
    if (!bytes.empty()) DecodeHydratedBatch({location->offset, bytes, {*location}});
  }
}

RetentionClass FrameCache::ClassifyFirstRead(const FrameLocation& location,
                                             const FrameExtent& extent, size_t index,
                                             bool is_sequential) {
  const TimePoint now = access_.GetRuntime().GetTime();
  const TimePoint end_time =
      std::max(promotion_end_time_.load(), now) + kPromotionTimePerByte * int64_t{location.length};
  if (end_time > now + kPromotionBurstTime) return RetentionClass::kScanned;
  promotion_end_time_ = end_time;  // A concurrent call can go uncounted.
  if (!access_.cache->HasDisk()) return RetentionClass::kData;
  Bytes bytes = extent.owned_frames ? hydrator_.ReadFrame(location) : extent.GetStoredBytes(index);
  // A slice keeps its whole buffer allocated while it is in the write queue, which counts most of
  // an extent only if that is read in sequence.
  if (extent.owned_frames || (extent.slots.size() > 1 && !is_sequential)) {
    bytes = Bytes(std::string(bytes.view()));
  }
  if (!bytes.empty()) access_.cache->InsertOnDisk(access_.MakeKey(location), std::move(bytes));
  return RetentionClass::kData;
}

Bytes FrameCache::FindStoredBytes(const FrameLocation& location) {
  const CacheKey key = access_.MakeKey(location);
  if (const auto extent = memory_.Find<FrameExtent>(key); extent && !extent->owned_frames) {
    // The caller accounts for the bytes of one frame.
    return Bytes(
        std::string(extent->GetStoredBytes(FindSlotIndex(*extent, location.offset)).view()));
  }
  std::optional<Bytes> bytes = access_.cache->FindOnDisk(key);
  return bytes ? *std::move(bytes) : Bytes(std::string(hydrator_.ReadFrame(location).view()));
}

bool FrameCache::Contains(const FrameLocation& location) const {
  return access_.cache->Contains(access_.MakeKey(location)) || hydrator_.Contains(location);
}

std::shared_ptr<FrameExtent> FrameCache::CreateEmptyExtent(
    std::span<const FrameLocation> locations) const {
  auto extent = std::make_shared<FrameExtent>();
  extent->key = access_.MakeKey(locations.front());
  if (locations.size() > 1) extent->key.position = GenerateExtentPosition();
  extent->slots.reserve(locations.size());
  for (const FrameLocation& location : locations) {
    extent->slots.push_back({location.offset, location.length});
  }
  return extent;
}

std::shared_ptr<FrameExtent> FrameCache::CreateExtent(std::span<const FrameLocation> locations,
                                                      std::string_view bytes,
                                                      uint64_t offset) const {
  std::shared_ptr<FrameExtent> extent = CreateEmptyExtent(locations);
  std::string copy;
  copy.reserve(std::transform_reduce(locations.begin(), locations.end(), size_t{0}, std::plus(),
                                     std::mem_fn(&FrameLocation::length)));
  for (FrameExtent::Slot& slot : extent->slots) {
    slot.stored_offset = copy.size();
    copy += bytes.substr(slot.offset - offset, slot.length);
  }
  extent->stored_bytes = Bytes(std::move(copy));
  return extent;
}

void FrameCache::InsertExtent(const std::shared_ptr<FrameExtent>& extent) {
  std::vector<uint64_t> offsets;
  if (extent->key.position != extent->slots.front().offset) {
    offsets.reserve(extent->slots.size());
    for (const FrameExtent::Slot& slot : extent->slots) offsets.push_back(slot.offset);
  }
  const uint64_t byte_count =
      extent->owned_frames ? extent->owned_frames->byte_count : extent->stored_bytes.size();
  memory_.Insert(extent->key, extent, byte_count + sizeof(FrameExtent::Slot) * offsets.size(),
                 extent->pinned_bytes > 0 ? RetentionClass::kPinned : extent->retention.load(),
                 offsets);
}

std::shared_ptr<FrameExtent> FrameCache::InsertFrame(const FrameLocation& location,
                                                     Bytes stored_bytes, RetentionClass retention) {
  std::shared_ptr<FrameExtent> extent = CreateEmptyExtent({&location, 1});
  extent->stored_bytes = std::move(stored_bytes);
  extent->retention = retention;
  extent->is_read_ahead = retention == RetentionClass::kReadAhead;
  InsertExtent(extent);
  return extent;
}

void FrameCache::UpdateRetention(const FrameExtent& extent) {
  if (extent.pinned_bytes == 0) memory_.SetRetention(extent.key, extent.retention);
}

void FrameCache::DecodeAhead(FrameExtent& extent) {
  SlotIndexes indexes;
  MutexLock lock(extent.mutex);
  if (extent.is_being_decoded) return;
  // A reader that reaches the extent meanwhile starts at the other end, so no work is repeated.
  for (size_t index = extent.slots.size(); index-- > 0;) {
    const FrameExtent::Slot& slot = extent.slots[index];
    if (slot.read_count == 0 && slot.decoded.expired()) indexes.push_back(index);
  }
  extent.is_being_decoded = indexes.size() > 1;
  lock.unlock();
  const auto decoded = indexes.empty() ? nullptr : DecodeStoredSlots(extent, indexes);
  if (decoded && !TryPinDecodedFrames(extent, decoded)) InsertDecodedFrames(extent, decoded);
}

bool FrameCache::TryPinDecodedFrames(FrameExtent& extent,
                                     const std::shared_ptr<const DecodedFrames>& decoded) {
  const MutexLock lock(extent.mutex);
  if (extent.pinned_bytes == 0 || extent.pinned_frames) return false;
  auto reservation = access_.cache->GetDecodeMemory().Reserve(access_.database_name,
                                                              decoded->byte_count, false, [] {});
  if (reservation->WasQueued()) return false;
  extent.decode_memory = std::move(reservation);
  extent.pinned_frames = decoded;
  return true;
}

void FrameCache::UnpinDecodedFrames(FrameExtent& extent) {
  MutexLock lock(extent.mutex);
  const std::shared_ptr<const DecodedFrames> decoded = std::move(extent.pinned_frames);
  extent.decode_memory.reset();
  lock.unlock();
  if (decoded) InsertDecodedFrames(extent, decoded);
}

std::shared_ptr<DecodedFrames> FrameCache::DecodeSlots(FrameExtent& extent,
                                                       const SlotIndexes& indexes,
                                                       std::string_view stored_bytes) {
  const auto get_stored_bytes = [&](uint32_t index) {
    return stored_bytes.substr(extent.slots[index].stored_offset, extent.slots[index].length);
  };
  auto decoded = std::make_shared<DecodedFrames>();
  decoded->first_frame_offset = extent.slots[indexes.front()].offset;
  SlotIndexes sizes;
  for (size_t count = 0; count < indexes.size() && decoded->byte_count < kMaxDecodedExtentBytes;
       ++count) {
    decoded->byte_count += sizes.emplace_back(GetFramePageBytes(get_stored_bytes(indexes[count])));
  }
  decoded->frames.resize(sizes.size());
  const auto buffer = std::make_shared_for_overwrite<char[]>(decoded->byte_count);
  char* output = buffer.get();
  for (size_t count = 0; count < sizes.size(); output += sizes[count++]) {
    const FrameLocation location = extent.GetLocation(indexes[count]);
    Result<Frame> frame =
        DecodeFrame(get_stored_bytes(indexes[count]), location, {output, sizes[count]}, buffer);
    if (!frame.ok()) {
      access_.cache->Erase(access_.MakeKey(location));
      hydrator_.EraseFrame(location);
      break;
    }
    decoded->frames[count] = *std::move(frame);
    const MutexLock lock(extent.mutex);
    extent.slots[indexes[count]].decoded =
        std::shared_ptr<const Frame>(decoded, &decoded->frames[count]);
    // A worker stops where it meets the reader.
    if (count + 1 < sizes.size() && !extent.slots[indexes[count + 1]].decoded.expired()) break;
  }
  return decoded;
}

std::shared_ptr<const DecodedFrames> FrameCache::DecodeStoredSlots(FrameExtent& extent,
                                                                   const SlotIndexes& indexes) {
  auto decoded = DecodeSlots(extent, indexes, extent.stored_bytes.view());
  if (indexes.size() > 1) {
    const MutexLock lock(extent.mutex);
    extent.is_being_decoded = false;
  }
  if (decoded->frames.front().pages.empty()) return nullptr;
  return decoded;
}

void FrameCache::InsertDecodedFrames(const FrameExtent& extent,
                                     const std::shared_ptr<const DecodedFrames>& decoded) {
  CacheKey key = extent.key;
  key.position = decoded->first_frame_offset;
  key.kind = EntryKind::kDecodedFrame;
  memory_.Insert(key, decoded, decoded->byte_count + sizeof(Frame) * (decoded->frames.size() - 1),
                 RetentionClass::kDecoded);
}

}  // namespace coldpage
