#pragma once

#include <span>
#include <vector>

#include "pack/pack.h"

namespace coldpage {

// Returns, for each object of `content`, whether a compaction keeps it. `live_page_counts` has the
// number of current pages in the frames of each, and the optional `live_frame_bytes` the size of
// the frames that hold one.
std::vector<bool> ChooseObjectsToKeep(const Content& content,
                                      std::span<const uint32_t> live_page_counts,
                                      const LayoutOptions& layout,
                                      std::span<const uint64_t> live_frame_bytes = {});

// Returns whether a flush or compaction has been due for many commits.
bool IsRewriteOverdue(const Content& content, const PackLimits& limits);

// Returns whether a flush would leave the database without a usable join index.
bool NeedsNewBootSegment(const Content& content);

}  // namespace coldpage
