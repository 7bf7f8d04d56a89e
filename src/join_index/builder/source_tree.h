#pragma once

// The input of a build: a tree with its leaves, and their cells.

#include <map>
#include <vector>

#include "btree/tree.h"
#include "join_index/builder/tree_schema.h"
#include "join_index/format/directory.h"

namespace coldpage {

struct SourceTree {
  TreeSchema schema;
  std::vector<TreeLeaf> leaves;  // Empty if the tree is malformed.
};

struct LeafCells {
  Bytes image;
  std::vector<Cell> cells;
  // By cell index: all columns of the cells for which HasOverflowColumns holds, with strings cut.
  std::map<size_t, std::vector<Value>> overflow_values;
  std::map<size_t, std::vector<PageNumber>> overflow_chains;  // By cell index.
  std::vector<Bytes> strings;  // What those values and JSON projections point into.
};

// Returns whether an overflow page has bytes that a summary can hold, of a column up to
// `max_position`.
bool HasOverflowColumns(const Cell& cell, int max_position);

// Appends the values of `column` for all cells of one leaf, cut as a section stores them. Without
// `uses_overflow_values`, a value on an overflow page is unknown.
void AppendColumnValues(LeafCells& leaf, const SectionColumn& column, bool uses_overflow_values,
                        std::vector<Value>& values);

}  // namespace coldpage
