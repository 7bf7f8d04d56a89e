#pragma once

#include <span>
#include <vector>

#include "join_index/builder/source_tree.h"

namespace coldpage {

// Leaves of one tree with their overflow data. Each step reads the pages of all leaves together.
class LeafBatch {
 public:
  LeafBatch(PageSource& pages, uint32_t usable_size, bool is_table)
      : pages_(pages), usable_size_(usable_size), is_table_(is_table) {}

  // Appends leaves. Returns kCorrupt if one is not a leaf of a table or index, as `is_table` says.
  Status ReadLeaves(std::span<const PageNumber> page_numbers);
  // Reads the overflow chains, and the columns up to `max_position` that are on them. Once the
  // chains exceed `max_chain_bytes`, the remaining leaves get neither.
  Status ReadOverflow(int max_position, uint64_t max_chain_bytes = UINT64_MAX);
  // Makes ReadOverflow skip the cells for which HasOverflowColumns does not hold.
  void SkipChainsWithoutColumns(int max_position);
  // Returns the leaves in the order in which they were read.
  Result<LeafCells> TakeNextLeaf();

  size_t GetCellCount() const { return cell_count_; }

 private:
  struct OverflowCell {
    size_t leaf_index = 0;
    size_t cell_index = 0;
    Cell cell;
  };

  Result<std::vector<Cell>> ParseCells(size_t leaf_index) const;
  Status ReadOverflowColumns(int max_position);

  PageSource& pages_;
  uint32_t usable_size_;
  bool is_table_;
  std::vector<PageNumber> page_numbers_;
  std::vector<LeafCells> leaves_;  // Without `cells`, which can be much larger than their page.
  std::vector<OverflowCell> overflow_cells_;
  size_t cell_count_ = 0;
  size_t taken_count_ = 0;
};

}  // namespace coldpage
