#include "snapshot/hydrated_blocks.h"

#include <algorithm>

namespace coldpage {

void HydratedBlocks::InsertPinned(const Bytes& reply, std::span<const ObjectExtent> extents,
                                  TimePoint now,
                                  const std::shared_ptr<const BodyDecryptor>& decryptor) {
  const auto owner = std::make_shared<const Bytes>(reply);
  pinned_replies_.push_back({InsertOwner(owner, RetentionClass::kPinned), reply.size(), now});
  for (const ObjectExtent& extent : extents) {
    for (uint64_t offset = 0; offset < extent.bytes.size(); offset += kHydrationBlockBytes) {
      const CacheKey key = MakeBlockKey(access_, extent.object_identity, extent.offset + offset);
      blocks_[key] = {owner, extent.bytes.substr(offset, kHydrationBlockBytes), decryptor};
      if (access_.cache->HasDisk()) unwritten_keys_.push_back(key);
    }
  }
}

uint64_t HydratedBlocks::UnpinReplies(TimePoint max_arrival_time) {
  uint64_t byte_count = 0;
  while (HasPinnedReplies() && pinned_replies_.front().arrival_time <= max_arrival_time) {
    const PinnedReply& reply = pinned_replies_.front();
    access_.cache->GetMemory().SetRetention(reply.key, RetentionClass::kReadAhead);
    unpinned_keys_.push_back(reply.key);
    byte_count += reply.byte_count;
    pinned_replies_.pop_front();
  }
  return byte_count;
}

void HydratedBlocks::TouchReplies() {
  MemoryCache& memory = access_.cache->GetMemory();
  std::erase_if(unpinned_keys_, [&](const CacheKey& key) { return !memory.Find<Bytes>(key); });
}

void HydratedBlocks::WriteToDisk() {
  for (; HasUnwrittenBlocks() && access_.cache->HasDiskQueueSpace(); unwritten_keys_.pop_front()) {
    Bytes block = ReadBlock(unwritten_keys_.front(), false);
    if (!block.empty()) access_.cache->InsertOnDisk(unwritten_keys_.front(), std::move(block));
  }
}

bool HydratedBlocks::Contains(const ObjectRange& range) const {
  return std::ranges::all_of(ListBlockKeys(range), [this](const CacheKey& key) {
    const auto found = blocks_.find(key);
    return (found != blocks_.end() && !found->second.owner.expired()) ||
           access_.cache->Contains(key);
  });
}

Bytes HydratedBlocks::ReadRange(const ObjectRange& range, bool reads_disk) {
  std::string joined;
  while (joined.size() < range.range.length) {
    const uint64_t offset = range.range.offset + joined.size();
    Bytes part = ReadBlock(MakeBlockKey(access_, range.object_id, offset), reads_disk,
                           {offset % kHydrationBlockBytes, range.range.length - joined.size()});
    if (part.empty()) break;
    if (part.size() == range.range.length) return part;
    joined.reserve(range.range.length);
    joined += part.view();
  }
  return Bytes(std::move(joined));
}

void HydratedBlocks::Erase(const ObjectRange& range) {
  for (const CacheKey& key : ListBlockKeys(range)) {
    blocks_.erase(key);
    access_.cache->Erase(key);
  }
}

boost::container::small_vector<CacheKey, 2> HydratedBlocks::ListBlockKeys(
    const ObjectRange& range) const {
  boost::container::small_vector<CacheKey, 2> keys;
  for (CacheKey key = MakeBlockKey(access_, range.object_id, range.range.offset);
       key.position * kHydrationBlockBytes < range.range.offset + range.range.length;
       ++key.position) {
    keys.push_back(key);
  }
  return keys;
}

Bytes HydratedBlocks::ReadBlock(const CacheKey& key, bool reads_disk, ByteRange range) {
  const auto select_range = [&](std::string_view bytes) {
    return bytes.substr(std::min(range.offset, bytes.size()), range.length);
  };
  if (const auto found = blocks_.find(key); found != blocks_.end()) {
    const Block& block = found->second;
    if (auto owner = block.owner.lock()) {
      const std::string_view part = select_range(block.bytes);
      return block.decryptor ? (*block.decryptor)(part) : Bytes(std::move(owner), part);
    }
    blocks_.erase(found);
  }
  if (const auto block = access_.cache->GetMemory().Find<Bytes>(key)) {  // Of a spill.
    return block->Slice(select_range(block->view()));
  }
  std::optional<Bytes> bytes = reads_disk ? access_.cache->FindOnDisk(key) : std::nullopt;
  if (!bytes) return {};
  // A scan reads the block's other frames next.
  const auto owner = std::make_shared<const Bytes>(*bytes);
  InsertOwner(owner, RetentionClass::kScanned);
  blocks_[key] = {owner, owner->view()};
  return bytes->Slice(select_range(bytes->view()));
}

CacheKey HydratedBlocks::InsertOwner(const std::shared_ptr<const Bytes>& owner,
                                     RetentionClass retention) {
  const CacheKey key{access_.database_id, EntryKind::kBlockBuffer,
                     access_.GetRuntime().GenerateRandom()};
  access_.cache->GetMemory().Insert(key, owner, owner->size(), retention);
  return key;
}

}  // namespace coldpage
