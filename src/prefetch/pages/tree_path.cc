#include "prefetch/pages/tree_path.h"

#include <algorithm>

namespace coldpage {

void TreePath::ExtendToLeaf(const ChildSelector& select_child) {
  const auto height = static_cast<size_t>(reader_->GetTreeHeight(root_page_));
  PageNumber page_number =
      levels_.empty() ? root_page_ : levels_.back().page->GetChild(levels_.back().child_index);
  while (levels_.size() < height) {
    const BtreePage* page = reader_->FindPage(page_number);
    if (page == nullptr || page->IsLeaf()) break;
    levels_.push_back({page, select_child(*page)});
    page_number = page->GetChild(levels_.back().child_index);
  }
  reader_->GetBudget().AddSteps(2 * height + 1);
  leaf_ = {root_page_, page_number};
  if (levels_.empty() || !levels_[0].page->IsTable()) return;
  if (const auto cell = GetSeparator(true); cell && cell->rowid < INT64_MAX) {
    leaf_.min_rowid = cell->rowid + 1;
  }
  if (const auto cell = GetSeparator(false)) leaf_.max_rowid = cell->rowid;
}

void TreePath::Descend(const ChildSelector& select_child) {
  levels_.clear();
  // Only the interior pages of an index can be too many to embed.
  do {
    ExtendToLeaf(select_child);
  } while (!levels_.empty() && !levels_[0].page->IsTable() && reader_->DiscoverTreeLevel(leaf_));
}

void TreePath::DescendToEnd(bool is_last) {
  Descend([&](const BtreePage& page) { return is_last ? page.GetCellCount() : 0; });
}

size_t TreePath::FindTurningDepth(bool is_backward) const {
  size_t depth = levels_.size();
  for (; depth > 0; --depth) {
    const Level& level = levels_[depth - 1];
    if (level.child_index != (is_backward ? 0 : level.page->GetCellCount())) break;
  }
  return depth;
}

bool TreePath::Advance(bool is_backward) {
  const size_t depth = FindTurningDepth(is_backward);
  if (depth == 0 || reader_->GetBudget().IsExhausted()) return false;
  levels_.resize(depth);
  levels_.back().child_index += is_backward ? -1 : 1;
  ExtendToLeaf([&](const BtreePage& page) { return is_backward ? page.GetCellCount() : 0; });
  return true;
}

void TreePath::SkipLeaves(uint64_t leaf_count) {
  std::vector<uint64_t> child_indexes(levels_.size());
  uint64_t carry = leaf_count;
  for (size_t depth = levels_.size(); depth-- > 0;) {
    const uint64_t child_count = levels_[depth].page->GetCellCount() + 1;
    const uint64_t index = levels_[depth].child_index + carry;
    child_indexes[depth] = depth == 0 ? index : index % child_count;
    carry = index / child_count;
  }
  Descend([&](const BtreePage& page) {
    const uint64_t index =
        levels_.size() < child_indexes.size() ? child_indexes[levels_.size()] : 0;
    return std::min<size_t>(index, page.GetCellCount());
  });
}

std::optional<Cell> TreePath::GetSeparator(bool is_backward) const {
  const size_t depth = FindTurningDepth(is_backward);
  if (depth == 0) return std::nullopt;
  const Level& level = levels_[depth - 1];
  return level.page->GetCell(level.child_index - (is_backward ? 1 : 0));
}

std::vector<PageNumber> TreePath::ListSiblings() const {
  std::vector<PageNumber> siblings;
  if (levels_.empty()) return siblings;
  const auto& [parent, child_index] = levels_.back();
  const size_t last = std::min(std::max<size_t>(child_index + 1, 2), parent->GetCellCount());
  for (size_t index = std::max<size_t>(last, 2) - 2; index <= last; ++index) {
    siblings.push_back(parent->GetChild(index));
  }
  return siblings;
}

double TreePath::EstimateAdvanceStepCount() const {
  if (levels_.empty()) return 0;
  // A tree has about one interior page for each `cell_count` leaves.
  const size_t cell_count = std::max<size_t>(levels_.back().page->GetCellCount(), 1);
  return static_cast<double>(2 * levels_.size() + 1) +
         static_cast<double>(reader_->GetPageLoadStepCount()) / static_cast<double>(cell_count);
}

double TreePath::EstimateDistance(const TreePath& last) const {
  double distance = 0;
  for (size_t depth = 0; depth < std::min(levels_.size(), last.levels_.size()); ++depth) {
    distance = distance * static_cast<double>(levels_[depth].page->GetCellCount() + 1) +
               static_cast<double>(last.levels_[depth].child_index) -
               static_cast<double>(levels_[depth].child_index);
  }
  return distance;
}

LeafRange GetWholeTreeRange(PageReader& reader, PageNumber root_page) {
  const auto first = std::make_shared<TreePath>(reader, root_page);
  const auto last = std::make_shared<TreePath>(reader, root_page);
  first->DescendToEnd(false);
  last->DescendToEnd(true);
  return {first, last};
}

}  // namespace coldpage
