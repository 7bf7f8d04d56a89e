#pragma once

#include <set>
#include <span>

#include "join_index/builder/builder.h"
#include "join_index/builder/section_writer.h"
#include "join_index/builder/source_tree.h"

namespace coldpage {

// Gives the %_data or %_segments tree of each large full-text index a term section: the previous
// one while few of the tree's leaves have changed, or else a new one. `sources` corresponds to
// `trees`. An index that is malformed or needs too much memory gets a section without
// documents, so that later builds do not read it again. The changed leaves of `kept_tree_indexes`
// stay in a patch. Blocks.
Status BuildTermSections(Runtime& runtime, PageSource& pages, const DatabaseHeader& header,
                         const JoinIndexBuildOptions& options, const SectionWriter& writer,
                         std::span<const SourceTree> sources,
                         const std::set<size_t>& kept_tree_indexes, std::span<TreeEntry> trees);

}  // namespace coldpage
