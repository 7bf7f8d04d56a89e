#pragma once

// Decides the stored order and the frames of the B-tree pages that are not embedded.
// journal/overflow-layout.md and journal/wide-interior-levels.md have the measurements.

#include <string>
#include <vector>

#include "format/content.pb.h"
#include "pack/page_inventory.h"

namespace coldpage {

// Pages that are read together, in order. Two sequences never share a frame.
struct PageSequence {
  GroupRole role = GROUP_ROLE_OTHER;
  std::vector<PageNumber> page_numbers;
  size_t min_frame_page_count = 1;  // Takes precedence over LayoutOptions::frame_bytes.
};

struct TreeStructure {
  PageNumber root_page = 0;
  bool is_table = true;  // False for indexes and WITHOUT ROWID tables.
  std::string table_name;
  // Whether a statement can use a row without its overflow pages. SQLite reads index entries whole,
  // and a virtual table does that with the rows of its shadow tables.
  bool is_overflow_optional = false;
  std::vector<std::vector<PageNumber>> interior_levels;  // From the root down.
  std::vector<PageNumber> leaves;                        // In key order.
};

// Returns whether an interior page of the lowest level typically fits one frame with its leaves. A
// lookup then needs no further round if that level is not embedded.
bool HasSmallFanout(const TreeStructure& tree, uint32_t page_size);

// Takes the available pages of `trees` from `inventory`. `parent_pages` is indexed by page number.
std::vector<PageSequence> LayOutTrees(std::vector<TreeStructure> trees,
                                      std::span<const PageNumber> parent_pages,
                                      PageInventory& inventory);

}  // namespace coldpage
