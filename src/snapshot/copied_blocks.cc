#include "snapshot/copied_blocks.h"

#include <cmath>
#include <numeric>
#include <set>

#include "btree/tree.h"
#include "join_index/format/directory.h"
#include "snapshot/hydration_policy.h"

namespace coldpage {
namespace {

using BlockId = std::pair<uint64_t, uint64_t>;  // The object's identity and the block's index.

size_t CountFrameBlocks(const Content& content) {
  size_t block_count = 0;
  for (const ObjectRef& object : content.objects()) {
    block_count += (GetObjectFrameBytes(object) + kHydrationBlockBytes - 1) / kHydrationBlockBytes;
  }
  return block_count;
}

// Returns the frame of the first or last leaf, or nullopt if the tree is embedded or malformed.
std::optional<FrameLocation> FindEdgeFrame(const ContentView& view, PageNumber root_page,
                                           bool is_last) {
  PageNumber page_number = root_page;
  for (size_t depth = 0; depth < kMaxTreeDepth; ++depth) {
    const Result<PagePlacement> placement = view.GetPlacement(page_number);
    if (placement.ok() && placement->frame) return placement->frame;
    // The boot segment's tree ends in the base objects, whatever was appended since.
    const Result<Bytes> image = view.ReadBootPage(page_number);
    if (!image.ok() || image->empty()) break;
    const auto page = BtreePage::Parse(image->view(), page_number, image->size());
    if (!page || page->IsLeaf()) break;
    page_number = page->GetChild(is_last ? page->GetCellCount() : 0);
  }
  return std::nullopt;
}

// Returns the blocks in which the leaves of a tree start or end. The overflow pages of a table lie
// between its last leaf and the first leaf of the next tree.
std::set<BlockId> FindTreeBoundaries(const ContentView& view) {
  std::set<BlockId> boundaries;
  for (const TreeEntry& tree : DecodeDirectory(view.GetJoinIndexDirectory())) {
    if (tree.planned_leaf_count * view.GetContent().page_size() < kHydrationBlockBytes) continue;
    for (const bool is_last : {false, true}) {
      const std::optional<FrameLocation> frame = FindEdgeFrame(view, tree.root_page, is_last);
      if (!frame) continue;
      boundaries.emplace(frame->object_identity,
                         (frame->offset + frame->length - 1) / kHydrationBlockBytes);
    }
  }
  return boundaries;
}

}  // namespace

size_t CountCopyStripes(const Content& content) {
  // All processes must agree, and a writer does not know the readers' links, so this uses priors.
  const CostModel model;
  const size_t block_count = CountFrameBlocks(content);
  // A wake does not hydrate a larger database whole, so its copy would be additional traffic.
  if (block_count * kHydrationBlockBytes > HydrationPolicy().GetCompletionBudget(model)) return 0;
  const size_t round_block_count =
      model.GetSpeculationBudget(model.EstimateRoundTime()) / kHydrationBlockBytes;
  return (std::min(block_count, round_block_count) + kBlocksPerCopyStripe - 1) /
         kBlocksPerCopyStripe;
}

bool IsCopyPartial(const Content& content) {
  const size_t stripe_count = CountCopyStripes(content);
  return stripe_count > 0 && stripe_count * kBlocksPerCopyStripe < CountFrameBlocks(content);
}

// Each tree gets an equal share, from its highest keys down. So small trees are whole, and large
// ones have their newest rows.
std::vector<ObjectRange> ListCopiedRanges(const ContentView& view) {
  const Content& content = view.GetContent();
  const size_t max_block_count = CountCopyStripes(content) * kBlocksPerCopyStripe;
  if (max_block_count == 0) return {};
  const auto boundaries = IsCopyPartial(content) ? FindTreeBoundaries(view) : std::set<BlockId>();
  std::vector<ObjectRange> blocks;
  std::vector<size_t> distances;  // In blocks, to the next boundary or recently written block.
  for (const ObjectRef& object : content.objects()) {
    const uint64_t frame_bytes = GetObjectFrameBytes(object);
    for (uint64_t offset = 0; offset < frame_bytes; offset += kHydrationBlockBytes) {
      blocks.push_back(
          {object.identity(), {offset, std::min(kHydrationBlockBytes, frame_bytes - offset)}});
      distances.push_back(object.role() != GROUP_ROLE_DELTA &&
                          !boundaries.contains({object.identity(), offset / kHydrationBlockBytes}));
    }
  }
  for (size_t index = blocks.size() - 1; index > 0; --index) {
    if (distances[index - 1] != 0) distances[index - 1] += distances[index];
  }
  std::vector<size_t> indexes(blocks.size());
  std::iota(indexes.begin(), indexes.end(), 0);
  std::ranges::stable_sort(indexes, {}, [&](size_t index) { return distances[index]; });
  indexes.resize(std::min(indexes.size(), max_block_count));
  std::ranges::sort(indexes);
  std::vector<ObjectRange> ranges;
  for (const size_t index : indexes) AppendBlock(ranges, blocks[index], UINT64_MAX);
  return ranges;
}

}  // namespace coldpage
