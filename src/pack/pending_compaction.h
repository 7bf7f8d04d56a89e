#pragma once

// Lets flushes run during a compaction. They write overlays for the previous boot segment, so the
// compaction ends with one more flush, which moves their pages onto its own boot segment.
// models/compaction.pml checks these rules.

#include "pack/pack.h"

namespace coldpage {

// The commits that follow the source of one compaction. Not thread-safe.
class PendingCompaction {
 public:
  // `source` must have valid boot pages: otherwise a flush would be another compaction.
  explicit PendingCompaction(const Content& source);

  // Returns RewriteContent of `snapshot`, which also keeps the objects that the compaction reads.
  // Every rewrite after `source` has to use this function or Finish. Blocks.
  Result<Content> Flush(const std::shared_ptr<Snapshot>& snapshot, const PackContext& context);
  // As Flush, but the result has the boot segment of `compacted`, the rewritten source, unless a
  // commit has discarded all its pages. Blocks.
  Result<Content> Finish(const std::shared_ptr<Snapshot>& snapshot, Snapshot& compacted,
                         const PackContext& context);

  bool HasFlushes() const { return has_flushes_; }
  // Returns whether a flushed commit after the source had `needs_compaction`.
  bool NeedsAnotherCompaction() const { return needs_another_compaction_; }

 private:
  Status AddNewCommits(const ContentView& view);

  std::vector<ObjectRef> source_objects_;
  uint32_t page_size_;
  uint64_t commit_number_;  // Of the last commit in `changes_`.
  ChangeSummary changes_;
  bool has_flushes_ = false;
  bool needs_another_compaction_ = false;
};

}  // namespace coldpage
