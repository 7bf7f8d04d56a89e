#pragma once

// Decides which blocks of a database its hydration copy holds. See src/snapshot/README.md.

#include "format/content_view.h"
#include "snapshot/hydrated_blocks.h"

namespace coldpage {

// Round 1 reads the copy without an index, so its readers and writers must agree on this.
inline constexpr size_t kBlocksPerCopyStripe = 24;

// Returns the number of stripes that the copy of `content` has at most. Zero if it gets no copy.
size_t CountCopyStripes(const Content& content);
// Returns whether `content` gets a copy that omits some of its frames.
bool IsCopyPartial(const Content& content);
// Returns the runs of blocks that the copy of `view` holds.
std::vector<ObjectRange> ListCopiedRanges(const ContentView& view);

}  // namespace coldpage
