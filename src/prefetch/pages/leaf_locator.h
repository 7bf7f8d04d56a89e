#pragma once

#include "prefetch/bytecode/planner_connection.h"

namespace coldpage {

struct LeafPosition {
  PageNumber root_page = 0;
  size_t leaf_index = 0;              // In key order.
  std::vector<size_t> child_indexes;  // On the path from the root.
};

// Finds the tree of a page from the resident interior pages of one snapshot, and decodes each of
// those at most once.
class LeafLocator {
 public:
  // Returns nullopt for a page that is not a leaf, such as an overflow page.
  std::optional<LeafPosition> FindLeaf(const PlannerConnection& connection, PageNumber page_number);
  // Returns by how many leaves `page_number` follows `leaf`, a result of FindLeaf, or nullopt if it
  // is not within `max_distance` leaves of it.
  std::optional<ptrdiff_t> FindLeafDistance(const LeafPosition& leaf, PageNumber page_number,
                                            size_t max_distance) const;

 private:
  struct Tree {
    // For each interior level and each of its pages, the index of its first child in the next one.
    std::vector<std::vector<size_t>> first_child_indexes;
    std::vector<PageNumber> leaves;
  };

  Tree ListLeaves(const PlannerConnection& connection, PageNumber root_page);
  static std::optional<LeafPosition> FindLeafInTree(PageNumber root_page, const Tree& tree,
                                                    PageNumber page_number);

  std::optional<std::vector<PageNumber>> unlisted_roots_;
  size_t visited_page_count_ = 0;
  std::map<PageNumber, Tree> trees_;  // By root page.
  MemoryCharge memory_charge_;
};

}  // namespace coldpage
