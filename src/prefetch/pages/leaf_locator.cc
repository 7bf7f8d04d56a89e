#include "prefetch/pages/leaf_locator.h"

#include <algorithm>

namespace coldpage {
namespace {

// Returns the roots of rowid tables last. Their interior pages have the most children each.
std::vector<PageNumber> ListRootsByCost(const PlannerConnection& connection) {
  std::vector<PageNumber> root_pages;
  for (const SchemaEntry& entry : connection.GetSchema()) {
    if (entry.root_page == 0 || entry.root_page > connection.GetSnapshot().GetPageCount()) continue;
    root_pages.push_back(entry.root_page);
  }
  std::stable_partition(root_pages.begin(), root_pages.end(), [&](PageNumber root_page) {
    const Bytes image = connection.GetSnapshot().FindResidentPage(root_page);
    return !image.view().starts_with(static_cast<char>(PageType::kTableInterior));
  });
  return root_pages;
}

}  // namespace

// A level whose first page is absent, or is a leaf, is taken to be the leaves.
LeafLocator::Tree LeafLocator::ListLeaves(const PlannerConnection& connection,
                                          PageNumber root_page) {
  Snapshot& snapshot = connection.GetSnapshot();
  Tree tree{.leaves = {root_page}};
  for (size_t depth = 0; depth < kMaxTreeDepth; ++depth) {
    std::vector<PageNumber> children;
    std::vector<size_t> first_child_indexes;
    for (const PageNumber page_number : tree.leaves) {
      // Only malformed trees have more pages than the database.
      if (visited_page_count_ > snapshot.GetPageCount() ||
          !memory_charge_.TryRaiseTo(visited_page_count_ * sizeof(PageNumber))) {
        return {};
      }
      const Bytes image = snapshot.FindResidentPage(page_number);
      const auto page =
          BtreePage::Parse(image.view(), page_number, connection.GetHeader().usable_size);
      if (!page || page->IsLeaf()) break;
      visited_page_count_ += page->GetCellCount() + 1;
      first_child_indexes.push_back(children.size());
      for (size_t index = 0; index <= page->GetCellCount(); ++index) {
        const PageNumber child = page->GetChild(index);
        if (child != 0 && child <= snapshot.GetPageCount()) children.push_back(child);
      }
    }
    if (children.empty()) break;
    tree.first_child_indexes.push_back(std::move(first_child_indexes));
    tree.leaves = std::move(children);
  }
  return tree;
}

std::optional<LeafPosition> LeafLocator::FindLeafInTree(PageNumber root_page, const Tree& tree,
                                                        PageNumber page_number) {
  size_t index = std::ranges::find(tree.leaves, page_number) - tree.leaves.begin();
  if (index == tree.leaves.size()) return std::nullopt;
  LeafPosition leaf{root_page, index, std::vector<size_t>(tree.first_child_indexes.size())};
  for (size_t depth = leaf.child_indexes.size(); depth-- > 0;) {
    const std::vector<size_t>& first_indexes = tree.first_child_indexes[depth];
    const auto first_index = std::prev(std::ranges::upper_bound(first_indexes, index));
    leaf.child_indexes[depth] = index - *first_index;
    index = first_index - first_indexes.begin();
  }
  return leaf;
}

std::optional<LeafPosition> LeafLocator::FindLeaf(const PlannerConnection& connection,
                                                  PageNumber page_number) {
  for (const auto& [root_page, tree] : trees_) {
    if (auto leaf = FindLeafInTree(root_page, tree, page_number)) return leaf;
  }
  if (!unlisted_roots_) unlisted_roots_ = ListRootsByCost(connection);
  while (!unlisted_roots_->empty()) {
    const PageNumber root_page = unlisted_roots_->back();
    unlisted_roots_->pop_back();
    const Tree& tree = trees_[root_page] = ListLeaves(connection, root_page);
    if (auto leaf = FindLeafInTree(root_page, tree, page_number)) return leaf;
  }
  return std::nullopt;
}

std::optional<ptrdiff_t> LeafLocator::FindLeafDistance(const LeafPosition& leaf,
                                                       PageNumber page_number,
                                                       size_t max_distance) const {
  const std::vector<PageNumber>& leaves = trees_.at(leaf.root_page).leaves;
  const size_t end_index = std::min(leaves.size(), leaf.leaf_index + max_distance + 1);
  for (size_t index = leaf.leaf_index - std::min(leaf.leaf_index, max_distance); index < end_index;
       ++index) {
    if (leaves[index] == page_number) return static_cast<ptrdiff_t>(index - leaf.leaf_index);
  }
  return std::nullopt;
}

}  // namespace coldpage
