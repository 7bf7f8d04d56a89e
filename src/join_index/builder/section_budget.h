#pragma once

// Bounds the size of a join index. See journal/join-index-sections.md.

#include <span>

#include "join_index/builder/source_tree.h"

namespace coldpage {

// Removes the least useful sections until the estimated sizes fit the budget of a database of
// `file_bytes`. `trees` corresponds to `sources`.
void ApplySizeBudget(std::span<const SourceTree> sources, std::span<TreeEntry> trees,
                     uint64_t file_bytes);

}  // namespace coldpage
