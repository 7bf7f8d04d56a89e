#pragma once

#include <span>
#include <vector>

#include "btree/database_header.h"
#include "join_index/builder/tree_schema.h"

namespace coldpage {

// Returns the indexes of those `keys` that are a rowid of the table `tree`, or the leading column
// of an entry of the index `tree`. All keys descend together, so each page is read once and each
// level is one batch of reads. A key whose page is unreadable or malformed is not found.
std::vector<size_t> FindExistingKeys(PageSource& pages, const DatabaseHeader& header,
                                     const TreeSchema& tree, std::span<const Value> keys);

}  // namespace coldpage
