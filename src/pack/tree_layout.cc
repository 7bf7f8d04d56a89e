#include "pack/tree_layout.h"

#include <algorithm>
#include <bit>
#include <map>
#include <unordered_map>

#include "format/frame.h"

namespace coldpage {
namespace {

// Such a frame decodes in about 1 ms, which is a hundredth of the round that it saves.
constexpr uint64_t kMaxSubtreeFrameBytes = 512 * kKiB;
// Larger frames of overflow pages neither compress better nor decode faster.
constexpr uint64_t kMaxOverflowFrameBytes = 64 * kKiB;
// Reads of adjacent trees of this size are often close enough to merge into one request.
constexpr uint64_t kMaxSmallTreeBytes = 2 * kMiB;

size_t GetMaxSubtreeFramePageCount(uint32_t page_size) {
  return std::min<size_t>(kMaxSubtreeFrameBytes / page_size, kMaxFramePageCount);
}

// Large indexes come first and large tables last: writes scatter over indexes and cluster in
// tables, so groups of one role age alike. Between them, the small trees of a table are adjacent.
void SortTrees(std::vector<TreeStructure>& trees, uint32_t page_size) {
  // The leaf count and a root page of each table.
  std::map<std::string, std::pair<size_t, PageNumber>> table_keys;
  for (const TreeStructure& tree : trees) {
    auto& [leaf_count, root_page] = table_keys[tree.table_name];
    leaf_count += tree.leaves.size();
    root_page = tree.root_page;
  }
  using SortKey = std::pair<int, std::pair<size_t, PageNumber>>;
  std::ranges::stable_sort(trees, {}, [&](const TreeStructure& tree) -> SortKey {
    if (tree.leaves.size() * page_size > kMaxSmallTreeBytes) return {tree.is_table ? 2 : 0, {}};
    return {1, table_keys[tree.table_name]};
  });
}

class TreeSequencer {
 public:
  TreeSequencer(const TreeStructure& tree, std::span<const PageNumber> parent_pages,
                PageInventory& inventory, std::vector<PageSequence>& sequences)
      : tree_(tree), parent_pages_(parent_pages), inventory_(inventory), sequences_(sequences) {}

  // The planner knows only the first page of an interior cell's overflow chain. One frame for all
  // chains of the page delivers the others with it.
  void AddOverflowOfEmbeddedPages() {
    for (const std::vector<PageNumber>& level : tree_.interior_levels) {
      for (const PageNumber page : level) {
        if (inventory_.IsAvailable(page)) continue;
        std::vector<PageNumber> pages;
        inventory_.TakeOverflowPages(page, pages);
        AddSequence(std::move(pages), max_frame_page_count_);
      }
    }
  }

  // The pages below an interior page that is not embedded are unknown until it has arrived. They
  // share its frame if they fit, so that they arrive with it.
  void AddSubtrees() {
    for (const std::vector<PageNumber>& subtree : ListSubtrees()) {
      std::vector<PageNumber> pages;
      for (const PageNumber page : subtree) inventory_.TakePage(page, pages);
      const bool has_room = inventory_.CountWithOverflow(subtree) <= max_frame_page_count_;
      for (const PageNumber page : subtree) {
        inventory_.TakeOverflowPages(page, has_room ? pages : overflow_pages_);
      }
      AddSequence(std::move(pages),
                  subtree.size() <= max_frame_page_count_ ? max_frame_page_count_ : 1);
    }
  }

  // Optional overflow pages follow all leaves, so that a scan that skips them has no gaps.
  void AddLeaves() {
    std::vector<PageNumber> pages;
    size_t chain_count = 0;
    for (const PageNumber leaf : tree_.leaves) {
      chain_count += inventory_.CountOverflowChains(leaf);
      if (tree_.is_overflow_optional) {
        inventory_.TakePage(leaf, pages);
        inventory_.TakeOverflowPages(leaf, overflow_pages_);
      } else {
        inventory_.TakePageWithOverflow(leaf, pages);
      }
    }
    AddSequence(std::move(pages), 1);
    // A value shares about one frame with its neighbors, which adds at most a quarter to its bytes.
    const size_t mean_chain_length = overflow_pages_.size() / std::max<size_t>(chain_count, 1);
    AddSequence(std::move(overflow_pages_), std::min<size_t>(std::bit_floor(mean_chain_length / 4),
                                                             kMaxOverflowFrameBytes / page_size_));
  }

 private:
  void AddSequence(std::vector<PageNumber> pages, size_t min_frame_page_count) {
    if (pages.empty()) return;
    sequences_.push_back({tree_.is_table ? GROUP_ROLE_TABLE : GROUP_ROLE_INDEX, std::move(pages),
                          min_frame_page_count});
  }

  // Returns each topmost available interior page with its descendants, level by level.
  std::vector<std::vector<PageNumber>> ListSubtrees() const {
    std::vector<std::vector<PageNumber>> subtrees;
    std::unordered_map<PageNumber, size_t> subtree_indexes;  // Of interior pages.
    const auto find_subtree = [&](PageNumber page) {
      const auto found = subtree_indexes.find(parent_pages_[page]);
      return found == subtree_indexes.end() ? subtrees.size() : found->second;
    };
    for (const std::vector<PageNumber>& level : tree_.interior_levels) {
      for (const PageNumber page : level) {
        if (!inventory_.IsAvailable(page)) continue;
        const size_t index = find_subtree(page);
        if (index == subtrees.size()) subtrees.emplace_back();
        subtrees[index].push_back(page);
        subtree_indexes[page] = index;
      }
    }
    for (const PageNumber leaf : tree_.leaves) {
      const size_t index = find_subtree(leaf);
      if (index < subtrees.size() && inventory_.IsAvailable(leaf)) subtrees[index].push_back(leaf);
    }
    return subtrees;
  }

  const TreeStructure& tree_;
  const std::span<const PageNumber> parent_pages_;
  PageInventory& inventory_;
  std::vector<PageSequence>& sequences_;
  const uint32_t page_size_ = inventory_.GetHeader().page_size;
  const size_t max_frame_page_count_ = GetMaxSubtreeFramePageCount(page_size_);
  std::vector<PageNumber> overflow_pages_;  // Those that follow the leaves.
};

}  // namespace

bool HasSmallFanout(const TreeStructure& tree, uint32_t page_size) {
  return !tree.is_table && !tree.interior_levels.empty() &&
         tree.leaves.size() / tree.interior_levels.back().size() <
             GetMaxSubtreeFramePageCount(page_size) * 3 / 4;
}

std::vector<PageSequence> LayOutTrees(std::vector<TreeStructure> trees,
                                      std::span<const PageNumber> parent_pages,
                                      PageInventory& inventory) {
  SortTrees(trees, inventory.GetHeader().page_size);
  std::vector<PageSequence> sequences;
  for (const TreeStructure& tree : trees) {
    TreeSequencer sequencer(tree, parent_pages, inventory, sequences);
    sequencer.AddOverflowOfEmbeddedPages();
    sequencer.AddSubtrees();
    sequencer.AddLeaves();
  }
  return sequences;
}

}  // namespace coldpage
