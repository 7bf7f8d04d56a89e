#pragma once

#include "prefetch/fts5_schema.h"
#include "prefetch/tree_cursor.h"

namespace coldpage {

// A cursor on an FTS5 table. From %_idx it predicts the %_data rows that hold each term's doclist.
// Once those are resident, FTS5 itself lists the matches on the planner connection, and the cursor
// predicts their %_docsize and content rows.
class Fts5Cursor : public Cursor {
 public:
  // `calls_rank_function` is whether the program calls bm25().
  Fts5Cursor(PageView& view, PlannerConnection& connection, Fts5Schema schema,
             bool calls_rank_function);

  Truth Filter(int plan_flags, std::string_view plan, Key arguments) override;
  Truth Advance(bool is_backward) override;
  Register ReadColumn(int column) override;
  void PredictColumn(int column) override;
  Register CallFunction(std::string_view name, Key arguments) override;

  // Predicts the pages that xUpdate with `arguments` and the following commit read.
  void PredictUpdate(Key arguments);

 private:
  // Returns the segment numbers in %_idx. Sets `is_complete` to false if some are not known.
  std::vector<int64_t> ListSegments(bool& is_complete);
  void PredictDoclists(std::string_view query);
  void PredictDoclist(int64_t segment, const Fts5Term& term);
  // Returns the page of the first %_idx entry from `term` on, or before it, in `segment`.
  Register FindIndexEntry(int64_t segment, const Register& term, bool is_backward);
  void PredictContent();
  void FindMatches(const std::string& conditions, Key arguments, int plan_flags);

  PageView& view_;
  PlannerConnection& connection_;
  Fts5Schema schema_;
  bool calls_rank_function_;
  TreeCursor data_;
  TreeCursor index_;
  TreeCursor docsize_;
  TreeCursor content_;
  std::vector<Row> matches_;  // The rowid, and the rank if it is known.
  size_t match_index_ = 0;
  bool is_scan_ = false;  // There is no full-text condition, so `content_` supplies the rows.
  bool is_backward_ = false;
};

}  // namespace coldpage
