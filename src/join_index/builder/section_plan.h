#pragma once

// Chooses the sections of a join index from the schema and a sample of each tree, before any tree
// is read in full. See src/join_index/README.md.

#include <vector>

#include "join_index/builder/key_inference.h"

namespace coldpage {

// Returns the candidate sections of `tree`, with estimated sizes. The overflow section is not
// among them.
std::vector<SectionEntry> PlanSections(PageSource& pages, uint32_t usable_size,
                                       const SourceTree& tree, const InferredKeys& keys);

}  // namespace coldpage
