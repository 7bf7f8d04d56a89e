#include "snapshot/copied_blocks.h"

#include <cmath>
#include <map>
#include <numeric>

#include "btree/tree.h"
#include "snapshot/boot_part_hints.h"
#include "snapshot/hydration_policy.h"

namespace coldpage {
namespace {

// One range of an index names rows on several scattered leaves of its table.
constexpr double kTableReadsPerIndexRead = 4;

using BlockId = std::pair<uint64_t, uint64_t>;  // The object's identity and the block's index.

size_t CountFrameBlocks(const Content& content) {
  size_t block_count = 0;
  for (const ObjectRef& object : content.objects()) {
    const uint64_t frame_bytes = GetObjectFrameBytes(object);
    if (frame_bytes > 0) block_count += 1 + (frame_bytes - 1) / kHydrationBlockBytes;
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

// Returns the blocks in which a run ends, and how often that run is read. A run is the leaves of a
// tree, or the overflow pages between a table and the first leaf of the next tree.
std::map<BlockId, double> FindRunEnds(const ContentView& view) {
  std::map<BlockId, double> read_counts;
  for (const TreeEntry& tree : DecodeInstalledDirectory(view)) {
    if (tree.planned_leaf_count * view.GetContent().page_size() < kHydrationBlockBytes) continue;
    for (const bool is_last : {false, true}) {
      const std::optional<FrameLocation> frame = FindEdgeFrame(view, tree.root_page, is_last);
      if (!frame) continue;
      double& read_count = read_counts[{
          frame->object_identity, (frame->offset + frame->length - 1) / kHydrationBlockBytes}];
      read_count = std::max(read_count, is_last && tree.is_table ? kTableReadsPerIndexRead : 1);
    }
  }
  return read_counts;
}

// Returns the relative number of reads of each block. Half of a run's reads are taken to be
// uniform, and half to follow Zipf's law from its highest keys down.
std::vector<double> EstimateBlockReads(const ContentView& view,
                                       std::span<const ObjectRange> blocks) {
  const std::map<BlockId, double> run_ends = FindRunEnds(view);
  std::vector<double> read_counts;
  for (size_t index = 0; index < blocks.size(); ++index) {
    const auto run_end =
        run_ends.find({blocks[index].object_id, blocks[index].range.offset / kHydrationBlockBytes});
    if (run_end == run_ends.end() && index + 1 < blocks.size()) continue;
    const double run_read_count = run_end == run_ends.end() ? 1 : run_end->second;
    const size_t length = index + 1 - read_counts.size();
    for (size_t rank = length; rank > 0; --rank) {
      read_counts.push_back(run_read_count * (1.0 / length + 1 / (rank * (1 + std::log(length)))));
    }
  }
  return read_counts;
}

}  // namespace

size_t CountCopyStripes(const Content& content) {
  // All processes must agree, and a writer does not know the readers' links, so this uses priors.
  const CostModel model;
  const size_t block_count = CountFrameBlocks(content);
  const size_t round_block_count =
      model.GetSpeculationBudget(model.EstimateRoundTime()) / kHydrationBlockBytes;
  if (round_block_count < kMinUsefulFraction * block_count) return 0;
  return (std::min(block_count, round_block_count) + kBlocksPerCopyStripe - 1) /
         kBlocksPerCopyStripe;
}

bool IsCopyPartial(const Content& content) {
  const size_t stripe_count = CountCopyStripes(content);
  return stripe_count > 0 && stripe_count * kBlocksPerCopyStripe < CountFrameBlocks(content);
}

std::vector<ObjectRange> ListCopiedRanges(const ContentView& view) {
  const Content& content = view.GetContent();
  const size_t max_block_count = CountCopyStripes(content) * kBlocksPerCopyStripe;
  if (max_block_count == 0) return {};
  std::vector<ObjectRange> blocks;
  std::vector<ObjectRange> delta_blocks;
  for (const ObjectRef& object : content.objects()) {
    const uint64_t frame_bytes = GetObjectFrameBytes(object);
    for (uint64_t offset = 0; offset < frame_bytes; offset += kHydrationBlockBytes) {
      (object.role() == GROUP_ROLE_DELTA ? delta_blocks : blocks)
          .push_back(
              {object.identity(), {offset, std::min(kHydrationBlockBytes, frame_bytes - offset)}});
    }
  }
  std::vector<double> read_counts = EstimateBlockReads(view, blocks);
  blocks.insert(blocks.end(), delta_blocks.begin(), delta_blocks.end());
  read_counts.resize(blocks.size(), INFINITY);  // Recent writes come first.
  std::vector<size_t> indexes(blocks.size());
  std::iota(indexes.begin(), indexes.end(), 0);
  std::ranges::stable_sort(indexes, std::greater(),
                           [&](size_t index) { return read_counts[index]; });
  indexes.resize(std::min(indexes.size(), max_block_count));
  std::ranges::sort(indexes);
  std::vector<ObjectRange> ranges;
  for (const size_t index : indexes) AppendBlock(ranges, blocks[index], UINT64_MAX);
  return ranges;
}

}  // namespace coldpage
