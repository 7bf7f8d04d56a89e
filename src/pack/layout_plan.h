#pragma once

// Decides which pages a segment embeds, and the order of the others. A malformed database gets a
// worse layout, never an incomplete one.

#include <set>
#include <vector>

#include "format/content_view.h"
#include "pack/page_inventory.h"

namespace coldpage {

// Pages that are read together, in order. Two sequences never share a frame.
struct PageSequence {
  GroupRole role = GROUP_ROLE_OTHER;
  std::vector<PageNumber> page_numbers;
};

struct LayoutPlan {
  std::vector<PageNumber> embedded_pages;
  std::vector<PageSequence> sequences;
  std::set<PageNumber> embedded_roots;  // Of the tiny trees.
};

// Plans a boot segment and role groups. `inventory` must list the interior pages to walk.
Result<LayoutPlan> PlanBaseLayout(PageSource& source, PageInventory inventory);

// Plans an overlay or a large commit without walking the trees. Pages that `previous` embeds stay
// embedded.
Result<LayoutPlan> PlanDeltaLayout(PageSource& source, PageInventory inventory,
                                   const ContentView& previous);

}  // namespace coldpage
