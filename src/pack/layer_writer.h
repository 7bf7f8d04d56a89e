#pragma once

#include "format/segment.h"
#include "pack/layout_plan.h"
#include "pack/pack.h"

namespace coldpage {

struct LayerOptions {
  bool is_delta = false;
  // Whether frames go into the cache, up to a limit, so that moved pages stay resident.
  bool should_cache_frames = true;
  // Optional. Embedded pages can then be diffs against the pages of its boot segment.
  const ContentView* diff_base = nullptr;
  // Optional. Returns the segment's join index data. It can run while the groups are written.
  std::function<Result<Bytes>()> build_join_index;
  // Optional. Stores the hint of a part of the boot segment. Without it, the segment has no parts.
  std::function<Status(const SectionInfo&, Bytes)> store_boot_part;
  // Optional. The version that a compaction rewrites, if the hints of its parts are intact. The new
  // boot segment can then keep some of them.
  const ContentView* previous = nullptr;
};

struct WrittenLayer {
  std::vector<ObjectRef> objects;  // With those of kept parts.
  SegmentRef segment;
};

// Adds the pages of `plan` to `segment`, and uploads their groups and the segment. A single group
// shares its object with the segment, unless a later compaction could keep a part of that.
Result<WrittenLayer> WriteLayer(PageSource& source, const LayoutPlan& plan, SegmentBuilder segment,
                                const LayerOptions& options, const PackContext& context);

}  // namespace coldpage
