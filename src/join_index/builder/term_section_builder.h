#pragma once

#include <span>

#include "join_index/builder/builder.h"
#include "join_index/builder/section_writer.h"
#include "join_index/builder/source_tree.h"

namespace coldpage {

// Gives the %_data or %_segments tree of each large full-text index a term section: the previous
// one while few of the tree's leaves have changed, or else a new one. `sources` corresponds to
// `trees`. A malformed index gets none. Blocks.
Status BuildTermSections(Runtime& runtime, PageSource& pages, const DatabaseHeader& header,
                         const JoinIndexBuildOptions& options, const SectionWriter& writer,
                         std::span<const SourceTree> sources, std::span<TreeEntry> trees);

}  // namespace coldpage
