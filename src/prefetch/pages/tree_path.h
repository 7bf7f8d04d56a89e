#pragma once

#include <functional>
#include <vector>

#include "prefetch/pages/page_reader.h"

namespace coldpage {

// A path from the root of a B-tree to one leaf. It reads interior pages only.
class TreePath {
 public:
  // Returns the index of the child to follow, up to the cell count.
  using ChildSelector = std::function<size_t(const BtreePage&)>;

  TreePath(PageReader& reader, PageNumber root_page) : reader_(&reader), root_page_(root_page) {}

  void Descend(const ChildSelector& select_child);
  void DescendToEnd(bool is_last);
  // Moves to the adjacent leaf, or returns false and stays.
  bool Advance(bool is_backward);
  // Moves forward by about `leaf_count` leaves, in the measure of EstimateDistance.
  void SkipLeaves(uint64_t leaf_count);

  const LeafAddress& GetLeaf() const { return leaf_; }
  // Returns the interior cell between this leaf and the adjacent one, if there is one.
  std::optional<Cell> GetSeparator(bool is_backward) const;
  // Returns the leaves that SQLite redistributes when this one splits or merges.
  std::vector<PageNumber> ListSiblings() const;
  // Returns about how many leaves follow this one up to `last`. Negative if `last` precedes it.
  double EstimateDistance(const TreePath& last) const;
  // Returns the mean steps of Advance, with the interior pages that it loads.
  double EstimateAdvanceStepCount() const;

 private:
  struct Level {
    const BtreePage* page;
    size_t child_index;
  };

  // Returns one more than the deepest level that has a further child in the direction, or zero.
  size_t FindTurningDepth(bool is_backward) const;
  void ExtendToLeaf(const ChildSelector& select_child);

  PageReader* reader_;
  PageNumber root_page_;
  std::vector<Level> levels_;
  LeafAddress leaf_;
};

// The leaves that a seek can reach, from `first` to `last`.
struct LeafRange {
  std::shared_ptr<const TreePath> first;
  std::shared_ptr<const TreePath> last;
};

LeafRange GetWholeTreeRange(PageReader& reader, PageNumber root_page);

}  // namespace coldpage
