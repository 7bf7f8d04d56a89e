#include "prefetch/virtual_tables/full_text_cursor.h"

#include <algorithm>
#include <numeric>

namespace coldpage {
namespace {

// Most searches under a LIMIT end within this many matches, which take about 0.1 ms to list.
constexpr size_t kFirstMatchCount = 1024;
// Writes since the build of a term section can have removed some of its best rows, so one in this
// many does not count toward a LIMIT.
constexpr size_t kUncountedRankInterval = 8;

}  // namespace

FullTextCursor::FullTextCursor(FullTextTable& table, PlanState& state, const Program& program)
    : table_(table),
      schema_(table.GetSchema()),
      state_(state),
      content_(state, schema_.content_root, {}, true) {
  state_.budget.AddSteps(program.routines[0].instructions.size() / 8);
  for (const Instruction& instruction : program.routines[0].instructions) {
    const Opcode opcode = instruction.opcode;
    has_limit_ = has_limit_ || opcode == Opcode::kDecrJumpZero || opcode == Opcode::kIfNotZero;
    reads_rank_ = reads_rank_ || (opcode == Opcode::kFunction && instruction.text == "bm25") ||
                  (opcode == Opcode::kVColumn && IsRankColumn(instruction.p2));
  }
}

Truth FullTextCursor::Filter(int plan_flags, std::string_view plan, Key arguments) {
  query_ = table_.GetIndex().DecodePlan(plan_flags, plan, arguments);
  matches_ = nullptr;
  ranked_rows_ = nullptr;
  next_position_ = 0;
  match_index_.reset();
  is_scan_ = is_content_predicted_ = has_next_match_ = false;
  row_count = 1;
  if (query_.expressions.empty()) return query_.rowid ? FindMatch(*query_.rowid) : StartScan();
  FullTextQuery query = query_;
  query.is_backward = query.is_backward && !query.orders_by_rank && !query.rowid;
  if (query.min_rowid) query.AddCondition("rowid", ">=", *query.min_rowid);
  if (query.max_rowid) query.AddCondition("rowid", "<=", *query.max_rowid);
  const bool is_ranked = reads_rank_ || query.orders_by_rank;
  search_ = table_.StartSearch(query, has_limit_ && !is_ranked && !query.rowid);
  if (search_->matches) matches_ = &*search_->matches;
  if (search_->estimate) matches_ = search_->estimate.get();
  added_rowid_ = search_->added_rowid;
  if (search_->lists_candidates) row_count = 0;
  if (query.rowid) return FindMatch(*query.rowid);
  if (is_ranked) RankMatches();
  return EnterMatch();
}

Truth FullTextCursor::StartScan() {
  rowid_ = Register::CreateUnknown(1);
  is_scan_ = schema_.content_root != 0;
  if (!is_scan_) return Truth::kUnknown;
  const std::optional<Register>& start = query_.is_backward ? query_.max_rowid : query_.min_rowid;
  return EnterScannedRow(
      content_.Seek({.key = start ? Key(&*start, 1) : Key(), .is_backward = query_.is_backward}));
}

Truth FullTextCursor::EnterScannedRow(Truth has_row) {
  const std::optional<Register>& end = query_.is_backward ? query_.min_rowid : query_.max_rowid;
  if (has_row == Truth::kFalse) return has_row;
  if (end) {
    const std::partial_ordering order = content_.CompareRow(Key(&*end, 1));
    if (query_.is_backward ? std::is_lt(order) : std::is_gt(order)) return Truth::kFalse;
  }
  rowid_ = content_.ReadColumn(kRowidColumn);
  row_count = content_.row_count;
  content_.PredictColumn(schema_.last_content_column);
  is_content_predicted_ = true;
  return has_row;
}

Truth FullTextCursor::FindMatch(const Register& rowid) {
  if (rowid.IsNull()) return Truth::kFalse;
  rowid_ = rowid.IsExact() ? state_.values.Cast(rowid, 'D') : rowid;
  if (query_.expressions.empty()) {
    PredictContent();
    if (schema_.content_root == 0) table_.PredictDocumentSize(rowid_);
    return Truth::kUnknown;
  }
  if (!rowid_.IsInteger() || matches_ == nullptr ||
      !matches_->ListRows(FullTextMatches::kMaxRowCount)) {
    // Few rows of the outer loop match, so their pages are predicted once it is known which.
    rowid_ = Register::CreateUnknown(std::max<int>(rowid_.round_count, search_->round_count));
    return Truth::kUnknown;
  }
  const std::vector<int64_t>& rowids = matches_->GetRowids();
  const auto match = std::ranges::lower_bound(rowids, rowid_.integer);
  if (match == rowids.end() || *match != rowid_.integer) {
    const bool is_added = search_->estimate && rowid_.integer > search_->estimate->GetLastRowid();
    return is_added ? Truth::kUnknown : Truth::kFalse;
  }
  match_index_ = match - rowids.begin();
  return Truth::kTrue;
}

// A rank needs the size of its row. The order of the rows matters only under a LIMIT.
void FullTextCursor::RankMatches() {
  if (search_->estimate) table_.PredictDocumentSizes(matches_->GetRowids());
  if (added_rowid_) table_.PredictDocumentSize(*added_rowid_);
  if (matches_ != nullptr && has_limit_ && query_.orders_by_rank) {
    ranked_rows_ = matches_->RankRows(query_.is_backward);
    if (ranked_rows_ != nullptr) return;
  } else if (search_->estimate) {
    return;
  }
  const bool is_listed = matches_ != nullptr && matches_->ListRows(FullTextMatches::kMaxRowCount);
  if (!is_listed || matches_->GetRowids().size() >= FullTextMatches::kMaxRowCount) {
    table_.PredictDocumentSize(Register::CreateUnknown(search_->round_count));
  }
  if (!is_listed) {
    matches_ = nullptr;
    return;
  }
  const std::vector<int64_t>& rowids = matches_->GetRowids();
  if (table_.PredictDocumentSizes(rowids) || !has_limit_) return;
  // The sizes take a round. Fetching the content of every match with them saves another.
  if (!table_.TrySelectContent(rowids.size())) matches_ = nullptr;
}

Truth FullTextCursor::EnterMatch() {
  is_content_predicted_ = false;
  match_index_.reset();
  has_next_match_ = false;
  // A LIMIT must not end the loop before those rows. Otherwise they come last, because their
  // unknown values would make a sorter keep every later row.
  if (added_rowid_ && (ranked_rows_ != nullptr || query_.is_backward)) return EnterAddedRows();
  const size_t position = next_position_++;
  if (ranked_rows_ != nullptr) {
    if (position >= ranked_rows_->size()) return Truth::kFalse;
    return EnterListedMatch(position, (*ranked_rows_)[position].rowid);
  }
  const bool is_complete =
      matches_ != nullptr &&
      matches_->ListRows(has_limit_ && position < kFirstMatchCount ? kFirstMatchCount
                                                                   : FullTextMatches::kMaxRowCount);
  if (matches_ != nullptr && position < matches_->GetRowids().size()) {
    return EnterListedMatch(position, matches_->GetRowids()[position]);
  }
  if (is_complete) return added_rowid_ ? EnterAddedRows() : Truth::kFalse;
  // Under a LIMIT, the rows of a ranked search are known one round after their sizes can be named.
  const bool awaits_ranks = has_limit_ && (reads_rank_ || query_.orders_by_rank);
  rowid_ = Register::CreateUnknown(search_->round_count + (awaits_ranks ? 1 : 0));
  return Truth::kUnknown;
}

Truth FullTextCursor::EnterListedMatch(size_t position, int64_t rowid) {
  match_index_ = position;
  rowid_ = Value::CreateInteger(rowid);
  has_next_match_ = true;
  const MatchEstimate* estimate = search_->estimate.get();
  const bool is_in_order = ranked_rows_ != nullptr || !query_.orders_by_rank;
  const bool is_spare = estimate && ranked_rows_ && position % kUncountedRankInterval == 0;
  row_count = estimate && estimate->IsSuperset() ? kUncertainRowCount : 1;
  if (search_->lists_candidates || (has_limit_ && !is_in_order) || is_spare) row_count = 0;
  if (search_->lists_candidates) PredictContent();
  return Truth::kTrue;
}

Truth FullTextCursor::EnterAddedRows() {
  rowid_ = *std::exchange(added_rowid_, std::nullopt);
  has_next_match_ = true;
  row_count = 0;
  return Truth::kTrue;
}

Truth FullTextCursor::Advance(bool /*is_backward*/) {
  if (is_scan_) return EnterScannedRow(content_.Advance(query_.is_backward));
  return has_next_match_ ? EnterMatch() : Truth::kFalse;
}

// The declared columns are followed by a hidden one with the table's name, and then by the rank in
// FTS5 and by the docid in FTS3.
Register FullTextCursor::ReadColumn(int column) {
  if (IsRankColumn(column)) return ReadScore("rank", {});
  if (column < 0 || std::cmp_equal(column, schema_.columns.size() + 1)) return rowid_;
  if (std::cmp_less(column, schema_.columns.size()) && schema_.content_root != 0) {
    PredictContent();
    const std::optional<int> content_column = schema_.columns[column].content_column;
    if (content_column == kRowidColumn) return rowid_;
    if (content_column) return content_.ReadColumn(*content_column);
  }
  return Register::CreateUnknown(rowid_.round_count + 1);
}

Register FullTextCursor::ReadScore(const std::string& expression, Key parameters) {
  if (query_.rowid) table_.PredictDocumentSize(rowid_);
  if (!has_limit_ || !match_index_ || !IsExactKey(parameters)) return Register::CreateUnknown(1);
  if (ranked_rows_ != nullptr) {
    if (expression != "rank") return Register::CreateUnknown(1);
    return Value::CreateReal((*ranked_rows_)[*match_index_].rank);
  }
  const std::vector<double>* scores = matches_->ComputeScores(expression, parameters);
  if (scores == nullptr || *match_index_ >= scores->size()) return Register::CreateUnknown(1);
  return Value::CreateReal((*scores)[*match_index_]);
}

void FullTextCursor::PredictColumn(int column) {
  if (std::cmp_less(column, schema_.columns.size())) PredictContent();
}

Register FullTextCursor::CallFunction(std::string_view name, Key arguments) {
  if (name == "snippet" || name == "highlight" || name == "offsets") PredictContent();
  // The format character l requests the lengths of the row's columns.
  if (name == "matchinfo" && arguments.size() > 1 &&
      arguments[1].bytes.find('l') != std::string_view::npos) {
    table_.PredictDocumentSize(rowid_);
  }
  if (name != "bm25") return Register::CreateUnknown(GetRoundCount(arguments));
  std::string expression = "bm25(" + QuoteIdentifier(schema_.name);
  for (size_t index = 1; index < arguments.size(); ++index) expression += ", ?";
  return ReadScore(expression + ")", arguments.subspan(1));
}

// The module reads all columns of a row at once.
void FullTextCursor::PredictContent() {
  if (std::exchange(is_content_predicted_, true)) return;
  table_.PredictContentLookup(rowid_);
  if (schema_.content_root == 0) return;
  content_.Find(Key(&rowid_, 1));
  content_.PredictColumn(schema_.last_content_column);
}

}  // namespace coldpage
