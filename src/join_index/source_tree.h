#pragma once

// The input of a build: a tree with its leaves, and their cells.

#include <vector>

#include "btree/tree.h"
#include "join_index/directory.h"
#include "join_index/tree_schema.h"

namespace coldpage {

struct SourceTree {
  TreeSchema schema;
  std::vector<TreeLeaf> leaves;  // Empty if the tree is malformed.
};

struct LeafCells {
  Bytes image;
  std::vector<Cell> cells;
};

// Returns kCorrupt if the page is not a valid leaf of a table or index, as `is_table` says.
Result<LeafCells> ReadLeafCells(PageSource& pages, uint32_t usable_size, PageNumber page_number,
                                bool is_table);

// Appends the values of `column` for all cells of one leaf, cut as a section stores them.
void AppendColumnValues(const LeafCells& leaf, const SectionColumn& column,
                        std::vector<Value>& values);

}  // namespace coldpage
