#include "prefetch/policy/block_selector.h"

#include <algorithm>

#include "snapshot/hydrated_blocks.h"
#include "snapshot/hydration_policy.h"

namespace coldpage {
namespace {

// Bounds the memory for a manifest with a wrong object size. Later blocks are never selected.
constexpr uint64_t kMaxSelectableBytes = 1024 * kGiB;

// The sides alternate with `step`. An index before the first block wraps around, and is out of
// range.
size_t GetNearbyIndex(size_t center_index, size_t step) {
  return step % 2 == 0 ? center_index - step / 2 : center_index + step / 2 + 1;
}

}  // namespace

BlockSelector::BlockSelector(const Content& content) : first_block_indexes_{0} {
  for (const ObjectRef& object : content.objects()) {
    const uint64_t frame_bytes = std::min(GetObjectFrameBytes(object), kMaxSelectableBytes);
    objects_.push_back({object.identity(), {0, frame_bytes}});
    first_block_indexes_.push_back(
        std::min(first_block_indexes_.back() +
                     (frame_bytes + kHydrationBlockBytes - 1) / kHydrationBlockBytes,
                 kMaxSelectableBytes / kHydrationBlockBytes));
  }
  is_selected_.resize(first_block_indexes_.back());
}

bool BlockSelector::MatchesObjects(const Content& content) const {
  return std::ranges::equal(objects_, content.objects(), {}, &ObjectRange::object_id,
                            &ObjectRef::identity);
}

size_t BlockSelector::FindBlockIndex(uint64_t object_identity, uint64_t offset) const {
  const auto object = std::ranges::find(objects_, object_identity, &ObjectRange::object_id);
  if (object == objects_.end()) return is_selected_.size();
  const size_t object_index = object - objects_.begin();
  const size_t block_index = first_block_indexes_[object_index] + offset / kHydrationBlockBytes;
  return block_index < first_block_indexes_[object_index + 1] ? block_index : is_selected_.size();
}

ObjectRange BlockSelector::GetBlock(size_t block_index) const {
  const auto first_index = std::prev(std::ranges::upper_bound(first_block_indexes_, block_index));
  const ObjectRange& object = objects_[first_index - first_block_indexes_.begin()];
  const uint64_t offset = (block_index - *first_index) * kHydrationBlockBytes;
  return {object.object_id, {offset, std::min(kHydrationBlockBytes, object.range.length - offset)}};
}

bool BlockSelector::IsSelected(const FrameLocation& frame) const {
  const auto is_selected = [&](uint64_t offset) {
    const size_t block_index = FindBlockIndex(frame.object_identity, offset);
    return block_index < is_selected_.size() && is_selected_[block_index];
  };
  return is_selected(frame.offset) && is_selected(frame.offset + frame.length - 1);
}

std::vector<ObjectRange> BlockSelector::SelectNearestBlocks(const FrameLocation& frame,
                                                            uint64_t max_bytes) {
  const size_t block_count = is_selected_.size();
  const size_t center_index = FindBlockIndex(frame.object_identity, frame.offset);
  if (center_index == block_count) return {};
  std::vector<size_t> block_indexes;
  for (size_t step = 0; step < 2 * block_count; ++step) {
    const size_t block_index = GetNearbyIndex(center_index, step);
    if (block_index >= block_count || is_selected_[block_index]) continue;
    const uint64_t block_bytes = GetBlock(block_index).range.length;
    if (block_bytes > max_bytes) break;
    max_bytes -= block_bytes;
    is_selected_[block_index] = true;
    block_indexes.push_back(block_index);
  }
  std::ranges::sort(block_indexes);
  std::vector<ObjectRange> blocks;
  blocks.reserve(block_indexes.size());
  for (const size_t block_index : block_indexes) blocks.push_back(GetBlock(block_index));
  return blocks;
}

void BlockSelector::DeselectNearestBlocks(const FrameLocation& frame, uint64_t max_bytes) {
  const size_t center_index = FindBlockIndex(frame.object_identity, frame.offset);
  if (center_index == is_selected_.size()) return;
  for (size_t step = 0; step < max_bytes / kHydrationBlockBytes; ++step) {
    const size_t block_index = GetNearbyIndex(center_index, step);
    if (block_index < is_selected_.size()) is_selected_[block_index] = false;
  }
}

}  // namespace coldpage
