#pragma once

// Decides which pages a segment embeds, and the order of the others. A malformed database gets a
// worse layout, never an incomplete one.

#include <set>
#include <vector>

#include "format/content_view.h"
#include "pack/pack.h"
#include "pack/tree_layout.h"

namespace coldpage {

struct LayoutPlan {
  std::vector<PageNumber> embedded_pages;
  std::vector<PageSequence> sequences;
  std::set<PageNumber> embedded_roots;  // Of the tiny trees.
};

// Plans a boot segment and role groups. `inventory` must list the interior pages to walk.
Result<LayoutPlan> PlanBaseLayout(PageSource& source, PageInventory inventory,
                                  const LayoutOptions& layout);

// Plans an overlay or a large commit without walking the trees. Pages that `previous` embeds stay
// embedded.
Result<LayoutPlan> PlanDeltaLayout(PageSource& source, PageInventory inventory,
                                   const ContentView& previous);

}  // namespace coldpage
