#include "prefetch/fts5_cursor.h"

#include <algorithm>
#include <charconv>
#include <climits>

#include "sql/tokenizer.h"

namespace coldpage {
namespace {

// Flags in the plan number of xFilter.
constexpr int kOrderByRankFlag = 0x20;
constexpr int kDescendingFlag = 0x80;

// A %_data rowid is a segment number, a bit for doclist index pages, a height and a page number.
constexpr int kSegmentShift = 37;
constexpr int64_t kDoclistIndexBit = int64_t{1} << 36;
constexpr int kHeightShift = 31;
constexpr int64_t kMaxSegmentPage = (int64_t{1} << kHeightShift) - 1;
constexpr int64_t kMaxSegment = 0xffff;
constexpr int kIndexPageColumn = 2;  // Twice the page number, plus 1 with a doclist index.

constexpr size_t kMaxSegmentCount = 256;
constexpr size_t kMaxDoclistLeafCount = 512;
constexpr size_t kMaxUnrankedMatchCount = 2000;
// The content of this many matches is fetched before their ranks are known.
constexpr size_t kMaxSpeculativeMatchCount = 200;
constexpr size_t kQueryStepCount = 5000;

void PredictRowids(TreeCursor& table, int64_t first, int64_t last, size_t max_leaf_count) {
  const Register first_key = Value::CreateInteger(first);
  const Register last_key = Value::CreateInteger(last);
  table.PredictRange(Key(&first_key, 1), Key(&last_key, 1), max_leaf_count);
}

}  // namespace

Fts5Cursor::Fts5Cursor(PageView& view, PlannerConnection& connection, Fts5Schema schema,
                       bool calls_rank_function)
    : view_(view),
      connection_(connection),
      schema_(std::move(schema)),
      calls_rank_function_(calls_rank_function),
      data_(view, schema_.data_root, {}, false),
      index_(view, schema_.index_root, KeyInfo(2), true),
      docsize_(view, schema_.docsize_root, {}, false),
      content_(view, schema_.content_root, {}, false) {}

std::vector<int64_t> Fts5Cursor::ListSegments(bool& is_complete) {
  std::vector<int64_t> segments;
  Register segment = Value::CreateInteger(0);
  while (index_.Seek({.key = Key(&segment, 1), .is_inclusive = false}) != Truth::kFalse) {
    const Register next = index_.ReadColumn(0);
    is_complete = next.IsInteger() && next.integer > segment.integer &&
                  next.integer <= kMaxSegment && segments.size() < kMaxSegmentCount;
    if (!is_complete) break;
    segment = next;
    segments.push_back(segment.integer);
  }
  return segments;
}

Register Fts5Cursor::FindIndexEntry(int64_t segment, const Register& term, bool is_backward) {
  const Register key[] = {Value::CreateInteger(segment), term};
  Truth has_row =
      index_.Seek({.key = key, .is_backward = is_backward, .is_inclusive = is_backward});
  // An entry of which only a prefix is known can be on either side of the term.
  while (has_row == Truth::kTrue && index_.ReadColumn(kIndexPageColumn).IsInteger() &&
         index_.CompareRow(key) == std::partial_ordering::unordered) {
    has_row = index_.Advance(is_backward);
  }
  if (has_row == Truth::kFalse) return Value::CreateNull();
  const Register row_segment = index_.ReadColumn(0);
  if (row_segment.IsInteger() && row_segment.integer != segment) return Value::CreateNull();
  return index_.ReadColumn(kIndexPageColumn);
}

void Fts5Cursor::PredictDoclist(int64_t segment, const Fts5Term& term) {
  if (view_.IsFull()) return;
  ValueContext& values = view_.GetValues();
  const Register first = FindIndexEntry(segment, values.CreateBlob(term.key), true);
  const Register next = FindIndexEntry(
      segment, values.CreateBlob(term.is_prefix ? term.key + '\xff' : term.key), false);
  const int64_t base = segment << kSegmentShift;
  if (first.IsUnknown() || next.IsUnknown()) {
    const Register rowid = Register::CreateBounded(base, base + kMaxSegmentPage, 1);
    data_.Find(Key(&rowid, 1));
    return data_.PredictColumn(INT_MAX);
  }
  // The doclist can end on the page where the next entry's term starts.
  const int64_t first_page = first.IsInteger() ? (first.integer >> 1) & kMaxSegmentPage : 1;
  const int64_t last_page = (next.IsInteger() ? next.integer >> 1 : -1) & kMaxSegmentPage;
  PredictRowids(data_, base + first_page, base + std::max(first_page, last_page),
                kMaxDoclistLeafCount);
  if (!first.IsInteger() || (first.integer & 1) == 0) return;
  for (int64_t height = 0; height < 2; ++height) {
    const int64_t rowid = base + kDoclistIndexBit + (height << kHeightShift) + first_page;
    PredictRowids(data_, rowid, rowid + 1, 2);
  }
}

void Fts5Cursor::PredictDoclists(std::string_view query) {
  view_.AddSteps(query.size());
  bool is_complete = true;
  const std::vector<int64_t> segments = ListSegments(is_complete);
  for (const Fts5Term& term : ListFts5Terms(connection_, schema_, query)) {
    for (const int64_t segment : segments) PredictDoclist(segment, term);
  }
  if (is_complete) return;
  // Without the join index, the segments are listed from %_idx itself in the next round.
  const Register unknown = Register::CreateUnknown(1);
  data_.Find(Key(&unknown, 1));
  index_.PredictRange(Key(), Key(), kMaxDoclistLeafCount);
}

void Fts5Cursor::FindMatches(const std::string& conditions, Key arguments, int plan_flags) {
  const auto run_query = [&](std::string_view columns, const std::string& ending) {
    view_.AddSteps(kQueryStepCount);
    auto rows = connection_.RunQuery(fmt::format("SELECT {} FROM {} WHERE 1{} {}", columns,
                                                 QuoteIdentifier(schema_.name), conditions, ending),
                                     arguments, view_.GetValues());
    if (!rows) return false;
    matches_ = *std::move(rows);
    return true;
  };
  const bool orders_by_rank = (plan_flags & kOrderByRankFlag) != 0;
  const bool needs_rank = (orders_by_rank || calls_rank_function_) && schema_.docsize_root != 0;
  const std::string order = fmt::format("ORDER BY {} {}", orders_by_rank ? "rank" : "rowid",
                                        is_backward_ ? "DESC" : "ASC");
  if (!needs_rank && run_query("rowid", fmt::format("{} LIMIT {}", order, kMaxUnrankedMatchCount)))
    return;
  if (needs_rank && run_query("rowid, rank", order)) return;
  const bool has_rowids = needs_rank && run_query("rowid", "");
  view_.PredictPage(schema_.data_root, connection_.GetAbsentPage());
  if (!has_rowids) matches_ = {{Register::CreateUnknown(1)}};
  if (!needs_rank) return;
  for (const Row& match : matches_) docsize_.Find(match);
  row_count = 0;
  if (!has_rowids || matches_.size() > kMaxSpeculativeMatchCount) {
    matches_ = {{Register::CreateUnknown(has_rowids ? 1 : 2)}};
  }
}

// `plan` has a letter for each argument: M, L or G with a column for MATCH, LIKE and GLOB, r for
// the rank function, and a comparison operator for the rowid.
Truth Fts5Cursor::Filter(int plan_flags, std::string_view plan, Key arguments) {
  is_backward_ = (plan_flags & kDescendingFlag) != 0;
  is_scan_ = true;
  match_index_ = 0;
  row_count = 1;
  matches_ = {{Register::CreateUnknown(GetRoundCount(arguments) + 1)}};
  std::string conditions;
  SeekRequest scan{.is_backward = is_backward_};
  for (size_t index = 0; index < arguments.size() && !plan.empty(); ++index) {
    const char kind = plan[0];
    size_t column = 0;
    const char* end = std::from_chars(plan.data() + 1, plan.data() + plan.size(), column).ptr;
    plan.remove_prefix(end - plan.data());
    if (kind == '=' || kind == '<' || kind == '>') {
      conditions += fmt::format(" AND rowid {}= ?", kind);
      if (kind == '=' || (kind == '<') == is_backward_) scan.key = arguments.subspan(index, 1);
      scan.is_single_row = scan.is_equality = kind == '=';
      continue;
    }
    const bool is_column = column < schema_.column_names.size();
    conditions += fmt::format(
        " AND {} {} ?",
        kind == 'r' ? "rank"
                    : QuoteIdentifier(is_column ? schema_.column_names[column] : schema_.name),
        kind == 'L'   ? "LIKE"
        : kind == 'G' ? "GLOB"
                      : "MATCH");
    if (kind == 'r') continue;
    is_scan_ = false;
    if (arguments[index].IsExact() && !view_.IsFull())
      PredictDoclists(view_.GetValues().ConvertToUtf8Text(arguments[index]));
  }
  if (is_scan_ && scan.is_single_row) matches_ = {{scan.key[0]}};
  is_scan_ = is_scan_ && !scan.is_single_row && schema_.content_root != 0;
  if (is_scan_) return content_.Seek(scan);
  if (IsExactKey(arguments) && !scan.is_single_row) FindMatches(conditions, arguments, plan_flags);
  if (matches_.empty()) return Truth::kFalse;
  return matches_[0][0].IsExact() ? Truth::kTrue : Truth::kUnknown;
}

Truth Fts5Cursor::Advance(bool /*is_backward*/) {
  if (!is_scan_) return ToTruth(++match_index_ < matches_.size());
  const Truth has_row = content_.Advance(is_backward_);
  row_count = content_.row_count;
  return has_row;
}

// The table's columns are followed by a hidden one with the table's name, and by the rank.
Register Fts5Cursor::ReadColumn(int column) {
  if (is_scan_)
    return column == kRowidColumn ? content_.ReadColumn(column) : Register::CreateUnknown(1);
  if (match_index_ >= matches_.size()) return Register::CreateUnknown(1);
  const Row& match = matches_[match_index_];
  if (column == kRowidColumn) return match[0];
  if (std::cmp_greater(column, schema_.column_names.size()) && match.size() > 1) return match[1];
  return Register::CreateUnknown(match[0].round_count + 1);
}

void Fts5Cursor::PredictColumn(int column) {
  if (std::cmp_less(column, schema_.column_names.size())) {
    PredictContent();
  } else if (std::cmp_greater(column, schema_.column_names.size()) && schema_.docsize_root != 0) {
    const Register rowid = ReadColumn(kRowidColumn);
    if (rowid.round_count < 2) docsize_.Find(Key(&rowid, 1));
  }
}

Register Fts5Cursor::CallFunction(std::string_view name, Key arguments) {
  const int rank_column = static_cast<int>(schema_.column_names.size()) + 1;
  if (name == "snippet" || name == "highlight") PredictContent();
  if (name == "bm25") PredictColumn(rank_column);
  // With column weights the order differs from that of the default rank.
  return name == "bm25" && arguments.size() == 1 ? ReadColumn(rank_column)
                                                 : Register::CreateUnknown(1);
}

// FTS5 reads every column of a content row.
void Fts5Cursor::PredictContent() {
  if (schema_.content_root == 0) return;
  if (const Register rowid = ReadColumn(kRowidColumn); !is_scan_) content_.Find(Key(&rowid, 1));
  content_.PredictColumn(INT_MAX);
}

void Fts5Cursor::PredictUpdate(Key arguments) {
  const bool has_own_content = schema_.content_root != 0 && !schema_.has_external_content;
  for (size_t index = 0; index < std::min<size_t>(arguments.size(), 2); ++index) {
    if (index == 0 && arguments[0].IsNull()) continue;
    const Register rowid =
        arguments[index].IsNull() ? Register(Value::CreateInteger(INT64_MAX)) : arguments[index];
    if (schema_.docsize_root != 0) docsize_.Insert(&rowid, {}, true);
    if (has_own_content || (index == 0 && schema_.content_root != 0))
      content_.Insert(&rowid, {}, true);
  }
  // The commit rewrites the structure record, and writes a segment with the lowest unused number.
  bool is_complete = true;
  int64_t new_segment = 1;
  for (const int64_t segment : ListSegments(is_complete))
    new_segment += segment == new_segment ? 1 : 0;
  for (const int64_t data_rowid : {int64_t{1}, new_segment << kSegmentShift}) {
    const Register rowid = Value::CreateInteger(data_rowid);
    data_.Insert(&rowid, {}, true);
  }
  const Register index_key[] = {Value::CreateInteger(new_segment), Value::CreateBlob("")};
  index_.Insert(nullptr, index_key, true);
}

}  // namespace coldpage
