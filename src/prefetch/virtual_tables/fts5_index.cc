// The index of an FTS5 table is a set of segments, which its structure record lists. %_idx maps the
// first term of each leaf of a segment to that leaf, which is a row of %_data.

#include <algorithm>
#include <charconv>

#include "btree/fts5_structure.h"
#include "prefetch/virtual_tables/full_text_index.h"
#include "prefetch/virtual_tables/shadow_table.h"

namespace coldpage {
namespace {

// Flags in the plan number of xFilter.
constexpr int kOrderByRankFlag = 0x20;
constexpr int kDescendingFlag = 0x80;

constexpr int kTermPageColumn = 2;  // Twice the leaf number, plus 1 with a doclist index.
// After each unit of this many flushed leaves, FTS5 merges as many leaves for each level.
constexpr int64_t kWorkUnitLeafCount = 64;
// The segments of a merge advance at about equal rates, but it stops only at the end of a doclist.
constexpr int64_t kMergeMarginFactor = 2;
// The query of a LIKE or GLOB pattern has a phrase for each character, and takes quadratic time.
constexpr size_t kMaxConvertedPatternBytes = 2 * kKiB;

// The options in %_config that affect writes, with their defaults.
struct Fts5Settings {
  int64_t leaf_bytes = 4050;
  int64_t automerge_segment_count = 4;
  int64_t crisis_segment_count = 16;
  bool has_secure_delete = false;
};

class Fts5Index final : public FullTextIndex {
 public:
  Fts5Index(PlanState& state, PlannerConnection& connection, const FullTextSchema& schema)
      : state_(state),
        connection_(connection),
        schema_(schema),
        data_(state, schema.blocks_root),
        terms_(state, FindTableRoot(connection, schema.name + "_idx"), KeyInfo(2), true) {
    const Register record = data_.ReadColumn(Value::CreateInteger(Fts5Structure::kRowid), 1);
    has_structure_ = record.IsExact();
    if (has_structure_) structure_ = ParseFts5Structure(record.bytes);
  }

  FullTextQuery DecodePlan(int plan_flags, std::string_view plan, Key arguments) const override;
  std::optional<std::vector<FullTextTerm>> ListTerms(std::string_view expression) override {
    return ListFts5Terms(connection_.GetHandle(), schema_, expression);
  }
  int PredictDoclists(const FullTextTerm& term, int64_t language_id, uint64_t max_bytes) override;
  void PredictUnknownRead(int round_count) override {
    const Register unknown = Register::CreateUnknown(round_count);
    data_.PredictRow(unknown);
    terms_.Find(Key(&unknown, 1));
  }
  void PredictFlush(const FullTextChanges& changes) override;

 private:
  // Returns the page column of the last entry of `segment` up to `key`, or of the first one after
  // it. Returns NULL if there is none.
  Register FindTermEntry(const Fts5Segment& segment, std::string_view key, bool is_backward);
  // Returns false if %_idx has to be fetched first.
  bool PredictSegmentDoclists(const Fts5Segment& segment, const FullTextTerm& term,
                              int64_t max_leaf_count);
  const Fts5Settings& GetSettings();
  // Predicts a merge of `level` that ends after about `max_leaf_count` leaves.
  void PredictMerge(const Fts5Level& level, int64_t max_leaf_count);
  void PredictAppend(const Fts5Segment& segment);

