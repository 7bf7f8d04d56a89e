#pragma once

#include <vector>

#include "btree/tree.h"

namespace coldpage {

// Full-text indexes and R-trees store their own interior nodes as rows of shadow tables. Returns
// the leaves that hold the upper ones, in groups that each save a search one round if they are
// embedded whole. The groups of one virtual table are ordered from its root down.
Result<std::vector<std::vector<PageNumber>>> ListShadowTableInteriorPages(
    PageSource& source, const DatabaseHeader& header, const std::vector<SchemaEntry>& schema);

}  // namespace coldpage
