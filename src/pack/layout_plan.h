#pragma once

// Decides which pages a segment embeds, and the order of the others. A malformed database gets a
// worse layout, never an incomplete one.

#include <set>
#include <vector>

#include "format/boot_parts.h"
#include "pack/pack.h"
#include "pack/tree_layout.h"

namespace coldpage {

// In place of a table's bucket, for a page that is in the head of the boot segment.
inline constexpr uint16_t kHeadBucket = kTableBucketCount;

struct LayoutPlan {
  std::vector<PageNumber> embedded_pages;
  std::vector<PageSequence> sequences;
  std::set<PageNumber> embedded_roots;  // Of the tiny trees.
  // Of a base layout: the bucket of each page's table, indexed by page number. It omits the
  // overflow pages of the leaves that are not listed.
  std::vector<uint16_t> page_buckets;
  uint32_t first_read_page_count = 0;  // The pages in SQLite's first read of the file.
};

// Plans a boot segment and role groups. `inventory` must list the interior pages to walk.
Result<LayoutPlan> PlanBaseLayout(PageSource& source, PageInventory inventory,
                                  const LayoutOptions& layout);

// Plans an overlay or a large commit without walking the trees. Pages that `previous` embeds stay
// embedded.
Result<LayoutPlan> PlanDeltaLayout(PageSource& source, PageInventory inventory,
                                   const ContentView& previous);

}  // namespace coldpage
