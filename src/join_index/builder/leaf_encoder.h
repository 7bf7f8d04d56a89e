#pragma once

// Encodes a range of a tree's leaves into one part of each of its sections.

#include <memory>
#include <span>
#include <vector>

#include "join_index/builder/source_tree.h"
#include "join_index/format/overflow_section.h"
#include "join_index/reader/patch_set.h"

namespace coldpage {

// The sections of an earlier build that have the same columns. Immutable.
struct PreviousSections {
  const PatchSet* patches = nullptr;
  std::vector<std::shared_ptr<const Section>> sections;  // Corresponds to the tree's sections.
  std::shared_ptr<const Section> overflow;               // Null if the tree had no overflow pages.
};

struct EncodedLeaves {
  std::vector<SectionPart> parts;  // Corresponds to the tree's sections.
  std::vector<OverflowRow> overflow_rows;
};

// `tree` has at least one section, and no overflow section. With `previous`, which is optional,
// only changed leaves are read, and the result is the same. Returns kCorrupt for a malformed leaf.
Result<EncodedLeaves> EncodeLeaves(PageSource& pages, uint32_t usable_size, const TreeEntry& tree,
                                   std::span<const TreeLeaf> leaves,
                                   const PreviousSections* previous);

}  // namespace coldpage
