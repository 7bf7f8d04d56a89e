#pragma once

// Estimates from the interior pages of a tree. They depend neither on sqlite_stat1, which can be
// stale, nor on which leaves are resident, so every wake of one version gets the same results.

#include "prefetch/pages/page_reader.h"

namespace coldpage {

// Returns whether a typical value of an index's leading column fills more than a leaf.
bool HasLargeKeyGroups(PageReader& reader, PageNumber root_page);

// Returns whether all pages of a tree cost less than a round, also under load.
bool IsTreeSmall(PageReader& reader, PageNumber root_page);

// Returns the first column that a typical leaf continues on overflow pages, or INT_MAX.
int FindOverflowColumn(PageReader& reader, PageNumber root_page);

}  // namespace coldpage