  PlanState& state_;
  PlannerConnection& connection_;
  const FullTextSchema& schema_;
  ShadowTable data_;
  TreeCursor terms_;
  bool has_structure_ = false;
  Fts5Structure structure_;
  std::optional<Fts5Settings> settings_;
};

// `plan` has a letter for each argument: M, L or G with a column for MATCH, LIKE and GLOB, r for
// the rank function, and a comparison operator for the rowid.
FullTextQuery Fts5Index::DecodePlan(int plan_flags, std::string_view plan, Key arguments) const {
  FullTextQuery query{.orders_by_rank = (plan_flags & kOrderByRankFlag) != 0,
                      .is_backward = (plan_flags & kDescendingFlag) != 0};
  for (const Register& argument : arguments) {
    if (plan.empty()) break;
    const char kind = plan[0];
    size_t column = 0;
    const char* end = std::from_chars(plan.data() + 1, plan.data() + plan.size(), column).ptr;
    plan.remove_prefix(end - plan.data());
    if (kind == '=') query.rowid = argument;
    if (kind == '>') query.min_rowid = argument;
    if (kind == '<') query.max_rowid = argument;
    if (kind == 'r') query.AddCondition("rank", "MATCH", query.rank_function.emplace(argument));
    if (kind != 'M' && kind != 'L' && kind != 'G') continue;
    Register expression = argument;
    // SQLite would also test a pattern against the content of each row that the index returns.
    if (ValueContext& values = state_.values; kind != 'M' && argument.IsExact()) {
      expression = argument.bytes.size() > kMaxConvertedPatternBytes || state_.budget.IsFull()
                       ? Register::CreateUnknown(1)
                       : values.CreateText(ConvertPatternToQuery(values.ConvertToUtf8Text(argument),
                                                                 kind == 'G'));
      if (expression.IsExact() && expression.bytes.empty()) continue;
    }
    query.AddCondition(schema_.GetColumnName(column), "MATCH", expression);
    query.expressions.push_back({expression, column});
  }
  return query;
}

Register Fts5Index::FindTermEntry(const Fts5Segment& segment, std::string_view key,
                                  bool is_backward) {
  const Register entry[] = {Value::CreateInteger(segment.id), Value::CreateBlob(key)};
  Truth has_row =
      terms_.Seek({.key = entry, .is_backward = is_backward, .is_inclusive = is_backward});
  // An entry of which only a prefix is known can be on either side of the key.
  while (has_row == Truth::kTrue && terms_.ReadColumn(kTermPageColumn).IsInteger() &&
         terms_.CompareRow(entry) == std::partial_ordering::unordered) {
    has_row = terms_.Advance(is_backward);
  }
  if (has_row == Truth::kFalse) return Value::CreateNull();
  const Register segment_id = terms_.ReadColumn(0);
  if (segment_id.IsInteger() && segment_id.integer != segment.id) return Value::CreateNull();
  return terms_.ReadColumn(kTermPageColumn);
}

bool Fts5Index::PredictSegmentDoclists(const Fts5Segment& segment, const FullTextTerm& term,
                                       int64_t max_leaf_count) {
  data_.PredictRows(segment.GetTombstoneRowid(0),
                    segment.GetTombstoneRowid(segment.tombstone_page_count - 1));
  const std::string key = static_cast<char>('0' + term.index_number) + term.text;
  const Register first = FindTermEntry(segment, key, true);
  const Register next = FindTermEntry(segment, term.is_prefix ? key + '\xff' : key, false);
  if (first.IsUnknown() || next.IsUnknown()) {
    data_.PredictRow(Register::CreateBounded(segment.GetLeafRowid(0), segment.GetMaxRowid(), 1));
    return false;
  }
  // The doclist can end on the leaf where the next entry's term starts.
  const int64_t first_leaf = std::clamp(first.integer >> 1, segment.first_leaf, segment.last_leaf);
  const int64_t last_leaf =
      std::clamp(next.IsInteger() ? next.integer >> 1 : INT64_MAX, first_leaf, segment.last_leaf);
  // A search in descending order starts at the end.
  for (const int64_t leaf : {first_leaf, last_leaf}) {
    data_.PredictRows(segment.GetLeafRowid(std::max(leaf - max_leaf_count / 2, first_leaf)),
                      segment.GetLeafRowid(std::min(leaf + max_leaf_count / 2, last_leaf)));
  }
  // The pages of each height of a doclist index are numbered from its first leaf on.
  for (int64_t height = 0; (first.integer & 1) != 0 && height < 3; ++height) {
    data_.PredictRows(segment.GetDoclistIndexRowid(height, first_leaf),
                      segment.GetDoclistIndexRowid(height, last_leaf - 1));
  }
  return true;
}

int Fts5Index::PredictDoclists(const FullTextTerm& term, int64_t /*language_id*/,
                               uint64_t max_bytes) {
  if (!has_structure_) PredictUnknownRead(1);
  const auto max_leaf_count = static_cast<int64_t>(max_bytes / Fts5Settings().leaf_bytes /
                                                   std::max<size_t>(structure_.segment_count, 1));
  bool is_complete = has_structure_;
  for (const Fts5Level& level : structure_.levels) {
    for (const Fts5Segment& segment : level.segments) {
      if (state_.budget.IsFull()) return 0;
      is_complete = PredictSegmentDoclists(segment, term, max_leaf_count + 2) && is_complete;
    }
  }
  return is_complete ? 0 : 1;
}

const Fts5Settings& Fts5Index::GetSettings() {
  if (settings_) return *settings_;
  Fts5Settings& settings = settings_.emplace();
  const std::string sql = "SELECT k, v FROM " + QuoteIdentifier(schema_.name + "_config");
  for (const Row& row : connection_.RunQuery(sql, {}, state_.values).value_or(std::vector<Row>())) {
    if (!row[0].IsExact()) continue;
    const std::string name = state_.values.ConvertToUtf8Text(row[0]);
    const int64_t value = row[1].integer;
    if (name == "pgsz" && value > 0) settings.leaf_bytes = value;
    if (name == "automerge" && value != 1) settings.automerge_segment_count = value;
    if (name == "crisismerge" && value > 1) settings.crisis_segment_count = value;
    if (name == "secure-delete") settings.has_secure_delete = value != 0;
  }
  return settings;
}

void Fts5Index::PredictAppend(const Fts5Segment& segment) {
  data_.PredictWrite(Value::CreateInteger(segment.GetLeafRowid(segment.last_leaf + 1)));
  data_.PredictWrite(Value::CreateInteger(segment.GetMaxRowid()));
  const Register last_entry[] = {Value::CreateInteger(segment.id), Value::CreateBlob("\xff")};
  terms_.Insert(nullptr, last_entry, true);
}

void Fts5Index::PredictMerge(const Fts5Level& level, int64_t max_leaf_count) {
  int64_t leaf_count = 0;
  for (const Fts5Segment& segment : level.segments) leaf_count += segment.GetLeafCount();
  for (const Fts5Segment& segment : level.segments) {
    if (max_leaf_count < leaf_count) {
      const int64_t merged_count = segment.GetLeafCount() * max_leaf_count / leaf_count;
      data_.PredictDeletion(segment.GetLeafRowid(0),
                            segment.GetLeafRowid(segment.first_leaf + merged_count + 1));
      continue;
    }
    data_.PredictDeletion(segment.GetLeafRowid(0), segment.GetMaxRowid());
    const Register first_entry[] = {Value::CreateInteger(segment.id), Value::CreateBlob("")};
    terms_.PredictRange(Key(first_entry, 1), Key(first_entry, 1), segment.last_leaf + 1);
    terms_.Insert(nullptr, first_entry, true);
    PredictAppend(segment);
  }
}

void Fts5Index::PredictFlush(const FullTextChanges& changes) {
  const Fts5Settings& settings = GetSettings();
  // A secure deletion edits the doclist of each term of the row.
  if (settings.has_secure_delete && changes.has_deletion) PredictUnknownRead(1);
  data_.PredictWrite(Value::CreateInteger(Fts5Structure::kRowid));
  const int64_t flushed_leaf_count =
      structure_.flushed_leaf_count % kWorkUnitLeafCount + changes.row_count +
      changes.text_bytes * (std::ssize(schema_.prefix_lengths) + 2) / settings.leaf_bytes;
  const int64_t work_unit_count =
      settings.automerge_segment_count > 0 ? flushed_leaf_count / kWorkUnitLeafCount : 0;
  const int64_t work_leaf_count = std::min(
      work_unit_count * kWorkUnitLeafCount * std::ssize(structure_.levels) * kMergeMarginFactor,
      Fts5Segment::kMaxPage);
  std::set<int64_t> segment_ids;
  int64_t added_count = std::min(changes.row_count, kWorkUnitLeafCount);  // To the next level.
  int64_t new_segment_count = added_count;
  for (const Fts5Level& level : structure_.levels) {
    state_.budget.AddSteps(level.segments.size() + 1);
    for (const Fts5Segment& segment : level.segments) {
      segment_ids.insert(segment.id);
      if (schema_.content_root != 0 || !schema_.has_own_content) continue;
      data_.PredictDeletion(segment.GetTombstoneRowid(0),
                            segment.GetTombstoneRowid(segment.tombstone_page_count));
    }
    const int64_t segment_count = std::ssize(level.segments) + added_count;
    const bool is_crisis = added_count > 0 && segment_count >= settings.crisis_segment_count;
    const bool is_due = level.is_merging || segment_count >= settings.automerge_segment_count;
    added_count = is_crisis || (is_due && work_leaf_count > 0) ? 1 : 0;
    if (added_count == 0) continue;
    ++new_segment_count;
    PredictMerge(level, is_crisis ? Fts5Segment::kMaxPage : work_leaf_count);
    if (level.is_merging && &level != &structure_.levels.back()) {
      const std::vector<Fts5Segment>& outputs = std::next(&level)->segments;
      if (!outputs.empty()) PredictAppend(outputs.back());
    }
  }
  // A new segment gets the lowest unused id.
  for (int64_t id = 1; new_segment_count > 0; ++id) {
    if (segment_ids.contains(id)) continue;
    PredictAppend({.id = id});
    --new_segment_count;
  }
}

}  // namespace

std::unique_ptr<FullTextIndex> CreateFts5Index(PlanState& state, PlannerConnection& connection,
                                               const FullTextSchema& schema) {
  return std::make_unique<Fts5Index>(state, connection, schema);
}

}  // namespace coldpage
