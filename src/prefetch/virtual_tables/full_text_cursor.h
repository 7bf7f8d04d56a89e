#pragma once

#include "prefetch/virtual_tables/full_text_table.h"

namespace coldpage {

// A cursor on a full-text table. It returns the matches that can be listed, then one unknown row if
// there can be others. Without a full-text condition it returns the rows of the content table.
class FullTextCursor final : public Cursor {
 public:
  FullTextCursor(FullTextTable& table, PlanState& state, const Program& program);

  Truth Filter(int plan_flags, std::string_view plan, Key arguments) override;
  Truth Advance(bool is_backward) override;
  Register ReadColumn(int column) override;
  void PredictColumn(int column) override;
  Register CallFunction(std::string_view name, Key arguments) override;
  bool IsOrdered() const override { return is_scan_ || (match_index_ && row_count > 0); }

 private:
  Truth StartScan();
  Truth EnterScannedRow(Truth has_row);
  Truth FindMatch(const Register& rowid);
  Truth EnterMatch();
  Truth EnterListedMatch(size_t position, int64_t rowid);
  // Moves to one row that stands for those that an estimate lacks.
  Truth EnterAddedRows();
  void RankMatches();
  bool IsRankColumn(int column) const {
    return schema_.is_fts5 && std::cmp_greater(column, schema_.columns.size());
  }
  Register ReadScore(const std::string& expression, Key parameters);
  void PredictContent();

  FullTextTable& table_;
  const FullTextSchema& schema_;
  PlanState& state_;
  bool has_limit_ = false;  // The program has one, on any loop.
  bool reads_rank_ = false;
  FullTextQuery query_;
  std::shared_ptr<FullTextSearch> search_;
  MatchList* matches_ = nullptr;  // Of `search_`. Null if they are not followed.
  const std::vector<RankedRow>* ranked_rows_ = nullptr;  // Of `matches_`. Null for rowid order.
  size_t next_position_ = 0;
  std::optional<size_t> match_index_;  // Of the current row, in `ranked_rows_` or `matches_`.
  Register rowid_;
  std::optional<Register> added_rowid_;  // Of `search_`, until the cursor has been on that row.
  bool has_next_match_ = false;
  bool is_scan_ = false;
  TreeCursor content_;
  bool is_content_predicted_ = false;  // For the current row.
};

}  // namespace coldpage
