#pragma once

// A patch describes the leaves that commits changed, as runs of unchanged cells from earlier leaves
// plus literal cells. It keeps the join index exact without rebuilding a section.

#include <span>
#include <string>

#include "btree/page_source.h"

namespace coldpage {

struct ChangedPage {
  PageNumber page_number = 0;
  Bytes old_image;  // Empty if the page is new or its old image is not resident.
  Bytes new_image;
};

// Returns the patch of one commit. `pages` has every written page, also those whose bytes did not
// change: the rowid bounds of such a leaf can have widened over deleted rows. `usable_size` is the
// page size less the reserved bytes.
std::string ComputeJoinIndexPatch(std::span<const ChangedPage> pages, uint32_t usable_size);

// Returns a patch that marks the summaries of `page_numbers` as unknown, for a commit that is too
// large to describe.
std::string CreateInvalidatingPatch(std::span<const PageNumber> page_numbers);

// Returns one patch with the effect of `patches`, which are ordered oldest first.
std::string ComposeJoinIndexPatches(std::span<const Bytes> patches);

}  // namespace coldpage
