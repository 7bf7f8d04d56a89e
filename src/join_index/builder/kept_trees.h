#pragma once

// Lets a build keep the large sections of a tree with few changed leaves. The patches of those
// leaves then stay in the overlay. See journal/incremental-compaction.md.

#include <set>

#include "btree/tree.h"
#include "join_index/reader/patch_set.h"

namespace coldpage {

struct KeptTreeLimits {
  // A tree's patch can have 4 KiB for each such amount of its sections.
  uint64_t min_section_bytes = UINT64_MAX;
  uint64_t max_patch_bytes = 0;  // Of all kept trees together.
};

struct KeptTreeCandidate {
  size_t tree_index = 0;
  std::span<const TreeLeaf> leaves;
  uint64_t section_bytes = 0;
};

struct KeptTrees {
  std::set<size_t> tree_indexes;
  std::string patch;  // The effect of all patches on their leaves.
};

KeptTrees ChooseTreesToKeep(const PatchSet& patches, std::span<const KeptTreeCandidate> candidates,
                            const KeptTreeLimits& limits);

}  // namespace coldpage
