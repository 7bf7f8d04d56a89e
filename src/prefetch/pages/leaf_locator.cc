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
void LeafLocator::AppendLeaves(const PlannerConnection& connection, PageNumber root_page) {
  Snapshot& snapshot = connection.GetSnapshot();
  std::vector<PageNumber> level = {root_page};
  for (size_t depth = 0; depth < kMaxTreeDepth; ++depth) {
    std::vector<PageNumber> children;
    for (const PageNumber page_number : level) {
      // Only malformed trees have more pages than the database.
      if (visited_page_count_ > snapshot.GetPageCount() ||
          !memory_charge_.TryRaiseTo(visited_page_count_ * sizeof(PageNumber))) {
        return;
      }
      const Bytes image = snapshot.FindResidentPage(page_number);
      const auto page =
          BtreePage::Parse(image.view(), page_number, connection.GetHeader().usable_size);
      if (!page || page->IsLeaf()) break;
      visited_page_count_ += page->GetCellCount() + 1;
      for (size_t index = 0; index <= page->GetCellCount(); ++index) {
        const PageNumber child = page->GetChild(index);
        if (child != 0 && child <= snapshot.GetPageCount()) children.push_back(child);
      }
    }
    if (children.empty()) break;
    level = std::move(children);
  }
  leaves_.insert(leaves_.end(), level.begin(), level.end());
  root_pages_[leaves_.size()] = root_page;
}

std::optional<LeafPosition> LeafLocator::FindLeaf(const PlannerConnection& connection,
                                                  PageNumber page_number) {
  if (!unlisted_roots_) unlisted_roots_ = ListRootsByCost(connection);
  size_t index = std::ranges::find(leaves_, page_number) - leaves_.begin();
  while (index == leaves_.size()) {
    if (unlisted_roots_->empty()) return std::nullopt;
    AppendLeaves(connection, unlisted_roots_->back());
    unlisted_roots_->pop_back();
    const auto new_leaves = std::span(leaves_).subspan(index);
    index += std::ranges::find(new_leaves, page_number) - new_leaves.begin();
  }
  const auto tree = root_pages_.upper_bound(index);
  const size_t first_index = tree == root_pages_.begin() ? 0 : std::prev(tree)->first;
  return LeafPosition{tree->second, page_number, static_cast<int64_t>(index - first_index)};
}

}  // namespace coldpage
