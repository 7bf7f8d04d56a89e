#pragma once

#include "prefetch/interpreter/cursor.h"
#include "prefetch/pages/tree_path.h"

namespace coldpage {

// A cursor on a B-tree of the database. It predicts each leaf that it enters, and reads the cells
// from the leaf if it is resident, or else from its join index summary. A leaf with neither is one
// row of unknown values.
class TreeCursor : public Cursor {
 public:
  // `key_info` is empty for a table. Without `needs_cells` no value of the tree affects the pages
  // that are read, so leaves are decoded only to count the first rows of a loop.
  TreeCursor(PlanState& state, PageNumber root_page, KeyInfo key_info, bool needs_cells);

  Truth Seek(const SeekRequest& request) override;
  std::optional<Register> CompletePrefix(Key key) override;
  Truth Find(Key key) override;
  Truth Advance(bool is_backward) override;
  std::partial_ordering CompareRow(Key key) override;
  Register ReadColumn(int column) override;
  void PredictColumn(int column) override;
  void PredictValue(int column) override;
  double CountRows() override;
  double EstimateRemainingRowCount(bool is_backward, Key end_key) override;
  void Insert(const Register* rowid, Key fields, bool is_uncertain) override;
  void Delete() override;
  void DeleteEntry(Key key, const Register& rowid, bool is_uncertain) override;
  Register CreateRowid() override;

  PageNumber GetRootPage() const { return root_page_; }
  // Returns the leaves from the current one to that of `end_key`, if the current one is known.
  std::optional<LeafRange> GetRemainingLeaves(bool is_backward, Key end_key);
  // Predicts the leaves from `first_key` to `last_key` with their overflow pages, at most
  // `max_leaf_count` of them. Both keys are exact, and in an index they can be empty.
  void PredictRange(Key first_key, Key last_key, size_t max_leaf_count);

 private:
  enum class Position : uint8_t {
    kNoRow,
    kCell,         // Cell `cell_index_` of a resident or summarized leaf.
    kSeparator,    // The index entry `separator_`, which follows the path's leaf.
    kOpaqueLeaf,   // The rows of the path's leaf.
    kUnknownLeaf,  // A row of a seek with an unknown key.
    kWrittenRow,
  };

  // The arguments of the last LoadLeaf. Consecutive seeks often enter the same leaf.
  struct LoadedLeaf {
    PageNumber page_number = 0;
    bool decodes_cells = false;
    bool has_key = false;

    bool operator==(const LoadedLeaf&) const = default;
  };

  bool IsTable() const { return key_info_.empty(); }
  // Requires that `payload` is an index entry.
  std::partial_ordering ComparePayload(std::string_view payload, Key key) const;
  // Moves `path` to the first leaf that can hold an entry at or after `key`, or strictly after it.
  // With `is_upper_bound`, it moves to the last leaf that can hold the first such entry.
  void DescendToKey(TreePath& path, Key key, bool is_after_equal, bool is_upper_bound);
  void LoadLeaf(bool decodes_cells);
  void EnterLeaf(bool decodes_cells);
  Truth AdvanceOneRow(bool is_backward);
  Truth EnterAdjacentLeaf(bool is_backward);
  // Returns whether the row's order against the key of an equality seek is unknown, although a
  // later column rules out a match.
  bool IsRowExcluded();
  // As Seek, but ignores the entries that the planned statements wrote.
  Truth SeekStoredRow(const SeekRequest& request);
  // Moves from the first row that can match the key of a single-row seek to the likeliest one.
  // Returns false if several are equally likely.
  bool ChooseCandidateRow();
  // Returns how many bytes of the seek key the row is known to have, or nullopt if it differs.
  std::optional<size_t> CountMatchedBytes();
  Truth SeekInLeaf(const SeekRequest& request);
  Truth SeekUnknownKey(const SeekRequest& request);
  // Records the leaves from `path_` to `last_candidate_`. Returns whether they need another round.
  bool RecordUnknownSeek(int round_count);
  // Sets `row_count` for a row that may precede the start of the range.
  void CheckRangeStart();
  double EstimateLeafRowCount() const;
  Register ReadCellColumn(const Cell& cell, int column);
  Register ReadSummaryColumn(int column);
  Register ReadOpaqueColumn(int column) const;
  // Returns whether `column` is known to have no bytes in the row, or in all rows of an opaque
  // leaf.
  bool IsColumnEmpty(int column);
  // See Prediction::PredictOverflow.
  int PredictRowOverflow(int column);

  // tree_cursor_writes.cc
  // `inserted_bytes` is nullopt for a deletion.
  void PredictRebalance(std::optional<size_t> inserted_bytes);
  void PredictSiblings(const TreePath& path, size_t max_distance);
  // Predicts the pages that freeing the current row reads.
  void PredictRemoval();
  void RecordWrittenRow(const Register* rowid, Key fields, bool is_uncertain);
  bool FindWrittenRow(Key key);
  // Moves to the newest written index entry before `end_index` that matches the last seek.
  bool FindWrittenEntry(size_t end_index);
  Truth AdvanceFromWrittenEntry();
  // Searches the leaves that `key` can reach for the entry with `rowid`, and moves `path_` to its
  // leaf, or to the leaf before it if an interior page holds it.
  bool FindRowidLeaf(Key key, int64_t rowid);

  PlanState& state_;
  PageNumber root_page_;
  KeyInfo key_info_;
  bool needs_cells_;
  TreePath path_;
  std::optional<TreePath> last_candidate_;  // The last leaf that a key that is not exact can reach.
  Position position_ = Position::kNoRow;
  LoadedLeaf loaded_leaf_;
  const BtreePage* page_ = nullptr;
  ResidentPage leaf_buffer_;
  LeafSummary* summary_ = nullptr;
  size_t cell_count_ = 0;
  size_t cell_index_ = 0;
  Cell separator_;
  Key written_row_;
  size_t written_entry_index_ = 0;
  std::vector<Register> key_;  // Of the last seek.
  bool is_equality_ = false;
  bool is_backward_ = false;
  bool is_key_known_ = false;      // The current row has the columns of `key_`.
  bool is_start_pending_ = false;  // No row has been certain to lie after `key_`.
  size_t entered_leaf_count_ = 0;  // Since the last seek.
  int predicted_column_ = -1;      // The last column of the row that was predicted.
  int row_round_count_ = 1;
  UnknownSeeks* unknown_seeks_ = nullptr;
};

}  // namespace coldpage
