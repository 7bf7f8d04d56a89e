#pragma once

#include "prefetch/bytecode/planner_connection.h"

namespace coldpage {

struct LeafPosition {
  PageNumber root_page = 0;
  PageNumber leaf_page = 0;
  int64_t leaf_index = 0;  // In key order.
};

// Finds the tree of a page from the resident interior pages of one snapshot, and decodes each of
// those at most once.
class LeafLocator {
 public:
  // Returns nullopt for a page that is not a leaf, such as an overflow page.
  std::optional<LeafPosition> FindLeaf(const PlannerConnection& connection, PageNumber page_number);

 private:
  void AppendLeaves(const PlannerConnection& connection, PageNumber root_page);

  std::optional<std::vector<PageNumber>> unlisted_roots_;
  size_t visited_page_count_ = 0;
  std::vector<PageNumber> leaves_;           // Of the listed trees.
  std::map<size_t, PageNumber> root_pages_;  // By the end of their range in `leaves_`.
  MemoryCharge memory_charge_;
};

}  // namespace coldpage
