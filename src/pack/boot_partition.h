#pragma once

// Divides a boot segment into a head and parts. See journal/format-4.md.

#include "format/segment.h"
#include "pack/layout_plan.h"

namespace coldpage {

struct BootPart {
  SegmentRef reference;
  Bytes bytes;  // Empty if the part has no pages, or is kept.
};

struct BootPartition {
  std::vector<BootPart> parts;
  std::vector<ObjectRef> kept_objects;  // Those of `previous` that hold a kept part.
};

// Moves the pages and the join index of each table from `segment` to its part, and returns the
// parts, or none if they would save a cold query too few bytes. They are to be stored in order, in
// the object `object_identity` from `offset` on. `previous` is optional. See kept_parts.h.
Result<BootPartition> SplitBootSegment(SegmentBuilder& segment, const LayoutPlan& plan,
                                       const ContentView* previous, const LayoutOptions& layout,
                                       uint64_t object_identity, uint64_t offset);

}  // namespace coldpage
