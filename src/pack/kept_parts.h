#pragma once

// Lets a compaction keep the large parts of the previous boot segment, in the objects that have
// them. A lookup tries the head first, so the head supplies the few pages for which a kept part is
// outdated. See journal/incremental-compaction.md.

#include "format/segment.h"
#include "pack/pack.h"

namespace coldpage {

struct KeptParts {
  std::vector<bool> is_kept;  // By part index.
  // By page number. A kept part lacks the page, or has an outdated entry for it.
  std::vector<bool> is_replaced;
  std::vector<ObjectRef> objects;  // Those that hold the kept parts.
};

// Returns whether the next compaction could keep a part, if its object had no frames.
bool HasLargeBootPart(const ContentView& view, const LayoutOptions& layout);

// `segment` has every page of the new boot segment, and `directories` the join index directory of
// each new part. `get_part_index` returns `directories.size()` for the head. All parts of
// `previous` are installed, and have the page size of `segment`.
Result<KeptParts> ChoosePartsToKeep(const ContentView& previous, const SegmentBuilder& segment,
                                    std::span<const Bytes> directories,
                                    const std::function<size_t(PageNumber)>& get_part_index,
                                    const LayoutOptions& layout);

}  // namespace coldpage
