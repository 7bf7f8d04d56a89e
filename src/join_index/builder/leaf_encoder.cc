#include "join_index/builder/leaf_encoder.h"

#include <algorithm>

#include "btree/record.h"
#include "join_index/builder/leaf_batch.h"

namespace coldpage {
namespace {

class LeafEncoder {
 public:
  LeafEncoder(const TreeEntry& tree, const PreviousSections* previous) : tree_(tree) {
    result_.parts.resize(tree.sections.size());
    for (const SectionEntry& section : tree.sections)
      pending_values_.emplace_back(section.columns.size());
    for (const SectionEntry& section : tree.sections) {
      for (const SectionColumn& column : section.columns) {
        if (IsEssential(section.priority))
          max_join_position_ = std::max(max_join_position_, column.position);
      }
    }
    if (previous == nullptr) return;
    for (const auto& section : previous->sections) cursors_.emplace_back(section);
    if (previous->overflow) overflow_cursor_.emplace(previous->overflow);
  }

  void AddLeaf(PageNumber page_number, LeafCells leaf) {
    for (size_t index = 0; index < leaf.cells.size(); ++index) {
      const Cell& cell = leaf.cells[index];
      if (tree_.is_table) pending_rowids_.push_back(cell.rowid);
      if (cell.overflow_page_count == 0) continue;
      OverflowRow row{page_number, tree_.is_table ? cell.rowid : static_cast<int64_t>(index)};
      row.chain.first_column = static_cast<int>(CountLocalColumns(cell.local_payload));
      row.chain.pages = std::move(leaf.overflow_chains[index]);
      result_.overflow_rows.push_back(std::move(row));
    }
    AppendValues(leaf);
    FinishLeaf(page_number, leaf.cells.size());
  }

  int GetMaxJoinPosition() const { return max_join_position_; }

  // Returns an empty range if the previous sections do not have the leaf.
  RowRange FindPreviousRows(const TreeLeaf& leaf) {
    const RowRange rows = tree_.is_table
                              ? cursors_[0].FindRowidRange(leaf.min_rowid, leaf.max_rowid)
                              : cursors_[0].FindLeafRows(leaf.page_number).value_or(RowRange{});
    return rows.size() <= kMaxLeafCellCount ? rows : RowRange{};
  }

  void CopyLeaf(const TreeLeaf& leaf, RowRange rows) {
    for (uint64_t row = rows.begin; row < rows.end; ++row) {
      if (tree_.is_table) pending_rowids_.push_back(cursors_[0].GetRowid(row).integer);
      for (size_t index = 0; index < cursors_.size(); ++index) {
        for (size_t slot = 0; slot < pending_values_[index].size(); ++slot) {
          pending_values_[index][slot].push_back(cursors_[index].GetValue(row, slot));
        }
      }
    }
    if (overflow_cursor_) {
      std::ranges::move(FindOverflowRows(*overflow_cursor_, tree_.is_table, leaf.page_number,
                                         leaf.min_rowid, leaf.max_rowid),
                        std::back_inserter(result_.overflow_rows));
    }
    FinishLeaf(leaf.page_number, rows.size());
  }

  EncodedLeaves TakeResult() {
    if (pending_row_count_ != 0) EncodeChunk(pending_row_count_);
    return std::move(result_);
  }

 private:
  // An update in place changes an overflow page without its leaf, so no patch records it. Join
  // columns seldom change, and the others are better unknown than stale.
  void AppendValues(LeafCells& leaf) {
    images_.push_back(leaf.image);
    for (size_t index = 0; index < tree_.sections.size(); ++index) {
      const SectionEntry& section = tree_.sections[index];
      for (size_t slot = 0; slot < section.columns.size(); ++slot) {
        AppendColumnValues(leaf, section.columns[slot], IsEssential(section.priority),
                           pending_values_[index][slot]);
      }
    }
    images_.insert(images_.end(), leaf.strings.begin(), leaf.strings.end());
  }

  void FinishLeaf(PageNumber page_number, size_t row_count) {
    if (!tree_.is_table) {
      for (SectionPart& part : result_.parts) part.AddLeaf(page_number, row_count);
    }
    pending_row_count_ += row_count;
    while (pending_row_count_ >= kMaxChunkRowCount) EncodeChunk(kMaxChunkRowCount);
  }

  // Encodes and removes the first `row_count` pending rows.
  void EncodeChunk(size_t row_count) {
    const auto rowids = std::span(pending_rowids_).first(tree_.is_table ? row_count : 0);
    for (size_t index = 0; index < result_.parts.size(); ++index) {
      result_.parts[index].AddChunk(row_count, rowids, pending_values_[index]);
      for (std::vector<Value>& values : pending_values_[index])
        values.erase(values.begin(), values.begin() + static_cast<ptrdiff_t>(row_count));
    }
    pending_rowids_.erase(pending_rowids_.begin(), pending_rowids_.begin() + std::ssize(rowids));
    pending_row_count_ -= row_count;
  }

  const TreeEntry& tree_;
  int max_join_position_ = -1;
  std::vector<SectionCursor> cursors_;
  std::optional<SectionCursor> overflow_cursor_;
  std::vector<Bytes> images_;  // Pending values point into these and into the cursors.
  std::vector<std::vector<std::vector<Value>>> pending_values_;  // By section, slot and row.
  std::vector<int64_t> pending_rowids_;
  size_t pending_row_count_ = 0;
  EncodedLeaves result_;
};

}  // namespace

Result<EncodedLeaves> EncodeLeaves(PageSource& pages, uint32_t usable_size, const TreeEntry& tree,
                                   std::span<const TreeLeaf> leaves,
                                   const PreviousSections* previous) {
  LeafEncoder encoder(tree, previous);
  std::vector<RowRange> previous_rows;  // Corresponds to `leaves`.
  std::vector<PageNumber> page_numbers;
  for (const TreeLeaf& leaf : leaves) {
    const bool is_changed = previous == nullptr || previous->patches->IsChanged(leaf.page_number);
    previous_rows.push_back(is_changed ? RowRange{} : encoder.FindPreviousRows(leaf));
    if (previous_rows.back().size() == 0) page_numbers.push_back(leaf.page_number);
  }
  LeafBatch batch(pages, usable_size, tree.is_table);
  RETURN_IF_ERROR(batch.ReadLeaves(page_numbers));
  RETURN_IF_ERROR(batch.ReadOverflow(encoder.GetMaxJoinPosition()));
  for (size_t index = 0; index < leaves.size(); ++index) {
    if (previous_rows[index].size() != 0) {
      encoder.CopyLeaf(leaves[index], previous_rows[index]);
      continue;
    }
    ASSIGN_OR_RETURN(LeafCells leaf, batch.TakeNextLeaf());
    encoder.AddLeaf(leaves[index].page_number, std::move(leaf));
  }
  return encoder.TakeResult();
}

}  // namespace coldpage
